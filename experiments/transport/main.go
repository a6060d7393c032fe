//go:build linux

// Transport races ways of moving frames over a long, lossy link with small
// packets: the drill's WAN, at 25 ms each way. Run it as root, with `go run .`.
// journal/transport-tcp-or-quic.md has the results.
package main

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"net/netip"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"time"

	"github.com/halcyon-daq/butterfly/internal/drill/rig/wan"
)

// A Trial is one run of one transport. Both its ends are given it.
type Trial struct {
	Transport string
	Loss      float64
	Cap       float64 // bytes a second; 0 is uncapped
	Paced     bool    // frames close once a second, as a detector's do; else as fast as they are taken
	Seed      uint64
	Receiver  string
	Start     time.Time
}

func main() {
	runs := flag.Int("runs", 3, "runs of each transport in each setting, taking turns")
	loss := flag.Float64("loss", 0.001, "share of packets lost, each way")
	flag.Parse()
	if end := flag.Arg(0); end != "" {
		var t Trial
		if err := json.Unmarshal([]byte(flag.Arg(1)), &t); err != nil {
			log.Fatal(err)
		}
		if err := ends[end](t); err != nil {
			log.Fatal(err)
		}
		return
	}
	fmt.Println("| loss | link | load | transport | run | MB/s | frames in time | transit p50 s | worst s | ends' CPU-s/GB | WAN's CPU-s/GB |")
	for _, setting := range []Trial{{Cap: 18e6, Paced: true}, {Paced: true}, {Cap: 18e6}, {}} {
		for run := range *runs {
			for _, name := range transportNames {
				t := setting
				t.Transport, t.Loss, t.Seed = name, *loss, uint64(run)
				if err := t.play(); err != nil {
					log.Fatal(err)
				}
			}
		}
	}
}

// play runs each end as a process in a location of its own, and prints a row.
func (t Trial) play() error {
	w, err := wan.New(wan.Settings{Delay: 25 * time.Millisecond, Queue: 50 * time.Millisecond, MTU: 1500,
		Loss: t.Loss, Seed: t.Seed, Links: []wan.Link{{}, {In: t.Cap, Out: t.Cap}}})
	if err != nil {
		return err
	}
	from, err1 := w.AddHost(0)
	to, err2 := w.AddHost(1)
	if err := errors.Join(err1, err2); err != nil {
		return err
	}
	t.Receiver, t.Start = netip.AddrPortFrom(to.Addr, 7000).String(), time.Now().Add(5*time.Second) // after the handshakes
	before := childrenCPU()

	receiver, sender := t.command("receive"), t.command("send")
	pipe, err := receiver.StdoutPipe()
	if err := errors.Join(err, to.Do(receiver.Start)); err != nil {
		return err
	}
	var r Result
	output := json.NewDecoder(pipe) // an empty result once it listens, then the real one
	if err := errors.Join(output.Decode(&r), from.Do(sender.Run), output.Decode(&r), receiver.Wait(), w.Close()); err != nil {
		return err
	}
	var endsCPU time.Duration
	for _, state := range []*os.ProcessState{sender.ProcessState, receiver.ProcessState} {
		endsCPU += state.UserTime() + state.SystemTime()
	}
	t.print(r, endsCPU, childrenCPU()-before-endsCPU)
	return nil
}

func (t Trial) command(end string) *exec.Cmd {
	text, _ := json.Marshal(t)
	cmd := exec.Command("/proc/self/exe", end, string(text))
	cmd.Stderr = os.Stderr
	// Linux shares CPUs out by session. Other work would hurt QUIC, which runs in user space, more than TCP.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	return cmd
}

// childrenCPU includes the WAN's mover. The kernel does much of TCP's and UDP's receiving in the
// thread that delivers the packet, so the ends' figures alone would flatter them.
func childrenCPU() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_CHILDREN, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func (t Trial) print(r Result, endsCPU, wanCPU time.Duration) {
	link, load, frames, p50, worst := "uncapped", "greedy", "", "", ""
	if t.Cap > 0 {
		link = fmt.Sprintf("%g MB/s", t.Cap/1e6)
	}
	if t.Paced {
		due := streams * int(measured/time.Second)
		load, frames, p50, worst = "paced", fmt.Sprintf("%d/%d", len(r.Transits), due), "never", "never"
		if len(r.Transits) > due/2 {
			p50 = fmt.Sprintf("%.2f", r.Transits[due/2].Seconds())
		}
		if len(r.Transits) == due {
			worst = fmt.Sprintf("%.2f", r.Transits[due-1].Seconds())
		}
	}
	gb := float64(r.AllBytes) / 1e9
	fmt.Printf("| %s |\n", strings.Join([]string{
		fmt.Sprintf("%g%%", 100*t.Loss), link, load, t.Transport, fmt.Sprint(t.Seed),
		fmt.Sprintf("%.1f", float64(r.MeasuredBytes)/1e6/measured.Seconds()), frames, p50, worst,
		fmt.Sprintf("%.1f", endsCPU.Seconds()/gb), fmt.Sprintf("%.1f", wanCPU.Seconds()/gb),
	}, " | "))
}
