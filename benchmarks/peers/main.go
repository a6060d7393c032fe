// Peers measures what a gigabyte costs in Butterfly, NATS JetStream and XRootD, in
// one run. ../README.md says how the jobs compare.
package main

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
)

// senders is how many frames are in flight, as in `butterfly-lab bench`.
const senders = 8

// A job is frames that each get some durable, checksummed copies, over TLS.
type job struct {
	dir               string
	frameSize, frames int
	copies            int
}

// A cost is for a gigabyte of frames, however many copies are made of it.
type cost struct {
	GBPerSecond float64 `json:"gb_per_s"`
	CPUPerGB    float64 `json:"cpu_s_per_gb"`
}

func (c cost) print(name string) {
	fmt.Printf("%-20s %5.2f GB/s %6.2f CPU s/GB\n", name, c.GBPerSecond, c.CPUPerGB)
}

func main() {
	log.SetFlags(0)
	frameSize := flag.Int("frame-size", 50e6, "the `bytes` of a frame")
	bytes := flag.Int("bytes", 2e9, "the `bytes` that go through each peer")
	butterflyBytes := flag.Int("butterfly-bytes", 5e9, "the `bytes` that go through Butterfly, and through the floor")
	dir := flag.String("dir", os.TempDir(), "a `directory` on the disk to measure")
	butterfly := flag.String("butterfly", "", "the butterfly-lab `executable`, beside the butterfly to measure (default: built from this checkout)")
	natsConfig := flag.String("nats-server", "", "be a NATS server, with this configuration `file`")
	flag.Parse()
	var err error
	if *natsConfig != "" {
		err = serveNATS(*natsConfig)
	} else {
		j := job{dir: *dir, frameSize: *frameSize, frames: max(senders, *bytes / *frameSize)}
		err = compare(*butterfly, *butterflyBytes, j)
	}
	if err != nil {
		log.Fatal(err)
	}
}

func compare(butterfly string, butterflyBytes int, j job) error {
	if err := j.inTemp(func(j job) error { return benchButterfly(butterfly, butterflyBytes, j) }); err != nil {
		return fmt.Errorf("butterfly: %w", err)
	}
	peers := []struct {
		name string
		run  func(job) (cost, error)
	}{{"nats", runNATS}, {"xrootd", runXRootD}}
	for _, peer := range peers {
		// Two copies are the job. Three are the hops and writes that Butterfly spends on it.
		for j.copies = 2; j.copies <= 3; j.copies++ {
			err := j.inTemp(func(j job) error {
				c, err := peer.run(j)
				if err == nil {
					c.print(fmt.Sprintf("%s, %d copies", peer.name, j.copies))
				}
				return err
			})
			if err != nil {
				return fmt.Errorf("%s: %w", peer.name, err)
			}
		}
	}
	return nil
}

// inTemp does a job in a directory of its own, and removes it.
func (j job) inTemp(do func(job) error) (err error) {
	if j.dir, err = os.MkdirTemp(j.dir, "peers-"); err != nil {
		return err
	}
	return errors.Join(do(j), os.RemoveAll(j.dir))
}

func (j job) path(name string) string { return filepath.Join(j.dir, name) }

func benchButterfly(binary string, bytes int, j job) error {
	if binary == "" {
		binary = j.path("butterfly-lab")
		if err := execute(exec.Command("../../scripts/build", j.dir)); err != nil {
			return err
		}
	}
	cmd := exec.Command(binary, "bench", "--json", "--dir", j.dir, "--size-sigma", "0",
		"--frame-size", fmt.Sprint(j.frameSize, "B"), "--bytes", fmt.Sprint(bytes, "B"))
	cmd.Stderr = os.Stderr
	out, err := cmd.Output()
	if err != nil {
		return err
	}
	var report struct {
		cost
		FloorGBPerSecond float64        `json:"floor_gb_per_s"`
		FloorCPUPerGB    float64        `json:"floor_cpu_s_per_gb"`
		PeakRSS          map[string]int `json:"peak_rss_bytes"`
		WholeJob         cost           `json:"whole_job"`
	}
	if err := json.Unmarshal(out, &report); err != nil {
		return err
	}
	cost{report.FloorGBPerSecond, report.FloorCPUPerGB}.print("floor")
	report.print("butterfly")
	report.WholeJob.print("  with processing")
	fmt.Printf("  peak MiB: buffer %d, store %d\n", report.PeakRSS["buffer"]>>20, report.PeakRSS["store"]>>20)
	return nil
}
