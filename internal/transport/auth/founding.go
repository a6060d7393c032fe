package auth

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

// Revocations are on the nodes' disks, and a wipe destroys them. So the credentials of a secrets directory may found
// only one cluster. Init makes this file with a new authority, or when it replaces them for a new name of the cluster.
func unusedPath(c *cluster.Config) string { return filepath.Join(c.Secrets, unusedFile) }

// CheckUnused fails unless the secrets directory shows that no cluster has been founded with its credentials.
func CheckUnused(c *cluster.Config) error {
	if _, err := os.Stat(filepath.Join(c.Secrets, authorityFile)); err != nil {
		return fmt.Errorf("a cluster must be founded where `butterfly init` was run: %w", err)
	}
	_, err := os.Stat(unusedPath(c))
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("the cluster %s has been founded already, and a new one would accept all that it has "+
			"revoked. After a wipe, change `name` in the cluster file, and run `butterfly init`. If nothing was ever "+
			"revoked, `touch %s` will do", c.Name, unusedPath(c))
	}
	return err
}

// RecordFounded notes that a cluster runs on the secrets directory's credentials.
func RecordFounded(c *cluster.Config) error {
	if _, err := os.Stat(unusedPath(c)); err != nil { // the directory may be read-only, or on another machine
		return nil
	}
	return os.Remove(unusedPath(c))
}
