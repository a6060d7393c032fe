package audit

import (
	"context"
	"fmt"
	"slices"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

func archivedIn(entry client.StreamCatalog) (frames frame.Set) {
	for _, gap := range entry.Missing {
		if gap.Reason == client.Archived {
			frames = frames.Union(frame.Span(gap.From, gap.To))
		}
	}
	return frames
}

// checkArchives has each site check the frames that it has evicted.
func (v *verifier) checkArchives(ctx context.Context, streams []*stream) error {
	run := v.verdict.Run
	v.verdict.Archived = map[string]int{}
	for _, site := range v.client.Sites() {
		if !slices.ContainsFunc(streams, func(s *stream) bool { return !s.archived[site].Empty() }) {
			continue
		}
		found, err := v.client.At(site).CheckArchive(ctx, run)
		if err != nil {
			return fmt.Errorf("%s: %w", site, err)
		}
		if found.OutputsProblem != "" {
			v.verdict.Differences = append(v.verdict.Differences, Difference{
				Name:    fmt.Sprintf("runs/%d/passes", run),
				Problem: "the outputs are not safe in " + site + "'s archive: " + found.OutputsProblem,
				Cure:    "verify again once the archive works, which copies what it lacks",
			})
		}
		for _, s := range streams {
			s.checked[site] = found.Intact[s.name]
			v.verdict.Archived[site] += found.Intact[s.name].Len()
			if problem := found.Problems[s.name]; problem != "" {
				v.differ(client.Name{Run: run, Stream: s.name},
					"the stream is not safe in "+site+"'s archive: "+problem,
					"what is lost there is copied again unasked, if the other site has it: see `butterfly status`")
				s.checked[site], v.archiveFailed = s.archived[site], true
			}
		}
	}
	return nil
}

// frame is compare for a raw frame. It is not read at a site that has evicted it.
func (v *verifier) frame(ctx context.Context, sites rereaders, s *stream, name client.Name) error {
	onDisk := slices.DeleteFunc(slices.Clone(sites), func(at *rereader) bool {
		return s.checked[at.site].Has(name.Frame)
	})
	if len(onDisk) == len(sites) {
		return v.compare(ctx, sites, name, "")
	}
	defer v.progress()
	if err := onDisk.reach(ctx, v.client, name); err != nil {
		return err
	}
	for _, at := range onDisk {
		if _, _, err := v.read(ctx, at, name, ""); noGoodCopy(err) {
			v.differ(name, at.site+" has no good copy", "verify again once `butterfly status` shows nothing owed")
		} else if err != nil {
			return fmt.Errorf("%s at %s: %w", name, at.site, err)
		}
	}
	return nil
}
