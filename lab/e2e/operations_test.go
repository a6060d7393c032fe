package e2e

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/command/audit"
	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/node"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
)

// These tests follow docs/operations.md, step by step.

// shiftShape has two stores and two keepers at Corbel, which is where the work is done.
func shiftShape() local.Shape {
	shape := leanShape()
	shape.Sites[0].Stores = 2
	shape.Sites[1].Stores, shape.Sites[1].Keepers = 2, 2
	return shape
}

func TestReplacingAStore(t *testing.T) {
	shape := shiftShape()
	shape.Sites[1].Stores++
	var added *cluster.Node
	shape.Tune = func(c *cluster.Config) {
		added = c.Node("corbel-store-2")
		c.Nodes = slices.DeleteFunc(c.Nodes, func(n *cluster.Node) bool { return n == added })
	}
	s := newShift(t, shape)
	old := s.Config.Node("corbel-store-0")

	adding := s.during("adding a store", func(run uint64) {
		s.edit(func(c *cluster.Config) { c.Nodes = append(c.Nodes, added) })
		s.start(added)
		s.restart(cluster.Store, cluster.Worker, cluster.Keeper, cluster.Buffer)
		until(t, func() error { return s.hasBytes(added) })
		s.progress(local.Corbel, run)
	})
	s.verify(1, adding)

	draining := s.during("draining a store", func(run uint64) {
		must(0, s.hasBytes(old))
		s.edit(func(*cluster.Config) { old.Draining = true })
		must(0, s.StopNode("ridgeway-keeper-0"))
		s.start(s.Config.Node("ridgeway-keeper-0"))
		s.eventually(0, "status --site ridgeway", "no node in another location has started with it") // bug 1380
		// The drain begins with the second keeper's restart, and cannot end while the other site has no store.
		far := s.Config.Select(local.Ridgeway, cluster.Store)
		s.kill(far...)
		must(0, s.StopNode("corbel-keeper-0"))
		s.start(s.Config.Node("corbel-keeper-0"))
		s.eventually(0, "status --site corbel", old.Name+" is draining")
		s.start(far...)
		s.eventually(0, "status", old.Name+" is drained")
		// At once, so that nothing can have been fetched again from the other site.
		s.destroy(old)
		s.expect(0, "verify 1", s.whole(1))
		s.progress(local.Corbel, run)
	})

	removing := s.during("removing a store", func(run uint64) {
		s.edit(func(c *cluster.Config) {
			c.Nodes = slices.DeleteFunc(c.Nodes, func(n *cluster.Node) bool { return n == old })
		})
		s.restart(cluster.Keeper)
		s.expect(0, "status", "corbel 2 of 2 stores")
		s.progress(local.Corbel, run)
	})
	s.verify(adding, draining, removing)
}

func TestAKeeperThatHasNotHeardANewStoreDeniesNoFile(t *testing.T) {
	shape := leanShape()
	shape.Sites[0].Stores = 2
	var added *cluster.Node
	shape.Tune = func(c *cluster.Config) {
		added = c.Node("ridgeway-store-1")
		c.Nodes = slices.DeleteFunc(c.Nodes, func(n *cluster.Node) bool { return n == added })
	}
	s := &shift{user: newUser(t, shape)}
	answers := func(want int) {
		t.Helper()
		until(t, func() error {
			status, answer := s.outsider().ask(http.MethodGet, "https://"+s.Config.Node("corbel-keeper-0").Addr+"/v1/"+fileOf("gains"), nil)
			if status != want {
				return fmt.Errorf("a file that none of the keeper's stores has got %d, not %d: %s", status, want, answer)
			}
			return nil
		})
	}
	answers(http.StatusNotFound)
	s.edit(func(c *cluster.Config) { c.Nodes = append(c.Nodes, added) })
	s.expect(0, s.applying(""))
	for range 10 { // the store may have been reached by others
		answers(http.StatusServiceUnavailable)
		time.Sleep(300 * time.Millisecond)
	}
	s.start(added)
	answers(http.StatusNotFound)
}

func (s *shift) hasBytes(store *cluster.Node) error {
	status, err := s.client.Status(s.t.Context())
	if !slices.ContainsFunc(status.Nodes, func(n client.NodeStatus) bool { return n.Name == store.Name && n.UsedBytes > 0 }) {
		return errors.Join(err, fmt.Errorf("%s has nothing", store.Name))
	}
	return nil
}

func TestRenewingRestartingAndRebuilding(t *testing.T) {
	s := newShift(t, shiftShape())

	renewing := s.during("renewing certificates", func(run uint64) {
		before := s.serials()
		s.expect(0, "init --renew --cluster "+s.ConfigPath())
		until(t, func() error {
			for name, serial := range s.serials() {
				if serial == before[name] {
					return fmt.Errorf("%s still shows its old certificate", name)
				}
			}
			return nil
		})
		s.progress(local.Corbel, run)
	})

	restarting := s.during("restarting every node", func(run uint64) {
		s.restart(cluster.Ledger, cluster.Store, cluster.Worker, cluster.Keeper, cluster.Buffer)
		s.progress(local.Corbel, run)
	})
	s.verify(1, renewing, restarting)

	rebuilding := s.during("rebuilding a destroyed site", func(run uint64) {
		s.progress(local.Corbel, run)
		s.destroyed = local.Corbel
		s.destroy(s.at(local.Corbel)...)
		s.progress(local.Ridgeway, run)

		// Until it has a store to fill, `verify` names what the site lacks. New keepers
		// answer only once one of their stores does, so one is up, but draining.
		stores := s.Config.Select(local.Corbel, cluster.Store)
		s.apply(func(*cluster.Config) { stores[0].Draining = true })
		s.start(slices.DeleteFunc(s.at(local.Corbel), func(n *cluster.Node) bool { return n == stores[1] })...)
		s.expect(exitUnfinished, "verify 1", "runs/1/streams/s000/frames/0: corbel has no good copy", "repair copies it from the other site")
		s.apply(func(*cluster.Config) { stores[0].Draining = false })

		// The rebuild proper: the stores come last, and nothing is restarted for them.
		rest := slices.DeleteFunc(s.at(local.Corbel), func(n *cluster.Node) bool { return n.Role == cluster.Store })
		s.destroy(append(rest, stores[0])...)
		for _, n := range rest {
			must(0, s.StartNode(n.Name))
		}
		keeper := s.Config.Select(local.Corbel, cluster.Keeper)[0]
		until(t, func() error {
			conn, err := net.Dial("tcp", keeper.Addr)
			if err == nil {
				err = conn.Close()
			}
			return err
		})
		// For longer than a keeper waits for a store that is merely down.
		for began := time.Now(); time.Since(began) < 10*time.Second; {
			if status, answer := s.outsider().ask(http.MethodGet, "https://"+keeper.Addr+"/v1/runs/1/catalog", nil); status != http.StatusServiceUnavailable {
				t.Fatalf("a keeper that has heard none of its stores answered %d: %s", status, answer)
			}
		}
		s.start(stores...)
		s.progress(local.Corbel, run)
	})
	s.verify(1, renewing, restarting)
	// An output that only Corbel had is gone, as docs/promises.md allows. Nothing else may be.
	until(t, func() error {
		verdict := decode[audit.Verdict](t, s.pipe(nil, fmt.Sprint("verify --json ", rebuilding)).out)
		if len(verdict) != 1 || slices.ContainsFunc(verdict[0].Differences, func(d audit.Difference) bool { return d.Problem != "the output was destroyed" }) {
			return fmt.Errorf("verify says %+v", verdict)
		}
		return nil
	})
}

// serials is the serial number of the certificate that each node shows.
func (s *shift) serials() map[string]string {
	roots, serials := must(auth.LoadCA(auth.CAPath(s.Config))), map[string]string{}
	for _, n := range s.Config.Nodes {
		if n.Addr != "" {
			conn := must(tls.Dial("tcp", n.Addr, &tls.Config{RootCAs: roots}))
			serials[n.Name] = conn.ConnectionState().PeerCertificates[0].SerialNumber.String()
			conn.Close()
		}
	}
	return serials
}

func TestADeletedRunNeverComesBack(t *testing.T) {
	shape := shiftShape()
	shape.Tune = func(c *cluster.Config) { c.DeleteGrace = time.Millisecond }
	s := newShift(t, shape)
	workers := s.Config.Select("", cluster.Worker)
	// The run is large enough that a store gives its room back at once.
	const doomed, deleteIt = 100, "run delete 100"
	s.expect(0, "run start 100")
	marker := s.send(doomed, "s000", 0, 20)[5000:5032]
	s.send(doomed, "s001", 0, 20)
	s.eventually(0, "verify 100", "40 frames and 40 outputs")
	s.expect(exitRefused, deleteIt, "is open")
	s.expect(0, "run end 100 --frames 20")

	s.during("deleting a run whose pass has no workers", func(uint64) {
		s.kill(workers...)
		s.expect(0, "reprocess 100 again --site ridgeway")
		s.eventually(exitRefused, deleteIt+" --site ridgeway", "pass again", "not complete")
		s.start(workers...)
		s.expectBesideALiveRun("wait 100 --pass again --site ridgeway")
	})
	// A later pass gets only the slots that a live run leaves, which on a busy machine may be none.
	s.expect(0, "wait 100 --pass again --site ridgeway")

	old := t.TempDir()
	s.during("deleting a run while a site is away", func(uint64) {
		s.kill(s.at(local.Corbel)...)
		for _, n := range s.at(local.Corbel) {
			must(0, os.CopyFS(filepath.Join(old, n.Name), os.DirFS(n.Dir)))
		}
		s.expect(0, deleteIt+" --site ridgeway", "deleted")
		s.start(s.at(local.Corbel)...)
		s.checkDeleted(doomed, marker)
	})

	// Corbel's stores have the run again, and no keeper remembers that it was deleted.
	s.during("rolling a site back to before a deletion", func(uint64) {
		s.destroyed = local.Corbel
		s.destroy(s.at(local.Corbel)...)
		for _, n := range s.at(local.Corbel) {
			must(0, os.CopyFS(n.Dir, os.DirFS(filepath.Join(old, n.Name))))
		}
		if s.onDisk(marker) == nil {
			t.Fatal("the old disks do not have the run")
		}
		keepers := s.Config.Select(local.Ridgeway, cluster.Keeper)
		s.destroy(keepers...)
		s.start(append(keepers, s.at(local.Corbel)...)...)
		s.checkDeleted(doomed, marker)
	})
	s.checkDeleted(doomed, marker)
	s.verify(1)
}

func (s *shift) checkDeleted(run uint64, marker []byte) {
	s.t.Helper()
	for _, site := range s.Config.Sites {
		s.eventually(0, "run list --site "+site, fmt.Sprint(run, " deleted"))
		for _, line := range []string{"get %d s000 0", "get %d s000 0 --pass prompt", "results %d", "run start %d", "reprocess %d anew"} {
			s.expect(exitNotFound, fmt.Sprintf(line, run)+" --site "+site, "was deleted")
		}
	}
	until(s.t, func() error { return s.onDisk(marker) })
}

// onDisk names a store's file that has the given bytes.
func (s *shift) onDisk(marker []byte) (found error) {
	for _, store := range s.Config.Select("", cluster.Store) {
		_ = filepath.WalkDir(store.Dir, func(path string, _ fs.DirEntry, _ error) error {
			if data, _ := os.ReadFile(path); bytes.Contains(data, marker) { // the store may have removed it since
				found = fmt.Errorf("%s has bytes of the deleted run", path)
			}
			return nil
		})
	}
	return found
}

func TestDoingWithoutKeepers(t *testing.T) {
	s := newShift(t, shiftShape())
	keepers, ledger := s.Config.Select("", cluster.Keeper), s.Config.Select("", cluster.Ledger)
	buffer := s.Config.Select("", cluster.Buffer)[0]

	// Run 100 has a loss record, which is not to be worked out again from the frames.
	s.send(100, "s000", 0, 1)
	ended := time.Now().Truncate(time.Millisecond)
	s.expect(0, "run end 100 --frames 1")
	for _, site := range s.Config.Sites {
		s.eventually(exitUnfinished, "gaps 100 --site "+site, "never_received")
	}
	emptying := s.during("emptying every keeper's disk", func(run uint64) {
		s.progress(local.Corbel, run)
		emptied := time.Now()
		before := s.catalogs(ended, emptied, 1, 100)
		s.destroy(keepers...)
		s.start(keepers...)
		if after := s.catalogs(ended, emptied, 1, 100); after != before {
			t.Errorf("the catalogs were\n%s\nand are\n%s", before, after)
		}
	})

	// The buffer's disk goes before the keepers return, so only what the sites took unaided is left.
	first := make([][]byte, 2)
	s.kill(slices.Concat(keepers, ledger)...)
	for i, stream := range s.client.Streams() {
		first[i] = s.send(200, stream, 0, 20)
		s.awaitAtBothSites(200, stream, 0, first[i])
	}
	s.destroy(buffer)
	s.start(buffer)
	other := s.send(200, "s000", 3, 1)
	s.awaitAtBothSites(200, "s000", 3, other)

	s.start(slices.Concat(ledger, keepers)...)
	s.expect(0, "run start 200")
	s.expect(0, "run end 200 --frames 20")
	s.eventually(exitUnfinished, "verify 200", "runs/200/streams/s000/frames/3: different bytes were sent under this name", "40 frames and 40 outputs")
	for _, site := range s.Config.Sites {
		s.eventually(0, "where 200 s000 3 --site "+site, "is saved", "all are kept")
		if got := s.expect(0, "get 200 s000 0-19 --local --site "+site); got != string(first[0]) {
			t.Errorf("%s does not serve the bytes that came first", site)
		}
		if flagged := must(s.client.At(site).Catalog(t.Context(), 200)).Streams[0].Conflicts; !slices.Equal(flagged, []client.Range{{From: 3, To: 4}}) {
			t.Errorf("%s flags the conflicts %v", site, flagged)
		}
	}

	// Inventories name frames, not checksums. Repair must still bring back both.
	s.verify(1, emptying)
	stores := s.Config.Select(local.Corbel, cluster.Store)
	s.destroy(stores...)
	s.start(stores...)
	s.awaitAtBothSites(200, "s000", 0, first[0])
	s.awaitAtBothSites(200, "s000", 3, other)
}

// awaitAtBothSites waits until each site has durable copies of frames that `send` cut from data.
// It asks the stores themselves, as a keeper would.
func (s *shift) awaitAtBothSites(run uint64, stream string, first uint32, data []byte) {
	s.t.Helper()
	keeper := must(node.New(node.System, s.Config, s.Config.Select("", cluster.Keeper)[0].Name, slog.Default()))
	defer keeper.Client.Close()
	key := frame.Key{Run: run, Stream: stream, N: first}
	for part := range slices.Chunk(data, frameSize) {
		for _, site := range s.Config.Sites {
			until(s.t, func() error {
				for _, store := range s.Config.Select(site, cluster.Store) {
					_, body, err := protocol.Get(s.t.Context(), keeper.Client, store, key, frame.SumOf(part), 0)
					if err != nil {
						continue
					}
					data, _ := io.ReadAll(body)
					body.Close()
					if bytes.Equal(data, part) {
						return nil
					}
				}
				return fmt.Errorf("%s lacks %s with checksum %s", site, key, frame.SumOf(part))
			})
		}
		key.N++
	}
}

// catalogs is all that both sites say of some runs, but for when they said it. Each keeper
// stamps a loss by itself, so the stamp may change, but must lie between the given times.
func (s *shift) catalogs(lostFrom, lostBy time.Time, runs ...uint64) string {
	var all strings.Builder
	for _, site := range s.Config.Sites {
		for _, run := range runs {
			for _, stream := range must(s.client.At(site).Catalog(s.t.Context(), run)).Streams {
				for i, gap := range stream.Unsaved {
					if gap.State == client.Lost && (gap.LostAt.Before(lostFrom) || gap.LostAt.After(lostBy)) {
						s.t.Errorf("%s has the loss %+v, which was found between %s and %s", site, gap, lostFrom, lostBy)
					}
					stream.Unsaved[i].LostAt = time.Time{}
				}
				fmt.Fprintf(&all, "%s %d %+v\n", site, run, stream)
			}
		}
	}
	return all.String()
}
