package main

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/parquet-go/parquet-go"

	"github.com/halcyon-daq/butterfly/internal/command/audit"
)

func TestExportReplacesOnlyAManifest(t *testing.T) {
	var manifest, analysis bytes.Buffer
	if err := errors.Join(audit.Parquet(&manifest).Close(), parquet.Write(&analysis, []struct{ Mass float64 }{{125}})); err != nil {
		t.Fatal(err)
	}
	for name, test := range map[string]struct {
		data     string
		replaced bool
	}{
		"a manifest": {manifest.String(), true}, "one as CSV": {"name,run,pass,stream,frame,state,reason\n", true}, "an empty file": {"", true},
		"an analysis": {analysis.String(), false}, "half of one": {analysis.String()[:20], false},
	} {
		path := filepath.Join(t.TempDir(), "run1")
		if err := os.WriteFile(path, []byte(test.data), 0o600); err != nil {
			t.Fatal(err)
		}
		if err := checkReplaceable(path); (err == nil) != test.replaced {
			t.Errorf("%s gives %v", name, err)
		}
	}
	if checkReplaceable(os.DevNull) == nil {
		t.Error("a device would be replaced")
	}
}
