package client

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"

	"github.com/halcyon-daq/butterfly/internal/model/attachment"
)

// An OutputFile is one that a task left in $BUTTERFLY_OUTPUT_DIR.
type OutputFile struct {
	Name string `json:"name"`
	Size int64  `json:"size"`
	// Checksum is the first 32 digits of its SHA-256.
	Checksum string `json:"checksum"`
	Adler32  string `json:"adler32"`
}

// pathOf is the path of a task's "logs" or "files".
func (n Name) pathOf(kind string) (string, error) {
	if n.Pass == "" {
		return "", malformed(errors.New("only a pass has " + kind))
	}
	return fmt.Sprintf("/v1/%s/%s/%d", n.key().Series(), kind, n.Frame), malformed(n.key().Check())
}

// Log is the standard error of a task's committed attempt, whether that succeeded or failed.
func (c *Client) Log(ctx context.Context, name Name) ([]byte, error) {
	path, err := name.pathOf("logs")
	if err != nil {
		return nil, err
	}
	r, err := c.openPath(ctx, name, path, nil)
	if err != nil {
		return nil, err
	}
	defer r.Close()
	return io.ReadAll(r)
}

// OutputFiles lists a task's files, in order of name.
func (c *Client) OutputFiles(ctx context.Context, name Name) ([]OutputFile, error) {
	path, err := name.pathOf("files")
	if err != nil {
		return nil, err
	}
	var files []OutputFile
	answer, err := c.exchange(ctx, path, request{method: http.MethodGet, onlyWhole: c.wantsWhole(name)})
	if err == nil || answer != nil && errors.Is(err, ErrBehind) {
		err = cmp.Or(err, json.Unmarshal(answer, &files))
	}
	return files, err
}

// OpenFile begins to read one of a task's files. After At, it reads only that site's own copy.
func (c *Client) OpenFile(ctx context.Context, name Name, file string) (*Reader, error) {
	path, err := name.pathOf("files")
	if err = errors.Join(err, malformed(attachment.CheckName(file))); err != nil {
		return nil, err
	}
	return c.openPath(ctx, name, path+"/"+url.PathEscape(file), url.Values{"local": {strconv.FormatBool(c.oneSite)}})
}
