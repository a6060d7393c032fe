package cluster

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/program"
)

// WaitForCalibration is how long frames wait for an unfinished calibration, before they take the one before.
func (c *Config) WaitForCalibration() time.Duration {
	if c.CalibrationWait == nil {
		return c.Deadline / 5
	}
	return *c.CalibrationWait
}

// withFiles adds files to those that a spec names itself, and moves all of the form newest:PASS to its Newest.
func withFiles(spec client.PassSpec, defaults map[string]string) client.PassSpec {
	files, newest := map[string]string{}, map[string]client.Newest{}
	maps.Copy(files, defaults)
	maps.Copy(files, spec.Files)
	for name, source := range files {
		if pass, is := strings.CutPrefix(source, client.NewestPrefix); is {
			newest[name] = client.Newest{Pass: pass}
			delete(files, name)
		}
	}
	if len(newest) > 0 {
		spec.Files, spec.Newest = files, newest
	}
	return spec
}

// CheckFileNames refuses files that a program could not be given, each in a variable of its own.
func CheckFileNames(spec client.PassSpec) error {
	variables := map[string]bool{}
	for _, name := range slices.Concat(slices.Sorted(maps.Keys(spec.Files)), slices.Sorted(maps.Keys(spec.Newest))) {
		if err := frame.CheckName(name); err != nil {
			return fmt.Errorf("file: %w", err)
		}
		variable := program.Variable("FILE", name)
		if variables[variable] {
			return fmt.Errorf("two files would both be at $%s", variable)
		}
		variables[variable] = true
	}
	return nil
}

func (c checker) calibrations() {
	const key = "passes.prompt.files"
	prompt, wait := c.config.Passes[frame.Prompt], c.config.WaitForCalibration()
	for _, name := range slices.Sorted(maps.Keys(prompt.Files)) {
		c.must(strings.HasPrefix(prompt.Files[name], client.NewestPrefix), key+"."+name, "must be newest:PASS")
	}
	err := CheckFileNames(prompt.Fill(client.PassSpec{}))
	c.must(err == nil, key, "%v", err)
	c.must(c.config.CalibrationWait == nil || wait >= 0 && wait <= c.config.Deadline/2, "calibration_wait",
		"must be from 0 to half of deadline, which leaves the rest for the work")
}
