package scenario

import (
	"strconv"
	"strings"
)

func parseSize(s string) (int64, error) {
	digits := strings.TrimRight(s, "kKMGTiB")
	unit := map[string]float64{"B": 1, "kB": 1e3, "MB": 1e6, "GB": 1e9, "KiB": 1 << 10, "MiB": 1 << 20, "GiB": 1 << 30}[s[len(digits):]]
	x, err := strconv.ParseFloat(digits, 64)
	return int64(x * unit), err
}
