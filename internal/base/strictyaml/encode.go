package strictyaml

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"unicode/utf8"

	"go.yaml.in/yaml/v3"
)

// Marshal writes a value so that Decode reads it back.
func Marshal(value any) ([]byte, error) { return yaml.Marshal(Encode(value)) }

// Encode is the tree from which Decode would fill a value. Text is in it as it is. The library makes its own tree by
// writing the value and parsing that, and cannot parse all that it writes.
func Encode(value any) *yaml.Node { return encode(reflect.ValueOf(value)) }

func encode(v reflect.Value) *yaml.Node {
	switch v = reflect.Indirect(v); v.Kind() {
	case reflect.Struct:
		return encodeFields(v)
	case reflect.Map:
		n, keys := &yaml.Node{Kind: yaml.MappingNode}, v.MapKeys()
		slices.SortFunc(keys, func(a, b reflect.Value) int { return strings.Compare(a.String(), b.String()) })
		for _, key := range keys {
			n.Content = append(n.Content, encode(key), encode(v.MapIndex(key)))
		}
		return n
	case reflect.Slice, reflect.Array:
		n := &yaml.Node{Kind: yaml.SequenceNode}
		for _, item := range v.Seq2() {
			n.Content = append(n.Content, encode(item))
		}
		return n
	case reflect.String:
		return encodeText(v.String())
	default:
		return &yaml.Node{Kind: yaml.ScalarNode, Value: fmt.Sprint(v)}
	}
}

func encodeFields(v reflect.Value) *yaml.Node {
	n := &yaml.Node{Kind: yaml.MappingNode}
	for i, key := range KeysOf(v.Type()) {
		options := strings.Split(v.Type().Field(i).Tag.Get("yaml"), ",")[1:]
		if slices.Contains(options, "omitempty") && isUnset(v.Field(i)) {
			continue
		}
		value := encode(v.Field(i))
		if slices.Contains(options, "flow") {
			value.Style = yaml.FlowStyle
		}
		n.Content = append(n.Content, encodeText(key), value)
	}
	return n
}

func isUnset(v reflect.Value) bool {
	if value, ok := v.Interface().(yaml.IsZeroer); ok {
		return value.IsZero()
	}
	return v.IsZero() || (v.Kind() == reflect.Map || v.Kind() == reflect.Slice) && v.Len() == 0
}

// encodeText quotes text that has several lines, or would look like a slip.
func encodeText(text string) *yaml.Node {
	n := &yaml.Node{Kind: yaml.ScalarNode, Value: text}
	if utf8.ValidString(text) { // any other is written as !!binary
		n.Tag = "!!str"
	}
	if strings.Contains(text, "\n") || slipIn(n) != "" {
		n.Style = yaml.DoubleQuotedStyle
	}
	return n
}
