package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/command/cli"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

func init() {
	cmd := &cobra.Command{
		Use:   "gaps RUN",
		Short: "List the frames that are not saved or not at a site, why, and what to do",
		Long: `List the frames that are not saved or not at a site, why, and what to do.

It asks both sites, or with --site that one alone, and exits 3 if there is a gap,
or if a site is cut off and so may not know of one.
With --json it prints each site's catalog on a line.`,
		Args: cobra.ExactArgs(1),
	}
	root.AddCommand(onRun(cmd, func(ctx context.Context, s *session, run uint64, _ []string) error {
		sites := s.client.Sites()
		if cmd.Flags().Changed("site") && s.site != "" { // $BUTTERFLY_SITE says only which is nearer
			sites = []string{s.site}
		}
		catalogs, errs := make([]client.Catalog, len(sites)), make([]error, len(sites))
		var asking sync.WaitGroup
		for i, site := range sites {
			asking.Go(func() {
				if catalogs[i], errs[i] = s.catalogAt(ctx, site, run); errs[i] != nil {
					errs[i] = fmt.Errorf("%s: %w", site, errs[i])
				}
			})
		}
		asking.Wait()
		found := false
		for i, catalog := range catalogs {
			gaps := gapsOf(catalog)
			found = found || len(gaps) > 0 || catalog.Awaited != ""
			errs[i] = s.printAnswer(catalog, errs[i], func(w io.Writer) { printGaps(w, catalog, gaps) })
		}
		if err := errors.Join(errs...); err != nil || !found {
			return err
		}
		return cli.Exit(exitUnfinished, fmt.Errorf("run %d has gaps", run))
	}))
}

func (s *session) catalogAt(ctx context.Context, site string, run uint64) (client.Catalog, error) {
	at := s.client.At(site)
	at.Patience = min(at.Patience, 2*time.Second) // gaps is most wanted when a site is away
	// A site has an empty catalog of any run. A mistyped number must not read as "no gaps".
	if known, err := at.RunWithoutPasses(ctx, run); errors.Is(err, client.ErrBehind) && known.Run == run {
		at.Patience = 0
	} else if err != nil {
		return client.Catalog{}, err
	}
	return at.Catalog(ctx, run)
}

// A gap is the frames of one stream that are amiss in the same way.
type gap struct {
	stream string
	frames frame.Set
	// state is a frame's state, with the reason for a loss.
	state, reason string
	// missing is why the site has no copy, or empty if it has one.
	missing string
}

// What a gap's state may be, beside a frame's.
const (
	conflict  = "conflict"
	beyondEnd = "beyond_end"
	rejected  = "rejected"
)

// gapsOf crosses a catalog's two lists, of unsaved and of missing frames.
func gapsOf(catalog client.Catalog) []gap {
	var gaps []gap
	for _, stream := range catalog.Streams {
		all := frame.Span(0, stream.Known)
		states := partition(all, stream.Unsaved, client.Saved)
		for _, state := range states {
			for _, place := range partition(all, stream.Missing, "") {
				frames := state.frames.Intersect(place.frames)
				fine := state.state == client.NotInRun ||
					state.state == client.Saved && (place.reason == "" || place.reason == client.Archived)
				if !frames.Empty() && !fine {
					gaps = append(gaps, gap{stream.Stream, frames, state.state, state.reason, place.reason})
				}
			}
		}
		flag := func(state string, frames frame.Set) {
			if !frames.Empty() {
				gaps = append(gaps, gap{stream: stream.Stream, frames: frames, state: state})
			}
		}
		flag(conflict, stream.Conflicts)
		flag(beyondEnd, stream.BeyondEnd)
		for _, lost := range partition(nil, stream.LostBeyondEnd, "")[1:] {
			gaps = append(gaps, gap{stream.Stream, lost.frames, lost.state, lost.reason, "lost beyond the end"})
		}
		flag(rejected, stream.Rejected)
	}
	return gaps
}

// partition groups listed frames by state and reason, and gives the others a state of their own.
func partition(all frame.Set, listed []client.Gap, others string) []gap {
	parts := []gap{{frames: all, state: others}}
	for _, g := range listed {
		i := slices.IndexFunc(parts, func(p gap) bool { return p.state == g.State && p.reason == g.Reason })
		if i < 0 {
			i, parts = len(parts), append(parts, gap{state: g.State, reason: g.Reason})
		}
		span := frame.Span(g.From, g.To)
		parts[0].frames, parts[i].frames = parts[0].frames.Minus(span), parts[i].frames.Union(span)
	}
	return parts
}

func printGaps(w io.Writer, catalog client.Catalog, gaps []gap) {
	known, where := 0, "here"
	for _, stream := range catalog.Streams {
		known += stream.Expected().Len()
		if slices.ContainsFunc(stream.Missing, func(g client.Gap) bool { return g.Reason == client.Archived }) {
			where = "here or archived"
		}
	}
	asOf := "as of " + catalog.AsOf.Local().Format(time.TimeOnly)
	if catalog.AsOf.Unix() == 0 {
		asOf = "which has not heard from every machine"
	}
	if catalog.Awaited != "" {
		fmt.Fprintf(w, "%s has not answered since the run's end, and may have more of its frames.\n", catalog.Awaited)
	}
	fmt.Fprintf(w, "Run %d at %s, %s: ", catalog.Run, catalog.Site, asOf)
	if len(gaps) == 0 {
		fmt.Fprintf(w, "all %d frames are saved and %s.\n", known, where)
		return
	}
	fmt.Fprintf(w, "%d frames are known.\n\n", known)
	cli.Row(w, "STREAM", "STATE", "HERE", "COUNT", "FRAMES")
	var advised []string
	for _, g := range gaps {
		state, here := g.state, "yes"
		if g.reason != "" {
			state += ": " + g.reason
		}
		if g.missing != "" {
			here = "no: " + g.missing
		}
		cli.Row(w, g.stream, state, here, g.frames.Len(), g.frames)
		if text := advice(g); !slices.Contains(advised, text) {
			advised = append(advised, text)
		}
	}
	fmt.Fprintln(w)
	for _, text := range advised {
		fmt.Fprintln(w, text)
	}
	fmt.Fprintf(w, "For one frame's story: butterfly where %d %s %d\n\n", catalog.Run, gaps[0].stream, gaps[0].frames[0].From)
}

// keepOldDisks is for a loss that was concluded from the disks in service alone.
const keepOldDisks = "\n  A disk that was replaced or given up may have the only copies: `butterfly salvage DISK OUT`."

func advice(g gap) string {
	switch {
	case g.state == client.Saved:
		return adviceOnSaved(g.missing)
	case g.state == client.Held:
		return "held: at one site only, and lost if that site is. They are saved once the other\n  site has them; `butterfly status` shows what is away."
	case g.state == client.Buffered:
		return "buffered: only in the readout buffer. If this lasts, no store is reachable or has\n  room, and throttling is next: `butterfly status`."
	case g.state == client.Lost && g.reason == "throttled":
		return "lost: throttled: refused because the buffer was full. They will not come back."
	case g.state == client.Lost && g.reason == "never_received":
		return "lost: never_received: no disk that is in service knows of them. If the detector still has them:\n" +
			"  `butterfly send RUN STREAM --first FRAME FILE...`." + keepOldDisks
	case g.state == client.Lost && g.reason == "buffer_failed":
		return "lost: buffer_failed: the buffer answered with an error, and they were not sent again.\n  If the detector still has them: `butterfly send RUN STREAM --first FRAME FILE...`."
	case g.state == client.Lost && g.reason == "unreadable":
		return "lost: unreadable: a machine has a copy that does not read right, and that may be intact.\n" +
			"  Keep that disk, mend the fault, and restart the node. Its log names the copy."
	case g.state == client.Lost:
		return "lost: " + g.reason + ": no copy is left on any machine that answers.\n" +
			"  NO COPY IS KNOWN in an archive either. If they were archived, have their bundle put back." + keepOldDisks
	case g.state == beyondEnd:
		return "beyond_end: sent although the run ended before them. They are kept, but not processed.\n  If they belong to it, end it again with its true length, or `butterfly run reopen RUN`."
	case g.state == rejected:
		return "rejected: other bytes were sent under these names after the run had ended, and were turned away.\n" +
			"  The run's own frames are unchanged. Did the detector use its number again?"
	case g.state == conflict:
		return "conflict: different bytes were sent under one name. All are kept; the first are served, if known."
	}
	return "unknown: not sent yet, or on a machine that this site cannot hear, even a standby: `butterfly status`.\n" +
		"  That also says if an archive has mislaid them."
}

// adviceOnSaved goes by where the frames are now. "Saved" says only where they once were.
func adviceOnSaved(missing string) string {
	switch missing {
	case client.Unknown:
		return "saved, but NO COPY IS KNOWN NOW: no machine that answers has them, and no archive.\n" +
			"  They are lost unless a silent store comes back, or their bundle is put back in an archive."
	case "in_buffer":
		return "saved, but only a buffer is known to have them now. They will be copied here unasked."
	}
	return "saved: the other site had them when last heard, and they will be copied here unasked."
}
