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
	data, err := cbor.Marshal(Copy{Key: Key{Run: 1, Stream: "s"}, Size: 3, Mark: Primary,
		Origin: OriginIn(1<<30-1) | Again})
	if err == nil {
		err = cbor.Unmarshal(data, &old)
	}
	if err != nil || old.Size != 3 || old.Mark != Primary {
		t.Errorf("it reads %+v, %v", old, err)
	}
}

func TestTheFirstContentIsKnownOnlyFromAWitness(t *testing.T) {
	const vouched, unsure, later = Origin(0), Unvouched, followed
	for _, c := range []struct {
		what               string
		a, b               []Origin // of the copies of each content
		ofBothSites, known bool
	}{
		{"one is vouched for", []Origin{later, vouched}, []Origin{unsure}, false, true},
		{"both are", []Origin{vouched}, []Origin{vouched, later}, true, false},
		{"nobody saw both", []Origin{unsure}, []Origin{unsure}, true, false},
		{"one was sent twice", []Origin{unsure}, []Origin{unsure, unsure | Again}, true, false},
		{"a store saw both", []Origin{unsure}, []Origin{unsure, later}, true, true},
		{"the other site is silent", []Origin{unsure}, []Origin{later}, false, false},
		{"the sites saw different orders", []Origin{unsure, later}, []Origin{later, unsure}, true, false},
		{"the other content is out of reach", []Origin{unsure}, nil, true, false},
	} {
		var copies []Copy
		for _, origin := range c.b {
			copies = append(copies, Copy{Sum: Sum{2}, Origin: origin, Closed: 1})
		}
		for _, origin := range c.a {
			copies = append(copies, Copy{Sum: Sum{1}, Origin: origin, Closed: 2})
		}
		if first, known := FirstContent(copies, c.ofBothSites); known != c.known || known && first != (Sum{1}) {
			t.Errorf("if %s, it gives %s, %v", c.what, first, known)
		}
	}
}
