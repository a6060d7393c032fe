// Tangle draws on every source of chance that Go has, and prints what came of it.
package main

import (
	"context"
	crypto "crypto/rand"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime/metrics"
	"strconv"
	"sync"
	"time"
	"weak"

	"github.com/halcyon-daq/butterfly/lab/sim/lockstep"
)

var garbage []byte

func main() {
	seed, _ := strconv.ParseUint(os.Args[1], 10, 64)
	lockstep.Run(seed, func() {
		tangle()
		signals()
		os.Exit(0)
	})
}

func tangle() {
	var mu sync.Mutex
	var all sync.WaitGroup
	byPointer := map[*int]bool{}
	left, right := make(chan int, 100), make(chan int, 100)
	parent, cancel := context.WithCancel(context.Background())
	cached := weak.Make(new([64]byte))
	for i := range 100 {
		left <- i
		right <- -i
		all.Go(func() {
			child, stop := context.WithCancel(parent)
			defer stop()
			<-child.Done()
			mu.Lock()
			defer mu.Unlock()
			time.Sleep(time.Hour)
			garbage, byPointer[&i] = make([]byte, 4<<20), true
			fmt.Println(runnable(), cached.Value() != nil)
			select {
			case n := <-left:
				fmt.Println(i, n, rand.Int())
			case n := <-right:
				fmt.Println(i, n, crypto.Text())
			}
		})
	}
	time.AfterFunc(time.Second, cancel)
	all.Wait()
	for p := range byPointer {
		fmt.Println(*p)
	}
}

// runnable is what package sched reads to see whether the processors are busy.
func runnable() uint64 {
	sample := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(sample)
	return sample[0].Value.Uint64()
}

// signals counts a process's ticks through a pause and a kill. The ticks come from timers, which must stop with it.
func signals() {
	ticks := 0
	var tick func()
	tick = func() {
		ticks++
		time.AfterFunc(time.Second, tick)
	}
	p := lockstep.Start(tick)
	time.Sleep(time.Second / 2)
	for _, signal := range []func(){p.Pause, p.Resume, p.Kill} {
		signal()
		time.Sleep(9500 * time.Millisecond)
		fmt.Print(" ", ticks)
	}
}
