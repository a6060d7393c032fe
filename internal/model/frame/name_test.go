package frame

import (
	"path"
	"strings"
	"testing"
)

func FuzzParseKey(f *testing.F) {
	f.Add("7", "", "tpc-1", "0")
	f.Add("7", Prompt, PackStream, "4294967294")
	f.Add("7", "", PackStream, "4294967295")
	f.Add("9007199254740992", "..", "a/b", "-1")
	f.Fuzz(func(t *testing.T, run, pass, stream, n string) {
		key, err := ParseKey(run, pass, stream, n)
		if err != nil {
			return
		}
		slashes := 7
		if pass == "" {
			slashes = 5
		}
		if text := key.String(); path.Clean(text) != text || strings.Count(text, "/") != slashes || strings.ContainsAny(text, ". %?\x00") {
			t.Fatalf("accepted %q, which is not safe as a path", text)
		}
		if key.N > MaxN || key.Run > maxRun || key.Pass == "" && key.Stream == PackStream {
			t.Fatalf("accepted %v", key)
		}
	})
}

func FuzzParseSum(f *testing.F) {
	f.Add(SumOf(nil).String())
	f.Add("99aa")
	f.Fuzz(func(t *testing.T, text string) {
		if sum, err := ParseSum(text); err == nil && sum.String() != strings.ToLower(text) {
			t.Fatalf("read %q as %v", text, sum)
		}
	})
}

func TestSumIsWhatXxhsumPrints(t *testing.T) {
	const empty = "99aa06d3014798d86001c324468d497f"
	if whole, streamed := SumOf(nil).String(), NewHasher().Sum().String(); whole != empty || streamed != empty {
		t.Errorf("got %s and %s, want %s", whole, streamed, empty)
	}
}
