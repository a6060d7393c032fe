package e2e

import (
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// Run 2 is processed with run 1's calibration, whose path has zeros before the run. Run 1 turns out longer, and goes once a part of run 2 has been redone.
func TestARedoTakesTheReplacementOfAFileWhoseRunHasGone(t *testing.T) {
	u := withCalibrations(t)
	for run, flags := range []string{"", " --file gain=runs/001/passes/calibration/streams/all/frames/0"} {
		u.expect(0, fmt.Sprint("run start ", run+1, " --program gained", flags))
		u.sendNamed(run+1, "a0 a1", 0)
		u.eventually(0, fmt.Sprint("run end ", run+1, " --frames 1"))
		u.expect(0, fmt.Sprint("wait ", run+1, " --pass calibration"))
	}
	u.sendNamed(1, "a0 a1", 1)
	u.eventually(0, "run end 1 --frames 2")
	for _, site := range u.Config.Sites {
		u.eventually(exitUnfinished, "wait 2 --site "+site, "reprocess 1 NEW-PASS --redoes calibration")
	}
	u.expect(0, "wait 1")
	u.eventually(exitRefused, "run delete 1", "pass prompt of run 2")

	u.expect(0, "reprocess 1 again --redoes calibration")
	u.expect(0, "wait 1 --pass again")
	for _, site := range u.Config.Sites {
		u.eventually(exitUnfinished, "wait 2 --site "+site, "reprocess 2 NEW-PASS --redoes prompt")
	}
	u.expect(0, "reprocess 2 part --redoes prompt --streams a0")
	u.expect(0, "wait 2 --pass part")
	u.eventually(0, "run delete 1")
	u.eventually(0, "run delete 1 --now")
	for _, site := range u.Config.Sites {
		u.eventually(0, "run list --json --site "+site, `"purged":true`)
	}
	u.eventually(exitUnfinished, "wait 2", "reprocess 2 NEW-PASS --redoes prompt")
	for range 2 {
		u.expect(0, "reprocess 2 rest --redoes prompt")
	}
	u.expect(0, "wait 2 --pass rest")
	u.eventually(0, "wait 2")
	u.eventually(0, "get 2 a1 0 --pass prompt", "a1.1")
}

// Each pass has outputs of the one before as its files. Frames keep coming, so nothing that a keeper remembers of them stays current.
func TestAQuestionJudgesEachFileOnceThoughItsRunChanges(t *testing.T) {
	const passes, outputs = 24, 24
	o := withCalibrations(t).outsider()
	o.expect(0, "run start 1")
	if sent := o.pipe(make([]byte, outputs), "send 1 a0 --frame-size 1B"); sent.code != 0 {
		t.Fatal(sent)
	}
	var files map[string]string
	for i := range passes {
		o.put(o.Info().Token, fmt.Sprint("runs/1/passes/p", i), client.PassSpec{Program: "forge", Streams: []string{"a0"}, Frames: frame.Span(0, outputs), Files: files}, http.StatusCreated)
		o.awaitPass(fmt.Sprint("1 p", i, " --site ", o.Config.Sites[0]), func(p client.Pass) bool { return p.Done == outputs })
		files = map[string]string{}
		for n := range outputs {
			files[fmt.Sprint("f", n)] = fmt.Sprintf("runs/1/passes/p%d/streams/a0/frames/%d", i, n)
		}
	}

	sender := o.command("send 1 a1 --frame-size 1B")
	frames := must(sender.StdinPipe())
	must(0, sender.Start())
	var sending sync.WaitGroup
	sending.Go(func() {
		for range time.Tick(2 * time.Millisecond) {
			if _, err := frames.Write([]byte{0}); err != nil {
				return
			}
		}
	})
	defer func() {
		_ = sender.Process.Kill()
		_ = sender.Wait() // which closes the pipe
		sending.Wait()
	}()
	o.eventually(0, "get 1 a1 20")
	o.expect(0, fmt.Sprint("pass show 1 p", passes-1))
}

// Bug 878.
func TestTheMarksOfARunInItsGraceAreKept(t *testing.T) {
	u := withCalibrations(t)
	for run, flags := range []string{"", " --file gain=1:calibration"} {
		u.expect(0, fmt.Sprint("run start ", run+1, " --program gained", flags))
		u.sendNamed(run+1, "a0 a1", 0)
		u.eventually(0, fmt.Sprint("run end ", run+1, " --frames 1"))
		u.expect(0, fmt.Sprint("wait ", run+1, " --pass calibration"))
	}
	u.sendNamed(1, "a0 a1", 1)
	u.eventually(0, "run end 1 --frames 2")
	for _, site := range u.Config.Sites {
		u.eventually(exitUnfinished, "wait 2 --site "+site, "reprocess 1 NEW-PASS --redoes calibration")
	}
	u.eventually(0, "run delete 2")
	for _, site := range u.Config.Sites {
		u.eventually(exitRefused, "run delete 1 --site "+site, "pass prompt of run 2", "can still be undeleted")
	}
	u.eventually(0, "run delete 2 --now")
	u.eventually(0, "run delete 1")
}
