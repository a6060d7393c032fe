// Goclient is the Go client's part of interfaces.py.
//
//	goclient send RUN FILE...   sends the files as the frames of s000, four at a time
//	goclient get RUN FRAMES     writes that many frames of s000 to standard output, one at a time
package main

import (
	"context"
	"os"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/base/assert"
)

func main() {
	ctx := context.Background()
	c := assert.Must(client.New(assert.Must(client.Load(os.Getenv("BUTTERFLY_CONNECT"))), ""))
	run := assert.Must(strconv.ParseUint(os.Args[2], 10, 64))
	if os.Args[1] == "get" {
		for n := range assert.Must(strconv.Atoi(os.Args[3])) {
			data := assert.Must(c.Get(ctx, client.Name{Run: run, Stream: "s000", Frame: uint32(n)}))
			assert.Must(os.Stdout.Write(data))
		}
		return
	}
	sender := c.NewSender("s000", client.DefaultMemory)
	var group errgroup.Group
	group.SetLimit(4)
	for n, path := range os.Args[3:] {
		group.Go(func() error { return sender.Send(ctx, run, uint32(n), assert.Must(os.ReadFile(path)), time.Minute) })
	}
	assert.Must(0, group.Wait())
	assert.Must(0, sender.Flush(ctx))
}
