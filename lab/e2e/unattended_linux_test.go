// The race detector slows the nodes several times over, and a detector does not wait for them.
//go:build !race

package e2e

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
)

// A run of the unattended tests is two streams of ten frames. Each site has two stores, which hold five runs together.
const (
	yearRuns, yearFrames = 30, 10
	yearFrameSize        = 2_000_000
	yearPeriod           = 600 * time.Millisecond
	yearStore            = 5*yearFrames*yearFrameSize + storeOverhead
	// storeOverhead is what a disk keeps for its log.
	storeOverhead = 17 << 20
)

func TestThirtyRunsPassThroughStoresThatHoldFive(t *testing.T) {
	s := newUnattended(t)
	s.takeThirtyRuns(s.startSiteArchive(false).Archive)
}

func TestArchiveInS3Unattended(t *testing.T) {
	slowToInstall(t)
	s := newUnattended(t)
	a := archivist{gridUser: gridUser{user: s.user}}
	s3 := cluster.Archive{
		URL: a.startCeph() + "/halcyon", S3Region: "default", DiskOnly: true,
		Credential: s.dir + "/s3-key", CA: auth.CAPath(s.Config),
	}
	must(0, os.WriteFile(s3.Credential, []byte("access:secret"), 0o600))
	a.works("env", "curl", "--fail", "--noproxy", "*", "--cacert", s3.CA, "--user", "access:secret", "-X", "PUT",
		"--aws-sigv4", "aws:amz:default:s3", "-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD", s3.URL)
	s.takeThirtyRuns(s3)
}

func newUnattended(t *testing.T) *shift {
	need(t, "xrootd")
	if os.Geteuid() != 0 {
		t.Skip("mounting a filesystem needs root")
	}
	shape := leanShape()
	shape.Buffers, shape.Sites[0].Stores, shape.Sites[1].Stores = 2, 2, 2
	shape.Programs[client.Prompt] = cluster.Program{Command: []string{"cksum"}}
	shape.Programs["fit"] = cluster.Program{Command: []string{"sh", "-c", `echo "$BUTTERFLY_RUN"`}}
	shape.Tune = func(c *cluster.Config) {
		c.BundleSize, c.CalibrationWait = 4*yearFrameSize, new(3*time.Second)
		c.Passes = map[string]cluster.Pass{
			client.Prompt: {Files: map[string]string{"gains": "newest:cal"}},
			"cal": {
				Program: "fit", Input: client.Prompt, Groups: map[string][]string{"all": {"*"}}, Span: new(uint32(0)),
			},
		}
	}
	s := newOperator(t, shape)
	for _, n := range s.Config.Select("", cluster.Store) {
		s.kill(n)
		must(0, unix.Mount("none", n.Dir, "tmpfs", 0, fmt.Sprint("mode=755,size=", yearStore)))
		t.Cleanup(func() { _ = s.Kill(n.Name); _ = unix.Unmount(n.Dir, unix.MNT_DETACH) })
		s.start(n)
	}
	return s
}

// takeThirtyRuns gives no command but the detector's, until all are taken.
func (s *shift) takeThirtyRuns(atCorbel cluster.Archive) {
	tape, buffer := s.startSiteArchive(true), s.Config.Select("", cluster.Buffer)[0]
	tape.migrated.Store(true)
	tape.drops.Store(true) // or no bundle would ever be seen to come from tape
	s.retain(0.3, &tape.Archive, &atCorbel)
	s.checkStoresHoldFiveRuns()
	revive := func(nodes ...*cluster.Node) {
		for _, n := range nodes {
			must(0, s.StartNode(n.Name))
		}
	}
	before := map[int]func(){
		6: func() { s.kill(s.at(local.Corbel)...) }, 8: func() { revive(s.at(local.Corbel)...) },
		12: func() { s.kill(buffer) }, 20: func() { revive(buffer) },
		24: func() { tape.shut.Store(true) }, 26: func() { tape.shut.Store(false) },
	}
	senders, sent := map[string]*client.Sender{}, map[string]frame.Sum{}
	for _, stream := range s.Config.Streams() {
		senders[stream] = s.client.NewSender(stream, 1<<30)
		defer senders[stream].Close()
	}
	for run := 1; run <= yearRuns; run++ {
		if fault := before[run]; fault != nil {
			fault()
		}
		s.takeAsDetector(uint64(run), senders, sent)
	}
	s.readEveryRunBack(sent)
	s.expect(0, fmt.Sprint("pass show ", yearRuns, " prompt"), "/passes/cal/")
}

func (s *shift) checkStoresHoldFiveRuns() {
	for _, n := range must(s.client.Status(s.t.Context())).Nodes {
		if runs := float64(n.CapacityBytes) / (yearFrames * yearFrameSize); n.Role == "store" && runs > 5.5 {
			s.t.Fatalf("the stores hold %.1f runs", runs)
		}
	}
}

func (s *shift) takeAsDetector(run uint64, senders map[string]*client.Sender, sent map[string]frame.Sum) {
	ctx, clock := s.t.Context(), time.NewTicker(yearPeriod)
	defer clock.Stop()
	errs := []error{s.client.StartRun(ctx, run, client.RunSpec{Period: yearPeriod.String()})}
	for n := range uint32(yearFrames) {
		<-clock.C
		for stream, sender := range senders {
			data, name := make([]byte, yearFrameSize), fmt.Sprint(run, " ", stream, " ", n)
			rand.Read(data)
			errs, sent[name] = append(errs, sender.Send(ctx, run, n, data, 0)), frame.SumOf(data)
		}
	}
	if err := errors.Join(append(errs, s.client.EndRun(ctx, run, yearFrames))...); err != nil {
		s.t.Fatalf("run %d: %v", run, err)
	}
}

func (s *shift) readEveryRunBack(sent map[string]frame.Sum) {
	for run := uint64(1); run <= yearRuns; run++ {
		s.awaitRun(run, "saved, processed and in both archives", func(r client.Run) bool {
			all := 2 * yearFrames
			return r.Saved == all && r.Archived[local.Ridgeway] == all && r.Archived[local.Corbel] == all &&
				!slices.ContainsFunc(r.Passes, func(p client.Pass) bool { return !p.Complete || p.Failed > 0 })
		})
	}
	for run := 1; run <= yearRuns; run++ {
		s.expect(0, fmt.Sprint("run recall ", run))
		for _, stream := range s.Config.Streams() {
			got := []byte(s.expect(0, fmt.Sprintf("get %d %s 0-%d", run, stream, yearFrames-1)))
			for n := range yearFrames {
				if frame.SumOf(got[n*yearFrameSize:][:yearFrameSize]) != sent[fmt.Sprint(run, " ", stream, " ", n)] {
					s.t.Errorf("frame %d of %s has come back to run %d with other bytes", n, stream, run)
				}
			}
		}
	}
}
