package tlsrecord

import (
	"bytes"
	"fmt"
	"io"
	"strings"
	"testing"
)

func TestWhatAPeerMaySend(t *testing.T) {
	longest := randomBytes(maxContent)
	for _, step := range []int{1, 7, 1 << 30} {
		s := newScript().record(typeData, []byte("padded\x00"), 300).data("").
			message(messageSessionTicket, 0).message(0, 3, 'a').message('b', 'c', messageKeyUpdate, 0, 0).message(1, 0).
			nextKey().record(typeData, longest, 0).record(typeAlert, []byte{1, byte(alertUserCanceled)}, 0).
			record(typeAlert, []byte{1, 0}, 0).data("after the end")
		s.step = step
		if got, err := readInPieces(s.client()); string(got) != "padded\x00"+string(longest) || err != io.EOF {
			t.Errorf("in steps of %d: %d bytes, %v", step, len(got), err)
		}
	}
}

func TestWhatAPeerMayNotSend(t *testing.T) {
	const unexpected, forged = "unexpected message", "bad record MAC"
	for name, c := range map[string]struct {
		write func(*script)
		alert string
	}{
		"a changed byte": {func(s *script) { s.data("secret").in.Bytes()[s.in.Len()-18] ^= 1 }, forged},
		"a changed tag":  {func(s *script) { s.data("secret").in.Bytes()[s.in.Len()-1] ^= 1 }, forged},
		"a replay":       {func(s *script) { s.raw(s.in.Bytes()...) }, forged},
		"a gap":          {func(s *script) { s.key.records++; s.data("secret") }, forged},
		"no type":        {func(s *script) { s.raw(typeData, 3, 3, 0, 16).raw(make([]byte, 16)...) }, forged},
		"the old key":    {func(s *script) { s.message(messageKeyUpdate, 0, 0, 1, 0).data("secret") }, forged},
		"a plain alert":  {func(s *script) { s.raw(typeAlert, 3, 3, 0, 2, 1, 0) }, unexpected},
		"a version":      {func(s *script) { s.raw(typeData, 3, 1, 0, 40) }, unexpected},
		"a long record":  {func(s *script) { s.raw(typeData, 3, 3, 0x41, 1) }, "record overflow"},
		"long content":   {func(s *script) { s.record(typeData, make([]byte, maxContent), 1) }, "record overflow"},
		"only padding":   {func(s *script) { s.record(0, nil, 5) }, unexpected},
		"another type":   {func(s *script) { s.record(20, []byte{1}, 0) }, unexpected},
		"a long alert":   {func(s *script) { s.record(typeAlert, []byte{1, 0, 0}, 0) }, unexpected},
		"no message":     {func(s *script) { s.message() }, unexpected},
		"a new hello":    {func(s *script) { s.message(1, 0, 0, 0) }, unexpected},
		"a cut message":  {func(s *script) { s.message(messageKeyUpdate).data("x") }, unexpected},
		"a cut ticket":   {func(s *script) { s.message(messageSessionTicket, 0, 0, 9).data("x") }, unexpected},
		"a long update":  {func(s *script) { s.message(messageKeyUpdate, 0, 0, 2, 0, 0) }, "error decoding message"},
		"an odd update":  {func(s *script) { s.message(messageKeyUpdate, 0, 0, 1, 2) }, "illegal parameter"},
		"more after one": {func(s *script) { s.message(messageKeyUpdate, 0, 0, 1, 0, 4) }, unexpected},
		"endless nothing": {func(s *script) {
			for range maxIdleRecords + 1 {
				s.data("")
			}
		}, unexpected},
	} {
		s := newScript().data("good")
		c.write(s)
		own, room := s.data("later").client(), make([]byte, 1<<20)
		n, err := io.ReadFull(own, room)
		_, again := own.Read(room)
		if string(room[:n]) != "good" || fmt.Sprint(err) != "local error: tls: "+c.alert || again != err {
			t.Errorf("%s: read %q, %v, and then %v", name, room[:n], err, again)
		}
		if bytes.Contains(room, []byte("secre")) {
			t.Errorf("%s: forged bytes were left with the reader", name)
		}
		if _, err := s.peer().Read(room); fmt.Sprint(err) != "remote error: tls: "+c.alert {
			t.Errorf("%s: the peer read %v", name, err)
		}
	}
}

func TestAServerTakesNoSessionTicket(t *testing.T) {
	own := newScript().message(messageSessionTicket, 0, 0, 0).data("x").client()
	own.in.isClient = false
	if got, err := io.ReadAll(own); len(got) > 0 || err == nil {
		t.Errorf("read %q, %v", got, err)
	}
}

func TestAStreamThatEndsInARecordIsNotWhole(t *testing.T) {
	for cut := 1; cut < overhead+len("second"); cut++ {
		s := newScript().data("first").data("second")
		s.in.Truncate(s.in.Len() - cut)
		if got, err := io.ReadAll(s.client()); string(got) != "first" || err != io.ErrUnexpectedEOF {
			t.Errorf("without %d bytes: read %q, %v", cut, got, err)
		}
	}
}

// play turns a fuzzer's input into records, each from four bytes and some content. It returns all their data, and how
// much of that comes before the first record that may be refused.
func play(s *script, input []byte) (data []byte, sure int) {
	plain := true
	for len(input) >= 4 {
		what, size, repeats, padding := input[0]%8, min(int(input[1]), len(input)-4), int(input[2]), int(input[3])
		content := input[4 : 4+size]
		input = input[4+size:]
		switch what {
		case 0:
			s.raw(content...)
		case 1, 2:
			s.record(typeAlert+what-1, content, padding)
			// The content may have been a key update, or its end.
			if repeats%2 == 1 {
				s.nextKey()
			}
		case 3:
			s.message(messageKeyUpdate, 0, 0, 1, byte(repeats%2)).nextKey()
			content = []byte("a record with data ends a row of idle ones")
			fallthrough
		default:
			content = bytes.Repeat(content, repeats+1)
			content = content[:min(len(content), maxContent-padding)]
			s.record(typeData, content, padding)
			data = append(data, content...)
		}
		if plain = plain && what > 2 && len(content) > 0; plain {
			sure = len(data)
		}
	}
	return data, sure
}

// Whatever a peer sends, with the key or without, the reader gets the start of the genuine data, and the same start
// and error however the bytes are cut.
func FuzzRead(f *testing.F) {
	f.Add([]byte("\x04\x03\x02\x01abc\x03\x00\x01\x00\x02\x05\x01\x00\x18\x00\x00\x01\x01\x04\x01\x00\x00z"), 3, 5)
	f.Add(
		[]byte("\x02\x06\x00\x00\x04\x00\x00\x02ab\x01\x02\x00\x00\x01\x00\x00\x05\x00\x00\x17\x03\x03\x00\x20"),
		1,
		1,
	)
	f.Add([]byte(strings.Repeat("\x04\x50\xff\x00"+strings.Repeat("0123456789", 8), 40)), 90_000, 70_000)
	f.Fuzz(func(t *testing.T, input []byte, step, readSize int) {
		whole, cut := newScript(), newScript()
		data, sure := play(whole, input[:min(len(input), 4<<10)]) // that can make a megabyte
		cut.raw(whole.in.Bytes()...).step = 1 + int(uint(step)%(1<<20))
		want, wantErr := io.ReadAll(whole.client())
		var got bytes.Buffer
		_, err := io.CopyBuffer(struct{ io.Writer }{&got}, cut.client(), make([]byte, 1+uint(readSize)%(1<<20)))
		if !bytes.HasPrefix(data, want) || len(want) < sure {
			t.Errorf("read %d bytes, of %d that were sent and %d that were sure", len(want), len(data), sure)
		}
		if !bytes.Equal(got.Bytes(), want) || fmt.Sprint(err) != fmt.Sprint(wantErr) {
			t.Errorf("read %d bytes and %v, but in other steps %d and %v", len(want), wantErr, got.Len(), err)
		}
	})
}

// The tap gives crypto/tls every byte in order, and none beyond a record's end.
func FuzzTap(f *testing.F) {
	f.Add([]byte("\x16\x03\x03\x00\x02ab\x14\x03\x03\x00\x00\x17\x03\x03\x01\x00cut"), 3, 4)
	f.Add([]byte("\x16\x03\x03\x00\x02ab\x14\x03\x03\x00\x00\x17\x03\x03\x00\x01c"), 99, 99)
	f.Fuzz(func(t *testing.T, input []byte, step, readSize int) {
		tap := &tap{Conn: &tape{in: *bytes.NewBuffer(input), step: 1 + int(uint(step)%999)}}
		room, end := make([]byte, 1+uint(readSize)%999), 0
		for at := 0; at < len(input); {
			if at == end {
				if end += headerSize; end <= len(input) {
					end += int(input[at+3])<<8 + int(input[at+4])
				}
			}
			n, err := tap.Read(room)
			if err != nil || n == 0 || at+n > end || !bytes.HasPrefix(input[at:], room[:n]) {
				t.Fatalf("at %d, in a record that ends at %d: %d bytes, %v", at, end, n, err)
			}
			at += n
		}
	})
}
