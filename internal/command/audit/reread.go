package audit

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/halcyon-daq/butterfly/client"
)

// A rereader has one site's stores check a stream, a page ahead of the names that it is asked about.
type rereader struct {
	site    string
	next    uint32
	ended   bool
	covered uint32 // the names below this are in the pages so far
	sound   map[uint32][]client.Checked
	corrupt []client.Checked
}

// rereaders are both sites', for one stream.
type rereaders []*rereader

func newRereaders(c *client.Client) (both rereaders) {
	for _, site := range c.Sites() {
		both = append(both, &rereader{site: site})
	}
	return both
}

// reach has both sites go on to the page with a name. Names must come in order.
func (both rereaders) reach(ctx context.Context, c *client.Client, name client.Name) error {
	var group errgroup.Group
	for _, r := range both {
		if r.before(name) {
			group.Go(func() error { return r.reach(ctx, c, name) })
		}
	}
	return group.Wait()
}

func (r *rereader) before(name client.Name) bool { return !r.ended && r.covered <= name.Frame }

func (r *rereader) reach(ctx context.Context, c *client.Client, name client.Name) error {
	for r.before(name) {
		page, err := c.Reread(ctx, r.site, name.Run, name.Pass, name.Stream, r.next)
		if err != nil {
			return fmt.Errorf("%s at %s: %w", name, r.site, err)
		}
		r.next, r.ended, r.sound, r.corrupt = page.Next, page.Next == 0, map[uint32][]client.Checked{}, page.Corrupt
		for _, checked := range page.Sound {
			r.sound[checked.Frame] = slices.Compact(append(r.sound[checked.Frame], checked))
		}
		for _, checked := range slices.Concat(page.Sound, page.Corrupt) {
			r.covered = max(r.covered, checked.Frame+1)
		}
	}
	return nil
}

// outcome is what the stores found of a name. It is not plain if they have no copy, or several contents, or not the
// committed one. Only a keeper can then say what a reader would get.
func (r *rereader) outcome(name client.Name, committed string) (_ client.Checked, plain bool, _ error) {
	sound := r.sound[name.Frame]
	isIt := func(c client.Checked) bool { return c.Frame == name.Frame }
	if len(sound) == 0 && slices.ContainsFunc(r.corrupt, isIt) {
		return client.Checked{}, true, client.ErrChecksum
	}
	if len(sound) == 1 && (committed == "" || sound[0].Checksum == committed) {
		return sound[0], true, nil
	}
	return client.Checked{}, false, nil
}
