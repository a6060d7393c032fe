package task

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// Chain resolves passes that begin together and may read from each other. It returns the prompt pass
// first, whatever is wrong with it, and then those of the others in which it finds no mistake.
func Chain(run uint64, specs map[string]client.PassSpec, streams []string) (chain []Pass, mistake error) {
	resolved := map[string]Pass{}
	var resolve func(name string, readers []string) error
	resolve = func(name string, readers []string) error {
		spec, listed := specs[name]
		switch _, done := resolved[name]; {
		case done:
			return nil
		case !listed:
			return fmt.Errorf("its input %.80q is not among the passes", name)
		case slices.Contains(readers, name):
			return fmt.Errorf("the inputs form a circle: %s reads %s", strings.Join(readers, " reads "), name)
		case spec.Input != "":
			if err := resolve(spec.Input, append(readers, name)); err != nil {
				return err
			}
		}
		plan := NewPlan(Pass{Run: run, Name: name, PassSpec: spec}, func(input string) Pass { return resolved[input] })
		err := plan.Resolve(streams)
		if err == nil || name == frame.Prompt {
			resolved[name], chain = plan.Pass, append(chain, plan.Pass)
		}
		return err
	}
	for _, name := range slices.Concat([]string{frame.Prompt}, slices.Sorted(maps.Keys(specs))) {
		if err := resolve(name, nil); err != nil && mistake == nil {
			mistake = fmt.Errorf("pass %s: %w", name, err)
		}
	}
	return chain, mistake
}
