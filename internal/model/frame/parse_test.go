package frame

import "testing"

func TestParseSetIncludesBothEnds(t *testing.T) {
	if s, err := ParseSet("7,0-4,3-5"); err != nil || !s.Equal(Set{{0, 6}, {7, 8}}) {
		t.Errorf("got %v, %v", s, err)
	}
	for _, text := range []string{"", "4-", "-4", "5-4", "1,,2", "1-2-3", "4294967295"} {
		if s, err := ParseSet(text); err == nil {
			t.Errorf("%q was read as %v", text, s)
		}
	}
}

func FuzzParseSet(f *testing.F) {
	f.Add("7,0-4,4294967294")
	f.Fuzz(func(t *testing.T, text string) {
		s, err := ParseSet(text)
		if err != nil {
			return
		}
		if again, err := ParseSet(s.String()); err != nil || !again.Equal(s) {
			t.Errorf("%q gave %v, which gave %v, %v", text, s, again, err)
		}
	})
}
