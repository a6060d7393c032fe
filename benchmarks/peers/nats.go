package main

import (
	"context"
	"fmt"
	"hash/crc32"
	"os"
	"os/exec"
	"slices"

	"github.com/nats-io/nats-server/v2/server"
	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
	"golang.org/x/sync/errgroup"
)

// A frame goes as messages of 1 MiB to a plain stream, which costs less than
// NATS's object store with its SHA-256. The server keeps a checksum of its own
// with each message, but does not compare the sender's.
const (
	natsMessage = 1 << 20
	natsConfig  = `
listen: 127.0.0.1:%d
max_payload: 2MB
jetstream { store_dir: %q, sync_interval: always }
tls { cert_file: %q, key_file: %q, min_version: "1.3", timeout: 10 }
`
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func serveNATS(config string) error {
	options, err := server.ProcessConfigFile(config)
	if err != nil {
		return err
	}
	s, err := server.NewServer(options)
	if err != nil {
		return err
	}
	s.ConfigureLogger()
	s.Start()
	s.WaitForShutdown()
	return nil
}

// runNATS gives each sender a connection and a stream at each server, so that
// their syncs run side by side.
func runNATS(j job) (cost, error) {
	if err := j.certify(); err != nil {
		return cost{}, err
	}
	var running servers
	defer running.stop()
	var conns [senders][]jetstream.JetStream
	for i := range j.copies {
		port, err := startNATS(j, fmt.Sprint("nats", i), &running)
		if err != nil {
			return cost{}, err
		}
		for sender := range senders {
			conn, err := nats.Connect(fmt.Sprint("tls://localhost:", port), nats.RootCAs(j.path("cert.pem")))
			if err != nil {
				return cost{}, err
			}
			defer conn.Close()
			js, err := jetstream.New(conn)
			if err == nil {
				_, err = js.CreateStream(context.Background(), jetstream.StreamConfig{Name: subject(sender), Storage: jetstream.FileStorage})
			}
			if err != nil {
				return cost{}, err
			}
			conns[sender] = append(conns[sender], js)
		}
	}
	var frames [senders][]byte
	for sender := range frames {
		frames[sender] = j.newFrame()
	}
	return running.measure(j, func() error {
		var group errgroup.Group
		for sender := range senders {
			group.Go(func() (err error) {
				for n := sender; n < j.frames && err == nil; n += senders {
					err = publish(conns[sender], subject(sender), frames[sender])
				}
				return err
			})
		}
		return group.Wait()
	})
}

func subject(sender int) string { return fmt.Sprint("frames", sender) }

func startNATS(j job, name string, running *servers) (port int, err error) {
	if port, err = freePort(); err != nil {
		return 0, err
	}
	config := j.path(name + ".conf")
	if err := os.WriteFile(config, fmt.Appendf(nil, natsConfig, port, j.path(name), j.path("cert.pem"), j.path("key.pem")), 0o644); err != nil {
		return 0, err
	}
	return port, running.start(exec.Command("/proc/self/exe", "--nats-server", config), port, j.path(name+".log"))
}

// publish returns once every server has acknowledged all of a frame. It keeps
// few messages in flight, as more would only queue in the servers' memory.
func publish(conns []jetstream.JetStream, subject string, frame []byte) error {
	var group errgroup.Group
	group.SetLimit(2 * len(conns))
	for part := range slices.Chunk(frame, natsMessage) {
		sum := fmt.Sprint(crc32.Checksum(part, castagnoli))
		for _, js := range conns {
			group.Go(func() error {
				_, err := js.PublishMsg(context.Background(), &nats.Msg{Subject: subject, Data: part, Header: nats.Header{"Crc32c": {sum}}})
				return err
			})
		}
	}
	return group.Wait()
}
