package ledger

import (
	"bytes"
	"encoding/binary"
	"hash/fnv"
	"slices"
)

// bbolt trusts its file. A wrong offset is a fault in a goroutine where nothing can catch it,
// and a wrong page number can be an endless loop. So the file is first read here, with bounds.
//
//	page:    id u64, kind u16, count u16, further pages u32, count elements, their keys and values
//	meta:    page header, magic u32, version u32, page size u32, flags u32, root u64, sequence u64,
//	         free list u64, pages u64, transaction u64, FNV-1a u64
//	branch:  offset u32, key size u32, child u64
//	leaf:    is a bucket u32, offset u32, key size u32, value size u32
//	bucket:  root u64, sequence u64, and if root is 0 its one page
const (
	headerSize, elementSize = 16, 16

	branchPage, leafPage, metaPage = 1, 2, 4
)

var native = binary.NativeEndian

type pages struct {
	file []byte
	size uint64
	used []bool
}

// readPages visits every entry of a bbolt file whose buckets are not nested, or says why it cannot.
func readPages(file []byte, visit func(bucket, key, value []byte)) (err error) {
	defer recoverAs(&err) // Go's own checks of bounds do most of the work
	file = slices.Clip(file)
	meta := newestMeta(file)
	size, count := uint64(native.Uint32(meta[8:])), native.Uint64(meta[40:])
	p := pages{file[: count*size : count*size], size, make([]bool, count)}
	p.walk(p.page(native.Uint64(meta[16:])), nil, nil, 1, func(name, bucket []byte) {
		root := bucket[headerSize:]
		if id := native.Uint64(bucket); id != 0 {
			root = p.page(id)
		}
		p.walk(root, nil, nil, 0, func(key, value []byte) { visit(name, key, value) })
	})
	return nil
}

// newestMeta wants both meta pages whole. Each is written within one sector, so no power cut tears it.
func newestMeta(file []byte) (newest []byte) {
	for id := range uint64(2) {
		meta, sum := file[headerSize:][:64], fnv.New64a()
		sum.Write(meta[:56])
		expect(native.Uint64(file) == id && native.Uint16(file[8:]) == metaPage && sum.Sum64() == native.Uint64(meta[56:]), "a meta page is damaged")
		if newest == nil || native.Uint64(meta[48:]) > native.Uint64(newest[48:]) {
			newest = meta
		}
		file = file[native.Uint32(meta[8:]):]
	}
	return newest
}

func (p *pages) page(id uint64) []byte {
	page := p.file[id*p.size:]
	expect(id >= 2 && native.Uint64(page) == id, "a page is not the one that was meant")
	count := uint64(native.Uint32(page[12:])) + 1
	for i := id; i < id+count; i++ {
		expect(!p.used[i], "a page is used twice")
		p.used[i] = true
	}
	return page[: count*p.size : count*p.size]
}

// walk visits the leaves under a page. Its keys must rise from the given first, if there is one, and stay below the given end.
func (p *pages) walk(page, first, end []byte, isBucket uint32, visit func(key, value []byte)) {
	kind, count := native.Uint16(page[8:]), int(native.Uint16(page[10:]))
	expect(kind == leafPage || kind == branchPage && count > 0, "a page is neither branch nor leaf")
	element := func(i int) []byte { return page[headerSize+i*elementSize:] }
	key := func(i int) []byte {
		if i == count {
			return end
		}
		e, at := element(i), 0
		if kind == leafPage {
			at = 4
		}
		return e[native.Uint32(e[at:]):][:native.Uint32(e[at+4:])]
	}
	// bbolt finds a page in its parent by its first key.
	expect(first == nil || count > 0 && bytes.Equal(first, key(0)), "a page begins with another key than its parent says")
	for i := range count {
		e, k, next := element(i), key(i), key(i+1)
		expect(len(k) > 0 && (next == nil || bytes.Compare(k, next) < 0), "keys are out of order")
		if kind == branchPage {
			p.walk(p.page(native.Uint64(e[8:])), k, next, isBucket, visit)
			continue
		}
		expect(native.Uint32(e) == isBucket, "an entry has the wrong flags")
		size := native.Uint32(e[12:])
		visit(k, k[len(k):cap(k)][:size:size])
	}
}

func expect(holds bool, otherwise string) {
	if !holds {
		panic(otherwise)
	}
}
