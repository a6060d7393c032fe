package results

import (
	"errors"
	"testing"
)

// Bug 1140. A restored ledger names those that it replaces by their identity, so it can never name such a one.
func TestMarksFromBeforeALedgerHadItsIdentityRefuseNoRestoredLedger(t *testing.T) {
	restored := Marks{identityMark + "restored": 5}
	if err := (Marks{"keeper": 2}).missingFrom(restored); err != nil {
		t.Error(err)
	}
	if err := (Marks{"keeper": 2, identityMark + "lost": 3}).missingFrom(restored); !errors.Is(err, ErrBackwards) {
		t.Errorf("the marks of another ledger give %v", err)
	}
}
