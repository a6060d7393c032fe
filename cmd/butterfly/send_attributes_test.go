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
	swollen := strings.Repeat("\x01", 200) // over 1 KiB as JSON
	beside := map[string]string{".given.attributes": "{\"b\": \"1\",\n\"a\": \"2\"}\n", ".bad.attributes": "["}
	for name, text := range beside {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	for name, want := range map[string]string{
		"a<b>.raw": `{"name":"a<b>.raw"}`, "Ma\xdfe": "", swollen: "", long: `{"name":"` + long + `"}`,
		"000004": "", "5": `{"name":"5"}`, "given": `{"b": "1","a": "2"}`, "bad": "",
		"7.s.000004": "", "6.s.000004": `{"name":"6.s.000004"}`,
	} {
		var notes strings.Builder
		s := &session{notes: &notes}
		got, err := s.attributesOfFile(filepath.Join(dir, name), client.Name{Run: 7, Stream: "s", Frame: 4}, nil)
		warned := strings.Contains(notes.String(), "without its name")
		if got != want || (err != nil) != (name == "bad") || warned != (name == "Ma\xdfe" || name == swollen) {
			t.Errorf("%q gave %s, %v and the notes %q", name, got, err, &notes)
		}
	}
}
