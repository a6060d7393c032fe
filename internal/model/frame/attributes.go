package frame

import (
	"bytes"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode/utf8"
)

const (
	// AttributesHeader carries a frame's attributes in its PUT, and in the answer to a GET.
	AttributesHeader = "Butterfly-Attributes"
	// MaxAttributes bounds their text.
	MaxAttributes = 1024
)

// Attributes are what a frame's sender says about it: a JSON object of strings, spelled as it was sent, or "" for none.
// They travel in the frame's Copy, and are part of its Sum. They are users' text, so a name may be anything at all.
type Attributes string

// ParseAttributes checks the text of a header. An empty text, or an empty object, is no attributes.
func ParseAttributes(text string) (Attributes, error) {
	text = strings.Trim(text, " \t\r\n")
	switch {
	case text == "":
		return "", nil
	case len(text) > MaxAttributes:
		return "", fmt.Errorf("the attributes have %d bytes, and a frame may have at most %d", len(text), MaxAttributes)
	case !utf8.ValidString(text) || strings.ContainsAny(text, "\r\n\x7f"):
		return "", errors.New("the attributes must be one line of UTF-8, with control characters escaped")
	}
	values, err := decodeAttributes(text)
	if err != nil || len(values) == 0 {
		return "", err
	}
	if given, has := values["time"]; has {
		if _, err := ParseTime(given); err != nil {
			return "", fmt.Errorf("the attribute \"time\": %w", err)
		}
	}
	return Attributes(text), nil
}

// decodeAttributes is stricter than json.Unmarshal, which would pass over a null or a repeated key.
func decodeAttributes(text string) (map[string]string, error) {
	malformed := errors.New(`the attributes must be a JSON object of strings, such as {"name": "run7-12.raw"}`)
	tokens, values := json.NewDecoder(strings.NewReader(text)), map[string]string{}
	if first, _ := tokens.Token(); first != json.Delim('{') {
		return nil, malformed
	}
	for tokens.More() {
		left, _ := tokens.Token()
		right, _ := tokens.Token()
		key, isKey := left.(string)
		value, isString := right.(string)
		if !isKey || !isString {
			return nil, malformed
		}
		if _, repeated := values[key]; repeated {
			return nil, fmt.Errorf("the attribute %.40q is given twice", key)
		}
		values[key] = value
	}
	last, _ := tokens.Token()
	if _, err := tokens.Token(); last != json.Delim('}') || !errors.Is(err, io.EOF) {
		return nil, malformed
	}
	return values, nil
}

// AttributesOf spells and checks some attributes.
func AttributesOf(values map[string]string) (Attributes, error) {
	if len(values) == 0 {
		return "", nil
	}
	for key, value := range values {
		if !utf8.ValidString(key) || !utf8.ValidString(value) { // which JSON would silently replace
			return "", fmt.Errorf("the attribute %.40q is not UTF-8", key)
		}
	}
	var text bytes.Buffer
	encoder := json.NewEncoder(&text)
	encoder.SetEscapeHTML(false)
	if err := encoder.Encode(values); err != nil {
		return "", err
	}
	return ParseAttributes(strings.ReplaceAll(text.String(), "\x7f", `\u007f`))
}

var leapSecond = regexp.MustCompile(`(T\d\d:\d\d):60`)

// ParseTime reads a detector's time. RFC 3339 allows "t", "z" and a leap second, which is taken for the second before.
func ParseTime(text string) (time.Time, error) {
	t, err := time.Parse(time.RFC3339, leapSecond.ReplaceAllString(strings.ToUpper(text), "$1:59"))
	if err != nil {
		return t, fmt.Errorf("%.60q is not a time in RFC 3339, such as 2027-01-04T10:00:00.25Z", text)
	}
	return t, nil
}

// Map is nil if there are no attributes.
func (a Attributes) Map() (values map[string]string) {
	if a != "" {
		_ = json.Unmarshal([]byte(a), &values) // damage shows in the frame's Sum
	}
	return values
}

// Mix turns the checksum of a frame's bytes into the frame's Sum, and the Sum back into that checksum: it is an XOR
// with a checksum of the attributes. So whoever verifies the bytes verifies the attributes too, and the same bytes with
// other attributes are another content. Spacing, escapes and the order of the keys do not count.
// Disks and archives hold the outcome, so it must never change.
func (a Attributes) Mix(sum Sum) Sum {
	if a == "" {
		return sum
	}
	values, canonical := a.Map(), make([]byte, 0, len(a)+32)
	for _, key := range slices.Sorted(maps.Keys(values)) {
		canonical = fmt.Appendf(canonical, "%d:%s%d:%s", len(key), key, len(values[key]), values[key])
	}
	own := SumOf(canonical)
	subtle.XORBytes(sum[:], sum[:], own[:])
	return sum
}

// Checksum is that of the copy's bytes alone, which is the one that users know. Without attributes it is the Sum.
func (c Copy) Checksum() Sum { return c.Attributes.Mix(c.Sum) }
