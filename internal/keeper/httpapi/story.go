package httpapi

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/keeper/request"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// storyWait bounds how long a story waits for a machine's details. It is asked for
// most when something is down.
const storyWait = time.Second

// attempts asks a keeper what it remembers of a frame's processing.
var attempts = wire.Method[frame.Key, client.Processing]{Name: "attempts", Callers: []cluster.Role{cluster.Keeper}}

func (a *API) attempts(_ context.Context, _ wire.Peer, key frame.Key) (p client.Processing, _ error) {
	p.Attempts, p.Waiting = a.Tasks.Dispatcher.Attempts(key)
	return p, nil
}

// getStory tells all that this site can find out about one frame.
func (a *API) getStory(w http.ResponseWriter, r *http.Request, key request.Target) error {
	if err := a.exists(r, key); err != nil {
		if story := a.groupStory(r.Context(), key); len(story.Passes) > 0 {
			return wire.WriteJSON(w, http.StatusOK, story)
		}
		return err
	}
	if err := a.watch.CatchUpWithPeers(r.Context(), key.Run); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(r.Context(), storyWait)
	defer cancel()
	story := client.Story{
		Run: key.Run, Stream: key.Stream, Frame: key.N, Copies: a.copies(ctx, key), Passes: []client.Processing{},
	}
	story.State, story.Why = a.state(key)
	keepers := a.Config.Select("", cluster.Keeper)
	for _, pass := range a.db.PassesWithPrompt(key.Run) {
		if reader, ok := a.db.PlanOf(pass).Reader(key); ok {
			story.Passes = append(
				story.Passes,
				a.processingOf(r.Context(), &keepers, reader, story.State == client.Lost && !pass.ListsInputs()),
			)
		}
	}
	story.Stages = append(a.copyStages(r.Context(), key, story.Copies), resultStages(story.Passes)...)
	return wire.WriteJSON(w, http.StatusOK, story)
}

// groupStory is for a name that is no stream's. It has only the tasks of the groups of that name whose spans have the
// frame.
func (a *API) groupStory(ctx context.Context, key frame.Key) client.Story {
	story := client.Story{Run: key.Run, Stream: key.Stream, Frame: key.N, Copies: []client.Copy{}}
	keepers := a.Config.Select("", cluster.Keeper)
	for _, pass := range a.db.Passes(key.Run) {
		if slices.Contains(a.Tasks.GroupsOf(key.Run, pass.Name), key.Stream) {
			n, _ := a.db.PlanOf(pass).Task(key.N)
			task := key.Series().InPass(pass.Name).At(n)
			story.Passes = append(story.Passes, a.processingOf(ctx, &keepers, task, false))
		}
	}
	story.Stages = resultStages(story.Passes)
	return story
}

// state says a frame's state, and explains it.
func (a *API) state(key frame.Key) (state, why string) {
	view := a.watch.Snapshot(key.Run)
	s := view.Summary(key.Series())
	owed := a.sitesLacking(view, s, key)

	switch {
	case s.Vanished.Has(key.N):
		state, _ = gapState(s.Catalog(key.Stream), key.N)
		return state, client.WhyVanished
	case s.BeyondEnd.Has(key.N) && s.Saved.Has(key.N):
		return client.Saved, fmt.Sprintf("beyond the run's end at %d frames, so it is kept but not processed", s.Known)
	case s.Conflicts.Has(key.N) && s.Saved.Has(key.N):
		return client.Saved,
			"different bytes were sent under this name: all are kept, and the earliest are served, if known"
	case s.ArchivedHere.Union(s.ArchivedThere).Has(key.N):
		return client.Saved, fmt.Sprintf("evicted to an archive; `butterfly run recall %d` brings it back", key.Run)
	case s.Saved.Has(key.N) && !view.Unreadable(key.Series(), frame.SetOf(key.N)).Empty():
		return client.Saved, "no machine that answers has it"
	case s.Saved.Has(key.N):
		return client.Saved, a.whySaved(owed, s.KeptThere().Has(key.N))
	case s.Held.Has(key.N):
		return client.Held, "safe from the loss of one machine, but would be lost with its site; " +
			"saved once it reaches " + owed
	case s.Buffered.Has(key.N):
		return client.Buffered, "in its buffer, and not yet known to be safe anywhere else"
	case s.Absent.Has(key.N):
		return client.NotInRun, "it is outside its stream's extent, so no such frame should exist"
	case key.N >= s.Known && !s.BeyondEnd.Has(key.N):
		return client.Unknown, fmt.Sprintf("the stream is known to have only %d frames", s.Known)
	}
	return gapState(s.Catalog(key.Stream), key.N)
}

func (a *API) whySaved(owed string, heardThere bool) string {
	switch {
	case owed != "":
		return "still to reach " + owed
	case !heardThere:
		return "it has reached " + a.Config.OtherSite(
			a.Self.Location,
		) + ", but this keeper has not heard its store there"
	}
	return ""
}

func (a *API) sitesLacking(view *catalog.Facts, s *catalog.Summary, key frame.Key) string {
	var lacking []string
	if !s.KeptHere().Has(key.N) {
		lacking = append(lacking, a.Self.Location)
	}
	if !view.NotOwedThere(key.Series()).Has(key.N) {
		lacking = append(lacking, a.Config.OtherSite(a.Self.Location))
	}
	return strings.Join(lacking, " and ")
}

// gapState is the state of a frame that is neither saved, held nor buffered.
func gapState(catalog client.StreamCatalog, n uint32) (state, why string) {
	for _, gap := range slices.Concat(catalog.Unsaved, catalog.LostBeyondEnd) {
		if gap.State == client.Lost && gap.From <= n && n < gap.To {
			return client.Lost, fmt.Sprintf("%s (%s), recorded at %s",
				inventory.Reason(gap.Reason).InWords(), gap.Reason, gap.LostAt.Format(time.RFC3339))
		}
	}
	return client.Unknown, "not known to be safe; " +
		"it gets a loss record if its buffer and every store answer that they lack it"
}

// copies lists a frame's copies, with details from the stores that answer.
func (a *API) copies(ctx context.Context, key frame.Key) []client.Copy {
	var stores []*cluster.Node
	copies := []client.Copy{}
	view := a.watch.Snapshot(key.Run)
	for _, h := range view.Holders(key.Series()) {
		for mark := range frame.Mark(frame.Marks) {
			if mark != frame.Released && h.Marked[mark].Has(key.N) {
				copies = append(copies, client.Copy{
					Node: h.Name, Location: h.Location, Mark: mark.String(), Unreachable: !h.Up,
				})
				if h.Up && h.Role == cluster.Store && !slices.Contains(stores, h.Node) {
					stores = append(stores, h.Node)
				}
			}
		}
	}

	answers, _ := watch.AskAll(ctx, a.Client, protocol.Stat, stores, protocol.StatRequest{Key: key})
	for _, answer := range answers { // a silent store stays listed as the view has it
		store, stated := answer.Node, answer.Value
		if len(stated.Copies) > 0 {
			copies = slices.DeleteFunc(copies, func(c client.Copy) bool { return c.Node == store.Name })
		}
		for _, c := range stated.Copies {
			c, _ = a.db.AsServed(ctx, c) // or else as it is stored
			copies = append(copies, publicCopy(store, c))
		}
	}
	return copies
}

func publicCopy(store *cluster.Node, c frame.Copy) client.Copy {
	public := client.Copy{
		Node: store.Name, Location: store.Location, Mark: c.Mark.String(),
		Size: c.Size, Checksum: c.Checksum().String(), Adler32: frame.FormatAdler(c.Adler),
		Closed: watch.MilliTime(c.Closed), Attributes: c.Attributes.Map(),
	}
	if c.Attributes != "" {
		public.ContentChecksum = c.Sum.String()
	}
	return public
}

// processingOf gathers a frame's result in one pass, and its attempts from some keepers. It drops those that are
// silent from the list, so that a story with many passes waits for each only once.
func (a *API) processingOf(ctx context.Context, keepers *[]*cluster.Node, key frame.Key, lost bool) client.Processing {
	p := client.Processing{Pass: key.Pass}
	asking, cancel := context.WithTimeout(ctx, storyWait)
	defer cancel()
	decides := cmp.Or(a.db.Claimant(key), a.Self.Name)
	answers, _ := watch.AskAll(asking, a.Client, attempts, *keepers, key)
	*keepers = nil
	for _, told := range answers {
		*keepers = append(*keepers, told.Node)
		p.Attempts = append(p.Attempts, told.Value.Attempts...)
		if told.Node.Name == decides {
			p.Waiting = told.Value.Waiting
		}
	}

	var public client.Result
	result, committed, err := a.db.Lookup(ctx, key)
	if committed {
		public, err = a.Lineage.PublicResult(ctx, result)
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
