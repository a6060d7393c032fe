package keeper

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/protocol"
	"github.com/halcyon-daq/butterfly/internal/wire"
)

// storyWait bounds how long a story waits for a machine's details. It is asked for
// most when something is down.
const storyWait = time.Second

// attempts asks a keeper what it remembers of a frame's processing.
var attempts = wire.Method[frame.Key, client.Processing]{Name: "attempts", Callers: []cluster.Role{cluster.Keeper}}

func (k *keeper) attempts(_ context.Context, _ wire.Peer, key frame.Key) (p client.Processing, _ error) {
	p.Attempts, p.Waiting = k.dispatcher.Attempts(key)
	return p, nil
}

// getStory tells all that this site can find out about one frame.
func (k *keeper) getStory(w http.ResponseWriter, r *http.Request, key target) error {
	if err := k.exists(r, key); err != nil {
		if story := k.groupStory(r.Context(), key); len(story.Passes) > 0 {
			return wire.WriteJSON(w, http.StatusOK, story)
		}
		return err
	}
	if err := k.catchUpWithPeers(r.Context(), key.Run); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(r.Context(), storyWait)
	defer cancel()
	story := client.Story{Run: key.Run, Stream: key.Stream, Frame: key.N, Copies: k.copies(ctx, key), Passes: []client.Processing{}}
	story.State, story.Why = k.state(key)
	for _, pass := range k.passes(key.Run) {
		if reader, ok := k.planOf(pass).Reader(key); ok {
			story.Passes = append(story.Passes, k.processingOf(r.Context(), reader, story.State == client.Lost && !pass.Gathers()))
		}
	}
	return wire.WriteJSON(w, http.StatusOK, story)
}

// groupStory is for a name that is no stream's. It has only the tasks of the groups of that name whose spans have the frame.
func (k *keeper) groupStory(ctx context.Context, key frame.Key) client.Story {
	story := client.Story{Run: key.Run, Stream: key.Stream, Frame: key.N, Copies: []client.Copy{}}
	for _, pass := range k.resultDB.Passes(key.Run) {
		if slices.Contains(k.groupsOf(key.Run, pass.Name), key.Stream) {
			n, _ := k.planOf(pass).Task(key.N)
			story.Passes = append(story.Passes, k.processingOf(ctx, key.Series().InPass(pass.Name).At(n), false))
		}
	}
	return story
}

// state says a frame's state, and explains it.
func (k *keeper) state(key frame.Key) (state, why string) {
	k.mu.Lock()
	defer k.mu.Unlock()
	s := k.view.Summary(key.Series())
	var lacking []string
	if !s.Here.Has(key.N) {
		lacking = append(lacking, k.Self.Location)
	}
	if !s.There.Has(key.N) {
		lacking = append(lacking, k.Config.OtherSite(k.Self.Location))
	}
	owed := strings.Join(lacking, " and ")

	switch {
	case s.BeyondEnd.Has(key.N) && s.Saved.Has(key.N):
		return client.Saved, fmt.Sprintf("beyond the run's end at %d frames, so it is kept but not processed", s.Known)
	case s.Conflicts.Has(key.N) && s.Saved.Has(key.N):
		return client.Saved, "different bytes were sent under this name: all are kept, and the earliest are served"
	case s.Saved.Has(key.N) && owed == "":
		return client.Saved, ""
	case s.Saved.Has(key.N):
		return client.Saved, "still to reach " + owed
	case s.Held.Has(key.N):
		return client.Held, "on two machines of one site, and would be lost with that site; saved once it reaches " + owed
	case s.Buffered.Has(key.N):
		return client.Buffered, "in its buffer, and not yet known to be safe anywhere else"
	case key.N >= s.Known && !s.BeyondEnd.Has(key.N):
		return client.Unknown, fmt.Sprintf("the stream is known to have only %d frames", s.Known)
	}
	catalog := s.Catalog(key.Stream)
	for _, gap := range slices.Concat(catalog.Unsaved, catalog.LostBeyondEnd) {
		if gap.State == client.Lost && gap.From <= key.N && key.N < gap.To {
			return client.Lost, fmt.Sprintf("%s, recorded at %s", gap.Reason, gap.LostAt.Format(time.RFC3339))
		}
	}
	return client.Unknown, "not known to be safe; it gets a loss record if its buffer and every store answer that they lack it"
}

// copies lists a frame's copies, with details from the stores that answer.
func (k *keeper) copies(ctx context.Context, key frame.Key) []client.Copy {
	var stores []*cluster.Node
	copies := []client.Copy{}
	k.mu.Lock()
	for _, h := range k.view.Holders(key.Series()) {
		for mark := range frame.Mark(frame.Marks) {
			if mark != frame.Released && h.Marked[mark].Has(key.N) {
				copies = append(copies, client.Copy{Node: h.Name, Location: h.Location, Mark: mark.String(), Unreachable: !h.Up})
				if h.Up && h.Role == cluster.Store && !slices.Contains(stores, h.Node) {
					stores = append(stores, h.Node)
				}
			}
		}
	}
	k.mu.Unlock()

	for i, stated := range askAll(ctx, k.Client, protocol.Stat, stores, protocol.StatRequest{Key: key}) {
		store := stores[i]
		if len(stated.Copies) > 0 {
			copies = slices.DeleteFunc(copies, func(c client.Copy) bool { return c.Node == store.Name })
		}
		for _, c := range stated.Copies {
			copies = append(copies, client.Copy{
				Node: store.Name, Location: store.Location, Mark: c.Mark.String(),
				Size: c.Size, Checksum: c.Sum.String(), Adler32: frame.FormatAdler(c.Adler), Closed: milliTime(c.Closed),
			})
		}
	}
	return copies
}

// processingOf gathers a frame's result in one pass, and its attempts from every keeper.
func (k *keeper) processingOf(ctx context.Context, key frame.Key, lost bool) client.Processing {
	p := client.Processing{Pass: key.Pass}
	keepers := k.Config.Select("", cluster.Keeper)
	asking, cancel := context.WithTimeout(ctx, storyWait)
	defer cancel()
	decides := cmp.Or(k.resultDB.Claimant(key), k.Self.Name)
	for i, told := range askAll(asking, k.Client, attempts, keepers, key) {
		p.Attempts = append(p.Attempts, told.Attempts...)
		if keepers[i].Name == decides {
			p.Waiting = told.Waiting
		}
	}

	var public client.Result
	result, committed, err := k.resultDB.Lookup(ctx, key)
	if committed {
		public, err = k.publicResult(ctx, result)
	}
	switch {
	case err != nil:
		p.Waiting = fmt.Sprintf("its result cannot be read: %v", err)
	case committed:
		p.Result, p.Waiting = &public, ""
	case lost:
		p.Waiting = "the frame is lost, and will get no result"
	case p.Waiting == "":
		p.Waiting = "claimed by " + decides + ", which does not answer"
	}
	return p
}

// askAll asks nodes at once. Those that fail leave a zero answer.
func askAll[Req, Resp any](ctx context.Context, c *wire.Client, m wire.Method[Req, Resp], nodes []*cluster.Node, req Req) []Resp {
	answers := make([]Resp, len(nodes))
	var calls sync.WaitGroup
	for i, n := range nodes {
		calls.Go(func() { answers[i], _ = m.Call(ctx, c, n, req) })
	}
	calls.Wait()
	return answers
}
