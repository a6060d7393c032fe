package e2e

import (
	"context"
	"net/http"
	"testing"

	"github.com/halcyon-daq/butterfly/client"
)

func TestAFollowerEndsWhenItsRunIsDeleted(t *testing.T) {
	u := newUser(t, leanShape())
	u.expect(0, "run start 1")
	u.send(1, "s000", 0, 1)
	u.send(1, "s001", 0, 1)
	c := must(client.New(u.Info().Connection, ""))
	defer c.Close()
	ctx, cancel := context.WithTimeout(t.Context(), hangLimit)
	defer cancel()
	var followed int
	var last error
	for _, last = range c.Follow(ctx, 1, client.Prompt, "") {
		if followed++; followed == 2 && last == nil {
			u.expect(0, "pass pause 1 prompt")
			u.send(1, "s000", 1, 1)
			u.send(1, "s001", 1, 1)
			u.eventually(0, "run end 1 --frames 2")
			u.eventually(0, "run delete 1 --force")
		}
	}
	if client.StatusOf(last) != http.StatusGone {
		t.Errorf("the follower should end with 410, but: %v", last)
	}
}
