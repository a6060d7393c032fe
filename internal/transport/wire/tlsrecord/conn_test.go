package tlsrecord

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/transport/wire/batch"
)

func TestTheKnownAnswer(t *testing.T) {
	if err := Check(); err != nil {
		t.Error(err)
	}
	t.Log(Library())
}

func anySize(random *rand.Rand) int { return 1 + random.IntN(1<<random.IntN(22)) }

func writeInPieces(conn Secured, p []byte) {
	for random := rand.New(rand.NewPCG(1, 2)); len(p) > 0; {
		n, err := conn.Write(p[:min(len(p), anySize(random))])
		if p = p[n:]; err != nil {
			return
		}
	}
	_ = conn.CloseWrite()
}

func readInPieces(conn net.Conn) (got []byte, err error) {
	room := make([]byte, 1<<21)
	for random := rand.New(rand.NewPCG(3, 4)); err == nil; {
		var n int
		n, err = conn.Read(room[:anySize(random)])
		got = append(got, room[:n]...)
	}
	return got, err
}

func TestBytesCrossBothWaysAtOnceWithCryptoTLS(t *testing.T) {
	inBothRoles(t, func(t *testing.T, own *Conn, standard *tls.Conn) {
		want, done := randomBytes(24<<20), make(chan bool)
		for _, conn := range []Secured{own, standard} {
			go writeInPieces(conn, want)
			go func() {
				got, err := readInPieces(conn)
				done <- err == io.EOF && bytes.Equal(got, want)
			}()
		}
		if first, second := <-done, <-done; !first || !second {
			t.Error("other bytes were read than written")
		}
	})
}

// AES-GCM has other code for each remainder of a length, so short lengths and the longest are all tried.
func TestRecordsOfEachLengthAgreeWithCryptoTLS(t *testing.T) {
	own, standard := connect(t, true)
	want, got := randomBytes(maxContent), make([]byte, maxContent+1)
	for step := range 1600 {
		for _, size := range []int{1 + step, maxContent - step} {
			assert.Must(own.Write(want[:size]))
			assert.Must(io.ReadFull(standard, got[:size]))
			assert.Must(standard.Write(got[:size]))
			if n := assert.Must(own.Read(got[:size+step%2])); !bytes.Equal(got[:n], want[:size]) {
				t.Fatalf("a record of %d bytes came back changed", size)
			}
		}
	}
}

func TestAKeyIsReplacedBeforeItWearsOut(t *testing.T) {
	s := newScript()
	own, want := s.client(), randomBytes(2*batch.Size)
	own.out.records = recordsPerKey - 1
	assert.Must(own.Write(want))
	peer := s.peer()
	peer.in.key.records = recordsPerKey - 1
	if got, err := io.ReadAll(peer); err != nil || !bytes.Equal(got, want) {
		t.Errorf("%d bytes were read: %v", len(got), err)
	}
	if own.out.records >= recordsPerKey {
		t.Error("the key is still in use")
	}
}

func TestKeyUpdatesWithCryptoTLS(t *testing.T) {
	inBothRoles(t, func(t *testing.T, own *Conn, standard *tls.Conn) {
		for round := range 50 {
			theirs := own.in.key
			own.send(typeHandshake, []byte{messageKeyUpdate, 0, 0, 1, 1}) // crypto/tls updates only if asked to
			own.out = own.out.next()
			own.updateOwed.Store(true)
			got := []byte{0}
			assert.Must(own.Write([]byte{byte(round)}))
			assert.Must(standard.Read(got))
			assert.Must(standard.Write(got))
			if assert.Must(own.Read(got)); got[0] != byte(round) || own.in.key == theirs {
				t.Fatalf("round %d gave %d, or no new key", round, got[0])
			}
		}
	})
}

func TestAPeerThatAsksForANewKeyGetsIt(t *testing.T) {
	s := newScript().message(messageKeyUpdate, 0, 0, 1, 1).nextKey().data("a")
	own := s.client()
	assert.Must(own.Read([]byte{0}))
	assert.Must(own.Write([]byte("b")))
	peer := s.peer()
	if got, _ := io.ReadAll(peer); string(got) != "b" || bytes.Equal(peer.in.key.secret, ourSecret) {
		t.Errorf("the peer read %q, or with the old key", got)
	}
}

func TestAReadThatTimesOutInARecordCanBeRepeated(t *testing.T) {
	ours, theirs := net.Pipe()
	want := randomBytes(200_000)
	s := newScript()
	for rest := want; len(rest) > 0; rest = rest[10_000:] {
		s.record(typeData, rest[:10_000], 0)
	}
	own, got := newConn(ours, theirSecret, ourSecret, true), make([]byte, 1<<20)
	n := 0
	for s.in.Len() > 0 {
		_ = own.SetReadDeadline(time.Time{})
		go func() {
			_, _ = theirs.Write(s.in.Next(30_001))
			_ = own.SetReadDeadline(time.Unix(1, 0))
		}()
		more, err := io.ReadFull(own, got[n:])
		if n += more; !os.IsTimeout(err) {
			t.Fatal(err)
		}
	}
	if !bytes.Equal(got[:n], want) {
		t.Errorf("%d other bytes were read", n)
	}
}

func TestNothingFollowsAFailedWrite(t *testing.T) {
	own, standard := connect(t, true)
	_ = own.SetWriteDeadline(time.Unix(1, 0))
	if _, err := own.Write([]byte("lost")); !os.IsTimeout(err) {
		t.Errorf("a write after its deadline gave %v", err)
	}
	_ = own.SetWriteDeadline(time.Time{})
	if _, err := own.Write([]byte("later")); err == nil {
		t.Error("a later write succeeded")
	}
	own.Close()
	if got, _ := io.ReadAll(standard); len(got) > 0 {
		t.Errorf("the peer read %q", got)
	}
}

func TestAHalfClosedConnectionStillReads(t *testing.T) {
	inBothRoles(t, func(t *testing.T, own *Conn, standard *tls.Conn) {
		assert.Must(own.Write([]byte("question")))
		assert.Must(0, own.CloseWrite())
		assert.Must(standard.Write(assert.Must(io.ReadAll(standard))))
		assert.Must(0, standard.CloseWrite())
		if _, err := own.Write([]byte("more")); err == nil {
			t.Error("a write followed the end")
		}
		if got, err := io.ReadAll(own); string(got) != "question" || err != nil {
			t.Errorf("read %q, %v", got, err)
		}
	})
}

func TestCloseEndsAWriteThatWaits(t *testing.T) {
	ours, theirs := net.Pipe()
	own, failed := newConn(ours, theirSecret, ourSecret, true), make(chan error)
	go func() {
		_, err := own.Write([]byte("unread"))
		failed <- err
	}()
	assert.Must(theirs.Read([]byte{0}))
	if own.Close(); <-failed == nil {
		t.Error("the write succeeded")
	}
}

func TestARefusedCertificateIsReportedInTheWordsOfCryptoTLS(t *testing.T) {
	dialled, accepted := sockets(t)
	client, server := configs()
	server.VerifyConnection = func(tls.ConnectionState) error { return errors.New("no") }
	go tls.Server(accepted, server).Handshake()
	_, err := assert.Must(Client(t.Context(), dialled, client)).(*Conn).Read([]byte{0})
	if err == nil || err.Error() != "remote error: tls: bad certificate" {
		t.Errorf("the read gave %v", err)
	}
}

// A gathered connection hands over the handshake's end and the first data in one read.
type gathered struct {
	net.Conn
	writes int
}

func (c *gathered) Write(p []byte) (int, error) {
	if c.writes++; c.writes == 2 {
		batch.Under(c.Conn).Hold()
	}
	return c.Conn.Write(p)
}

func TestDataThatComesWithTheHandshakeIsKept(t *testing.T) {
	dialled, accepted := sockets(t)
	client, server := configs()
	want := strings.Repeat("early", 9000)
	go func() {
		conn := tls.Client(&gathered{Conn: dialled}, client)
		_, _ = io.WriteString(conn, want)
		_ = batch.Under(dialled).Flush()
		conn.Close()
	}()
	own := assert.Must(Server(t.Context(), accepted, server)).(*Conn)
	if got, err := io.ReadAll(own); string(got) != want {
		t.Errorf("read %d bytes, %v", len(got), err)
	}
}

func TestConnectionsWorkWhileAllBatchesAreLent(t *testing.T) {
	for lent := batch.Borrow(); lent != nil; lent = batch.Borrow() {
		defer batch.GiveBack(lent)
	}
	s, want := newScript(), randomBytes(3<<20)
	assert.Must(s.client().ReadFrom(io.LimitReader(bytes.NewReader(want), 3<<20)))
	if got, _ := readInPieces(s.peer()); !bytes.Equal(got, want) {
		t.Error("other bytes were read than written")
	}
}

// BenchmarkStream sends 8 MiB at a time through loopback. Both ends are in the one process, so give it one core.
func BenchmarkStream(b *testing.B) {
	run := func(b *testing.B, from, to net.Conn) {
		out, in := randomBytes(8<<20), make([]byte, 8<<20)
		b.SetBytes(int64(len(out)))
		go func() {
			for err := error(nil); err == nil; err = errors.Join(err, batch.Under(from).Flush()) {
				batch.Under(from).Hold()
				_, err = from.Write(out)
			}
		}()
		for b.Loop() {
			assert.Must(io.ReadFull(batch.Under(to).Reader(to, int64(len(in))), in))
		}
	}
	b.Run("crypto-tls", func(b *testing.B) {
		dialled, accepted := sockets(b)
		client, server := configs()
		from, to := tls.Client(dialled, client), tls.Server(accepted, server)
		go to.Handshake()
		assert.Must(0, from.Handshake())
		run(b, from, to)
	})
	b.Run("own", func(b *testing.B) {
		dialled, accepted := sockets(b)
		run(b, newConn(dialled, theirSecret, ourSecret, true), newConn(accepted, ourSecret, theirSecret, false))
	})
}

func BenchmarkSealAndOpen(b *testing.B) {
	sealer, opener := newTrafficKey(ourSecret), newTrafficKey(ourSecret)
	content, record := randomBytes(maxContent+1), make([]byte, maxContent+overhead)
	b.SetBytes(2 * maxContent)
	for b.Loop() {
		sealer.seal(record, content[:maxContent], typeData)
		opener.open(content, record)
	}
}
