package digest

import (
	"crypto/md5"
	"crypto/sha1"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"hash"
	"hash/crc32"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// own names Butterfly's checksum, whose algorithm depends on what is uploaded. It is not among the algorithms.
const own = "checksum"

// algorithms are those that a sender may name.
var algorithms = map[string]func() hash.Hash{
	"adler32": func() hash.Hash { return frame.NewAdler() },
	"crc32":   func() hash.Hash { return crc32.NewIEEE() },
	"crc32c":  func() hash.Hash { return crc32.New(crc32.MakeTable(crc32.Castagnoli)) },
	"md5":     md5.New,
	"sha":     sha1.New,
	"sha-256": sha256.New,
	"sha-512": sha512.New,
}

var aliases = map[string]string{
	"adler": "adler32", "sha1": "sha", "sha-1": "sha", "sha256": "sha-256", "sha512": "sha-512",
}

// fields are the headers and trailers that carry checksums. One with no algorithm is a list of NAME=VALUE.
var fields = []struct{ name, algorithm string }{
	{"Butterfly-Checksum", own},
	{"Content-Md5", "md5"}, // RFC 1864
	{"Digest", ""},         // RFC 3230
	{"Content-Digest", ""}, // RFC 9530
	{"Repr-Digest", ""},    // the same as Content-Digest, since an upload is sent whole
}

// A claim is one checksum that a sender gave.
type claim struct {
	algorithm string
	value     []byte
}

// claimsIn reads all the checksums in a request's headers or trailers.
func claimsIn(header http.Header) (claims []claim, _ error) {
	for _, field := range fields {
		for item := range strings.SplitSeq(strings.Join(header[field.name], ","), ",") {
			if item = strings.TrimSpace(item); item == "" {
				continue
			}
			c, err := parseClaim(field.algorithm, item)
			if err != nil {
				return nil, Error(fmt.Sprintf("%s: %v", field.name, err))
			}
			claims = append(claims, c)
		}
	}
	return claims, nil
}

func parseClaim(algorithm, text string) (claim, error) {
	switch algorithm {
	case own:
		sum, err := frame.ParseSum(text)
		return claim{own, sum[:]}, err
	case "":
		algorithm, text, _ = strings.Cut(text, "=")
		algorithm = strings.ToLower(strings.TrimSpace(algorithm))
	}
	if name, ok := aliases[algorithm]; ok {
		algorithm = name
	}
	if algorithms[algorithm] == nil {
		known := strings.Join(slices.Sorted(maps.Keys(algorithms)), ", ")
		return claim{}, fmt.Errorf("%.40q cannot be checked, so leave it out or use one of %s", algorithm, known)
	}
	size := algorithms[algorithm]().Size()
	value, err := decode(text, size)
	if err != nil || len(value) != size {
		return claim{}, fmt.Errorf("%s %.140q is not %d hexadecimal digits, or %d bytes in base64",
			algorithm, text, 2*size, size)
	}
	return claim{algorithm, value}, nil
}

// decode reads a checksum of a known size. The RFCs mostly ask for base64, and grid tools mostly send hexadecimal.
// No text has that size in both.
func decode(text string, size int) ([]byte, error) {
	text, _, _ = strings.Cut(text, ";") // RFC 9530 has :VALUE:;PARAMETERS
	text = strings.Trim(text, ": \t")
	if value, err := base64.StdEncoding.DecodeString(text); err == nil && len(value) == size {
		return value, nil
	}
	if size == crc32.Size && text != "" {
		text = fmt.Sprintf("%08s", text) // it is a number, and may lack its leading zeros
	}
	return hex.DecodeString(text)
}
