package wire

import "encoding/binary"

// records follows the bounds of the TLS records on a connection. No byte of one is parsed before the last has come.
type records struct {
	header [5]byte // of the latest, which ends with the length of the rest
	have   int     // how much of that record has come
	total  int     // the bytes of all before it
}

// complete takes the next bytes, and returns the size of the records that they complete.
func (r *records) complete(p []byte) (size int) {
	for len(p) > 0 {
		n := copy(r.header[min(r.have, len(r.header)):], p)
		length := len(r.header) + int(binary.BigEndian.Uint16(r.header[3:]))
		n = max(n, min(length-r.have, len(p)))
		if r.have, p = r.have+n, p[n:]; r.have == length {
			size, r.have = size+length, 0
		}
	}
	r.total += size
	return size
}
