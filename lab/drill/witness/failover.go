package witness

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/lab/drill/history"
)

// useSenders gives each stream one of the shipped Go senders, which keep a frame until two machines have it, and turn
// to standbys. finish waits for the frames that they still keep.
func (d *detector) useSenders(ctx context.Context, dial Dialer) (finish func(), _ error) {
	conn := d.Cluster
	conn.Dial = dial
	c, err := client.New(conn, "")
	if err != nil {
		return nil, err
	}
	c.Patience, d.senders = d.Plan.Scenario.Readout.Buffer, map[string]*client.Sender{}
	for _, stream := range d.Plan.Streams {
		d.senders[stream] = c.NewSender(stream, client.DefaultMemory)
	}
	return func() {
		ctx, cancel := context.WithTimeout(ctx, c.Patience)
		defer cancel()
		for _, sender := range d.senders {
			_ = sender.Flush(ctx) // the audit finds any frame that was acknowledged and lost
			sender.Close()
		}
		c.Close()
	}, nil
}

// send is a frame's exchange with all of its buffers. It lasts until one of them has the frame.
func (d *detector) send(ctx context.Context, key history.Key, content []byte) history.Exchange {
	e := history.Exchange{Sent: history.Now(), Status: http.StatusCreated}
	if err := d.senders[key.Stream].Send(ctx, key.Run, key.N, content, 0); err != nil {
		e.Status, e.Error = client.StatusOf(err), fmt.Sprintf("%.200s", err)
		if errors.Is(err, client.ErrRefused) { // the judge goes by the refusal, and not by the 410 that confirms it
			e.Status = http.StatusServiceUnavailable
		}
	}
	e.Took = history.Now() - e.Sent
	return e
}
