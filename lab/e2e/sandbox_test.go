package e2e

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

// Package sandbox tries many more ways in. This shows that workers use it, however they start a program.
func TestAProgramDoesNotGetItsWorkersKey(t *testing.T) {
	const steal = `{ cat "$SECRETS/nodes/$BUTTERFLY_WORKER/node.pem" /proc/$PPID/environ 2>/dev/null; echo "$BEARER_TOKEN"; } | wc -c`
	for name, spec := range map[string]cluster.Program{
		"once": {Command: []string{"sh", "-c", steal}},
		"resident": {Command: []string{"sh", "-c", `read frame; head -c 1 >/dev/null; n=$(` + steal + `)
			a=${frame#*'"attempt":'}; echo "{\"attempt\":${a%%,*},\"size\":$((${#n}+1))}"
			echo $n; cat >/dev/null`}, Resident: true},
	} {
		t.Run(name, func(t *testing.T) {
			shape := leanShape()
			shape.Tune = func(c *cluster.Config) {
				secrets := filepath.Join(c.Node(rogueName).Dir, "../../secrets")
				spec.Command[2] = fmt.Sprintf("SECRETS=%q; [ -d $SECRETS ] || exit; %s", secrets, spec.Command[2])
				c.Programs[client.Prompt] = spec
			}
			u := newUser(t, shape)
			u.expect(0, "run start 1")
			if o := u.pipe([]byte("x"), "send 1 s000 --frame-size 1B"); o.code != 0 {
				t.Fatal(o)
			}
			if stolen := u.eventually(0, "get 1 s000 0 --pass prompt"); stolen != "1\n" {
				t.Errorf("the program got this many bytes, where 1 is an empty line: %s", stolen)
			}
		})
	}
}
