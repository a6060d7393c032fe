package link

import (
	"fmt"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"os"
	"strconv"
	"strings"
	"time"
)

var knobs = func() (all []map[string]float64) {
	for _, step := range strings.Split(os.Getenv("LINK"), "/") {
		m := map[string]float64{}
		if len(all) > 0 {
			for k, v := range all[len(all)-1] {
				m[k] = v
			}
		}
		for _, f := range strings.Split(step, ",") {
			name, text, _ := strings.Cut(f, "=")
			m[name], _ = strconv.ParseFloat(text, 64)
		}
		all = append(all, m)
	}
	return all
}()

func knob(name string, usual float64) float64 {
	m := knobs[0]
	for _, o := range knobs[1:] {
		if float64(time.Now().Unix()) >= o["START"]+o["AT"] {
			m = o
		}
	}
	if v, ok := m[name]; ok {
		return v
	}
	return usual
}

var Trace = knob("TRACE", 0) > 0
var traced = map[*Allocator]time.Time{}
var tracedBytes = map[*Allocator]int64{}

func (a *Allocator) trace(now time.Time, name string, r Report) {
	if !Trace {
		return
	}
	tracedBytes[a] += r.Arrived
	if now.Sub(traced[a]) < 200*time.Millisecond {
		return
	}
	var fl, od int64
	var wants [6]float64
	w, n := 0, 0
	for _, s := range a.stores {
		fl, od, n = fl+s.InFlight, od+s.expected, n+s.Busy
		for _, x := range s.Wants {
			wants[x.Place.Rank] += float64(x.Bytes) / frame.MiB
		}
		if s.Waiting {
			w++
		}
	}
	const M = frame.MiB
	fmt.Fprintf(os.Stderr, "TRACE %.3s %.2f got %.1f rate %.1f rtt %d win %.1f fl %.1f od %.1f conns %d wait %d wants %.1f\n", name, float64(now.UnixMilli())/1e3, float64(tracedBytes[a])/M/now.Sub(traced[a]).Seconds(), a.window.rate/M, a.window.step.queued.Milliseconds(), float64(a.window.size())/M, float64(fl)/M, float64(od)/M, n, w, wants)
	traced[a], tracedBytes[a] = now, 0
}
