package client

import (
	"context"
	"net/http"
	"testing"
	"time"
)

// Bug 2334.
func TestARestoreGivesUpOnASilentKeeper(t *testing.T) {
	frozen := func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }
	c := twoSites(t, frozen, frozen)
	c.stall, c.Patience = 50*time.Millisecond, 0
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if _, err := c.RestoreLedger(ctx, false); err == nil || ctx.Err() != nil {
		t.Errorf("the restore ended with %v", err)
	}
}
