package frame

import (
	"testing"

	"github.com/fxamacker/cbor/v2"
)

func TestACopyIsReadWithItsOriginOrWithout(t *testing.T) {
	for _, origin := range []Origin{0, OriginIn(7) | Unvouched} {
		c := Copy{Key: Key{Run: 1, Stream: "s"}, Size: 3, Closed: 4, Mark: Primary, Origin: origin}
		data, err := cbor.Marshal(c)
		if err != nil {
			t.Fatal(err)
		}
		var array []any
		read := Copy{Origin: Again}
		if cbor.Unmarshal(data, &array) != nil || len(array) != 6 || cbor.Unmarshal(data, &read) != nil || read != c {
			t.Errorf("%+v is written as %v, and read as %+v", c, array, read)
		}
	}
}

// Bug 103. An older store could take no frame from a newer buffer, which then filled.
func TestABuildWithoutOriginsReadsACopyThatHasOne(t *testing.T) {
	var old struct {
		_            struct{} `cbor:",toarray"`
		Key          Key
		Sum          Sum
		Adler        uint32
		Size, Closed int64
		Mark         Mark
	}
	data, err := cbor.Marshal(Copy{Key: Key{Run: 1, Stream: "s"}, Size: 3, Mark: Primary, Origin: OriginIn(1<<30-1) | Again})
	if err == nil {
		err = cbor.Unmarshal(data, &old)
	}
	if err != nil || old.Size != 3 || old.Mark != Primary {
		t.Errorf("it reads %+v, %v", old, err)
	}
}
