package bytesize

import "testing"

func TestParseSize(t *testing.T) {
	for text, want := range map[string]Size{"0": 0, "7": 7, "7B": 7, "1kB": 1000, "1KB": 1000, "4.35 MB": 4_350_000, "4GiB": 4 << 30, "432TB": 432e12} {
		if got, err := Parse(text); got != want || err != nil {
			t.Errorf("%q: %d, %v", text, got, err)
		}
	}
	for _, text := range []string{"", "MB", "-1", "1e3", "1M", "100Mb", "1.MB", "9223372036854775808", "9999999TB"} {
		if got, err := Parse(text); err == nil {
			t.Errorf("%q was read as %d", text, got)
		}
	}
}

func FuzzParseSize(f *testing.F) {
	f.Add("13.5GB")
	f.Fuzz(func(t *testing.T, text string) {
		if size, err := Parse(text); err == nil {
			if again, err := Parse(size.String()); again != size || size < 0 || err != nil {
				t.Errorf("%q is %d, written %v, read again as %d, %v", text, size, size, again, err)
			}
		}
	})
}
