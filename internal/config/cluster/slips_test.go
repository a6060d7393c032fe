package cluster

import (
	"reflect"
	"strings"
	"testing"
)

func TestASlipIsRefusedWithItsLineAndCause(t *testing.T) {
	const end, role = "\"z:3\", dir: d}\n", "    role: worker"
	for _, c := range []struct{ old, new, line, cause string }{
		{end, end + "---\narchive: {url: 'https://tape/raw'}", "line 16", "second document"},
		{end, end + "---\n---\ndelete_grace: 1h", "line 17", "second document"},
		{end, end + "...\ndelete_grace: 1h", "line 16", "second document"},
		{"1.5GB", "13.5", "line 5", "with its unit"},
		{"1.5GB", "13.5B", "line 5", "with its unit"},
		{end, end + "passes: {prompt: {span: 1.5}}", "line 16", "whole number"},
		{"y/z]", "y/z], memory: 8000", "line 3", "with its unit"},
		{role, "\trole: worker", "line 12", "tab"},
		{"  - name: worker", "\t- name: worker", "line 10", "tab"},
		{role, "\u00a0\u00a0\u00a0\u00a0role: worker", "line 12", "no-break space"},
		{role, "    role:\u00a0worker", "line 12", "no-break space"},
		{role, role + "\n    dir: /scratch\u00a0# fast", "line 13", "no-break space"},
		{" y/z]", "\u00a0y/z]", "line 3", "no-break space"},
		{"y/z]", "y/z\u200b]", "line 3", "U+200B"},
		{"y/z]", "“y z”]", "line 3", "curly quote"},
		{"y/z]", "!x y]", "line 3", "tag"},
		{"y/z]", "&x y], *x : 1", "line 3", "a key must be"},
	} {
		_, err := Parse("f.yaml", []byte(strings.Replace(valid, c.old, c.new, 1)))
		if err == nil || !strings.Contains(err.Error(), c.line) || !strings.Contains(err.Error(), c.cause) {
			t.Errorf("%q: got %v, want %s and %s", c.new, err, c.line, c.cause)
		}
	}
}

func TestAFileIsReadAsItWasMeant(t *testing.T) {
	const plain = valid + "passes: {prompt: {span: 60, parameters: {a: '010', b: '1.10', c: \"x\\_y\", d: 'no'}}}\n"
	want, err := Parse("f.yaml", []byte(plain))
	if err != nil {
		t.Fatal(err)
	}
	for name, text := range map[string]string{
		"between rules":           "---\n" + plain + "---\n# the end\n",
		"from Windows":            "\ufeff" + strings.ReplaceAll(plain, "\n", "\r\n"),
		"a padded number":         strings.Replace(plain, "60", "060", 1),
		"text without quotes":     strings.ReplaceAll(plain, "'", ""),
		"a quoted no-break space": strings.Replace(plain, `\_`, "\u00a0", 1),
		"an odd comment":          plain + "#\t“a\u00a0note”\n",
		"a size in bytes":         strings.Replace(plain, "1.5GB", "1500000000", 1),
	} {
		want.text = []byte(text)
		if got, err := Parse("f.yaml", []byte(text)); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%s: got %+v, %v", name, got, err)
		}
	}
}
