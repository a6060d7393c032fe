package locate

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/flow/link"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// A Putter is protocol.Put or protocol.PutWithinShare.
type Putter func(context.Context, *wire.Client, *cluster.Node, frame.Copy, io.Reader) error

// A securing is the making of a file's first copies. It is known for as long as any of them is under way.
type securing struct {
	over    chan struct{} // closed once the file is safe, or cannot be made so
	settled chan struct{} // closed once the other site's copy has been made or has failed too
	err     error

	copies sync.WaitGroup
	slow   atomic.Bool // the other site's copy is no longer waited for
}

// ErrStillCopying is Secure's answer while it has yet to succeed or fail.
var ErrStillCopying = wire.Errorf(http.StatusServiceUnavailable, "it is still being copied to both sites: ask again")

// Crawls reports whether a file that SecureSoon has made safe is still on its way to a slow site.
func (l *Locator) Crawls(sum frame.Sum) bool {
	s, known := l.securing.Load(sum)
	return known && s.(*securing).slow.Load()
}

// Secure returns once some bytes are a file at both sites, or else on two machines of the one that can take it.
// A large file may take longer than a client waits, so the copying goes on, and the client's next try joins it.
func (l *Locator) Secure(ctx context.Context, source Copy, put Putter) error {
	s := l.secure(source, put)
	return s.await(ctx, s.settled)
}

// SecureSoon is Secure for a pass that has a deadline, to which a slow site is as good as dark.
func (l *Locator) SecureSoon(ctx context.Context, source Copy, put Putter) error {
	s := l.secure(source, put)
	return s.await(ctx, s.over)
}

// secure begins to make a file's copies, unless that is under way.
func (l *Locator) secure(source Copy, put Putter) *securing {
	sum := source.Served().Sum
	known, joined := l.securing.LoadOrStore(sum, &securing{over: make(chan struct{}), settled: make(chan struct{})})
	s := known.(*securing)
	if !joined {
		go func() {
			defer close(s.settled)
			if s.err = l.copyFile(l.watch.Life, source, put, s); s.err != nil {
				l.securing.Delete(sum) // the next try begins afresh
				close(s.over)
				return
			}
			// Until the view shows a copy, a pass with this file would say that it is stalled.
			_ = watch.Await(l.watch.Life, func() error { return l.Reachable(frame.FileKey(sum)) })
			close(s.over)
			s.copies.Wait()
			l.securing.Delete(sum)
		}()
	}
	return s
}

func (s *securing) await(ctx context.Context, stage <-chan struct{}) error {
	select {
	case <-stage:
		if s.err != nil && wire.Status(s.err) != http.StatusConflict { // asking again makes no room for files
			return wire.Errorf(http.StatusServiceUnavailable, "it cannot be copied to two machines: %v", s.err)
		}
		return s.err
	case <-time.After(fileWait):
	case <-ctx.Done():
	}
	return ErrStillCopying
}

func (l *Locator) copyFile(ctx context.Context, source Copy, put Putter, s *securing) (err error) {
	key, first := frame.FileKey(source.Served().Sum), source.Store
	if source.Key != key {
		if first, err = l.CopyAs(ctx, source, key, frame.Primary, filePatience, put); err != nil {
			return err
		}
	}
	secondAt := func(site string, mark frame.Mark) error {
		isFirst := func(n *cluster.Node) bool { return n == first }
		if len(slices.DeleteFunc(l.watch.Holders(key, site), isFirst)) > 0 {
			return nil
		}
		take := protocol.TakeRequest{
			Key: key, Sum: source.Served().Sum, Size: source.Served().Size,
			From: first.Name, Mark: mark, Rank: link.Prompt,
		}
		stores := slices.DeleteFunc(l.watch.Homes(key, site), isFirst)
		_, err := TakeAtOne(
			ctx,
			stores,
			filePatience,
			take,
			func(ctx context.Context, store *cluster.Node, take protocol.TakeRequest) (frame.Copy, error) {
				// The site has gone dark meanwhile, and each of its stores would take seconds to fail.
				if !slices.Contains(l.watch.Homes(key, site), store) {
					return frame.Copy{}, protocol.ErrNoStore
				}
				return TakeWith(l.Client)(ctx, store, take)
			},
		)
		return err
	}
	patience := timing.PeerSilence + time.Duration(source.Served().Size/SlowCopyRate)*time.Second
	return farOrElseNear(&s.copies, patience,
		func() error { return secondAt(l.Config.OtherSite(first.Location), frame.Primary) },
		func(why error) error {
			s.slow.Store(errors.Is(why, errSlowSite))
			l.Log.Warn("a file is at one site only for now", "file", key.String(), "error", why)
			return secondAt(first.Location, frame.Extra)
		})
}

var errSlowSite = errors.New("the other site is slow to take it")

// farOrElseNear makes a second copy: at the other site, or at the same if that fails or takes too long. A slow copy
// goes on, among the copies.
func farOrElseNear(copies *sync.WaitGroup, patience time.Duration, far func() error, near func(why error) error) error {
	ended := make(chan error, 1)
	copies.Go(func() { ended <- far() })
	var err error
	select {
	case err = <-ended:
	case <-time.After(patience):
		if near(errSlowSite) == nil {
			return nil
		}
		err = <-ended
	}
	if err == nil {
		return nil
	}
	if also := near(err); also != nil {
		return errors.Join(err, also)
	}
	return nil
}

// CopyAs has a store of this site keep a copy's bytes under another key, and names that store.
func (l *Locator) CopyAs(
	ctx context.Context, source Copy, key frame.Key, mark frame.Mark, patience time.Duration, put Putter,
) (*cluster.Node, error) {
	return protocol.Hedge(
		ctx,
		l.watch.Homes(key, l.Self.Location),
		patience,
		func(ctx context.Context, home *cluster.Node) (*cluster.Node, error) {
			described, body, err := protocol.Get(ctx, l.Client, source.Store, source.Key, source.Sum, 0)
			if err != nil {
				return nil, err
			}
			defer body.Close()
			described.Key, described.Mark = key, mark
			described = source.Annex.Output(described)
			return home, put(ctx, l.Client, home, described, io.LimitReader(body, described.Size))
		},
	)
}

const (
	// fileWait is how long a request waits for a file's copies. It is less than a client waits for an answer.
	fileWait = 8 * time.Second
	// filePatience is how long a store has to take a file before another is asked too. A second gigabyte would only
	// slow the first.
	filePatience = time.Minute
	// SlowCopyRate is the bytes a second below which a copy is no longer waited for alone.
	SlowCopyRate = 20 * frame.MiB
)

// A Taker has a store take a copy.
type Taker func(context.Context, *cluster.Node, protocol.TakeRequest) (frame.Copy, error)

// TakeWith is the Taker that calls the store through c.
func TakeWith(c *wire.Client) Taker {
	return func(ctx context.Context, store *cluster.Node, request protocol.TakeRequest) (frame.Copy, error) {
		taken, err := protocol.Take.Call(ctx, c, store, request)
		return taken.Copy, err
	}
}

// TakeAtOne has one of some stores take a copy. A store whose disks are slow declines, so that
// a quicker one is asked at once. If none is prompt, it is asked again and waited for.
func TakeAtOne(
	ctx context.Context, stores []*cluster.Node, patience time.Duration, request protocol.TakeRequest,
	take Taker,
) (frame.Copy, error) {
	var answers sync.Map // each store's first
	try := func(ctx context.Context, store *cluster.Node) (frame.Copy, error) {
		first, again := answers.LoadOrStore(store, errUnanswered)
		if err, _ := first.(error); again && wire.Status(err) != http.StatusServiceUnavailable {
			return frame.Copy{}, err
		}
		request := request
		request.Insist = request.Insist || again
		taken, err := take(ctx, store, request)
		if err != nil && !again {
			answers.Store(store, err)
		}
		return taken, err
	}
	return protocol.Hedge(ctx, slices.Concat(stores, stores), patience, try)
}

var errUnanswered = errors.New("the store has yet to answer")
