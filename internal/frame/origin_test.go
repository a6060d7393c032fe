package frame

import (
	"testing"

	"github.com/fxamacker/cbor/v2"
)

func TestACopyIsReadWithItsOriginOrWithout(t *testing.T) {
	for origin, items := range map[Origin]int{0: 6, OriginIn(7) | Unvouched: 7} {
		c := Copy{Key: Key{Run: 1, Stream: "s"}, Size: 3, Closed: 4, Mark: Primary, Origin: origin}
		data, err := cbor.Marshal(c)
		if err != nil {
			t.Fatal(err)
		}
		var array []any
		read := Copy{Origin: Again}
		if cbor.Unmarshal(data, &array) != nil || len(array) != items || cbor.Unmarshal(data, &read) != nil || read != c {
			t.Errorf("%+v is written as %v, and read as %+v", c, array, read)
		}
	}
}
