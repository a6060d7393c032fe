package digest

import (
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// The checksums of "abc".
const (
	adlerOfABC  = "adler32=024d0127"
	md5OfABC    = "kAFQmDzST7DWlj99KOF/cg=="
	sha256OfABC = "ungWv48Bz+pBQUDeXa4iI7ADYaOWF3qctBD/YfIAFa0="
	sha512OfABC = "3a81oZNherrMQXNJriBBMRLm+k6JqX6iCp7u5ktV05ohkpkqJ0/BqDa6PCOj/uu9RU1EI2Q86A4qmslPpUyknw=="
)

func check(r *http.Request, data string) error {
	body, err := Check(r, iotest.OneByteReader(strings.NewReader(data)), frame.NewHasher)
	if err != nil {
		return err
	}
	return body.Finish()
}

func TestEveryChecksumIsCheckedInHeadersAndTrailers(t *testing.T) {
	sum := frame.SumOf([]byte("abc")).String()
	for _, given := range []http.Header{
		{"Butterfly-Checksum": {"", sum, sum}},
		{"Content-Md5": {md5OfABC}},
		{"Content-Digest": {"sha-256=:" + sha256OfABC + ":"}},
		{"Content-Digest": {"sha-512=:" + sha512OfABC + ":;note=1"}},
		{"Repr-Digest": {"adler=:Ak0BJw==:"}},
		{"Digest": {adlerOfABC, adlerOfABC}},
		{"Digest": {"md5=" + md5OfABC + ", ADLER32 = 24d0127"}},
		{"Digest": {"MD5=900150983cd24fb0d6963f7d28e17f72"}},
		{"Digest": {"SHA=qZk+NkcGgWq6PiVxeFDCbJzQ2J0="}},
		{"Digest": {"crc32c=364b3fb7"}},
		{"Digest": {"crc32=352441c2"}},
	} {
		for _, r := range []*http.Request{{Header: given}, {Trailer: given}} {
			if err := check(r, "abc"); err != nil {
				t.Errorf("%v refuses the right bytes: %v", given, err)
			}
			if err := check(r, "abd"); !errors.As(err, new(Error)) {
				t.Errorf("%v gives %v for wrong bytes", given, err)
			}
		}
	}
}

func TestNoChecksumOfARequestIsPassedOver(t *testing.T) {
	sum := frame.SumOf([]byte("abc")).String()
	for _, given := range []http.Header{
		{"Digest": {adlerOfABC, "adler32=00000001"}},
		{"Digest": {"adler32=00000001," + adlerOfABC}},
		{"Digest": {"md5=" + md5OfABC, "adler32=00000001"}},
		{"Digest": {adlerOfABC + ",unixsum=16556"}},
		{"Digest": {"adler32="}},
		{"Digest": {"024d0127"}},
		{"Digest": {adlerOfABC}, "Content-Md5": {sha256OfABC}},
		{"Butterfly-Checksum": {sum, strings.Repeat("1", len(sum))}},
	} {
		if err := check(&http.Request{Header: given}, "abc"); !errors.As(err, new(Error)) {
			t.Errorf("%v gives %v", given, err)
		}
	}
}

func TestATrailerThatWasNotAnnouncedIsRefused(t *testing.T) {
	r := new(http.Request)
	body, _ := Check(r, strings.NewReader("abc"), frame.NewHasher)
	r.Trailer = http.Header{"Content-Md5": {md5OfABC}}
	if err := body.Finish(); !errors.As(err, new(Error)) {
		t.Errorf("it gives %v", err)
	}
}

func TestTheLastBytesOfAWrongBodyAreWithheld(t *testing.T) {
	r := &http.Request{Header: http.Header{"Digest": {adlerOfABC}}}
	body, _ := Check(r, iotest.DataErrReader(strings.NewReader("abd")), frame.NewHasher)
	if _, err := io.ReadFull(body, make([]byte, 3)); err == nil {
		t.Error("a reader who knows the length gets no error")
	}
}
