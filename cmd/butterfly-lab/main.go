// Butterfly-lab breaks and measures Butterfly. It is a program of its own, so that what a
// site installs has no code that corrupts disks. Its clusters run the real butterfly.
package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/halcyon-daq/butterfly/internal/command/cli"
)

var root = &cobra.Command{
	Use:   "butterfly-lab",
	Short: "Rehearse failures of Butterfly, and measure what it costs",
	Long: `Rehearse failures of Butterfly, and measure what it costs.
The nodes run the program "butterfly" in the same directory as this one.`,
}

func main() { cli.Main(root) }

// binaries finds this program, and the butterfly that lies beside it.
func binaries() (lab, butterfly string, err error) {
	lab, err = os.Executable()
	if err != nil {
		return "", "", err
	}
	dir := filepath.Dir(lab)
	butterfly, err = exec.LookPath(filepath.Join(dir, "butterfly"))
	if err != nil {
		return "", "", fmt.Errorf("%w; `go build -o %s ./cmd/...` builds both programs", err, dir)
	}
	return lab, butterfly, nil
}
