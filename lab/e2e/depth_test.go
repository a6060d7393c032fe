package e2e

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
)

// Bug 402.
func TestChainsOfPassesAreBounded(t *testing.T) {
	const created, refused = http.StatusCreated, http.StatusRequestEntityTooLarge
	p := newProgrammer(t, "echo")
	physicist := must(auth.ReadToken(p.Config, auth.PhysicistToken))
	begin := func(name string, spec client.PassSpec, want int) { p.put(physicist, "runs/1/passes/"+name, spec, want) }
	p.expect(0, "run start 1")
	begin("p1", client.PassSpec{}, created)
	for i := 1; i < 32; i++ {
		begin(fmt.Sprint("p", i+1), client.PassSpec{Input: fmt.Sprint("p", i)}, created)
	}
	begin("long", client.PassSpec{Input: "p32"}, refused)
	begin("long", client.PassSpec{Files: map[string]string{"f": "runs/1/passes/p32/streams/s000/frames/0"}}, refused)
	for i := 32; i < 40; i++ {
		begin(fmt.Sprint("p", i+1), client.PassSpec{Redoes: fmt.Sprint("p", i)}, created)
	}
	begin("long", client.PassSpec{Redoes: "p40"}, refused)
}
