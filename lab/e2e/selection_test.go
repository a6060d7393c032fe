package e2e

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
)

func TestAPassReadsNoMoreThanWasChosen(t *testing.T) {
	s := newOperator(t, leanShape())
	s.takeAndEnd(1, 10)

	t.Run("bug 2119", func(t *testing.T) {
		u := user{Cluster: s.Cluster, t: t, dir: s.dir}
		u.expect(exitUsage, "reprocess 1 half --span 0 --frames 5-9", "would also read the frames 0-4")
		u.expect(exitUsage, "reprocess 1 fifth --span 4 --every 5", "would also read the frames 1-4,6-7")
		u.expect(0, "reprocess 1 tail --span 4 --frames 4-9")
		u.expect(exitUsage, "reprocess 1 part --input tail --frames 5", "would also read the frames 4,6-7")
		u.expect(0, "reprocess 1 part --input tail --frames 4") // bug 3249
		u.expect(0, "reprocess 1 sum --input tail --span 0 --frames 4-9")
	})
	t.Run("bug 2217", func(t *testing.T) {
		u := user{Cluster: s.Cluster, t: t, dir: s.dir}
		u.expect(0, "reprocess 1 sample --streams s000 --every 2")
		for name, redo := range map[string]struct {
			flags string
			tasks int
		}{"all": {"", 5}, "some": {"--frames 0-4 --streams s*", 3}} {
			u.expect(0, "reprocess 1 "+name+" --redoes sample "+redo.flags)
			u.eventually(0, "wait 1 --pass "+name)
			if listed := u.expect(0, "results 1 --json --pass "+name); strings.Count(listed, "\n") != redo.tasks {
				t.Errorf("the redo should have %d results:\n%s", redo.tasks, listed)
			}
		}
		u.expect(exitUsage, "reprocess 1 none --redoes sample --frames 1", "has no task among")
		u.expect(exitUsage, "reprocess 1 none --redoes sample --streams s001", "has no task among")
	})
}

// Bug 2503.
func TestOnlyAnAdminsRedoDistrustsAWorker(t *testing.T) {
	o := newUser(t, leanShape()).outsider()
	physicist := must(auth.ReadToken(o.Config, auth.PhysicistToken))
	detector := must(auth.ReadToken(o.Config, auth.DetectorToken))
	o.expect(0, "run start 1")
	o.eventually(0, "pass show 1 prompt --site "+o.Config.Sites[0])
	o.put(physicist, "runs/1/passes/mine", client.PassSpec{}, http.StatusCreated)
	redo := client.PassSpec{Redoes: "mine", Distrusts: "ridgeway-worker-0"}
	o.put(physicist, "runs/1/passes/again", redo, http.StatusForbidden)
	o.put(o.Info().Token, "runs/1/passes/again", redo, http.StatusCreated)
	redo.Redoes = client.Prompt
	o.put(detector, "runs/1/passes/prompt-redo-1", redo, http.StatusForbidden)
}

// Bug 3021.
func TestAResultThatCountedLossesBeyondACorrectedEndIsIncomplete(t *testing.T) {
	s := newCalibrated(t, cluster.Pass{Input: client.Prompt, Span: new(uint32(0))}, time.Minute)
	s.take(1, 2)
	s.eventually(0, "run end 1 --frames 20 --force")
	s.eventually(0, "wait 1 --pass cal")
	s.eventually(0, "run end 1 --frames 2")
	s.atBothSites(exitUnfinished, "wait 1 --pass cal", "--redoes cal")
	s.expect(0, "reprocess 1 again --redoes cal")
	s.atBothSites(0, "wait 1 --pass cal")
	s.eventually(0, "results 1 --pass again --json", `"missing":0`)
}

// Bug 3034.
func TestAPassCountsEveryTaskOfAStreamThatStoppedEarly(t *testing.T) {
	s := newOperator(t, leanShape())
	s.expect(0, "run start 1 --streams s000")
	s.send(1, "s000", 0, 8)
	s.send(1, "s001", 0, 4)
	s.eventually(0, "run end 1 --frames 8")
	s.eventually(0, "reprocess 1 laser --streams s001 --span 4")
	counted := decode[client.Pass](t, s.eventually(0, "wait 1 --pass laser --json"))[0].Done
	listed := s.expect(0, "results 1 --pass laser --follow --json")
	if counted != 2 || strings.Count(listed, "\n") != 2 {
		t.Errorf("%d results are counted, and these are listed:\n%s", counted, listed)
	}
	s.expect(exitRefused, "run start 2 --file gains=1:laser", "has 2 results, not one")
}
