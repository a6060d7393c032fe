package testbed

import (
	"cmp"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/halcyon-daq/butterfly/internal/command/cli"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

// Records are what the hosts measured. Their histories, which are judged, lie beside them.
type Records struct {
	plain   []plainResult
	hosts   []*Host
	figures map[*Host]map[string]series
	end     float64 // of the longest record, in seconds
}

// ReadRecords finds the records in a directory and below it. There may be none.
func ReadRecords(dir string) (*Records, error) {
	r := &Records{figures: map[*Host]map[string]series{}}
	err := filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.Name() == plainFile:
			r.plain = append(r.plain, plainResult{})
			return readJSON(path, &r.plain[len(r.plain)-1])
		case entry.Name() == loadFile:
			if err := r.readLoad(path); err != nil {
				return fmt.Errorf("%s: %w", path, err)
			}
		}
		return nil
	})
	slices.SortStableFunc(r.hosts, func(a, b *Host) int {
		return cmp.Or(cmp.Compare(a.Location, b.Location), cmp.Compare(a.Group, b.Group))
	})
	return r, err
}

func (r *Records) readLoad(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	text, err := gzip.NewReader(file)
	if err != nil {
		return err
	}
	lines, host, figures := json.NewDecoder(text), &Host{}, map[string]series{}
	for err = lines.Decode(host); err == nil; {
		var s sample
		err = lines.Decode(&s)
		for name, value := range s {
			figures[name] = append(figures[name], reading{s[sampledAt], value})
		}
	}
	if !errors.Is(err, io.EOF) {
		return err
	}
	r.hosts, r.figures[host], r.end = append(r.hosts, host), figures, max(r.end, figures[sampledAt].last().at)
	return nil
}

func (r *Records) sites() (sites []string) {
	for _, h := range r.hosts {
		if h.runs(cluster.Store) {
			sites = append(sites, h.Location)
		}
	}
	return slices.Compact(sites)
}

func (r *Records) locations() (locations []string) {
	for _, h := range r.hosts {
		locations = append(locations, h.Location)
	}
	return slices.Compact(locations)
}

// Goodput is what plain TCP got through the link that has a cap, or the slower if both have. It is 0 if that is not known.
func (r *Records) Goodput() (goodput float64) {
	for _, site := range r.sites() {
		if sum, complete := plainInto(site, r.plain); complete && sum.Capped {
			goodput = min(cmp.Or(goodput, sum.Rate), sum.Rate)
		}
	}
	return goodput
}

// ofNodes lists a figure of each node with a role: in one location, or in all if that is empty.
func (r *Records) ofNodes(location string, role cluster.Role, figure string) (all []series) {
	for _, h := range r.hosts {
		for _, n := range h.Nodes {
			if n.Role == role && (location == "" || h.Location == location) {
				all = append(all, r.figures[h][n.Name+" "+figure])
			}
		}
	}
	return all
}

func (r *Records) rates(hosts []*Host, figure string, from, to float64) numbers {
	return each(hosts, func(h *Host) float64 { return r.figures[h][figure].rate(from, to) })
}

// share is the percentage of each host's processors that went to one figure.
func (r *Records) share(hosts []*Host, figure string, from, to float64) numbers {
	return each(hosts, func(h *Host) float64 {
		return 100 * ratio(r.figures[h][figure].rate(from, to), r.figures[h][cpuAll].rate(from, to))
	})
}

// busy is the percentage of its processors that each host used, of the time that was not stolen from it.
func (r *Records) busy(hosts []*Host, from, to float64) numbers {
	return each(hosts, func(h *Host) float64 {
		rate := func(figure string) float64 { return r.figures[h][figure].rate(from, to) }
		return 100 * ratio(rate(cpuUser)+rate(cpuKernel), rate(cpuAll)-rate(cpuStolen))
	})
}

// steps cuts the records' time into spans of ten seconds, or of more if that would make too many.
func (r *Records) steps() (spans [][2]float64) {
	const most = 40
	step := 10 * float64(1+int(r.end)/(10*most))
	for from := 0.0; from+1 < r.end; from += step {
		spans = append(spans, [2]float64{from, min(from+step, r.end)})
	}
	return spans
}

// Print sums up what the links, the hosts and the nodes did. It prints nothing of no records.
func (r *Records) Print(w io.Writer) {
	if len(r.hosts) == 0 {
		return
	}
	for _, print := range []func(io.Writer){
		r.printSteps, r.printStrain, r.printCuts, r.printTime, r.printHosts, r.printNodes, r.printSites,
	} {
		fmt.Fprintln(w)
		print(w)
	}
}

func (r *Records) printSteps(w io.Writer) {
	fmt.Fprintln(w, "MB/s into each site, as live + backfill. Then the CPU of each group's busiest host.")
	head := []any{"FROM"}
	for _, site := range r.sites() {
		head = append(head, strings.ToUpper(site))
	}
	for _, group := range groups(r.hosts) {
		head = append(head, group[0].Group)
	}
	cli.Row(w, head...)
	for _, step := range r.steps() {
		row := []any{fmt.Sprint(step[0], " s")}
		rate := func(s series) float64 { return s.rate(step[0], step[1]) / 1e6 }
		for _, site := range r.sites() {
			live, old := each(r.ofNodes(site, cluster.Store, liveBytes), rate).sum(), each(r.ofNodes(site, cluster.Store, backfill), rate).sum()
			row = append(row, fmt.Sprintf("%5.0f +%5.0f =%6.0f", live, old, live+old))
		}
		for _, group := range groups(r.hosts) {
			row = append(row, fmt.Sprintf("%3.0f%%", r.busy(group, step[0], step[1]).most()))
		}
		cli.Row(w, row...)
	}
}

func (r *Records) printHosts(w io.Writer) {
	fmt.Fprintln(w, "Each group's worst host in its worst step, but for the median CPU and the packets sent again.")
	cli.Row(w, "GROUP", "HOSTS", "MEDIAN CPU", "CPU", "MB/S IN", "MB/S OUT", "MEMORY", "DISK FREE", "CONNECTIONS", "SENT AGAIN")
	for _, group := range groups(r.hosts) {
		worst := func(figure func(from, to float64) numbers) float64 {
			return each(r.steps(), func(step [2]float64) float64 { return figure(step[0], step[1]).most() }).most()
		}
		megabytes := func(figure string) string {
			return fmt.Sprintf("%.0f", worst(func(from, to float64) numbers { return r.rates(group, figure, from, to) })/1e6)
		}
		peak := func(figure string) int64 {
			return int64(each(group, func(h *Host) float64 { return r.figures[h][figure].peak() }).most())
		}
		leastFree := each(group, func(h *Host) float64 { return r.figures[h][diskFree].values().least() }).least()
		cli.Row(w, group[0].Group, len(group), fmt.Sprintf("%.0f%%", r.busy(group, 0, r.end).median()),
			fmt.Sprintf("%.0f%%", worst(func(from, to float64) numbers { return r.busy(group, from, to) })),
			megabytes(bytesIn), megabytes(bytesOut), cli.Size(peak(memoryUsed)), cli.Size(int64(leastFree)), peak(connections),
			fmt.Sprintf("%.1f%%", 100*ratio(r.rates(group, sentAgain, 0, r.end).sum(), r.rates(group, packetsSent, 0, r.end).sum())))
	}
}

func (r *Records) printNodes(w io.Writer) {
	fmt.Fprintln(w, "Butterfly's own processes, without the programs that workers run.")
	cli.Row(w, "ROLE", "NODES", "CPU SECONDS", "BUSIEST'S", "PEAK MEMORY", "PEAK DESCRIPTORS")
	for _, role := range []cluster.Role{cluster.Buffer, cluster.Store, cluster.Keeper, cluster.Ledger, cluster.Worker} {
		cpu := each(r.ofNodes("", role, nodeCPU), func(s series) float64 { return s.rate(0, r.end) * r.end })
		cli.Row(w, role, len(cpu), int(cpu.sum()), int(cpu.most()),
			cli.Size(int64(each(r.ofNodes("", role, nodeMemory), series.peak).most())), each(r.ofNodes("", role, nodeFiles), series.peak).most())
	}
}

func (r *Records) printSites(w io.Writer) {
	cli.Row(w, "SITE", "PLAIN TCP", "OVER THE LINK", "STORED", "FULLEST STORE OVER THE MEAN")
	for _, site := range r.sites() {
		plain := "not measured by all its hosts"
		if sum, complete := plainInto(site, r.plain); complete {
			plain = fmt.Sprintf("%.0f MB/s", sum.Rate/1e6)
		}
		classes := slices.Concat(r.ofNodes(site, cluster.Store, liveBytes), r.ofNodes(site, cluster.Store, backfill))
		carried := each(classes, func(s series) float64 { return s.rate(0, r.end) * r.end })
		stored := each(r.ofNodes(site, cluster.Store, storedBytes), func(s series) float64 { return s.last().value })
		cli.Row(w, site, plain, cli.Size(int64(carried.sum())), cli.Size(int64(stored.sum())),
			fmt.Sprintf("%.2f", ratio(stored.most()*float64(len(stored)), stored.sum())))
	}
}
