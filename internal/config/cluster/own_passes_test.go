package cluster

import (
	"testing"
)

// Bug 406.
func TestByDefaultOneTokenLeavesPassesToOthers(t *testing.T) {
	var c Config
	if l := c.Limit("token:physicist"); l.OwnPasses == 0 || l.OwnPasses >= l.Passes {
		t.Errorf("a physicist's limit is %+v", l)
	}
	raised := Config{Limits: map[string]Limit{"default": {Passes: 500}}}
	if c.Limit("token:admin").OwnPasses != 0 || raised.Limit("token:physicist").OwnPasses != 0 {
		t.Error("the default binds an admin, or outranks a limit that was set")
	}
}
