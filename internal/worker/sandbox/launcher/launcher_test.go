package launcher

import (
	"go/build"
	"reflect"
	"slices"
	"testing"
)

func TestAPlanOutlastsItsArguments(t *testing.T) {
	plan := Plan{Landlock: true, Tag: 1 << 62, Scratch: "a b", Hidden: []string{"--", ""}, Command: []string{"2", "--"}}
	if got := Parse(plan.Arguments()); !reflect.DeepEqual(got, plan) {
		t.Errorf("it became %+v", got)
	}
}

func TestNoImportDelaysALaunch(t *testing.T) {
	self, err := build.ImportDir(".", 0)
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range self.Imports {
		if !slices.Contains([]string{"errors", "io", "os", "slices", "strconv", "syscall", "unsafe"}, name) {
			t.Errorf("before %s is imported, see with GODEBUG=inittrace=1 which packages it lets go first", name)
		}
	}
}
