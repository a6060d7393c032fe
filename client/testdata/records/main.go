// Records sends the records on standard input as the frames of run 1 of s000.
// python/tests/test_senders.py puts it through the same cases as the other senders.
package main

import (
	"context"
	"encoding/binary"
	"io"
	"log"
	"os"
	"strconv"
	"time"

	"github.com/halcyon-daq/butterfly/client"
)

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func end(variable string) *uint32 {
	n, err := strconv.ParseUint(os.Getenv(variable), 10, 32)
	if err != nil {
		return nil
	}
	return new(uint32(n))
}

func main() {
	const wait = 30 * time.Second
	ctx := context.Background()
	conn, err := client.Load(os.Args[1])
	check(err)
	c, err := client.New(conn, "")
	check(err)
	attributes := ""
	if note, ok := os.LookupEnv("NOTE"); ok {
		attributes = client.EncodeAttributes(map[string]string{"note": note})
	}
	send := c.SendFrame
	if os.Args[2] != "plain" {
		memory, err := strconv.ParseInt(os.Args[2], 10, 64)
		check(err)
		sender := c.NewSender("s000", memory)
		if extent := (client.Extent{From: end("EXTENT_FROM"), To: end("EXTENT_TO")}); extent != (client.Extent{}) {
			sender.StateExtent(1, extent)
		}
		defer func() { check(sender.Flush(ctx)) }()
		send = sender.SendFrame
	}
	for n, length := uint32(0), uint32(0); binary.Read(os.Stdin, binary.BigEndian, &length) == nil; n++ {
		data := make([]byte, length)
		_, err := io.ReadFull(os.Stdin, data)
		check(err)
		name := client.Name{Run: 1, Stream: "s000", Frame: n}
		check(send(ctx, client.Outgoing{Name: name, Data: data, Attributes: attributes, Wait: wait}))
	}
}
