package disk

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
)

// A secret is the random key of the checksums in one disk's envelopes. Salvage and rebuild search among users'
// bytes for envelopes, and whoever chose those bytes does not know it. It never leaves the disk.
type secret [16]byte

// The secret is in each snapshot of the log, and in these files, which begin as a log does.
var secretNames = []string{"secret", "secret.copy"}

var errSecretLost = fmt.Errorf("%w: the log and both `secret` files are missing or damaged, so no record in data/ can be told from a forgery; "+
	"nothing was changed. Put one of them back, or move data/ away and let repair refill the disk", ErrOutOfService)

// findSecret reads the disk's secret, or draws one for a disk without data files. It mends the files that keep it.
func (d *Disk) findSecret(hasData bool) error {
	var from string
	for _, name := range append([]string{logName}, secretNames...) {
		switch found, err := readLabel(d.fs, name); {
		case err != nil:
			return err
		case found.Secret == secret{}:
		case from == "":
			d.secret, from = found.Secret, name
		case found.Secret != d.secret:
			return fmt.Errorf("the files %s and %s are from two different disks; nothing was changed. Remove the one that does not belong with data/", from, name)
		}
	}
	if from == "" {
		if hasData {
			return errSecretLost
		}
		_, _ = rand.Read(d.secret[:]) // it never fails
		return nil
	}
	if err := d.keepSecret(); err != nil {
		d.logger.Warn("cannot write the disk's secret again", "error", err)
		d.secretKept.Store(true) // in the file that it was read from
	}
	return nil
}

// A label is a secret, and the name of the cluster whose data it opens.
type label struct {
	Secret  secret `cbor:"9,keyasint"`
	Cluster string `cbor:"11,keyasint"`
}

// ClusterOf says whether a directory has a Disk's data, and of which cluster. Earlier builds did not write the name.
func ClusterOf(dir *os.Root) (cluster string, used bool, _ error) {
	for _, name := range append([]string{logName}, secretNames...) {
		found, err := readLabel(osFS{dir}, name)
		if used = used || found != (label{}); err != nil || found.Cluster != "" {
			return found.Cluster, used, err
		}
	}
	files, err := listData(osFS{dir})
	if errors.Is(err, os.ErrNotExist) {
		err = nil
	}
	return "", used || len(files) > 0, err
}

// readLabel gives the label at the start of a file, or none if that is absent or damaged.
func readLabel(fs filesystem, name string) (label, error) {
	f, err := fs.Open(name, false)
	if err != nil {
		if errors.Is(unreadable(err), ErrCorrupt) {
			err = nil
		}
		return label{}, err
	}
	defer f.Close()
	size, err := f.Size()
	if err != nil {
		return label{}, err
	}
	data, _, err := readAround(f, 0, min(size, mirrored*headerSize))
	if err != nil {
		return label{}, err
	}
	var length uint32 // by either header
	for ; len(data) >= headerSize; data = data[headerSize:] {
		length = max(length, binary.LittleEndian.Uint32(data[len(magic):]))
	}
	data, _, err = readAround(f, 0, min(size, envelopeSize(int(length), mirrored)))
	var first label
	if payload, ok := (secret{}).openEnvelope(data, place{}, mirrored); !ok || decoder.Unmarshal(payload, &first) != nil {
		return label{}, err
	}
	return first, nil
}

// keepSecret makes the secret durable, once. No data file may be begun before that has succeeded.
func (d *Disk) keepSecret() error {
	if d.secretKept.Load() {
		return nil
	}
	d.keepingSecret.Lock()
	defer d.keepingSecret.Unlock()
	block := make([]byte, alignment) // a whole one, which a bad sector does not hinder
	label := encode(snapshot{Version: formatVersion, Secret: d.secret, Cluster: d.cluster})
	copy(block, d.secret.appendEnvelope(nil, label, place{}, mirrored))
	var err error
	for _, name := range secretNames {
		err = errors.Join(err, overwrite(d.fs, name, block))
	}
	err = errors.Join(err, d.fs.SyncDir("."))
	d.secretKept.Store(err == nil)
	return err
}

// overwrite writes and syncs the start of a file, which it makes if need be.
func overwrite(fs filesystem, name string, data []byte) error {
	f, err := fs.Open(name, false)
	if errors.Is(err, os.ErrNotExist) {
		f, err = fs.Create(name, false)
	}
	if err != nil {
		return err
	}
	if _, err = f.WriteAt(data, 0); err == nil {
		err = f.Sync()
	}
	return errors.Join(err, f.Close())
}
