// Package strictyaml reads the YAML files that people write: cluster files, scenarios and layouts.
//
// What it cannot read as it was meant, it refuses, with the line and the cause. Decode fills a struct by its tags, and
// Read goes key by key, for a file whose keys depend on its values. Both have the same rules for text and values.
package strictyaml

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"
	"unicode"

	"go.yaml.in/yaml/v3"
)

// parse returns the top of a file's one document.
func parse(text []byte) (*yaml.Node, error) {
	var top *yaml.Node
	for decoder := yaml.NewDecoder(bytes.NewReader(text)); ; {
		var document yaml.Node
		switch err := decoder.Decode(&document); {
		case errors.Is(err, io.EOF) && top == nil:
			return nil, errors.New("the file is empty")
		case errors.Is(err, io.EOF):
			return top, checkTyping(top)
		case err != nil && top == nil:
			return nil, explain(err, string(text))
		case err != nil:
			return nil, fmt.Errorf("%w; YAML takes the rest for a second document", explain(err, string(text)))
		case isEmpty(document.Content[0]):
		case top != nil:
			return nil, fmt.Errorf("line %d: a second document begins here; take out the `---`", document.Line)
		default:
			top = document.Content[0]
		}
	}
}

func isEmpty(n *yaml.Node) bool { return n.ShortTag() == "!!null" }

// explain adds to a syntax error the likeliest cause that an editor does not show.
func explain(syntax error, text string) error {
	message := strings.TrimPrefix(syntax.Error(), "yaml: ")
	for i, line := range strings.Split(text, "\n") {
		line, _, _ = strings.Cut(line, "#")
		if strings.HasPrefix(strings.TrimLeft(line, " -"), "\t") {
			return fmt.Errorf("%s; line %d has a tab, and YAML is indented with spaces", message, i+1)
		}
		if strings.HasPrefix(strings.TrimSpace(line), "```") {
			return fmt.Errorf("%s; line %d is a Markdown fence, so take it out", message, i+1)
		}
		if space := oddSpace(line); space != "" {
			return fmt.Errorf("%s; line %d has %s", message, i+1, space)
		}
	}
	return errors.New(message)
}

// oddSpace names the first character of text that looks like a space, or like nothing, and is a letter to YAML.
func oddSpace(text string) string {
	for _, r := range text {
		switch {
		case r == '\u00a0' || r == '\u202f':
			return fmt.Sprintf("a no-break space (%U)", r)
		case r == '\u200b' || r == '\ufeff' || r != ' ' && unicode.Is(unicode.Zs, r):
			return fmt.Sprintf("an unusual space (%U)", r)
		}
	}
	return ""
}

// checkTyping refuses what is valid YAML, but does not mean what it looks like.
func checkTyping(n *yaml.Node) error {
	if slip := slipIn(n); slip != "" {
		return fmt.Errorf("line %d: %s, or put the value in straight quotes if it is meant so", n.Line, slip)
	}
	for i, child := range n.Content {
		if n.Kind == yaml.MappingNode && i%2 == 0 && child.Kind != yaml.ScalarNode {
			return fmt.Errorf("line %d: a key must be plain text", child.Line)
		}
		if err := checkTyping(child); err != nil {
			return err
		}
	}
	return nil
}

func slipIn(n *yaml.Node) string {
	switch unquoted := n.Kind == yaml.ScalarNode && n.Style == 0; {
	case n.Style&yaml.TaggedStyle != 0 && !strings.HasPrefix(n.Tag, "!!"):
		return fmt.Sprintf("YAML takes %.40q for a tag; take it out", n.Tag)
	case unquoted && oddSpace(n.Value) != "":
		return fmt.Sprintf("%.40q has %s; type a plain space", n.Value, oddSpace(n.Value))
	case unquoted && strings.IndexAny(n.Value, "“”„‘’") == 0:
		return fmt.Sprintf("%.40s begins with a curly quote; type a straight one", n.Value)
	}
	return ""
}
