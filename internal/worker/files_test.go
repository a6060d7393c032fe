package worker

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/work"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
)

// A bench is a worker without a keeper, to which a test gives jobs.
type bench struct {
	*worker
	site *site
}

func newBench(t *testing.T, spec cluster.Program, scratchIn string) bench {
	s := newSite(t, 1, 1, spec)
	w := newWorker(s.node(worker0))
	w.programs.scratch = assert.Must(openScratch(scratchIn))
	t.Cleanup(w.programs.scratch.close)
	t.Cleanup(w.programs.close)
	b := bench{w, s}
	eventually(t, "the stores answer", func() bool {
		_, _, err := w.fetchToHeap(t.Context(), b.lease(), b.input(0))
		return err == nil
	})
	return b
}

func (bench) lease() *lease {
	l := &lease{}
	l.permit.receive("any")
	return l
}

// input is a frame, whose bytes are its name.
func (b bench) input(n uint32) protocol.Input {
	key := raw.At(n)
	return protocol.Input{Stream: key.Stream, N: n, Key: key, Holders: []string{b.site.stores[2].Name}}
}

// try makes an attempt in a pass, and returns its report and its output.
func (b bench) try(ctx context.Context, pass, attempt string, job protocol.Job) (report work.Report, output string) {
	job.Lease, job.Pass, job.Program = work.Lease{Attempt: attempt, Key: raw.At(0).InPass(pass)}, pass, frame.Prompt
	job.Holders, job.Homes = b.input(0).Holders, b.input(0).Holders
	report = b.attempt(ctx, b.lease(), job)
	b.site.locked(func() { output = string(b.site.outputs[report.Sum]) })
	if report.Annex != nil {
		output = output[:report.Annex.Size]
	}
	return report, output
}

func TestAProgramCannotChangeAPassesFileForOthers(t *testing.T) {
	for name, edit := range map[string]string{
		"replaces it":            `echo spoiled >"$f.new"; mv -f "$f.new" "$f"`,
		"writes to it":           `chmod u+w "$f"; echo spoiled >>"$f"`,
		"restores size and time": `cp -p "$f" "$f.old"; chmod u+w "$f"; printf X 1<>"$f"; touch -r "$f.old" "$f"`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			meet := t.TempDir()
			spec := script(`cd ` + meet + `; f=$BUTTERFLY_FILE_GAINS; if [ $BUTTERFLY_PASS = study ]; then ` + edit + `
				else touch $BUTTERFLY_ATTEMPT.began; until [ -e $BUTTERFLY_ATTEMPT.go ]; do sleep 0.01; done; cat "$f"; fi`)
			b := newBench(t, spec, t.TempDir())
			job := protocol.Job{Files: map[string]protocol.Input{"gains": b.input(7)}}

			// In each round the study runs while a prompt task has its file. Both must soon be left in peace.
			for _, round := range []string{"a", "b", "c"} {
				var report work.Report
				output := make(chan string)
				go func() {
					var made string
					report, made = b.try(t.Context(), frame.Prompt, round, job)
					output <- made
				}()
				eventually(t, "the prompt task begins", func() bool {
					_, err := os.Stat(filepath.Join(meet, round+".began"))
					return err == nil
				})
				study, _ := b.try(t.Context(), "study", "study-"+round, job)
				os.WriteFile(filepath.Join(meet, round+".go"), nil, 0o600)
				right := <-output == raw.At(7).String()
				if thrownAway := round == "a" && report.State == work.Returned && strings.Contains(report.Error, "gains"); !right && !thrownAway {
					t.Errorf("round %s: the prompt task did not read its file, and is %s: %s", round, report.State, report.Error)
				}
				if round == "c" && study.State != work.Finished {
					t.Errorf("the study is still %s: %s", study.State, study.Error)
				}
			}
		})
	}
}
