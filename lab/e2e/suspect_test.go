package e2e

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

// Bug 887. The program lacks its constants from frame 4 on, until there is a file of its pass's name. One frame is bad.
func TestSuspectFailuresAreRedoneOrAccepted(t *testing.T) {
	constants := t.TempDir()
	p := newProgrammerWithDeadline(t, `[ $BUTTERFLY_STREAM/$BUTTERFLY_FRAME != s001/9 ] || exit 1
		[ $BUTTERFLY_FRAME -lt 4 -o -e `+constants+`/$BUTTERFLY_PASS ] || { echo no constants >&2; exit 1; }`,
		20*time.Second)
	p.expect(0, "run start 1")
	p.send(1, "s000", 0, 10)
	p.send(1, "s001", 0, 10)
	p.eventually(0, "run end 1 --frames 10")
	p.expect(0, "reprocess 1 sums --program copy --input prompt --span 2")
	p.expect(0, "reprocess 1 total --program copy --input sums --span 0 --group all=*")
	p.expect(0, "reprocess 1 accepted")
	p.expect(0, "reprocess 1 rebuilt")
	for _, name := range []string{"prompt", "accepted", "rebuilt"} {
		p.eventually(exitUnfinished, "wait 1 --pass "+name, "12 failures are suspect")
	}
	p.expect(exitUnfinished, "wait 1 --pass total", "incomplete")
	p.expect(0, "results 1", "suspect: ")
	p.eventually(0, "status --json", "may be the program's fault")
	until(t, func() error {
		_, metrics := p.ask(http.MethodGet, p.keepers()[0]+"/metrics", nil)
		if !strings.Contains(string(metrics), "\nbutterfly_keeper_suspect_passes 3\n") {
			return errors.New("no metric would page anyone")
		}
		return nil
	})

	p.expect(0, "pass accept-failures 1 accepted")
	p.expect(0, "wait 1 --pass accepted", "20 results, 12 of them failures")

	p.each("", cluster.Keeper, p.Kill)
	p.each("", cluster.Keeper, p.StartNode)
	must(0, os.WriteFile(filepath.Join(constants, "prompt"), nil, 0o600))
	p.eventually(0, "wait 1", "20 results, 1 of them failures", "11 suspect failures were recovered")
	p.eventually(0, "wait 1 --pass total")
	for _, r := range decode[client.Result](t, p.expect(0, "results 1 --pass sums --json")) {
		if (r.ReplacedIn != "") != (r.Frame >= 4) {
			t.Errorf("just the sums that lacked a frame should be redone: %+v", r)
		}
	}

	p.edit("cat")
	p.expect(0, "pass switch-build 1 rebuilt "+p.newBuild("1 rebuilt"))
	p.eventually(0, "wait 1 --pass rebuilt", "20 results, 0 of them failures")
}
