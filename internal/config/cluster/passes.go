package cluster

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/task"
	"github.com/halcyon-daq/butterfly/program"
)

// A Pass is one that every run gets. Its keys are those of a client.PassSpec.
type Pass struct {
	Program    string              `yaml:"program,omitempty"`
	Parameters map[string]string   `yaml:"parameters,omitempty"`
	Groups     map[string][]string `yaml:"groups,omitempty"`
	Span       *uint32             `yaml:"span,omitempty"`
	Input      string              `yaml:"input,omitempty"`
	// Every keeps only the frames whose numbers are its multiples. The prompt pass cannot have it.
	Every *uint32 `yaml:"every,omitempty"`
	// Files are only the prompt pass's, and each is of the form newest:PASS.
	Files map[string]string `yaml:"files,omitempty"`
}

// Fill gives a spec those of the pass's keys that it does not set itself.
func (p Pass) Fill(spec client.PassSpec) client.PassSpec {
	spec.Program, spec.Span, spec.Input = cmp.Or(spec.Program, p.Program), cmp.Or(spec.Span, p.Span), cmp.Or(spec.Input, p.Input)
	if len(spec.Parameters) == 0 {
		spec.Parameters = p.Parameters
	}
	if len(spec.Groups) == 0 {
		spec.Groups = p.Groups
	}
	return withFiles(spec, p.Files)
}

// Processes reports whether a new run gets a prompt pass, and the file's other passes.
func (c *Config) Processes() bool { return c.Processing == nil || *c.Processing }

// TakesData reports whether a pass's name belongs to data taking: it is that of the prompt pass,
// of one of the file's passes, or of the kind that keepers and `butterfly redo` give to their redos.
func (c *Config) TakesData(name string) bool {
	const kept = 48 // of a pass's name, in that of its redo; a redo of a redo may so lose a part of "-redo-"
	belongsTo := func(pass string) bool {
		return name == pass || strings.HasPrefix(name, fmt.Sprintf("%.*s", kept, pass+"-redo-")) && strings.Contains(name, "-redo-")
	}
	return belongsTo(frame.Prompt) || slices.ContainsFunc(slices.Collect(maps.Keys(c.Passes)), belongsTo)
}

// maxParameters bounds a pass's parameters, which travel with its leases and must fit a process's environment.
// Each name also takes an entry in a map, at every node that holds them.
const maxParameters, maxParameterNames = 64 << 10, 2000

// CheckParameters refuses parameters that a program could not be given, each in a variable of its own.
func CheckParameters(parameters map[string]string) error {
	if len(parameters) > maxParameterNames {
		return fmt.Errorf("a pass may have %d parameters: put more in a file", maxParameterNames)
	}
	size, names := 0, map[string]string{}
	for _, name := range slices.Sorted(maps.Keys(parameters)) {
		if err := frame.CheckName(name); err != nil {
			return fmt.Errorf("parameter: %w", err)
		}
		size += len(name) + len(parameters[name])
		if size > maxParameters || strings.ContainsRune(parameters[name], 0) {
			return fmt.Errorf("parameters must be text, and at most %d bytes in all", maxParameters)
		}
		variable := program.Variable("PARAM", name)
		if other, taken := names[variable]; taken {
			return fmt.Errorf("the parameters %s and %s would both be $%s", other, name, variable)
		}
		names[variable] = name
	}
	const maxVariable = 128<<10 - 1 // Linux starts no program with a longer one
	if size := len(ParametersVariable(parameters)); size > maxVariable {
		return fmt.Errorf("parameters must be at most %d bytes as JSON, and with their escapes these are %d: "+
			"put them in a file", maxVariable, size)
	}
	return nil
}

// ParametersVariable is the entry of a program's environment that has all its parameters.
func ParametersVariable(parameters map[string]string) string {
	var text strings.Builder
	encoder := json.NewEncoder(&text)
	encoder.SetEscapeHTML(false)
	_ = encoder.Encode(parameters) // strings always encode
	return "BUTTERFLY_PARAMETERS=" + strings.TrimSuffix(text.String(), "\n")
}

// Chain is the passes that a run begins with: the given prompt pass, and the file's others. See task.Chain.
func (c *Config) Chain(run uint64, prompt client.PassSpec, streams []string) ([]task.Pass, error) {
	if prompt.Void() {
		return []task.Pass{{Run: run, Name: frame.Prompt, PassSpec: prompt}}, nil
	}
	specs := map[string]client.PassSpec{}
	for name, pass := range c.Passes {
		pass.Program = cmp.Or(pass.Program, frame.Prompt)
		spec := pass.Fill(client.PassSpec{})
		if pass.Every != nil && *pass.Every > 1 {
			spec.Every = pass.Every
		}
		specs[name] = spec
	}
	specs[frame.Prompt] = prompt
	chain, err := task.ChainWithin(run, specs, streams, c.Streams())
	if err == nil {
		err = task.CheckNewest(chain)
	}
	return chain, err
}

func (c checker) passes() {
	for _, name := range slices.Sorted(maps.Keys(c.config.Passes)) {
		key, pass := "passes."+name, c.config.Passes[name]
		c.name(key, name)
		_, known := c.config.Programs[cmp.Or(pass.Program, frame.Prompt)]
		c.must(known, key, "its program %q is not among the programs", cmp.Or(pass.Program, frame.Prompt))
		c.must(name != frame.Prompt || pass.Input == "", key+".input", "the prompt pass reads the raw frames")
		c.sample(name, pass)
		err := CheckParameters(pass.Parameters)
		c.must(err == nil, key+".parameters", "%v", err)
		c.must(name == frame.Prompt || len(pass.Files) == 0, key+".files", "only the prompt pass can have files here")
	}
	_, err := c.config.Chain(0, c.config.Passes[frame.Prompt].Fill(client.PassSpec{}), c.config.Streams())
	c.must(err == nil, "passes", "%v", err)
	c.calibrations()
}

func (c checker) sample(name string, pass Pass) {
	if key := "passes." + name + ".every"; pass.Every != nil {
		c.must(*pass.Every > 0, key, "must be at least 1")
		c.must(name != frame.Prompt, key, "the prompt pass covers every frame: give the sample another name")
		c.must(pass.Span == nil && pass.Input == "", key,
			"a sample is of single raw frames: give the span to another pass, with this one as its input")
	}
}
