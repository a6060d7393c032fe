package cluster

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"
)

// Load reads and checks a cluster file, and makes its paths absolute.
// The error lists every mistake found, each with its line and key.
func Load(path string) (*Config, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return Parse(path, text)
}

// Parse is Load for text that is, or will be, at path.
func Parse(path string, text []byte) (*Config, error) {
	base, err := filepath.Abs(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	var document yaml.Node
	if err := yaml.Unmarshal(text, &document); err != nil {
		return nil, fmt.Errorf("%s: %s", path, strings.TrimPrefix(err.Error(), "yaml: "))
	}
	if len(document.Content) == 0 {
		return nil, fmt.Errorf("%s is empty", path)
	}
	c, f := Defaults(), &file{path: path, lines: map[string]int{}}
	f.decode("", document.Content[0], reflect.ValueOf(c).Elem())
	if len(f.mistakes) == 0 {
		c.complete(base)
		f.check(c)
	}
	if len(f.mistakes) > 0 {
		return nil, errors.Join(f.mistakes...)
	}
	return c, nil
}

// complete fills in what depends on other keys, or on where the file is.
func (c *Config) complete(base string) {
	c.Secrets = resolve(base, c.Secrets)
	if c.OIDC != nil {
		c.OIDC.CA = resolve(base, c.OIDC.CA)
	}
	if a := c.Archive; a != nil {
		a.Credential, a.CA = resolve(base, a.Credential), resolve(base, a.CA)
	}
	for _, n := range c.Nodes {
		n.Machine = cmp.Or(n.Machine, machineOf(n))
		n.Dir = resolve(base, n.Dir)
		for i, disk := range n.Disks {
			n.Disks[i] = resolve(cmp.Or(n.Dir, base), disk)
		}
		if n.Role == Worker {
			n.Slots = cmp.Or(n.Slots, 1)
		}
	}
	for name, p := range c.Programs {
		if len(p.Command) > 0 && strings.Contains(p.Command[0], "/") { // a bare name is for $PATH
			p.Command[0] = resolve(base, p.Command[0])
		}
		p.Dir = resolve(base, p.Dir)
		c.Programs[name] = p
	}
}

// machineOf tells a node's machine from its address. Nodes on loopback are a
// rehearsal on one computer, in which each plays a machine.
func machineOf(n *Node) string {
	host, _, _ := net.SplitHostPort(strings.ToLower(n.Addr))
	if host == "" || host == "localhost" || net.ParseIP(host).IsLoopback() {
		return n.Name
	}
	return host
}

func resolve(base, path string) string {
	if path == "" || filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(base, path)
}

// maxMistakes keeps one slip that is repeated for a thousand nodes from filling a screen.
const maxMistakes = 20

// A file knows the line of each key, such as "nodes[3].addr". The YAML
// library's own strict decoding tells the line of a bad value but not its key,
// and forgets both by the time that values are checked against each other.
type file struct {
	path     string
	lines    map[string]int
	mistakes []error
}

// errorf records a mistake at a key or, if that is absent, at what should contain it.
func (f *file) errorf(key, format string, args ...any) {
	if len(f.mistakes) == maxMistakes {
		return
	}
	at := key
	for at != "" && !f.has(at) {
		at = at[:max(0, strings.LastIndexAny(at, ".["))]
	}
	f.mistakes = append(f.mistakes, fmt.Errorf("%s: line %d: %s: %s", f.path, f.lines[at], cmp.Or(key, "the file"), fmt.Sprintf(format, args...)))
}

func (f *file) has(key string) bool { return f.lines[key] != 0 }

func (f *file) decode(key string, n *yaml.Node, v reflect.Value) {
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
		fractional := v.Kind() == reflect.Int && n.Tag != "!!int" // the library would round it
		if n.Kind != yaml.ScalarNode || n.Tag == "!!null" || fractional || n.Decode(v.Addr().Interface()) != nil {
			f.errorf(key, "expected %s", describe(v))
		}
	}
}

func (f *file) decodeList(key string, n *yaml.Node, v reflect.Value) {
	switch {
	case n.Kind != yaml.SequenceNode:
		f.errorf(key, "expected a list")
		return
	case v.Kind() == reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), len(n.Content), len(n.Content)))
	case v.Len() != len(n.Content):
		f.errorf(key, "expected a list of %d", v.Len())
		return
	}
	for i, item := range n.Content {
		f.decode(index(key, i), item, v.Index(i))
	}
}

func index(key string, i int) string { return fmt.Sprintf("%s[%d]", key, i) }

func (f *file) decodeMapping(parent string, n *yaml.Node, v reflect.Value) {
	if n.Kind != yaml.MappingNode {
		f.errorf(parent, "expected keys and values")
		return
	}
	if v.Kind() == reflect.Map {
		v.Set(reflect.MakeMap(v.Type()))
	}
	known := keysOf(v.Type())
	for pair := range slices.Chunk(n.Content, 2) {
		name, value := pair[0].Value, pair[1]
		key := strings.TrimPrefix(parent+"."+name, ".")
		first := f.lines[key]
		f.lines[key] = pair[0].Line
		switch field := slices.Index(known, name); {
		case v.Kind() == reflect.Struct && field < 0:
			f.errorf(key, "unknown key; the keys here are %s", strings.Join(known, ", "))
		case first != 0:
			f.errorf(key, "already given on line %d", first)
		case v.Kind() == reflect.Struct:
			f.decode(key, value, v.Field(field))
		default:
			element := reflect.New(v.Type().Elem()).Elem()
			f.decode(key, value, element)
			v.SetMapIndex(reflect.ValueOf(name), element)
		}
	}
}

// keysOf lists a struct's keys, field by field.
func keysOf(t reflect.Type) (keys []string) {
	if t.Kind() == reflect.Struct {
		for field := range t.Fields() {
			key, _, _ := strings.Cut(field.Tag.Get("yaml"), ",")
			keys = append(keys, key)
		}
	}
	return keys
}

func describe(v reflect.Value) string {
	switch v.Interface().(type) {
	case Size:
		return "a size such as 50MB or 4GiB"
	case time.Duration:
		return "a duration such as 90s or 15m"
	case bool:
		return "true or false"
	case int:
		return "a whole number"
	case float64:
		return "a number"
	}
	return "text"
}
