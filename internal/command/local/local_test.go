package local

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"sync"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

func prepare(t *testing.T, dir string, shape Shape, binary string) *Cluster {
	t.Helper()
	c, err := Prepare(dir, shape, binary)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Stop)
	return c
}

func TestResume(t *testing.T) {
	dir := t.TempDir()
	first := prepare(t, dir, DefaultShape(), "/butterfly")
	if _, err := Prepare(dir, DefaultShape(), "/butterfly"); err == nil {
		t.Error("two clusters share a directory")
	}
	first.Stop()
	if err := os.WriteFile(first.InfoPath(), []byte("left by a crash"), 0o600); err != nil {
		t.Fatal(err)
	}

	second := prepare(t, dir, Shape{Programs: map[string]cluster.Program{"prompt": {Command: []string{"wc"}}}}, "/butterfly")
	if !reflect.DeepEqual(first.Info(), second.Info()) {
		t.Errorf("it was\n%v\nand is now\n%v", first.Info(), second.Info())
	}
	if _, err := os.Stat(second.InfoPath()); err == nil {
		t.Error("cluster.json says that a cluster is ready before it has started")
	}
	second.Stop()
	if got := prepare(t, dir, Shape{}, "/butterfly").Config.Programs["prompt"].Command; len(got) != 1 {
		t.Errorf("the program is %v", got)
	}
}

func TestClustersPreparedAtOnceShareNoPort(t *testing.T) {
	var all sync.WaitGroup
	var taken sync.Map
	// So many that, chosen at random, some blocks would be sure to collide.
	for range 12 {
		all.Go(func() {
			p := new(ports)
			t.Cleanup(p.release)
			for range 8 * blockSize {
				port, err := p.next()
				if _, twice := taken.LoadOrStore(port, true); twice || err != nil {
					t.Errorf("port %d: given twice, or %v", port, err)
					return
				}
			}
		})
	}
	all.Wait()
}

func TestStartSaysWhyANodeEnded(t *testing.T) {
	binary := filepath.Join(t.TempDir(), "butterfly")
	script := "#!/bin/sh\n[ $5 = corbel-store-1 ] || exec sleep 600\necho no such disk >&2\nexit 1\n"
	if err := os.WriteFile(binary, []byte(script), 0o700); err != nil {
		t.Fatal(err)
	}
	c := prepare(t, t.TempDir(), DefaultShape(), binary)
	if err := c.Start(t.Context()); err == nil || !strings.Contains(err.Error(), "corbel-store-1") || !strings.Contains(err.Error(), "no such disk") {
		t.Errorf("got %v", err)
	}
	c.Stop()
	for _, n := range c.Info().Nodes {
		if n.PID != 0 {
			t.Errorf("%s outlived Stop", n.Name)
		}
	}
}
