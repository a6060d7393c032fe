package e2e

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// A filesystem is an ext4 on a loop device, which a test can break under a live process.
type filesystem struct {
	t   *testing.T
	dir string
}

func (fs filesystem) ioctl(request uint, argument int) error {
	dir, err := os.Open(fs.dir)
	if err != nil {
		return err
	}
	defer dir.Close()
	return unix.IoctlSetPointerInt(int(dir.Fd()), request, argument)
}

const (
	shutdown, withoutFlushing = 0x8004587d, 2
	freeze, thaw              = 0xc0045877, 0xc0045878
)

// fail shuts the filesystem down, as ext4 does when its device dies: all I/O gives EIO.
func (fs filesystem) fail()    { must(0, fs.ioctl(shutdown, withoutFlushing)) }
func (fs filesystem) hang()    { must(0, fs.ioctl(freeze, 0)) }
func (fs filesystem) recover() { must(0, fs.ioctl(thaw, 0)) }

// A machineRoom is a cluster with one stream, whose disks a test may break.
type machineRoom struct{ *shift }

func newMachineRoom(t *testing.T, disks int, pinShare float64) machineRoom {
	if os.Geteuid() != 0 {
		t.Skip("mounting a filesystem needs root")
	}
	need(t, "mkfs.ext4", "mount")
	shape, site := leanShape(), local.SiteShape{Stores: 3, Disks: disks, Keepers: 1, Workers: 1, Slots: 2}
	shape.Streams, shape.Sites = []string{"s000"}, [2]local.SiteShape{site, site}
	shape.Tune = func(c *cluster.Config) { c.PinShare = pinShare } // store_grace stays at ten minutes
	u := newUser(t, shape)
	s := &shift{user: u, client: must(client.New(u.Info().Connection, local.Ridgeway))}
	t.Cleanup(s.client.Close)
	return machineRoom{s}
}

// mount restarts a node with an empty filesystem of its own for each disk.
func (r machineRoom) mount(n *cluster.Node) (disks []filesystem) {
	must(0, r.Kill(n.Name))
	for _, dir := range n.DataDirs() {
		image := filepath.Join(r.t.TempDir(), "image")
		for _, argv := range [][]string{{"truncate", "-s", "400M", image}, {"mkfs.ext4", "-q", image}, {"mount", "-o", "loop", image, dir}} {
			if out, err := exec.Command(argv[0], argv[1:]...).CombinedOutput(); err != nil {
				r.t.Skipf("%v: %v: %s", argv, err, out)
			}
		}
		disks = append(disks, filesystem{r.t, dir})
	}
	r.t.Cleanup(func() {
		for _, fs := range disks {
			_ = fs.ioctl(thaw, 0)
		}
		_ = r.Kill(n.Name)
		for _, fs := range disks {
			_ = unix.Unmount(fs.dir, unix.MNT_DETACH)
		}
	})
	must(0, r.StartNode(n.Name))
	must(0, r.WaitReady(r.t.Context(), n.Name))
	time.Sleep(2 * time.Second) // until the buffer no longer avoids it
	return disks
}

// home is the store of a site that takes run 1.
func (r machineRoom) home(site string) *cluster.Node {
	return r.Config.Placement().Homes(site, frame.Key{Run: 1, Stream: "s000"})[0]
}

func frameOfRun1(n uint32) client.Name { return client.Name{Run: 1, Stream: "s000", Frame: n} }

// contentOf is a frame's bytes. The first few that meet a broken disk in these tests are too long for one write.
func contentOf(n uint32) []byte {
	if n == 1 || n == 10 {
		return bytes.Repeat(content(frameOfRun1(n)), 250)
	}
	return content(frameOfRun1(n))
}

func (r machineRoom) sendFrames(from, to uint32) {
	r.t.Helper()
	for n := from; n < to; n++ {
		if err := r.client.Send(r.t.Context(), frameOfRun1(n), contentOf(n), 0); err != nil {
			r.t.Fatalf("frame %d: %v", n, err)
		}
	}
}

// sendOnce is sendFrames for a detector that never repeats itself.
func (r machineRoom) sendOnce(from, to uint32) {
	r.t.Helper()
	defer func(patience time.Duration) { r.client.Patience = patience }(r.client.Patience)
	r.client.Patience = time.Nanosecond
	r.sendFrames(from, to)
}

// awaitCatalog waits until a site's catalog of the stream satisfies a condition.
func (r machineRoom) awaitCatalog(site string, such func(client.StreamCatalog) bool) {
	r.t.Helper()
	until(r.t, func() error {
		catalog, err := r.client.At(site).Catalog(r.t.Context(), 1)
		if err != nil || len(catalog.Streams) == 0 || !such(catalog.Streams[0]) {
			return fmt.Errorf("%s's catalog is %+v, %v", site, catalog, err)
		}
		return nil
	})
}

// awaitWhole waits until both sites call so many frames saved, and serve them from their own disks.
func (r machineRoom) awaitWhole(frames uint32) {
	r.t.Helper()
	for _, site := range r.Config.Sites {
		r.awaitCatalog(site, func(c client.StreamCatalog) bool { return c.SavedPrefix >= frames && len(c.Missing) == 0 })
		for n := range frames {
			until(r.t, func() error {
				reader, err := r.client.OpenAt(r.t.Context(), site, frameOfRun1(n))
				if err != nil {
					return fmt.Errorf("frame %d at %s: %w", n, site, err)
				}
				defer reader.Close()
				var data bytes.Buffer
				if _, err := data.ReadFrom(reader); err != nil || !bytes.Equal(data.Bytes(), contentOf(n)) {
					return fmt.Errorf("frame %d at %s has other bytes: %v", n, site, err)
				}
				return nil
			})
		}
	}
}

// awaitDisksOut waits until Ridgeway knows that so many of a node's disks are out of service.
func (r machineRoom) awaitDisksOut(n *cluster.Node, count int) {
	r.t.Helper()
	until(r.t, func() error {
		status, err := r.client.Status(r.t.Context())
		if !slices.ContainsFunc(status.Nodes, func(s client.NodeStatus) bool { return s.Name == n.Name && len(s.DisksOut) == count }) {
			return errors.Join(err, fmt.Errorf("%s should have %d disks out: %+v", n.Name, count, status.Nodes))
		}
		return nil
	})
}

func (r machineRoom) ready(n *cluster.Node) bool {
	ctx, cancel := context.WithTimeout(r.t.Context(), 2*time.Second)
	defer cancel()
	return r.WaitReady(ctx, n.Name) == nil
}

func all(state string, frames uint32) func(client.StreamCatalog) bool {
	return func(c client.StreamCatalog) bool {
		return len(c.Unsaved) == 1 && c.Unsaved[0].State == state && c.Unsaved[0].To-c.Unsaved[0].From == frames
	}
}

func TestHeldFramesAreRepairedFromTheExtraCopyWhenADiskDies(t *testing.T) {
	r := newMachineRoom(t, 1, 0)
	store := r.home(local.Ridgeway)
	disks := r.mount(store)
	r.each(local.Corbel, cluster.Store, r.Kill)
	r.expect(0, "run start 1")
	r.sendFrames(0, 10)
	r.awaitCatalog(local.Ridgeway, all(client.Held, 10))

	disks[0].fail()
	r.each(local.Corbel, cluster.Store, r.StartNode)
	r.awaitWhole(10)
	r.eventually(0, "status --site ridgeway", "A disk is out of service", store.Name+" has 0 of 1 disk in service", "input/output error")
	if r.ready(store) {
		t.Error("a store with no working disk says that it is ready")
	}
}

func TestDisksOfAStoreFailAndHangAlone(t *testing.T) {
	r := newMachineRoom(t, 3, 0.25)
	store := r.home(local.Ridgeway)
	disks := r.mount(store)
	r.expect(0, "run start 1")
	r.sendFrames(0, 200)
	r.awaitWhole(200)

	disks[0].fail()
	disks[1].hang()
	r.sendFrames(200, 400)
	r.awaitDisksOut(store, 2)
	r.awaitWhole(400)
	if !r.ready(store) {
		t.Error("a store with a working disk says that it is not ready")
	}
	disks[1].recover()
	r.awaitDisksOut(store, 1)

	must(0, r.Kill(store.Name))
	must(0, r.StartNode(store.Name))
	must(0, r.WaitReady(t.Context(), store.Name))
	r.expect(0, "run end 1 --frames 400")
	r.awaitWhole(400)
	r.eventually(0, "verify 1")
	r.awaitDisksOut(store, 1)
}

// The store lives on, so only its word can tell the buffer that what it acknowledged is gone.
func TestABufferSendsAgainWhatAFailedDiskHadAcknowledged(t *testing.T) {
	r := newMachineRoom(t, 2, 0.25)
	store := r.home(local.Ridgeway)
	disks := r.mount(store)
	for _, other := range r.Config.Select("", cluster.Store) {
		if other != store {
			must(0, r.Kill(other.Name))
		}
	}
	r.expect(0, "run start 1")
	r.sendFrames(0, 5)
	whole := func(c client.StreamCatalog) bool { return c.Known == 5 && len(c.Missing) == 0 }
	r.awaitCatalog(local.Ridgeway, whole)

	// The five share a disk, which is the one with frame 1's long file.
	disks[slices.IndexFunc(disks, func(fs filesystem) bool {
		return slices.ContainsFunc(must(os.ReadDir(filepath.Join(fs.dir, "data"))), func(e os.DirEntry) bool { return must(e.Info()).Size() >= 5_000_000 })
	})].fail()
	r.awaitDisksOut(store, 1)
	r.awaitCatalog(local.Ridgeway, whole)
}

// Every copy of these frames is on a disk that hangs. They are missing, and not lost.
func TestFramesOnHungDisksAreNotCalledLost(t *testing.T) {
	r := newMachineRoom(t, 1, 0)
	var disks []filesystem
	for _, store := range r.Config.Select(local.Ridgeway, cluster.Store) {
		disks = append(disks, r.mount(store)...)
	}
	r.each(local.Corbel, cluster.Store, r.Kill)
	r.expect(0, "run start 1")
	r.sendFrames(0, 10)
	r.awaitCatalog(local.Ridgeway, all(client.Held, 10))
	for _, fs := range disks {
		fs.hang()
	}
	until(t, func() error {
		// Once the last store has noticed, the keeper hears only the readout, and says that it may be behind.
		c, err := r.client.At(local.Ridgeway).Catalog(t.Context(), 1)
		answered := err == nil || errors.Is(err, client.ErrBehind)
		if !answered || len(c.Streams) == 0 || !all(client.Unknown, 10)(c.Streams[0]) {
			return fmt.Errorf("Ridgeway's catalog is %+v, %v", c, err)
		}
		return nil
	})
	r.each(local.Corbel, cluster.Store, r.StartNode)
	time.Sleep(12 * time.Second)
	r.expect(0, "status --site corbel", "0 of 10 recent frames saved")
	if run := must(r.client.At(local.Corbel).Run(t.Context(), 1)); run.Lost > 0 {
		t.Errorf("Corbel has lost %d frames", run.Lost)
	}
	for _, fs := range disks {
		fs.recover()
	}
	r.awaitWhole(10)
}

func TestBufferRelaysWhenItsDiskDies(t *testing.T) {
	r := newMachineRoom(t, 1, 0.25)
	buffer := r.Config.Select("", cluster.Buffer)[0]
	disks := r.mount(buffer)
	r.each(local.Corbel, cluster.Store, r.Kill)
	r.expect(0, "run start 1")
	r.sendFrames(0, 10)
	r.awaitCatalog(local.Ridgeway, func(c client.StreamCatalog) bool { return c.SavedPrefix == 10 })

	disks[0].fail()
	r.sendOnce(10, 12) // before the buffer can have noticed
	r.each(local.Corbel, cluster.Store, r.StartNode)
	r.awaitWhole(12) // though ten were pinned
	r.sendOnce(12, 20)
	r.awaitWhole(20)
	r.sendFrames(9, 11) // repeats
	if err := r.client.Send(t.Context(), frameOfRun1(15), []byte("other bytes"), 0); client.StatusOf(err) != http.StatusConflict {
		t.Errorf("other bytes under a relayed frame's name: %v", err)
	}
	r.eventually(0, "status", "ALARM: A disk is out of service", buffer.Name)
	if r.ready(buffer) {
		t.Error("a buffer with no working disk says that it is ready")
	}
	until(t, func() error { // bug 3321
		url := "https://" + buffer.Addr + "/v1/runs/1/streams/s000/frames/20?elsewhere=true&declined=true"
		status, answer := r.outsider().ask(http.MethodPut, url, contentOf(20))
		return check(status/100 == 2, string(answer))
	})
}

func TestBufferAnswersWhileItsDiskHangs(t *testing.T) {
	r := newMachineRoom(t, 1, 0.25)
	buffer := r.Config.Select("", cluster.Buffer)[0]
	disks := r.mount(buffer)
	r.expect(0, "run start 1")
	r.sendFrames(0, 1)

	disks[0].hang()
	r.sendOnce(1, 3) // the first is stuck in its write
	r.awaitWhole(3)
	disks[0].recover()
	r.awaitDisksOut(buffer, 0)
	r.sendFrames(3, 5)
	r.awaitWhole(5)
	until(t, func() error {
		status := must(r.client.Status(t.Context()))
		if slices.ContainsFunc(status.Nodes, func(s client.NodeStatus) bool { return s.Name == buffer.Name && s.UsedBytes > 0 }) {
			return fmt.Errorf("the buffer still has frames: %+v", status.Nodes)
		}
		return nil
	})
}

// A hang and a relay together may outlast the time after which a client leaves a silent node.
func TestARelayingBufferSaysThatItIsWorking(t *testing.T) {
	r := newMachineRoom(t, 1, 0.25)
	disks := r.mount(r.Config.Select("", cluster.Buffer)[0])
	r.expect(0, "run start 1")
	r.sendFrames(0, 1)
	r.each(local.Corbel, cluster.Store, r.Kill)
	r.each(local.Ridgeway, cluster.Store, r.Kill)

	disks[0].fail()
	ctx, heard := context.WithCancelCause(t.Context())
	defer heard(nil)
	working := errors.New("the buffer says that it is working")
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{Got1xxResponse: func(int, textproto.MIMEHeader) error {
		heard(working)
		return nil
	}})
	if err := r.client.Send(ctx, frameOfRun1(1), []byte("a frame"), 0); !errors.Is(err, working) {
		t.Errorf("the buffer was silent while it waited for the sites: %v", err)
	}
}

func TestAFrameThatABufferCannotKeepIsSeenAndRecorded(t *testing.T) {
	r := newMachineRoom(t, 1, 0.25)
	disks := r.mount(r.Config.Select("", cluster.Buffer)[0])
	r.expect(0, "run start 1")
	r.sendFrames(0, 1)
	r.awaitWhole(1)
	r.each(local.Corbel, cluster.Store, r.Kill)
	r.each(local.Ridgeway, cluster.Store, r.Kill)

	disks[0].fail()
	r.client.Patience = time.Nanosecond
	if err := r.client.Send(t.Context(), frameOfRun1(1), []byte("a frame"), 0); client.StatusOf(err) != http.StatusInternalServerError {
		t.Fatalf("with no disk and no store: %v", err)
	}
	r.eventually(0, "status", "Frames are being turned away", "answered: 500")
	r.each(local.Ridgeway, cluster.Store, r.StartNode)
	r.each(local.Corbel, cluster.Store, r.StartNode)
	r.eventually(0, "run end 1 --frames 2")
	r.eventually(exitUnfinished, "gaps 1", "lost: buffer_failed")
}
