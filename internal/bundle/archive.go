package bundle

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	signer "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"golang.org/x/sync/errgroup"

	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/frame"
)

const (
	// checksAtOnce is few enough not to trouble an archive that others use too.
	checksAtOnce = 16
	// tapeBatch is how many paths go into one question to the Tape REST API.
	tapeBatch = 200
	// answerWait allows for an archive that works out a checksum only when it is asked.
	answerWait = 5 * time.Minute

	diskAndTape = "DISK_AND_TAPE"
)

// stallWait is how long an answer that has begun may go without a byte. Tests shorten it.
var stallWait = time.Minute

// A File is what an archive should have of one bundle.
type File struct {
	Path    string // below the archive's address
	Size    int64
	Adler32 string
}

// An Archive checks that a site's storage has some bundles. Only a positive answer about
// each counts: silence, an error, or an answer that leaves something out is a failure.
type Archive struct {
	config cluster.Archive
	ca     []byte
	secret string
	http   *http.Client
}

// OpenArchive reads the archive's credential anew, since tokens expire and are replaced.
func OpenArchive(config cluster.Archive) (_ *Archive, err error) {
	a := &Archive{config: config}
	if config.CA != "" {
		if a.ca, err = os.ReadFile(config.CA); err != nil {
			return nil, err
		}
	}
	if config.Credential != "" {
		secret, err := os.ReadFile(config.Credential)
		if err != nil {
			return nil, err
		}
		a.secret = strings.TrimSpace(string(secret))
	}
	a.http = newClient(a.ca)
	return a, nil
}

// Close ends the connections.
func (a *Archive) Close() { a.http.CloseIdleConnections() }

func newClient(ca []byte) *http.Client {
	config := &tls.Config{}
	if len(ca) > 0 {
		config.RootCAs = x509.NewCertPool()
		config.RootCAs.AppendCertsFromPEM(ca) // with none, every connection fails and says why
	}
	return &http.Client{Transport: httpsOnly{&http.Transport{
		TLSClientConfig: config, TLSHandshakeTimeout: answerWait, ResponseHeaderTimeout: answerWait,
		MaxIdleConnsPerHost: checksAtOnce, DisableCompression: true,
	}}}
}

// httpsOnly keeps a redirect, or a discovered address, from leading to an answer that anybody could have given.
type httpsOnly struct{ *http.Transport }

func (t httpsOnly) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Scheme != "https" {
		return nil, fmt.Errorf("the archive leads to %s, which is not HTTPS", r.URL.Host)
	}
	return t.Transport.RoundTrip(r)
}

// Check returns nil if the archive has all the files, and otherwise the first thing that it finds wrong.
// An archive may only remember a checksum, so every file that can be read without a recall from tape is given to readBack.
func (a *Archive) Check(ctx context.Context, files []File, readBack func(context.Context, ReadBack) error) (err error) {
	if a.config.S3Region == "" { // S3 knows no checksum that Butterfly does
		if err := checkEach(ctx, files, a.checkDigest); err != nil {
			return err
		}
	}
	onDisk := files
	if !a.config.DiskOnly {
		if onDisk, err = a.checkTape(ctx, files); err != nil {
			return err
		}
	}
	err = checkEach(ctx, onDisk, func(ctx context.Context, f File) (err error) {
		r := ReadBack{File: f, URL: a.address(f), CA: a.ca, Token: a.secret}
		if a.config.S3Region != "" {
			r.Token = ""
			if r.URL, err = a.presign(ctx, f); err != nil {
				return err
			}
		}
		return readBack(ctx, r)
	})
	if err != nil || a.config.DiskOnly || len(onDisk) == 0 {
		return err
	}
	// Tape comes last too. Otherwise a bad file on tape could be replaced by a good one on disk in between.
	_, err = a.checkTape(ctx, onDisk)
	return err
}

func checkEach(ctx context.Context, files []File, check func(context.Context, File) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(checksAtOnce)
	for _, f := range files {
		group.Go(func() error {
			if err := check(ctx, f); err != nil {
				return fmt.Errorf("%s: %w", f.Path, err)
			}
			return nil
		})
	}
	return group.Wait()
}

func (a *Archive) address(f File) string { return strings.TrimSuffix(a.config.URL, "/") + "/" + f.Path }

// ask makes a request that must be answered with 200, by something other than Butterfly.
func ask(ctx context.Context, c *http.Client, method, address, token string, body []byte) (_ *http.Response, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer func() {
		if err != nil {
			cancel(nil)
		}
	}()
	req, err := http.NewRequestWithContext(ctx, method, address, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	req.Header.Set("Cache-Control", "no-cache")
	switch method {
	case http.MethodHead:
		req.Header.Set("Want-Digest", "adler32")
	case http.MethodPost:
		req.Header.Set("Content-Type", "application/json")
	}
	if token != "" {
		req.Header.Set("Authorization", "Bearer "+token)
	}
	resp, err := c.Do(req)
	if failed, ok := errors.AsType[*url.Error](err); ok {
		return nil, failed.Err // without the address, which may be signed
	}
	switch {
	case resp.StatusCode != http.StatusOK:
		err = fmt.Errorf("the archive answers %s", resp.Status)
	case resp.Header.Get(Header) != "":
		err = errors.New("the archive's address leads back to Butterfly")
	default:
		resp.Body = watchedBody{resp.Body, cancel}
		return resp, nil
	}
	resp.Body.Close()
	return nil, err
}

// A watchedBody gives up on an answer that has stalled.
type watchedBody struct {
	io.ReadCloser
	cancel context.CancelCauseFunc
}

func (b watchedBody) Read(p []byte) (int, error) {
	defer time.AfterFunc(stallWait, func() { b.cancel(fmt.Errorf("the archive has sent nothing for %v", stallWait)) }).Stop()
	return b.ReadCloser.Read(p)
}

func (b watchedBody) Close() error {
	defer b.cancel(nil)
	return b.ReadCloser.Close()
}

// checkDigest asks for a file's size and checksum (RFC 3230), which does not recall it from tape.
func (a *Archive) checkDigest(ctx context.Context, f File) error {
	resp, err := ask(ctx, a.http, http.MethodHead, a.address(f), a.secret, nil)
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

func (f File) compare(size int64, adler uint32) error {
	if size != f.Size || frame.FormatAdler(adler) != f.Adler32 {
		return fmt.Errorf("the archive has %d bytes with adler32 %s, not %d with %s", size, frame.FormatAdler(adler), f.Size, f.Adler32)
	}
	return nil
}

func (a *Archive) askJSON(ctx context.Context, method, address string, body []byte, answer any) error {
	resp, err := ask(ctx, a.http, method, address, a.secret, body)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	return json.NewDecoder(io.LimitReader(resp.Body, maxIndex)).Decode(answer)
}

// checkTape asks WLCG's Tape REST API. An archive that does not answer is never taken to have no
// tape, since it looks the same when its API is down: the cluster file must say so. It returns the files that are on disk as well.
func (a *Archive) checkTape(ctx context.Context, files []File) (onDisk []File, _ error) {
	base, err := url.Parse(a.config.URL)
	if err != nil {
		return nil, err
	}
	type endpoint struct{ URI, Version string }
	var discovery struct{ Endpoints []endpoint }
	err = a.askJSON(ctx, http.MethodGet, "https://"+base.Host+"/.well-known/wlcg-tape-rest-api", nil, &discovery)
	v1 := slices.IndexFunc(discovery.Endpoints, func(e endpoint) bool { return e.Version == "v1" })
	if err == nil && v1 < 0 {
		err = errors.New("it lists no endpoint of version v1")
	}
	if err != nil {
		return nil, fmt.Errorf("its Tape REST API cannot be found (if it has no tape, set archive.disk_only): %w", err)
	}
	for batch := range slices.Chunk(files, tapeBatch) {
		var paths []string
		for _, f := range batch {
			paths = append(paths, path.Join("/", base.Path, f.Path))
		}
		locality, err := a.checkLocality(ctx, strings.TrimSuffix(discovery.Endpoints[v1].URI, "/"), paths)
		if err != nil {
			return nil, err
		}
		for i, f := range batch {
			if locality[paths[i]] == diskAndTape {
				onDisk = append(onDisk, f)
			}
		}
	}
	return onDisk, nil
}

func (a *Archive) checkLocality(ctx context.Context, api string, paths []string) (locality map[string]string, _ error) {
	question, _ := json.Marshal(map[string][]string{"paths": paths}) // it is only strings
	var answers []struct{ Path, Locality, Error string }
	if err := a.askJSON(ctx, http.MethodPost, api+"/archiveinfo", question, &answers); err != nil {
		return nil, fmt.Errorf("its Tape REST API: %w", err)
	}
	locality = map[string]string{}
	for _, f := range answers {
		if f.Error != "" || f.Locality != "TAPE" && f.Locality != diskAndTape {
			return nil, fmt.Errorf("%s is not on tape: the archive says %q", f.Path, strings.TrimSpace(f.Locality+" "+f.Error))
		}
		locality[path.Clean(f.Path)] = f.Locality
	}
	if i := slices.IndexFunc(paths, func(p string) bool { return locality[p] == "" }); i >= 0 {
		return nil, fmt.Errorf("the archive does not say whether %s is on tape", paths[i])
	}
	return locality, nil
}

// presign makes an address at which a store can read a file from S3 without the archive's credential.
func (a *Archive) presign(ctx context.Context, f File) (string, error) {
	id, key, ok := strings.Cut(a.secret, ":")
	if !ok {
		return "", fmt.Errorf("%s should hold ACCESS_KEY:SECRET_KEY", a.config.Credential)
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, a.address(f)+"?X-Amz-Expires=900", nil)
	if err != nil {
		return "", err
	}
	address, _, err := signer.NewSigner().PresignHTTP(ctx, aws.Credentials{AccessKeyID: id, SecretAccessKey: key}, req,
		"UNSIGNED-PAYLOAD", "s3", a.config.S3Region, time.Now(), func(o *signer.SignerOptions) { o.DisableURIPathEscaping = true })
	return address, err
}

// A ReadBack asks a store to read a whole file from an archive, so that its bytes pass through no keeper.
type ReadBack struct {
	File
	URL   string
	CA    []byte
	Token string // the archive's, unless the address is signed
}

// Do returns nil if the file is the bundle that its name says, and has every frame intact.
func (r ReadBack) Do(ctx context.Context) error {
	c := newClient(r.CA)
	defer c.CloseIdleConnections()
	resp, err := ask(ctx, c, http.MethodGet, r.URL, r.Token, nil)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	adler := frame.NewAdler()
	body := io.TeeReader(resp.Body, adler)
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
	return r.compare(resp.ContentLength, adler.Sum32())
}
