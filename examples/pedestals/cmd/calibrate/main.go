// Calibrate adds up a pass's outputs, waiting until it is complete. It prints the
// measured pedestals as flags for `butterfly run start` or `butterfly reprocess`.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"os"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/examples/pedestals"
)

func main() {
	run := flag.Uint64("run", 1, "the run")
	pass := flag.String("pass", client.Prompt, "the pass")
	flag.Parse()
	log.SetFlags(0)

	conn, err := client.Load(os.Getenv("BUTTERFLY_CONNECT"))
	check(err)
	check(conn.PreferUsersToken())
	c, err := client.New(conn, os.Getenv("BUTTERFLY_SITE"))
	check(err)

	calibration, err := pedestals.Calibrate(context.Background(), c, *run, *pass)
	check(err)
	log.Printf("in pass %s of run %d the line is %.1f ADC counts wide", *pass, *run, calibration.Spectrum.Width())
	for stream, values := range calibration.Parameters() {
		fmt.Printf("--param=%s=%s\n", stream, values)
	}
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
