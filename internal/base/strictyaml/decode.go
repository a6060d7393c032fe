package strictyaml

import (
	"cmp"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"
)

// maxMistakes keeps one slip that is repeated for a thousand nodes from filling a screen.
const maxMistakes = 20

// A File knows the line of each key, such as "nodes[3].addr". The YAML
// library's own strict decoding tells the line of a bad value but not its key,
// and forgets both by the time that values are checked against each other.
type File struct {
	path     string
	lines    map[string]int
	mistakes []error
}

// Decode reads the text of the file at path into the struct that target points to. The File has the mistakes found.
func Decode(path string, text []byte, target any) *File {
	f := &File{path: path, lines: map[string]int{}}
	if top, err := parse(text); err != nil {
		f.mistakes = []error{fmt.Errorf("%s: %w", path, err)}
	} else {
		f.decode("", top, reflect.ValueOf(target).Elem())
	}
	return f
}

// Err lists the mistakes so far.
func (f *File) Err() error { return errors.Join(f.mistakes...) }

// Line is the line of a key, or 0 if the file lacks it.
func (f *File) Line(key string) int { return f.lines[key] }

// Errorf records a mistake at a key or, if that is absent, at what should contain it.
func (f *File) Errorf(key, format string, args ...any) {
	if len(f.mistakes) == maxMistakes {
		return
	}
	at := key
	for at != "" && !f.Has(at) {
		at = at[:max(0, strings.LastIndexAny(at, ".["))]
	}
	where := fmt.Sprintf("%s: line %d: %s", f.path, f.lines[at], cmp.Or(key, "the file"))
	f.mistakes = append(f.mistakes, fmt.Errorf("%s: %s", where, fmt.Sprintf(format, args...)))
}

// Has reports whether the file gives a key.
func (f *File) Has(key string) bool { return f.lines[key] != 0 }

func (f *File) decode(key string, n *yaml.Node, v reflect.Value) {
	f.lines[key] = cmp.Or(f.lines[key], n.Line)
	if n.Kind == yaml.AliasNode {
		n = n.Alias
	}
	if v.Kind() == reflect.Pointer {
		v.Set(reflect.New(v.Type().Elem()))
		v = v.Elem()
	}
	switch v.Kind() {
	case reflect.Struct, reflect.Map:
		f.decodeMapping(key, n, v)
	case reflect.Slice, reflect.Array:
		f.decodeList(key, n, v)
	default:
		if target := v.Addr().Interface(); !scalar(n, target) {
			f.Errorf(key, "expected %s", describe(target))
		}
	}
}

func (f *File) decodeList(key string, n *yaml.Node, v reflect.Value) {
	switch {
	case n.Kind != yaml.SequenceNode:
		f.Errorf(key, "expected a list")
		return
	case v.Kind() == reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), len(n.Content), len(n.Content)))
	case v.Len() != len(n.Content):
		f.Errorf(key, "expected a list of %d", v.Len())
		return
	}
	for i, item := range n.Content {
		f.decode(Index(key, i), item, v.Index(i))
	}
}

// Index is the key of an item of a list.
func Index(key string, i int) string { return fmt.Sprintf("%s[%d]", key, i) }

func (f *File) decodeMapping(parent string, n *yaml.Node, v reflect.Value) {
	if n.Kind != yaml.MappingNode {
		f.Errorf(parent, "expected keys and values")
		return
	}
	if v.Kind() == reflect.Map {
		v.Set(reflect.MakeMap(v.Type()))
	}
	known := KeysOf(v.Type())
	for pair := range slices.Chunk(n.Content, 2) {
		name, value := pair[0].Value, pair[1]
		key := strings.TrimPrefix(parent+"."+name, ".")
		first := f.lines[key]
		f.lines[key] = pair[0].Line
		switch field := slices.Index(known, name); {
		case v.Kind() == reflect.Struct && field < 0:
			f.Errorf(key, "unknown key; the keys here are %s", strings.Join(known, ", "))
		case first != 0:
			f.Errorf(key, "already given on line %d", first)
		case v.Kind() == reflect.Struct:
			f.decode(key, value, v.Field(field))
		default:
			element := reflect.New(v.Type().Elem()).Elem()
			f.decode(key, value, element)
			v.SetMapIndex(reflect.ValueOf(name), element)
		}
	}
}

// KeysOf lists a struct's keys, field by field. Unexported fields have none, and must come last.
func KeysOf(t reflect.Type) (keys []string) {
	if t.Kind() == reflect.Struct {
		for field := range t.Fields() {
			key, _, _ := strings.Cut(field.Tag.Get("yaml"), ",")
			if field.IsExported() {
				keys = append(keys, key)
			}
		}
	}
	return keys
}
