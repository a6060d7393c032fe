package wire

import (
	"fmt"
	"math"
	"strconv"
	"strings"
)

type byteRange struct{ start, length int64 }

// within is the range's Content-Range in a file of some size.
func (r byteRange) within(size int64) string {
	return fmt.Sprintf("bytes %d-%d/%d", r.start, r.start+r.length-1, size)
}

// parseRanges reads a Range header (RFC 9110, section 14), and cuts its ranges to a file's size.
// It gives none if the whole file is to be sent: the header is absent or in another unit, or the file is empty.
func parseRanges(header string, size int64) (ranges []byteRange, _ error) {
	unit, list, _ := strings.Cut(header, "=")
	if !strings.EqualFold(unit, "bytes") || size == 0 {
		return nil, nil
	}
	for text := range strings.SplitSeq(list, ",") {
		if text = strings.TrimSpace(text); text == "" {
			continue
		}
		r, ok := parseRange(text, size)
		if !ok {
			return nil, fmt.Errorf("%.50q is not a range of bytes, such as 0-99, 100- or -100", text)
		}
		if r.length > 0 {
			ranges = append(ranges, r)
		}
	}
	if len(ranges) == 0 {
		return nil, fmt.Errorf("no range has any of the file's %d bytes", size)
	}
	return ranges, nil
}

// parseRange reads FIRST-LAST, FIRST- or -COUNT. A range outside the file gets a length of 0 or less.
func parseRange(text string, size int64) (_ byteRange, ok bool) {
	before, after, hasDash := strings.Cut(text, "-")
	first, last := parsePosition(before), parsePosition(after)
	switch {
	case !hasDash || text == "-" || first < 0 || last < 0:
		return byteRange{}, false
	case before == "":
		count := min(last, size)
		return byteRange{size - count, count}, true
	}
	return byteRange{first, min(last, size-1) - first + 1}, first <= last
}

// parsePosition reads digits, and gives -1 for anything else. None, or too many, lie beyond the end of every file.
func parsePosition(digits string) int64 {
	if strings.Trim(digits, "0123456789") != "" {
		return -1
	}
	n, err := strconv.ParseInt(digits, 10, 64)
	if err != nil {
		return math.MaxInt64
	}
	return n
}
