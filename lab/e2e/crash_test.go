package e2e

import (
	"os"
	"os/exec"
	"regexp"
	"syscall"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

// Bug 2303. The units leave a node dead after the status 2, which is also Go's own after a crash.
func TestUnderItsUnitACrashedNodeEndsByASignal(t *testing.T) {
	u := newUser(t, leanShape())
	store := u.Config.Select("", cluster.Store)[0]
	must(0, u.Kill(store.Name))
	log := must(os.CreateTemp(u.dir, "log"))
	defer log.Close()
	withoutCores := append([]string{"-c", `ulimit -c 0; exec "$@"`, "sh"}, u.Argv(store)...)
	cmd := exec.CommandContext(t.Context(), "sh", withoutCores...)
	cmd.Dir, cmd.Stderr, cmd.Env = u.dir, log, os.Environ()
	unit := must(os.ReadFile("../../deploy/systemd/butterfly-.service.d/node.conf"))
	for _, setting := range regexp.MustCompile(`(?m)^Environment=(.*)$`).FindAllStringSubmatch(string(unit), -1) {
		cmd.Env = append(cmd.Env, setting[1])
	}
	must(0, cmd.Start())
	until(t, func() error { return check(must(log.Stat()).Size() > 0, "the store has not started") })
	must(0, cmd.Process.Signal(syscall.SIGABRT))
	if err := cmd.Wait(); cmd.ProcessState.Exited() {
		t.Errorf("the store ended with %v:\n%.2000s", err, must(os.ReadFile(log.Name())))
	}
}
