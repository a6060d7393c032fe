package bundle

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"net/http"
	"net/url"
	"os"
	"path"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	signer "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/smithy-go/encoding/httpbinding"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// checksAtOnce is few enough not to trouble an archive that others use too.
const checksAtOnce = 16

// A File is what an archive should have of one bundle.
type File struct {
	Path    string // below the archive's address
	Size    int64
	Adler32 string
}

// An Archive is a site's storage for bundles. Only a positive answer about a file
// counts: silence, an error, or an answer that leaves something out is a failure.
type Archive struct {
	config    cluster.Archive
	base      string // its address
	ca        []byte
	http      *http.Client
	staging   *staging
	leftovers sync.Map // by the path of the file that was being sent
	loan      *Loan    // set in a store, which has no credential
}

// OpenArchive checks that the files which the settings name can be read.
func OpenArchive(config cluster.Archive) (_ *Archive, err error) {
	base, err := url.Parse(config.URL)
	if err != nil {
		return nil, err
	}
	base.Host = hostOf(base)
	a := &Archive{config: config, base: strings.TrimSuffix(base.String(), "/")}
	a.staging = &staging{files: map[string]staged{}}
	if config.CA != "" {
		if a.ca, err = os.ReadFile(config.CA); err != nil {
			return nil, err
		}
	}
	if _, err := a.credential(); err != nil {
		return nil, err
	}
	a.http = newClient(a.ca)
	return a, nil
}

// hostOf leaves out the default port, as S3's signature does.
func hostOf(u *url.URL) string { return strings.TrimSuffix(strings.ToLower(u.Host), ":443") }

// Reopen is the archive under some settings, and with the authority that their file has now. That is a itself if
// neither has changed. Otherwise a, which may be nil, is closed.
func (a *Archive) Reopen(config cluster.Archive) (*Archive, error) {
	if a == nil {
		return OpenArchive(config)
	}
	if ca, _ := os.ReadFile(config.CA); config == a.config && bytes.Equal(ca, a.ca) {
		return a, nil
	}
	next, err := OpenArchive(config)
	if err != nil {
		return nil, err
	}
	if a.Close(); next.Place() == a.Place() {
		next.staging = a.staging
	}
	return next, nil
}

// credential is read for each request, since a check can outlast several tokens.
func (a *Archive) credential() (string, error) {
	if a.loan != nil {
		return a.loan.Token, nil
	} else if a.config.Credential == "" {
		return "", nil
	}
	secret, err := os.ReadFile(a.config.Credential)
	return strings.TrimSpace(string(secret)), err
}

func (a *Archive) ask(ctx context.Context, method, address string, body []byte) (*http.Response, error) {
	token, err := a.credential()
	if err != nil {
		return nil, err
	}
	return request{client: a.http, method: method, address: address, token: token, body: bodyOf(body)}.ask(ctx)
}

// Close ends the connections.
func (a *Archive) Close() { a.http.CloseIdleConnections() }

func (a *Archive) address(f File) string { return a.base + "/" + f.Path }

// checkDigest asks for a file's size and checksum (RFC 3230), which does not recall it from tape.
func (a *Archive) checkDigest(ctx context.Context, f File) error {
	resp, err := a.ask(ctx, http.MethodHead, a.address(f), nil)
	if err != nil {
		return err
	}
	resp.Body.Close()
	for digest := range strings.SplitSeq(strings.Join(resp.Header.Values("Digest"), ","), ",") {
		kind, value, _ := strings.Cut(strings.TrimSpace(digest), "=")
		if adler, err := strconv.ParseUint(value, 16, 32); err == nil && strings.EqualFold(kind, "adler32") {
			return f.compare(resp.ContentLength, uint32(adler))
		}
	}
	return errors.New("the archive does not give its adler32")
}

// Settings are those with which it was opened.
func (a *Archive) Settings() cluster.Archive { return a.config }

// Place is that of the archive's settings.
func (a *Archive) Place() uint32 { return a.config.Place() }

func (f File) compare(size int64, adler uint32) error {
	if size != f.Size || frame.FormatAdler(adler) != f.Adler32 {
		return fmt.Errorf("%w: the archive has %d bytes with adler32 %s, not %d with %s",
			ErrDiffers, size, frame.FormatAdler(adler), f.Size, f.Adler32)
	}
	return nil
}

// An Access lets a store make one kind of request for one file, so that its bytes pass through no keeper.
type Access struct {
	URL   string
	CA    []byte
	Token string // the archive's, unless the address is signed
}

func (x Access) request(c *http.Client, method string) request {
	return request{client: c, method: method, address: x.URL, token: x.Token}
}

// access signs the address if it is S3's, so that no store sees the key. Only S3 has a query, and signed headers.
func (a *Archive) access(
	ctx context.Context, method, path string, query url.Values, signed http.Header,
) (x Access, err error) {
	x = Access{URL: a.address(File{Path: path}), CA: a.ca}
	if x.Token, err = a.credential(); err != nil || a.config.S3Region == "" {
		return x, err
	} else if a.loan != nil {
		return Access{URL: x.URL + "?" + a.loan.Query}, nil
	}
	id, key, ok := strings.Cut(x.Token, ":")
	if !ok {
		return Access{}, fmt.Errorf("%s should hold ACCESS_KEY:SECRET_KEY", a.config.Credential)
	}
	req, err := http.NewRequestWithContext(ctx, method, x.URL+"?X-Amz-Expires=900&"+query.Encode(), nil)
	if err != nil {
		return Access{}, err
	}
	maps.Copy(req.Header, signed)
	x.Token, req.URL.RawPath = "", httpbinding.EscapePath(req.URL.Path, false) // S3 escapes more than Go does
	x.URL, _, err = signer.NewSigner().PresignHTTP(ctx, aws.Credentials{AccessKeyID: id, SecretAccessKey: key}, req,
		"UNSIGNED-PAYLOAD", "s3", a.config.S3Region, time.Now(),
		func(o *signer.SignerOptions) { o.DisableURIPathEscaping = true })
	return x, err
}

// A ReadBack asks a store to read a whole file from an archive.
type ReadBack struct {
	File
	Access
}

// Do returns nil if the file is the bundle that its name says, and has every frame intact.
// The bytes are read through pace, which may slow them.
func (r ReadBack) Do(ctx context.Context, pace func(io.Reader) io.Reader) error {
	c := newClient(r.CA)
	defer c.CloseIdleConnections()
	resp, err := r.request(c, http.MethodGet).ask(ctx)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	answer := &breakable{Reader: pace(resp.Body)}
	if err = r.check(answer); err != nil && !answer.broke && !IsLost(err) {
		return fmt.Errorf("%w: %w", ErrDiffers, err)
	}
	return err
}

// A breakable tells an answer that broke off from one whose bytes are wrong.
type breakable struct {
	io.Reader
	broke bool
}

func (b *breakable) Read(p []byte) (int, error) {
	n, err := b.Reader.Read(p)
	b.broke = b.broke || err != nil && err != io.EOF
	return n, err
}

func (r ReadBack) check(answer io.Reader) error {
	adler := frame.NewAdler()
	// An answer in chunks has no length, so its bytes are counted.
	body := &io.LimitedReader{R: io.TeeReader(answer, adler), N: math.MaxInt64}
	read, err := NewReader(body)
	if err != nil {
		return err
	}
	if read.Name != path.Base(r.Path) {
		return fmt.Errorf("the archive has another bundle under this name: %s", read.Name)
	}
	if err := read.Each(io.Discard, func(Member) error { return nil }); err != nil {
		return err
	}
	if _, err := io.Copy(io.Discard, body); err != nil {
		return err
	}
	return r.compare(math.MaxInt64-body.N, adler.Sum32())
}
