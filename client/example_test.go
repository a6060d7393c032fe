package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"time"

	"github.com/halcyon-daq/butterfly/client"
)

func connect() *client.Client {
	conn, err := client.Load("cluster.json")
	if err != nil {
		log.Fatal(err)
	}
	c, err := client.New(conn, "ridgeway")
	if err != nil {
		log.Fatal(err)
	}
	return c
}

// A detector takes a run of ten frames.
func ExampleClient_Send() {
	ctx, c := context.Background(), connect()
	if err := c.StartRun(ctx, 12, client.RunSpec{Period: "1s"}); err != nil {
		log.Fatal(err)
	}
	for n := range uint32(10) {
		err := c.Send(ctx, client.Name{Run: 12, Stream: "s000", Frame: n}, []byte("samples"), 0)
		if errors.Is(err, client.ErrRefused) {
			log.Printf("frame %d is lost, and both catalogs will say so", n)
		} else if err != nil {
			log.Fatal(err)
		}
		time.Sleep(time.Second)
	}
	if err := c.EndRun(ctx, 12, 10); err != nil {
		log.Fatal(err)
	}
}

// A calibration reads each output as it is committed, until the pass is complete.
func ExampleClient_Follow() {
	ctx, c := context.Background(), connect()
	for result, err := range c.Follow(ctx, 12, client.Prompt, "") {
		if err != nil {
			log.Fatal(err)
		}
		if result.Status != client.OK {
			continue
		}
		output, err := c.Get(ctx, client.Name{Run: 12, Pass: client.Prompt, Stream: result.Stream, Frame: result.Frame})
		if err != nil {
			log.Fatal(err)
		}
		fmt.Printf("%s/%d: %s\n", result.Stream, result.Frame, output)
	}
}

// Each site has its own catalog.
func ExampleClient_At() {
	ctx, c := context.Background(), connect()
	for _, site := range c.Sites() {
		catalog, err := c.At(site).Catalog(ctx, 12)
		if err != nil {
			log.Fatal(err)
		}
		for _, stream := range catalog.Streams {
			fmt.Println(site, stream.Stream, "is saved up to", stream.SavedPrefix, "and lacks", stream.Missing)
		}
	}
}
