"""A flush succeeds once every frame is on two machines (SB9), in all senders alike.
A Go Sender loses one frame of run 1 with its buffer's disk, and its flush says so. All of run 2 is then saved, and that flush must succeed.
With `control` no frame is lost. It needs root and Go."""

import signal
import subprocess
import time

from admitted.kit import RIDGEWAY, Small
from cluster import need, until
from everyday.common import CONTROL, play, run, tools
from promises.rig import own_network

READOUT = """package main

import (
	"context"
	"fmt"
	"os"

	"github.com/halcyon-daq/butterfly/client"
)

func main() {
	connection, _ := client.Load(os.Args[1])
	c, err := client.New(connection, "")
	if err != nil {
		panic(err)
	}
	sender := c.NewSender("s000", client.DefaultMemory)
	for run := uint64(1); run <= 2; run++ {
		fmt.Println(sender.Send(context.Background(), run, 0, []byte("a frame"), 0))
		fmt.Scanln()
		fmt.Println(sender.Flush(context.Background()))
	}
}
"""


def case():
    own_network()
    tools("go")
    with Small(buffers=1, streams=1) as c:
        (c.dir / "main.go").write_text(READOUT)
        need(run("go", "build", "-o", c.dir / "readout", c.dir / "main.go", show=0).returncode == 0, "the readout does not build")
        c.begin_run(1)
        c.cut("readout")
        time.sleep(6)
        readout = subprocess.Popen([c.dir / "readout", c.dir / "c/cluster.json"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        try:
            need(readout.stdout.readline() == "<nil>\n", "the frame was not taken")
            if not CONTROL:
                readout.send_signal(signal.SIGSTOP)
                c.wipe(c.role("buffer"))
                c.start(c.role("buffer"))
                c.send([0])  # other bytes, so that the buffer will not take it again
                readout.send_signal(signal.SIGCONT)
            c.cut(None)
            first, _, second = readout.communicate("\n\n", timeout=60)[0].splitlines()
        finally:
            readout.kill()
        c.run = 2
        until("run 2's frame is saved", 30, lambda: c.saved(RIDGEWAY))
        return second != "<nil>", f"run 1's flush gave {first[:60]}; run 2 is saved, and its flush gave {second[:120]}"


play(case)
