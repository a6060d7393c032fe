package cluster

import (
	"fmt"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/base/strictyaml"
)

// Bug 2302.
func TestAnyTextIsComparedAndWrittenAsItIs(t *testing.T) {
	for _, text := range []string{"\tgain\ntpc\t1.5\n", " a\nb", "\n\ta", "a \n\n", "<<", "~", "1e3", "\u2028\tb\n"} {
		file := valid + fmt.Sprintf("passes: {prompt: {parameters: {table: %+q}}}\n", text)
		config := assert.Must(Parse("/f.yaml", []byte(file)))
		again := assert.Must(Parse("/f.yaml", assert.Must(strictyaml.Marshal(config))))
		for _, c := range []*Config{config, again} {
			if got := c.Settings()[setting{key: "passes.prompt.parameters.table"}]; got != text {
				t.Errorf("%q has become %q", text, got)
			}
		}
	}
}

// Saved maps list the digests that earlier releases worked out.
func TestAFileKeepsItsDigest(t *testing.T) {
	file := valid + `
pin_share: 0
file_share: 0.00001
calibration_wait: 0s
hold: copy
limits: {default: {}, "token:reader": {bytes: 1000001, weight: 2}}
archive: {url: "https://tape/raw", disk_only: true}
retention: {evict_above: 0, outputs: [prompt]}
passes: {prompt: {span: 0, groups: {all: ["*"]}, parameters: {a: "", b: "1", c: "x\ny\n", d: "2027-01-01", e: "no"}}}
`
	if got := assert.Must(Parse("/f.yaml", []byte(file))).Settings().Digest(); got != "a5ec83fe3f93107a" {
		t.Errorf("the digest is %s", got)
	}
}

// Bug 3001.
func TestNodesAgreeOnTheSitesInWhicheverOrderTheyListThem(t *testing.T) {
	a, b := assert.Must(Parse("/f.yaml", []byte(valid))), assert.Must(Parse("/f.yaml", []byte(valid)))
	b.Sites = [2]string{a.Sites[1], a.Sites[0]}
	if a.SiteNumber(a.Sites[0])+b.SiteNumber(b.Sites[0]) != 1 {
		t.Error("two sites have one number")
	}
	for _, stream := range a.Streams() {
		if a.Sites[a.Placement().FirstSite(stream)] != b.Sites[b.Placement().FirstSite(stream)] {
			t.Errorf("%s has two first sites", stream)
		}
	}
}
