package cluster

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// The variables that change how a program is run, if its command mentions them.
const (
	InputVariable     = "BUTTERFLY_INPUT"
	InputListVariable = "BUTTERFLY_INPUT_LIST"
	OutputVariable    = "BUTTERFLY_OUTPUT"
	OutputDirVariable = "BUTTERFLY_OUTPUT_DIR"
)

// DirVariable names a program's real dir to its processes.
const DirVariable = "BUTTERFLY_DIR"

// The kinds of standard input of a process for one task.
const (
	StdinFile = "file"
	StdinPipe = "pipe"
)

// Paths is a list for which `[]` says something else than leaving it out.
type Paths []string

// IsZero keeps an empty list in a file that is written.
func (p Paths) IsZero() bool { return p == nil }

// Arguments are the program's Command, or those that run its Script.
func (p Program) Arguments() []string {
	if p.Script != "" {
		return []string{"bash", "-euo", "pipefail", "-c", p.Script}
	}
	return p.Command
}

// Describe ends a sentence about a program, with what its processes get.
func (p Program) Describe() string {
	var has []string
	if len(p.Copy) > 0 {
		has = append(has, "copies of "+strings.Join(p.Copy, ", "))
	}
	if len(p.Link) > 0 {
		has = append(has, "links to "+strings.Join(p.Link, ", "))
	}
	text := "starts in an empty directory"
	if len(has) > 0 {
		text = "starts in a new directory with only " + strings.Join(has, " and ") + ", from " + p.Dir
	} else if p.Dir != "" && p.Copy == nil && p.Link == nil {
		text = "starts in a copy of " + p.Dir + ", which may have up to 1,000 files and 100 MB"
	}
	text += ", and finds nothing through `..`"
	if p.Resident || p.Shared {
		return text
	}
	return text + "; its standard input is a " + cmp.Or(p.Stdin, StdinFile) + ", and its standard output a pipe"
}

// declarations checks what a program says that it runs and needs.
func (c checker) declarations(key string, p Program) {
	c.must(p.Script != "" || len(p.Command) > 0 && p.Command[0] != "", key+".command", "missing")
	c.must(p.Script == "" || len(p.Command) == 0, key+".script", "takes the place of command, so give only one")
	c.must(p.Stdin == "" || p.Stdin == StdinFile || p.Stdin == StdinPipe, key+".stdin", "must be file or pipe")
	c.must(
		p.Stdin == "" || !p.Resident && !p.Shared,
		key+".stdin",
		"is only for a program with a process for each task",
	)
	c.must(p.Dir != "" || len(p.Copy)+len(p.Link) == 0, key+".dir", "missing; copy and link list paths below it")
	all := slices.Concat(p.Link, p.Copy)
	for i, path := range all {
		list := key + ".copy"
		if i < len(p.Link) {
			list = key + ".link"
			c.must(filepath.Clean(path) != ".", list, "must name the entries of dir, and not dir itself")
		}
		c.must(filepath.IsLocal(path), list, "%q is not below dir; choose a dir that has it, or have the program "+
			"read it through $%s", path, DirVariable)
		for j, link := range p.Link {
			covered := i != j && strings.HasPrefix(filepath.Clean(path)+"/", filepath.Clean(link)+"/")
			c.must(!covered, list, "%q is already given by the link %q", path, link)
		}
	}
}

var programID = regexp.MustCompile(`^[0-9a-f]{16}$`)

var variable = regexp.MustCompile(`\$BUTTERFLY_\w+|\$\{BUTTERFLY_\w+\}`)

func variableName(mention string) string { return strings.Trim(mention, "${}") }

// Mentions reports whether one of the program's arguments has the variable in it.
func (p Program) Mentions(name string) bool {
	return slices.ContainsFunc(p.Arguments(), func(argument string) bool {
		return slices.ContainsFunc(variable.FindAllString(argument, -1),
			func(mention string) bool { return variableName(mention) == name })
	})
}

// Expand is the command with paths in place of the variables that have some. A variable that is a whole
// argument becomes one argument for each path. Other variables are left for a shell, which can quote them.
func (p Program) Expand(paths map[string][]string) (command []string) {
	for _, argument := range p.Arguments() {
		if list, known := paths[variableName(argument)]; known && variable.FindString(argument) == argument {
			command = append(command, list...)
			continue
		}
		command = append(command, variable.ReplaceAllStringFunc(argument, func(mention string) string {
			if list, known := paths[variableName(mention)]; known {
				return strings.Join(list, " ")
			}
			return mention
		}))
	}
	return command
}

var (
	// pathVariable matches those that Expand can be given.
	pathVariable = regexp.MustCompile(`^BUTTERFLY_(INPUT|INPUTS|INPUT_LIST|OUTPUT|OUTPUT_DIR|UNFINISHED|FILE_\w+)$`)
	shell        = regexp.MustCompile(`(^|/)[a-z]*sh[-.0-9]*$`)
	// shellOptions matches a shell's options with their values, each followed by a space.
	shellOptions = regexp.MustCompile(`^(([-+][a-zA-Z]*[oO]|--rcfile|--init-file) \S+ |[-+]\S* )+$`)
	// scriptOption makes a shell's first other argument its script.
	scriptOption = regexp.MustCompile(`^-[a-zA-Z]*c`)
)

// CheckExpansion refuses a command whose program would get a variable's name in place of its value. It passes over an
// argument of several words, which a wrapper may hand to a shell.
func (p Program) CheckExpansion(paths map[string][]string) error {
	if name := p.unread(func(name, argument string) bool {
		_, known := paths[name]
		return known || len(strings.Fields(argument)) > 1
	}); name != "" {
		return fmt.Errorf("the program's command has $%s, which is no path of this task, and no shell reads it", name)
	}
	return nil
}

// unread names a variable in the command that is neither replaced nor in a shell's script, or is empty.
func (p Program) unread(replaced func(name, argument string) bool) string {
	for i, argument := range p.Command {
		for _, mention := range variable.FindAllString(argument, -1) {
			if !replaced(variableName(mention), argument) && !p.isScript(i) {
				return variableName(mention)
			}
		}
	}
	return ""
}

func (p Program) isScript(argument int) bool {
	for i, word := range p.Command[:argument] {
		options := p.Command[i+1 : argument]
		if shell.MatchString(word) && shellOptions.MatchString(strings.Join(options, " ")+" ") &&
			slices.ContainsFunc(options, scriptOption.MatchString) {
			return true
		}
	}
	return false
}

// CheckCommands checks that every variable will get its value, in those commands that are not already in use. Putting
// a pass's text into an argument is no cure: the argument may be code, and a pass must not give a worker any.
// A node starts without this check, since frames must be taken whatever is wrong with a program.
func (c *Config) CheckCommands(inUse map[string]Program) (problems error) {
	for _, name := range slices.Sorted(maps.Keys(c.Programs)) {
		p, before := c.Programs[name], inUse[name].Command
		unread := p.unread(func(variable, _ string) bool { return pathVariable.MatchString(variable) })
		// The first word's path depends on where the file is.
		if unread != "" && (before == nil || !slices.Equal(before[1:], p.Command[1:])) {
			problems = errors.Join(problems, fmt.Errorf("programs.%s.command: workers replace only paths, and no "+
				`shell is seen to read $%s; name one, as in [sh, -c, 'exec PROGRAM "$%[2]s"']`, name, unread))
		}
	}
	return problems
}
