package testbed

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"io"
	"math"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"github.com/halcyon-daq/butterfly/internal/transport/auth"
	"github.com/halcyon-daq/butterfly/lab/drill/history"
)

// loadFile has a line of JSON with the Host, and then a sample for each second.
const loadFile = "load.json.gz"

// A sample is one reading of each figure that could be read. A node's figures have its name and a space before theirs.
type sample map[string]float64

// The figures of a host. Those that end in _total only ever count up.
const (
	sampledAt   = "t" // seconds from the detector's start
	cpuUser     = "user_seconds_total"
	cpuKernel   = "kernel_seconds_total"
	cpuStolen   = "stolen_seconds_total"
	cpuDiskWait = "disk_wait_seconds_total"
	cpuIdle     = "idle_seconds_total"
	cpuAll      = "all_seconds_total"
	memoryUsed  = "memory_bytes"
	diskFree    = "disk_free_bytes"
	bytesIn     = "in_bytes_total"
	bytesOut    = "out_bytes_total"
	connections = "connections"
	packetsSent = "tcp_segments_total"
	sentAgain   = "tcp_retransmits_total"
)

// The figures of a node. All but the first three are among its own metrics.
const (
	nodeCPU        = "cpu_seconds_total"
	nodeMemory     = "resident_bytes"
	nodeFiles      = "descriptors"
	liveBytes      = `store_link_bytes_total{class="live"}`
	backfill       = `store_link_bytes_total{class="backfill"}`
	storedBytes    = "disk_used_bytes"
	diskLag        = "disk_lag_seconds"
	transfers      = "store_transfers"
	bufferUsed     = "buffer_used_bytes"
	bufferCapacity = "buffer_capacity_bytes"
	turnedAway     = "buffer_turned_away_total"
	keptInMemory   = `buffer_frames_total{outcome="relayed"}`
	busySlots      = "dispatch_busy_slots"
	allSlots       = "dispatch_slots"
	metricPrefix   = "butterfly_"
)

// recordLoad samples the host and its nodes each second, until ctx ends.
func (p *player) recordLoad(ctx context.Context) error {
	roots, err := auth.LoadCA(p.Cluster.CA)
	if err != nil {
		return err
	}
	client := &http.Client{Timeout: time.Second / 2, Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}}}
	defer client.CloseIdleConnections()
	device, heard := deviceOf(p.Host.Name), &echoes{heard: map[string]time.Time{}, silences: map[string]series{}}
	var echoing errgroup.Group
	echoing.Go(func() error { return heard.run(ctx, p.plan, p.Host) })
	elapsed := func() time.Duration { return history.Now().Sub(p.Options.Start) }
	err = writeZipped(p.record(loadFile), func(w io.Writer) error {
		lines := json.NewEncoder(w)
		err := lines.Encode(p.Host)
		for next := time.Duration(0); err == nil && p.SleepUntil(ctx, next); next = elapsed().Truncate(time.Second) + time.Second {
			s := sample{sampledAt: elapsed().Round(time.Millisecond).Seconds()}
			s.readHost(device, p.dir)
			heard.read(s)
			for _, n := range p.cluster.Info().Nodes {
				if n.PID != 0 {
					s.readProcess(n.Name, n.PID)
				}
				if n.PID != 0 && n.Addr != "" {
					s.readMetrics(client, n.Name, n.Addr, p.Cluster.Token)
				}
			}
			err = lines.Encode(s)
		}
		return err
	})
	for _, cut := range heard.played(p.plan.scenario.Faults, p.cluster.Config, p.Host.Location, p.Options.Start) {
		p.Record(history.Event{Fault: &cut})
	}
	return errors.Join(err, echoing.Wait())
}

// deviceOf names the network device that has a host's address. Others may carry the same bytes again, in a tunnel.
func deviceOf(host string) string {
	own, _ := net.LookupIP(host) // without a device, its two figures are left out
	devices, _ := net.Interfaces()
	for _, device := range devices {
		addrs, _ := device.Addrs()
		for _, addr := range addrs {
			if network, ok := addr.(*net.IPNet); ok && slices.ContainsFunc(own, network.IP.Equal) {
				return device.Name
			}
		}
	}
	return ""
}

func (s sample) readHost(device, dir string) {
	var disk syscall.Statfs_t
	if syscall.Statfs(dir, &disk) == nil {
		s[diskFree] = float64(disk.Bavail) * float64(disk.Bsize)
	}
	fs, err1 := procfs.NewDefaultFS()
	self, err2 := procfs.Self()
	if err1 != nil || err2 != nil {
		return
	}
	if stat, err := fs.Stat(); err == nil {
		c := stat.CPUTotal
		for figure, seconds := range map[string]float64{
			cpuUser: c.User + c.Nice, cpuKernel: c.System + c.IRQ + c.SoftIRQ, cpuStolen: c.Steal,
			cpuDiskWait: c.Iowait, cpuIdle: c.Idle,
		} {
			s[figure] = math.Round(100*seconds) / 100
			s[cpuAll] += s[figure]
		}
	}
	if m, err := fs.Meminfo(); err == nil && m.MemTotalBytes != nil && m.MemAvailableBytes != nil {
		s[memoryUsed] = float64(*m.MemTotalBytes - *m.MemAvailableBytes)
	}
	if devices, err := fs.NetDev(); err == nil && device != "" {
		s[bytesIn], s[bytesOut] = float64(devices[device].RxBytes), float64(devices[device].TxBytes)
	}
	if snmp, err := self.Snmp(); err == nil && snmp.CurrEstab != nil && snmp.OutSegs != nil && snmp.RetransSegs != nil {
		s[connections], s[packetsSent], s[sentAgain] = *snmp.CurrEstab, *snmp.OutSegs, *snmp.RetransSegs
	}
}

func (s sample) readProcess(node string, pid int) {
	proc, err := procfs.NewProc(pid)
	if err != nil {
		return
	}
	if stat, err := proc.Stat(); err == nil {
		s[node+" "+nodeCPU], s[node+" "+nodeMemory] = stat.CPUTime(), float64(stat.ResidentMemory())
	}
	if files, err := proc.FileDescriptorsLen(); err == nil {
		s[node+" "+nodeFiles] = float64(files)
	}
}

// readMetrics keeps what a node says of the link, its queues and its buffer. Of its disks it keeps the sum of what they
// hold, and the longest lag.
func (s sample) readMetrics(client *http.Client, node, addr, token string) {
	request, err := http.NewRequest(http.MethodGet, "https://"+addr+"/metrics", nil)
	if err != nil {
		return
	}
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := client.Do(request)
	if err != nil {
		return
	}
	defer response.Body.Close()
	for lines := bufio.NewScanner(response.Body); lines.Scan(); {
		line, ours := strings.CutPrefix(lines.Text(), metricPrefix)
		name, number, _ := strings.Cut(line, " ")
		value, err := strconv.ParseFloat(number, 64)
		if !ours || err != nil || math.IsNaN(value) || math.IsInf(value, 0) {
			continue
		}
		switch {
		case strings.HasPrefix(name, storedBytes):
			s[node+" "+storedBytes] += value
		case strings.HasPrefix(name, diskLag):
			s[node+" "+diskLag] = max(s[node+" "+diskLag], value)
		case strings.Contains(name, "_bucket"):
		case strings.Contains(name, "link_"), strings.HasPrefix(name, "buffer_"),
			slices.Contains([]string{transfers, busySlots, allSlots}, name):
			s[node+" "+name] = value
		}
	}
}
