package leasing

import (
	"testing"

	"github.com/halcyon-daq/butterfly/internal/keeper/dispatch"
)

type certificate int64

func (certificate) Closed() bool    { return false }
func (c certificate) Serial() int64 { return int64(c) }

// Bug 928: a new certificate vouches for no older attempt, and an old one cannot claim a newer lease.
func TestAResultHasTheOlderOfItsLeasesSerialAndItsConnections(t *testing.T) {
	for lease, connection := range map[int64]certificate{5: 6, 6: 5} {
		c := dispatch.Commit{Connection: connection}
		if c.Serial = lease; serialOf(c) != 5 {
			t.Errorf("a lease under %d, reported under %d, gives the serial %d", lease, connection, serialOf(c))
		}
	}
}
