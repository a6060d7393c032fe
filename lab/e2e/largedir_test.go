package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

// Bug 1369. The reason must come long before a quarter of the deadline has passed.
func TestAPassSaysThatItsProgramsDirIsTooLarge(t *testing.T) {
	shape, dir := leanShape(), t.TempDir()
	must(0, os.WriteFile(filepath.Join(dir, "huge"), nil, 0o600))
	must(0, os.Truncate(filepath.Join(dir, "huge"), 1<<40))
	shape.Programs = map[string]cluster.Program{client.Prompt: {Command: []string{"cksum"}, Dir: dir}}
	s := newOperator(t, shape)
	s.take(1, 3)
	until(t, func() error {
		o := s.pipe(nil, "pass show 1 prompt")
		return check(o.says("`link: [huge]`"), o.out)
	})
}
