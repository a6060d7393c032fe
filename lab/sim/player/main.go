// Player plays one simulation. Package sim builds it and runs it.
package main

import "github.com/halcyon-daq/butterfly/lab/sim"

func main() { sim.Play() }
