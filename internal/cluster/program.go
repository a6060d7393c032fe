package cluster

import (
	"errors"
	"fmt"
	"maps"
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

var programID = regexp.MustCompile(`^[0-9a-f]{16}$`)

var variable = regexp.MustCompile(`\$BUTTERFLY_\w+|\$\{BUTTERFLY_\w+\}`)

func variableName(mention string) string { return strings.Trim(mention, "${}") }

// Mentions reports whether one of the program's arguments has the variable in it.
func (p Program) Mentions(name string) bool {
	return slices.ContainsFunc(p.Command, func(argument string) bool {
		return slices.ContainsFunc(variable.FindAllString(argument, -1), func(mention string) bool { return variableName(mention) == name })
	})
}

// Expand is the command with paths in place of the variables that have some. A variable that is a whole
// argument becomes one argument for each path. Other variables are left for a shell, which can quote them.
func (p Program) Expand(paths map[string][]string) (command []string) {
	for _, argument := range p.Command {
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
