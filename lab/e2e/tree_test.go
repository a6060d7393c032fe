package e2e

import (
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

// copyTree fetches all below a directory, as a grid tool does. It gives the files' contents by their paths below it.
func (o outsider) copyTree(keeper, directory string) (map[string]string, error) {
	req := must(http.NewRequest("PROPFIND", keeper+directory, nil))
	req.Header.Set("Authorization", "Bearer "+o.bearer)
	req.Header.Set("Depth", "1")
	resp := must(o.http.Do(req))
	defer resp.Body.Close()
	var listing struct {
		Paths []string `xml:"response>href"`
	}
	if body := must(io.ReadAll(resp.Body)); xml.Unmarshal(body, &listing) != nil {
		return nil, fmt.Errorf("%s is answered %d: %s", directory, resp.StatusCode, body)
	}
	files := map[string]string{}
	for _, path := range listing.Paths[1:] {
		name := strings.TrimPrefix(path, directory)
		if !strings.HasSuffix(path, "/") {
			status, content := o.ask(http.MethodGet, keeper+path, nil)
			if status != http.StatusOK {
				return nil, fmt.Errorf("%s is answered %d: %s", path, status, content)
			}
			files[name] = string(content)
			continue
		}
		below, err := o.copyTree(keeper, path)
		if err != nil {
			return nil, err
		}
		for rest, content := range below {
			files[name+rest] = content
		}
	}
	return files, nil
}

// Bugs 2601 and 2604.
func TestARecursiveCopyIsWholeOrFails(t *testing.T) {
	const pass = "/v1/runs/1/passes/sum/"
	shape := leanShape()
	shape.Programs = map[string]cluster.Program{client.Prompt: {Command: []string{"sh", "-c",
		`cat ${BUTTERFLY_INPUTS:--} | wc -l | tee $BUTTERFLY_OUTPUT_DIR/count`}}}
	u := newUser(t, shape)
	o := u.outsider()
	u.expect(0, "run start 1 --streams s000")
	u.send(1, "s000", 0, 2)
	u.eventually(0, "run end 1 --frames 2")
	u.expect(0, "reprocess 1 sum --group all=s000 --span 0")
	u.expect(0, "reprocess 1 spare")
	u.expect(0, "wait 1 --pass sum")
	u.expect(0, "wait 1 --pass spare")
	u.expect(0, "pass discard 1 spare")
	u.send(1, "s000", 2, 1)
	u.eventually(0, "run end 1 --frames 3")
	until(t, func() error {
		if files, err := o.copyTree(o.keepers()[0], pass); err == nil {
			return fmt.Errorf("an incomplete pass is copied as %v", files)
		}
		return nil
	})

	u.expect(0, "wait 1")
	u.expect(0, "reprocess 1 again --redoes sum")
	u.eventually(0, "wait 1 --pass sum")
	want := map[string]string{"streams/all/frames/0.again": "3\n", "streams/all/files/0.again/count": "3\n"}
	for _, keeper := range o.keepers() {
		until(t, func() error {
			files, err := o.copyTree(keeper, pass)
			if err != nil {
				return err
			}
			if !maps.Equal(files, want) {
				t.Errorf("after its redo the pass is copied as %q", files)
			}
			_, err = o.copyTree(keeper, "/v1/runs/1/")
			return err
		})
	}
	o.expectStatus(http.StatusConflict, http.MethodGet, "1/passes/sum/streams/all/frames/0", "")
	o.expectStatus(http.StatusNotFound, http.MethodGet, "1/passes/sum/streams/s000/frames/0.prompt", "")
	if files, err := o.copyTree(o.keepers()[0], "/v1/runs/1/passes/spare/"); err == nil {
		t.Errorf("a discarded pass is copied as %v", files)
	}
}

// Bug 3534.
func TestAListingWaitsForNoOutputThatWillNotCome(t *testing.T) {
	u, _ := withOutputsAtRidgewayAlone(t, time.Hour, "run reopen 1", "pass cancel 1 prompt", "pass pause 2 prompt")
	for _, n := range u.Config.Select(local.Ridgeway, cluster.Store) {
		must(0, errors.Join(os.RemoveAll(n.Dir), os.Mkdir(n.Dir, 0o700)))
	}
	u.each("", cluster.Store, u.StartNode)
	o := u.outsider()
	o.requireWholeCopies("/v1/runs/1/", 2) // the raw frames
	until(t, func() error {
		_, err := o.copyTree(o.keepers()[0], "/v1/runs/2/")
		return check(strings.Contains(fmt.Sprint(err), "butterfly pass resume 2 prompt"), fmt.Sprint(err))
	})
}

// requireWholeCopies is for bug 3023: a recursive copy may fail for a while, but must never be short.
func (o outsider) requireWholeCopies(directory string, outputs int) {
	o.t.Helper()
	for _, keeper := range o.keepers() {
		until(o.t, func() error {
			files, err := o.copyTree(keeper, directory)
			if err == nil && len(files) != outputs {
				o.t.Errorf("%s has %d outputs, but is copied as %q", directory, outputs, files)
			}
			return err
		})
	}
}
