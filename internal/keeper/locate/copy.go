package locate

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/link"
	"github.com/halcyon-daq/butterfly/internal/protocol"
	"github.com/halcyon-daq/butterfly/internal/wire"
)

// A Putter is protocol.Put or protocol.PutWithinShare.
type Putter func(context.Context, *wire.Client, *cluster.Node, frame.Copy, io.Reader) error

// Secure returns once some bytes are a file at both sites, or else on two machines of the one that can take it.
// A large file may take longer than a client waits, so the copying goes on, and the client's next try joins it.
func (l *Locator) Secure(ctx context.Context, source Copy, put Putter) error {
	done := l.securing.DoChan(source.Served().Sum.String(), func() (any, error) {
		if err := l.copyFile(l.watch.Life, source, put); err != nil {
			return nil, err
		}
		// Until the view shows a copy, a pass with this file would say that it is stalled. The file is safe either way.
		_ = watch.Await(l.watch.Life, func() error { return l.Reachable(frame.FileKey(source.Served().Sum)) })
		return nil, nil
	})
	select {
	case result := <-done:
		if result.Err != nil && wire.Status(result.Err) != http.StatusConflict { // asking again makes no room for files
			return wire.Errorf(http.StatusServiceUnavailable, "it cannot be copied to two machines: %v", result.Err)
		}
		return result.Err
	case <-time.After(fileWait):
	case <-ctx.Done():
	}
	return wire.Errorf(http.StatusServiceUnavailable, "it is still being copied to both sites: ask again")
}

func (l *Locator) copyFile(ctx context.Context, source Copy, put Putter) (err error) {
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
	far := secondAt(l.Config.OtherSite(first.Location), frame.Primary)
	if far == nil {
		return nil
	}
	l.Log.Warn("a file is at one site only, until repair has copied it", "file", key.String(), "error", far)
	if near := secondAt(first.Location, frame.Extra); near != nil {
		return errors.Join(far, near)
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
