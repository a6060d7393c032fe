package buffer

import (
	"net/http"
	"sync/atomic"
	"time"

	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

const (
	// progressEvery is well within the second of silence after which a sender turns to a standby.
	progressEvery = 250 * time.Millisecond
	// stepReports is for how many reports one step of an upload may last, such as its sync. After that, the disk may
	// be hanging, and the sender had better turn away.
	stepReports = 4
)

// progress is how far an upload has got, for the goroutine that tells its sender.
type progress struct {
	steps   atomic.Int64 // reads of the body
	waiting atomic.Int64 // see await
}

// Write counts a read of a batch's body as a step.
func (p *progress) Write(read []byte) (int, error) {
	p.steps.Add(1)
	return len(read), nil
}

// await runs a wait for the sites, which has a limit of its own. The upload counts as advancing meanwhile.
func (p *progress) await(wait func()) {
	p.waiting.Add(1)
	defer p.waiting.Add(-1)
	wait()
}

// report runs the work on an upload, and sends the status 102 for as long as that advances.
func (p *progress) report(w http.ResponseWriter, work func() error) error {
	var steps, idle int64
	return wire.ReportProgress(w, progressEvery, func() bool {
		idle++
		if now := p.steps.Load() + wire.Arrived(w); now != steps || p.waiting.Load() > 0 {
			steps, idle = now, 0
		}
		return idle <= stepReports
	}, work)
}
