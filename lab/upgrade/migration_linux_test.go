package upgrade

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"
)

// killWhileMigrating kills the keepers as soon as one has moved a run into the ledger, and then stops the rest.
func (c *cluster) killWhileMigrating() {
	defer c.stop()
	for began := time.Now(); time.Since(began) < hangLimit; time.Sleep(2 * time.Millisecond) {
		var logs []string
		for _, file := range must(filepath.Glob(filepath.Join(c.dir, "logs/*-keeper-*"))) {
			logs = append(logs, string(must(os.ReadFile(file))))
		}
		migrated := strings.Count(strings.Join(logs, ""), "migrated a run's record")
		if migrated == 0 {
			continue
		}
		for _, log := range logs {
			var starting struct{ PID int }
			if json.NewDecoder(strings.NewReader(log)).Decode(&starting) == nil && starting.PID > 0 {
				must(0, syscall.Kill(starting.PID, syscall.SIGKILL))
			}
		}
		c.t.Logf("killed the keepers after %d runs", migrated)
		return
	}
	c.t.Fatal("no keeper migrates a run")
}

// awaitRunsInLedger waits until a ledger member's files have the records of the runs from 1 to last.
func (c *cluster) awaitRunsInLedger(last int) {
	until(c.t, func() error {
		var stored []byte
		member := filepath.Join(c.dir, "data/readout-ledger-0")
		err := filepath.WalkDir(member, func(path string, _ fs.DirEntry, err error) error {
			data, _ := os.ReadFile(path) // a directory has none
			stored = append(stored, bytes.TrimRight(data, "\x00")...)
			return err
		})
		for run := 1; run <= last && err == nil; run++ {
			if !bytes.Contains(stored, fmt.Append(nil, "m/record/", run)) {
				return fmt.Errorf("the ledger has no record of run %d", run)
			}
		}
		return err
	})
}
