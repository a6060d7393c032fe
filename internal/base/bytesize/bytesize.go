// Package bytesize reads and writes numbers of bytes with their units.
package bytesize

import (
	"fmt"
	"math/big"
	"regexp"
	"strconv"
	"strings"
)

// Size is a number of bytes, written in a file as 50MB or 4GiB.
type Size int64

var units = []struct {
	name  string
	bytes int64
}{
	{"TiB", 1 << 40}, {"TB", 1e12}, {"GiB", 1 << 30}, {"GB", 1e9},
	{"MiB", 1 << 20}, {"MB", 1e6}, {"KiB", 1 << 10}, {"kB", 1e3}, {"B", 1}, {"", 1},
}

var sizePattern = regexp.MustCompile(`^([0-9]{1,19}(?:\.[0-9]{1,19})?) ?([A-Za-z]*)$`)

// Parse reads a number of bytes with a decimal unit (13.5GB), a binary one (4MiB) or none.
func Parse(text string) (Size, error) {
	if parts := sizePattern.FindStringSubmatch(text); parts != nil {
		for _, unit := range units {
			if !strings.EqualFold(unit.name, parts[2]) || strings.HasSuffix(parts[2], "b") { // Mb would be bits
				continue
			}
			x, _ := new(big.Rat).SetString(parts[1]) // exact, which a float64 is not
			x.Mul(x, big.NewRat(unit.bytes, 1))
			if bytes := new(big.Int).Quo(x.Num(), x.Denom()); bytes.IsInt64() {
				return Size(bytes.Int64()), nil
			}
		}
	}
	return 0, fmt.Errorf("%.40q is not a size such as 50MB or 4GiB", text)
}

// String is exact: it uses the largest unit that divides the size.
func (s Size) String() string {
	for _, unit := range units {
		if s != 0 && int64(s)%unit.bytes == 0 {
			return strconv.FormatInt(int64(s)/unit.bytes, 10) + unit.name
		}
	}
	return "0B"
}

// MarshalText is String.
func (s Size) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText is Parse.
func (s *Size) UnmarshalText(text []byte) (err error) {
	*s, err = Parse(string(text))
	return err
}

// Rate is a number of bytes a second, written in a file as 50MB/s.
type Rate Size

// String is exact, as a Size's is.
func (r Rate) String() string { return Size(r).String() + "/s" }

// MarshalText is String.
func (r Rate) MarshalText() ([]byte, error) { return []byte(r.String()), nil }
