package membership

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
)

// A change is a file that is to become the map, by `cluster apply` or by a restart.
type change struct {
	file *cluster.Config
	// givenUp names the streams, programs and archives that may go although they are in use.
	givenUp []string
	// gone picks the silent machines that are gone for good.
	gone func(*catalog.Source) bool
}

// check says why the cluster cannot make a change.
func (m *Manager) check(ctx context.Context, c change) error {
	now := m.Config.Now()
	if err := m.checkFixed(now, c.file); err != nil {
		return err
	}
	began := time.Now()
	// A refusal may only mean that a buffer has yet to answer again.
	err := watch.Await(ctx, func() error { return m.checkRemovals(removed(now, c.file), began, c.gone) })
	return errors.Join(err, m.checkOpenRuns(c.file, c.givenUp), m.checkArchives(c.file, c.givenUp),
		c.file.CheckCommands(now.Programs))
}

func (m *Manager) checkRemovals(nodes []*cluster.Node, began time.Time, givenUp func(*catalog.Source) bool) error {
	var problems []error
	m.watch.Inspect(func(view *catalog.View) {
		for _, n := range nodes {
			if n.Role == cluster.Store || n.Role == cluster.Buffer {
				source := view.Source(n)
				// A draining store refuses new copies. A buffer takes frames until it has heard that it is closed.
				fresh := source.Asked.After(began) && source.Map.Serial >= m.Config.Now().Origin().Serial
				drained := view.Drained(source) && (n.Role == cluster.Store || fresh)
				problems = append(problems, checkRemoval(source, drained, givenUp(source)))
			}
		}
	})
	return errors.Join(problems...)
}

// checkFixed refuses a change to what no map can change.
func (m *Manager) checkFixed(now, next *cluster.Config) error {
	switch {
	case next.Name != now.Name:
		return fmt.Errorf("the file is for a cluster named %s, and this is %s: a new name is a wipe",
			next.Name, now.Name)
	case next.Sites != now.Sites && next.Sites != [2]string{now.Sites[1], now.Sites[0]}:
		return fmt.Errorf("the sites are %s and %s, and cannot change: certificates and disks bear their names",
			now.Sites[0], now.Sites[1])
	case !m.Maps.OwnSettings().SameMembers(next):
		return errors.New("the file's ledger members are not those that this keeper started with, and they cannot " +
			"change while it runs: see \"Change the ledger's members\" in docs/operations.md")
	case !slices.ContainsFunc(now.Select("", cluster.Keeper), next.Lists):
		return errors.New("the file has none of today's keepers, so nobody could hand it out: add the new ones first")
	}
	return now.CheckShrinksTo(next)
}

// removed lists the nodes that the next file lacks, or gives another role or location.
func removed(now, next *cluster.Config) []*cluster.Node {
	return slices.DeleteFunc(slices.Clone(now.Nodes), func(n *cluster.Node) bool {
		return n.Role == cluster.Ledger || next.Lists(n)
	})
}

// checkRemoval refuses to remove a buffer or a store that may have data.
func checkRemoval(s *catalog.Source, drained, givenUp bool) error {
	const wait = "wait until `butterfly status` says that it is drained"
	switch {
	case drained && len(s.Gauges.DisksOut) == 0, givenUp && (drained || !s.Up):
		return nil
	case drained:
		return fmt.Errorf("%s cannot be removed: a disk that is out of service may have data. "+
			"To do without that, run `butterfly cluster apply FILE --give-up %[1]s`", s.Name)
	case !s.Up:
		return fmt.Errorf("%s cannot be removed: it does not answer, and may have data. Bring it back and drain it. "+
			"If it is gone for good, run `butterfly cluster apply FILE --give-up %[1]s`", s.Name)
	case s.Leaving() && s.Role == cluster.Buffer:
		return fmt.Errorf("%s cannot be removed: it may still have data, or be sent an open run's frames, so %s",
			s.Name, wait)
	case s.Leaving():
		return fmt.Errorf("%s cannot be removed: it may still have data, so %s", s.Name, wait)
	case s.Role == cluster.Buffer:
		return fmt.Errorf("%s cannot be removed: it is in use, and may have data. First apply a file that gives its "+
			"streams to other buffers, and %s", s.Name, wait)
	}
	return fmt.Errorf("%s cannot be removed: it is in use, and may have data. First apply a file that gives it "+
		"`draining: true`, and %s", s.Name, wait)
}

// takesAway names something that the cluster would lose by the next file, or is empty.
func takesAway(now, next *cluster.Config) string {
	if nodes := removed(now, next); len(nodes) > 0 {
		return "removes " + nodes[0].Name
	}
	streams := next.Streams()
	for _, stream := range now.Streams() {
		if !slices.Contains(streams, stream) {
			return "removes the stream " + stream
		}
	}
	for _, n := range now.Nodes {
		if n.Role != cluster.Ledger && n.Addr != next.Node(n.Name).Addr {
			return "changes the address of " + n.Name
		}
	}
	return weakens(now, next)
}

// weakens is takesAway for the settings.
func weakens(now, next *cluster.Config) string {
	switch {
	case now.Archive != nil && now.Archive.Demand() != next.Archive.Demand():
		return "changes the archive"
	case next.DeleteGrace < now.DeleteGrace:
		return "shortens delete_grace"
	case next.MaxFrame < now.MaxFrame:
		return "lowers max_frame"
	case len(removedPrograms(now, next)) > 0:
		return "removes a program"
	}
	for site, archive := range now.Retention.Archives {
		if archive.Demand() != next.Retention.Archives[site].Demand() {
			return "changes a site's archive"
		}
	}
	for name, pass := range now.Passes {
		if !reflect.DeepEqual(pass, next.Passes[name]) {
			return "changes a pass"
		}
	}
	return ""
}

func removedPrograms(now, next *cluster.Config) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(now.Programs)), func(name string) bool {
		return next.Programs[name].Arguments() != nil
	})
}
