package cluster

import (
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
