package testbed

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/base/statefile"
	"github.com/halcyon-daq/butterfly/lab/drill/rig/wan"
)

const (
	surveyFile = "survey.json"
	// partners is how many other hosts each is measured with. Its best figure counts, so a slow partner does no harm.
	partners = 3
	// surveyConnections carry each measurement, so that neither one core nor one window sets its rate.
	surveyConnections = 4
	// mostWritten bounds the room that measuring a disk takes.
	mostWritten = 1 << 30
)

// A Capacity is what one host did with none of Butterfly. Rates are in bytes a second.
type Capacity struct {
	Host    string  `json:"host"`
	Cores   int     `json:"cores"`
	MTU     int     `json:"mtu"`
	Send    float64 `json:"send"`
	Receive float64 `json:"receive"`
	Disk    float64 `json:"disk"`
	// Stolen is the share of its processors' time that its hypervisor gave to others.
	Stolen float64 `json:"stolen"`
}

// A Survey measures all the hosts of a list at once. Every host runs its own part, from the same start time.
type Survey struct {
	Hosts []Listed
	Port  int
	Start time.Time
	// Turn is how long each measurement takes. There is one for the disk, and two with each partner.
	Turn      time.Duration
	Out, Data string
}

// Measure is one host's part. It writes the host's Capacity below Out.
func (s Survey) Measure(ctx context.Context, host string) (c Capacity, _ error) {
	me := slices.IndexFunc(s.Hosts, func(h Listed) bool { return h.Name == host })
	if me < 0 {
		return c, fmt.Errorf("the list has no host %q", host)
	}
	listener, err := net.Listen("tcp", s.addr(me))
	if err != nil {
		return c, err
	}
	defer listener.Close()
	var received atomic.Int64
	go accept(listener, func(conn net.Conn) { drain(conn, &received) })

	c = Capacity{Host: host, Cores: runtime.NumCPU()}
	if device, err := net.InterfaceByName(deviceOf(host)); err == nil {
		c.MTU = device.MTU
	}
	clock.Sleep(ctx, time.Until(s.Start))
	before, after := sample{}, sample{}
	before.readHost("", s.Data)
	for turn := range 2 * partners {
		begins := s.Start.Add(time.Duration(turn) * s.Turn)
		switch other := partner(me, turn/2, len(s.Hosts)); {
		case other == me:
		case me < other == (turn%2 == 0):
			c.Send = max(c.Send, s.send(ctx, other, begins))
		default:
			c.Receive = max(c.Receive, rateInTurn(ctx, &received, begins, s.Turn))
		}
		clock.Sleep(ctx, time.Until(begins.Add(s.Turn)))
	}
	after.readHost("", s.Data)
	c.Stolen = ratio(after[cpuStolen]-before[cpuStolen], after[cpuAll]-before[cpuAll])
	c.Disk, err = s.writeRate()
	dir := filepath.Join(s.Out, host)
	if err := cmp.Or(err, ctx.Err(), os.MkdirAll(dir, 0o755)); err != nil {
		return c, err
	}
	return c, os.WriteFile(filepath.Join(dir, surveyFile), statefile.JSON(c), 0o644)
}

// partner pairs the hosts off, differently in each round. A host may be left to itself in one of them.
func partner(me, round, hosts int) int { return (hosts + 1 + round - me) % hosts }

func (s Survey) addr(host int) string {
	return net.JoinHostPort(s.Hosts[host].Name, strconv.Itoa(s.Port))
}

// send is the rate at which another host takes this one's bytes. It is 0 if that host is not there.
func (s Survey) send(ctx context.Context, to int, begins time.Time) float64 {
	sending, stop := context.WithDeadline(ctx, begins.Add(s.Turn))
	var sent atomic.Int64
	var senders sync.WaitGroup
	defer senders.Wait()
	defer stop()
	for range surveyConnections {
		senders.Go(func() {
			if conn, err := new(net.Dialer).DialContext(sending, "tcp", s.addr(to)); err == nil {
				wan.FillCounting(sending, conn.(*net.TCPConn), &sent)
			}
		})
	}
	return rateInTurn(ctx, &sent, begins, s.Turn)
}

// writeRate is how fast the disk takes large writes, each of them synced.
func (s Survey) writeRate() (float64, error) {
	file, err := os.CreateTemp(s.Data, "butterfly-survey-")
	if err != nil {
		return 0, err
	}
	defer file.Close()
	if err := os.Remove(file.Name()); err != nil {
		return 0, err
	}
	block := make([]byte, 8<<20)
	_, _ = rand.Read(block) // it never fails
	began, written := time.Now(), 0
	for ; time.Since(began) < s.Turn && written < mostWritten; written += len(block) {
		if _, err := file.Write(block); err != nil {
			return 0, err
		}
		if err := file.Sync(); err != nil {
			return 0, err
		}
	}
	return float64(written) / time.Since(began).Seconds(), nil
}

// LoadSurvey finds the hosts' capacities in a directory and below it.
func LoadSurvey(dir string) (map[string]Capacity, error) {
	survey := map[string]Capacity{}
	err := filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Name() == surveyFile {
			var c Capacity
			err = readJSON(path, &c)
			survey[c.Host] = c
		}
		return err
	})
	if err == nil && len(survey) == 0 {
		err = errors.New(dir + " has no host's " + surveyFile)
	}
	return survey, err
}

// Print gives the figures on one line.
func (c Capacity) Print(w io.Writer) {
	fmt.Fprintf(
		w,
		"%s sends %.0f, receives %.0f and writes %.0f MB/s. Its MTU is %d. %.0f%% of its %d cores was stolen.\n",
		c.Host,
		c.Send/1e6,
		c.Receive/1e6,
		c.Disk/1e6,
		c.MTU,
		100*c.Stolen,
		c.Cores,
	)
}
