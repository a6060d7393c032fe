// Detector writes simulated frames of 64 KiB to standard output, for `butterfly send`.
package main

import (
	"flag"
	"log"
	"os"

	"github.com/halcyon-daq/butterfly/examples/pedestals"
)

func main() {
	frames := flag.Int("frames", 20, "how many frames to write")
	seed := flag.Uint64("seed", 1, "fixes the pedestals and the noise")
	flag.Parse()
	detector := pedestals.NewDetector(*seed)
	for range *frames {
		if _, err := os.Stdout.Write(detector.Frame()); err != nil {
			log.Fatal(err)
		}
	}
}
