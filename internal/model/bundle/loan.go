package bundle

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"strings"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

// A Loan lets a store ask an archive about one file. It has neither an address nor an authority, since a keeper
// could then have the store ask an impostor.
type Loan struct {
	Token string
	Query string // S3's signature
}

// Lend makes the Loan for a file.
func (a *Archive) Lend(ctx context.Context, f File) (Loan, error) {
	access, err := a.access(ctx, http.MethodHead, f.Path, nil, nil)
	_, query, _ := strings.Cut(access.URL, "?")
	return Loan{access.Token, query}, err
}

// Confirm returns nil if the archive with some settings says that it has a file, and on tape if it has tape.
func (l Loan) Confirm(ctx context.Context, config cluster.Archive, f File) error {
	config.Credential = ""
	a, err := OpenArchive(config)
	if err != nil {
		return fmt.Errorf("each store needs the file that the archive's `ca` names: %w", err)
	}
	a.loan = &l
	defer a.Close()
	found, err := a.judge(ctx, []File{f}, a.checkListed)
	if err = cmp.Or(err, found[f].Lost, found[f].Unsafe); err != nil {
		return fmt.Errorf("%s: %w", config.URL, err)
	}
	return nil
}
