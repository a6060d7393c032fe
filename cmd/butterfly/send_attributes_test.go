package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/halcyon-daq/butterfly/client"
)

func TestAFileKeepsItsNameOrTheAttributesBesideIt(t *testing.T) {
	dir, long := t.TempDir(), strings.Repeat("n", 255)
	beside := map[string]string{".given.attributes": "{\"b\": \"1\",\n\"a\": \"2\"}\n", ".bad.attributes": "["}
	for name, text := range beside {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	for name, want := range map[string]string{
		"a<b>.raw": `{"name":"a<b>.raw"}`, "Ma\xdfe": `{"name":"Ma\ufffde"}`, long: `{"name":"` + long + `"}`,
		"000004": "", "5": `{"name":"5"}`, "given": `{"b": "1","a": "2"}`, "bad": "",
		"7.s.000004": "", "6.s.000004": `{"name":"6.s.000004"}`,
	} {
		got, err := attributesOfFile(filepath.Join(dir, name), client.Name{Run: 7, Stream: "s", Frame: 4}, nil)
		if strings.ReplaceAll(got, "\ufffd", `\ufffd`) != want || (err != nil) != (name == "bad") {
			t.Errorf("%q gave %s and %v", name, got, err)
		}
	}
}
