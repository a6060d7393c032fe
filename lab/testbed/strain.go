package testbed

import (
	"fmt"
	"io"
	"slices"

	"github.com/halcyon-daq/butterfly/internal/command/cli"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

// worstNode is the node of a role with the highest score, as "NAME SCORE". It is "-" if none scores above 0.
func (r *Records) worstNode(role cluster.Role, format string, score func(figure func(string) series) float64) string {
	worst, most := "-", 0.0
	for _, h := range r.hosts {
		for _, n := range h.Nodes {
			if n.Role != role {
				continue
			}
			if x := score(func(name string) series { return r.figures[h][n.Name+" "+name] }); x > most {
				worst, most = n.Name+" "+fmt.Sprintf(format, x), x
			}
		}
	}
	return worst
}

// printStrain shows, for each step, which part of the cluster was falling behind.
func (r *Records) printStrain(w io.Writer) {
	fmt.Fprintln(
		w,
		"Each step's worst nodes, the frames turned away or kept only in memory, and the slots in use.",
	)
	cli.Row(w, "FROM", "FULLEST BUFFER", "TURNED AWAY", "IN MEMORY", "LONGEST QUEUE OF COPIES", "SLOWEST DISK", "SLOTS")
	for _, step := range r.steps() {
		from, to := step[0], step[1]
		counted := func(figure string) string {
			rates := each(r.ofNodes("", cluster.Buffer, figure), func(s series) float64 { return s.rate(from, to) })
			return fmt.Sprintf("%.0f", rates.sum()*(to-from))
		}
		slots := func(figure string) float64 {
			return each(
				r.ofNodes("", cluster.Keeper, figure),
				func(s series) float64 { return s.within(from, to).values().median() },
			).sum()
		}
		cli.Row(
			w,
			fmt.Sprint(from, " s"),
			r.worstNode(cluster.Buffer, "%.0f%%", func(figure func(string) series) float64 {
				return 100 * ratio(figure(bufferUsed).within(from, to).peak(), figure(bufferCapacity).peak())
			}),
			counted(turnedAway),
			counted(keptInMemory),
			r.worstNode(
				cluster.Store,
				"%.0f",
				func(figure func(string) series) float64 { return figure(transfers).within(from, to).peak() },
			),
			r.worstNode(
				cluster.Store,
				"%.1f s",
				func(figure func(string) series) float64 { return figure(diskLag).within(from, to).peak() },
			),
			fmt.Sprintf("%.0f%%", 100*ratio(slots(busySlots), slots(allSlots))),
		)
	}
}

// printTime says where each group's processors spent their time, while the stores were taking bytes.
func (r *Records) printTime(w io.Writer) {
	end := r.lastArrival()
	fmt.Fprintf(
		w,
		"CPU time until the last byte reached a store, at %.0f s: the median host, and in brackets the highest.\n",
		end,
	)
	cli.Row(w, "GROUP", "PROGRAMS", "KERNEL", "STOLEN", "WAITING FOR DISK", "IDLE")
	for _, group := range groups(r.hosts) {
		row := []any{group[0].Group}
		for _, figure := range []string{cpuUser, cpuKernel, cpuStolen, cpuDiskWait, cpuIdle} {
			shares := r.share(group, figure, 0, end)
			row = append(row, fmt.Sprintf("%.0f%% (%.0f)", shares.median(), shares.most()))
		}
		cli.Row(w, row...)
	}
}

// lastArrival is when a store last got bytes over its site's link.
func (r *Records) lastArrival() (last float64) {
	for _, s := range slices.Concat(r.ofNodes("", cluster.Store, liveBytes), r.ofNodes("", cluster.Store, backfill)) {
		for i := 1; i < len(s); i++ {
			if s[i].value != s[i-1].value {
				last = max(last, s[i].at)
			}
		}
	}
	return last
}
