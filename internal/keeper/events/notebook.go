package events

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/base/statefile"
)

const (
	notebookFile = "events-pending"
	// notebookGap is how often the file is written when it has nothing new, to show when the keeper last ran.
	notebookGap = time.Minute
)

// A notebook keeps the notes that wait for the ledger on the keeper's disk, so that a restart during an outage does not
// erase the outage. An old or empty disk needs no care, since the log passes over a note that is older than its own.
type notebook struct {
	dir, cluster string
	savedAt      time.Time
	saved        int // notes are only added, until all are dropped
}

type notebookContents struct {
	Cluster string    `json:"cluster"`
	Written time.Time `json:"written"`
	Notes   []stored  `json:"notes"`
}

// recall gives the notes that were last saved, and when that was.
func (n *notebook) recall() ([]stored, time.Time, error) {
	data, err := os.ReadFile(filepath.Join(n.dir, notebookFile))
	if n.dir == "" || errors.Is(err, fs.ErrNotExist) {
		return nil, time.Time{}, nil
	}
	var contents notebookContents
	if err == nil {
		err = json.Unmarshal(data, &contents)
	}
	if err != nil || contents.Cluster != n.cluster { // a wipe gives the cluster a new name
		return nil, time.Time{}, err
	}
	return contents.Notes, contents.Written, nil
}

func (n *notebook) save(notes []stored) error {
	if n.dir == "" || len(notes) == n.saved && time.Since(n.savedAt) < notebookGap {
		return nil
	}
	n.saved, n.savedAt = len(notes), time.Now()
	dir, err := os.OpenRoot(n.dir)
	if err != nil {
		return err
	}
	contents := notebookContents{Cluster: n.cluster, Written: clock.Now(), Notes: notes}
	return errors.Join(statefile.Write(dir, notebookFile, string(statefile.JSON(contents))), dir.Close())
}
