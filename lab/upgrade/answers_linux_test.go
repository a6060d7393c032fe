package upgrade

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"strings"
)

// An answer is what a site said to a GET of a path below /v1/: some JSON values, other bytes, or only a status.
type answer struct {
	Site, Path string
	Status     int
	Values     []any  `json:",omitempty"`
	SHA256     string `json:",omitempty"`
}

// doubtedOutput is made of the fixture's frame with two contents. Only a reader who accepts doubt gets its bytes.
const doubtedOutput = "runs/5/passes/prompt/streams/s000/frames/0"

// expectAnswers asks every question in one of the fixture's files again.
func (c *cluster) expectAnswers(file string) {
	recorded := decodeAll[answer](must(os.ReadFile(filepath.Join(c.dir, file))))
	// A later build may add keys, so only those that the release had are compared.
	// These it would have given only if something were wrong.
	compared := map[string]bool{"output_lost": true, "provisional": true, "stalled": true, "late": true}
	for _, a := range recorded {
		eachObject(a.Values, func(object map[string]any) {
			for key := range object {
				compared[key] = key != "as_of" && key != "grace_s" // which go by the clock
			}
		})
	}
	text := func(a answer) string {
		eachObject(a.Values, func(object map[string]any) {
			maps.DeleteFunc(object, func(key string, _ any) bool { return !compared[key] })
			// A doubt's wording may change, and a conflict is always one.
			if reason, given := object["doubt"]; given || object["conflict"] == true {
				object["doubt"] = reason != "" && reason != false
			}
		})
		return string(must(json.Marshal(a)))
	}
	incomplete := incompleteOutputs(recorded)
	for _, want := range recorded {
		until(c.t, func() error { // the sites have yet to hear of each other's changes
			if want.Path == doubtedOutput {
				if plain, err := c.ask(want.Site, want.Path, false); plain.Status != http.StatusConflict {
					return errors.Join(err, fmt.Errorf("a plain GET of %s got %d", want.Path, plain.Status))
				}
			}
			doubted := incomplete[want.Path] || want.Path == doubtedOutput
			got, err := c.ask(want.Site, want.Path, doubted && want.Status == http.StatusOK)
			if err == nil && text(got) != text(want) {
				return fmt.Errorf("the answer was\n%s\nand is now\n%s", text(want), text(got))
			}
			return err
		})
	}
	c.t.Logf("%s: %d answers are the same", file, len(recorded))
}

// incompleteOutputs has the paths of those that the release listed as incomplete.
func incompleteOutputs(recorded []answer) map[string]bool {
	paths := map[string]bool{}
	for _, a := range recorded {
		pass, isListing := strings.CutSuffix(a.Path, "/results")
		eachObject(a.Values, func(result map[string]any) {
			if isListing && result["incomplete"] == true {
				paths[fmt.Sprintf("%s/streams/%v/frames/%v", pass, result["stream"], result["frame"])] = true
			}
		})
	}
	return paths
}

func (c *cluster) ask(site, path string, acceptsDoubt bool) (answer, error) {
	req := must(http.NewRequestWithContext(c.t.Context(), http.MethodGet, c.Sites[site][0]+"/v1/"+path, nil))
	req.Header.Set("Authorization", "Bearer "+c.Token)
	if acceptsDoubt {
		req.Header.Set("Butterfly-Accept-Doubt", "true")
	}
	resp, err := c.http.Do(req)
	if err != nil {
		return answer{}, err
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	a := answer{Site: site, Path: path, Status: resp.StatusCode}
	switch {
	case err != nil || a.Status != http.StatusOK:
	case strings.Contains(resp.Header.Get("Content-Type"), "json"):
		a.Values = decodeAll[any](body)
	default:
		a.SHA256 = checksum(body)
	}
	return a, err
}

func decodeAll[T any](data []byte) (values []T) {
	for decoder := json.NewDecoder(bytes.NewReader(data)); decoder.More(); {
		var value T
		must(0, decoder.Decode(&value))
		values = append(values, value)
	}
	return values
}

// eachObject visits the objects in a JSON value, at any depth.
func eachObject(value any, visit func(map[string]any)) {
	switch value := value.(type) {
	case []any:
		for _, element := range value {
			eachObject(element, visit)
		}
	case map[string]any:
		visit(value)
		for _, member := range value {
			eachObject(member, visit)
		}
	}
}
