package bundle

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"strings"

	"github.com/halcyon-daq/butterfly/internal/cluster"
)

// A Loan lets a store ask an archive about one file. It has no address, since the store must not ask where it is told.
type Loan struct {
	CA    []byte
	Token string
	Query string // S3's signature
}

// Lend makes the Loan for a file.
func (a *Archive) Lend(ctx context.Context, f File) (Loan, error) {
	access, err := a.access(ctx, http.MethodHead, f.Path, nil)
	_, query, _ := strings.Cut(access.URL, "?")
	return Loan{access.CA, access.Token, query}, err
}

// Confirm returns nil if the archive with some settings says that it has a file, and on tape if it has tape.
// The lender's authority stands in for the settings' only on a machine that lacks their file.
func (l Loan) Confirm(ctx context.Context, config cluster.Archive, f File) error {
	var ca []byte
	if config.CA != "" {
		var err error
		if ca, err = os.ReadFile(config.CA); errors.Is(err, fs.ErrNotExist) {
			ca = l.CA
		} else if err != nil {
			return err
		}
	}
	config.CA, config.Credential = "", ""
	a, err := OpenArchive(config)
	if err != nil {
		return err
	}
	a.loan, a.http = &l, newClient(ca)
	defer a.Close()
	found, err := a.judge(ctx, []File{f}, a.checkListed)
	if err = cmp.Or(err, found[f].Lost, found[f].Unsafe); err != nil {
		return fmt.Errorf("%s: %w", config.URL, err)
	}
	return nil
}
