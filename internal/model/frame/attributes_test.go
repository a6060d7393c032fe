package frame

import (
	"maps"
	"strings"
	"testing"

	"github.com/fxamacker/cbor/v2"
)

func TestAttributesAreKeptAsSpelledOrRefused(t *testing.T) {
	ofSize := func(n int) string { return `{"k": "` + strings.Repeat("x", n-9) + `"}` }
	for _, text := range []string{
		`{"name": "../a",  "time":"2027-01-04T10:00:00.123456789+01:00"}`, `{"":""}`, `{"é":"\u0000<b>"}`, ofSize(1024),
	} {
		if a, err := ParseAttributes(text); err != nil || string(a) != text {
			t.Errorf("%.50s gave %.50s, %v", text, a, err)
		}
	}
	for _, text := range []string{"", " ", "{ }"} {
		if a, err := ParseAttributes(text); err != nil || a != "" {
			t.Errorf("%q gave %q, %v", text, a, err)
		}
	}
	for _, text := range []string{
		ofSize(1025), `null`, `[]`, `"a"`, `a`, `{`, `{"a"}`, `{"a":"b"`, `{"a":"b",}`, `{"a":"b"]`, `{"a":1}`,
		`{"a":null}`, `{"a":{}}`, `{"a":["b"]}`, `{"a":"b","\u0061":"b"}`, `{"a":"b"},{"c":"d"}`, `{"a":"b"} x`,
		"{\"a\":\"\xff\"}", "{\"a\":\n\"b\"}", `{"time":"noon"}`, `{"time":"2027-01-04T10:00:00"}`, `{"time":""}`,
	} {
		// Senders go by that word.
		if _, err := ParseAttributes(text); err == nil || !strings.Contains(err.Error(), "attribute") {
			t.Errorf("%.50s gave %v", text, err)
		}
	}
}

func TestAnyTextCanBeAnAttribute(t *testing.T) {
	values := map[string]string{"name": "a\r\n\x7f\x00\"é<", "": ""}
	if a, err := AttributesOf(values); err != nil || !maps.Equal(a.Map(), values) {
		t.Errorf("got %q, %v", a, err)
	}
	if a, err := AttributesOf(map[string]string{"name": "\xff"}); err == nil {
		t.Errorf("bytes that are no UTF-8 became %s", a)
	}
}

func TestASumCoversWhatTheAttributesMean(t *testing.T) {
	checksum := SumOf([]byte("bytes"))
	sum := Attributes(`{"a":"b","c":"d"}`).Mix(checksum)
	if want := SumOf([]byte("1:a1:b1:c1:d")); Attributes(`{"a":"b","c":"d"}`).Mix(Sum{}) != want {
		t.Error("the checksum of attributes has changed, so stored frames would pass for corrupt")
	}
	if Attributes(`{ "c": "\u0064", "a": "b" }`).Mix(checksum) != sum {
		t.Error("another spelling has another sum")
	}
	for _, other := range []Attributes{"", `{"a":"b"}`, `{"a":"b","c":"e"}`, `{"ab":"","c":"d"}`, `{"a":"b","c":"d"`} {
		if other.Mix(checksum) == sum {
			t.Errorf("%q has the same sum", other)
		}
	}
	if got := (Copy{Sum: sum, Attributes: `{"a":"b","c":"d"}`}).Checksum(); got != checksum {
		t.Errorf("the bytes' checksum is %s, not %s", got, checksum)
	}
}

func TestACopyTravelsWithItsAttributes(t *testing.T) {
	for _, origin := range []Origin{0, OriginIn(7)} {
		sent := Copy{Key: Key{Run: 1, Stream: "s"}, Size: 5, Origin: origin, Attributes: `{"a": "é"}`}
		data, err := cbor.Marshal(sent)
		var got Copy
		if err != nil || cbor.Unmarshal(data, &got) != nil || got != sent {
			t.Errorf("sent %v, and got %v, %v", sent, got, err)
		}
	}
}

// Bug 6783.
func TestALeapSecondCostsNoFrame(t *testing.T) {
	if got, err := ParseTime("2016-12-31T23:59:60.5Z"); err != nil || got.UnixMilli() != 1483228799500 {
		t.Errorf("a leap second gave %v and %v", got, err)
	}
	if got, err := ParseTime("2016-12-31T23:60:00Z"); err == nil {
		t.Errorf("minute 60 gave %v", got)
	}
}
