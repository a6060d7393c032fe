package attachment

import (
	"bytes"
	"strings"
	"testing"
)

func TestOnlyTheLogYieldsToALimit(t *testing.T) {
	output, log := []byte("output"), []byte("first"+strings.Repeat(".", 1500)+"last")
	for _, files := range [][]File{nil, {{"a", []byte("file")}}} {
		least, _ := Pack(key, output, files, nil)
		whole, _ := Pack(key, output, files, log)
		for limit := len(whole); limit >= 0; limit -= 171 { // three steps are one byte more than a block
			object, l := PackWithin(int64(limit), key, output, files, log)
			ok := bytes.Equal(object, least)
			if l != nil && l.LogSize > 0 {
				kept := string(object[l.LogOffset(int64(len(object))):][:l.LogSize])
				ok = len(object) <= limit && len(object) > limit-block &&
					strings.HasPrefix(kept, "first") && strings.HasSuffix(kept, "last")
			}
			if !ok || bytes.Equal(object, whole) != (limit == len(whole)) {
				t.Fatalf("a limit of %d gave %d bytes: %+v", limit, len(object), l)
			}
		}
	}
}
