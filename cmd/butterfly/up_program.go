package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/base/strictyaml"
	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/worker"
	"github.com/halcyon-daq/butterfly/internal/worker/workdir"
)

// pathInArgument matches what may be a path within an argument, as in --table=gains or in a line for a shell.
var pathInArgument = regexp.MustCompile("[^\\s=,:;&|<>()'\"`]+")

// declareCommand makes a program of a command that was typed in a directory. It declares the files that it names.
func declareCommand(here string, command []string) (cluster.Program, error) {
	path, err := exec.LookPath(command[0])
	if err != nil {
		return cluster.Program{}, err
	}
	if !filepath.IsAbs(path) { // a worker that is started again elsewhere must run the same program
		path = filepath.Join(here, path)
	}
	p := cluster.Program{Command: append([]string{path}, command[1:]...)}
	for _, name := range namedPaths(here, p.Command) {
		below := func(dir string) bool { return strings.HasPrefix(name, dir+"/") }
		if slices.ContainsFunc(slices.Concat(p.Copy, p.Link), below) {
			continue
		}
		// A copy counts towards the build, and is private if the program writes to it. A copied script cannot reach
		// the files beside the real one, so a module that is not declared is an error and never goes unnoticed.
		p.Dir = here
		if isSmall(filepath.Join(here, name)) {
			p.Copy = append(p.Copy, name)
		} else {
			p.Link = append(p.Link, name)
		}
	}
	// A link may lead to code, and a worker then asks for a `build`. A directory is too large to be part of that.
	isDir := func(name string) bool {
		info, err := os.Stat(filepath.Join(here, name))
		return err == nil && info.IsDir()
	}
	isCode := func(name string) bool { return worker.IsCode(filepath.Join(here, name)) }
	if slices.ContainsFunc(p.Link, isDir) || slices.ContainsFunc(p.Link, isCode) {
		p.Build = slices.Concat([]string{path}, p.Copy, slices.DeleteFunc(slices.Clone(p.Link), isDir))
	}
	return p, nil
}

// namedPaths lists, in order, those below a directory that exist and that a command's arguments name.
// It gives a path above the directory its absolute form, in the command itself.
func namedPaths(here string, command []string) (names []string) {
	exists := func(name string) bool {
		_, err := os.Stat(filepath.Join(here, name))
		return err == nil
	}
	absolute := func(word string) string {
		if strings.HasPrefix(word, "../") && exists(word) {
			return filepath.Join(here, word)
		}
		return word
	}
	for i := 1; i < len(command); i++ {
		command[i] = pathInArgument.ReplaceAllStringFunc(absolute(command[i]), absolute)
		words := append(pathInArgument.FindAllString(command[i], -1), command[i])
		if command[i-1] == "-m" { // Python's name for a package or a file
			module, _, _ := strings.Cut(command[i], ".")
			words = append(words, module, module+".py")
		}
		for _, word := range words {
			if !exists(word) {
				word = strings.TrimRight(word, "+") // ROOT's way to have a macro compiled
			}
			if name := filepath.Clean(word); name != "." && filepath.IsLocal(name) && exists(name) {
				names = append(names, name)
			}
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(append(names, importedBy(here, names)...))))
}

// importedBy lists the modules and the packages that some Python scripts import from their own directories.
func importedBy(here string, scripts []string) (names []string) {
	for _, script := range scripts {
		for _, file := range workdir.ModulesBeside(filepath.Join(here, script)) {
			top, _, _ := strings.Cut(file, "/")
			names = append(names, filepath.Join(filepath.Dir(script), top))
		}
	}
	return names
}

// keepDeclaration gives the program that the cluster in dir already has, if that runs the same command in the same
// place. An admin may have added files and limits, and a service file's `up` line must not take those away.
func keepDeclaration(dir string, typed cluster.Program) cluster.Program {
	config, err := cluster.Load(local.ConfigPath(dir))
	if err != nil || isSystemTool(typed) {
		return typed // the cluster is new, or Prepare says what is wrong
	}
	kept := config.Programs[frame.Prompt]
	switch {
	case !slices.Equal(kept.Command, typed.Command) || typed.Dir != "" && typed.Dir != kept.Dir:
		return typed
	case typed.Dir == "" || kept.Copy == nil && kept.Link == nil:
		return kept
	}
	return withFilesOf(kept, typed)
}

// withFilesOf adds to a program the files that its command has come to name or import, and drops deleted modules.
func withFilesOf(kept, typed cluster.Program) cluster.Program {
	had := slices.Concat(kept.Copy, kept.Link)
	has := func(name string) bool {
		return slices.ContainsFunc(had, func(path string) bool {
			return path == "." || strings.HasPrefix(name+"/", filepath.Clean(path)+"/")
		})
	}
	isDeletedModule := func(name string) bool {
		_, err := os.Stat(filepath.Join(kept.Dir, name))
		return filepath.IsLocal(name) && strings.HasSuffix(name, ".py") && errors.Is(err, os.ErrNotExist)
	}
	copies := slices.DeleteFunc(slices.Clone(typed.Copy), has)
	links := slices.DeleteFunc(slices.Clone(typed.Link), has)
	if kept.Build != nil { // with no list, a build covers the new files anyway, or the worker asks for one
		isNoCode := func(name string) bool { return !worker.IsCode(filepath.Join(kept.Dir, name)) }
		added := slices.Concat(copies, slices.DeleteFunc(slices.Clone(links), isNoCode))
		kept.Build = slices.DeleteFunc(append(kept.Build, added...), isDeletedModule)
	}
	kept.Copy = slices.DeleteFunc(append(kept.Copy, copies...), isDeletedModule)
	kept.Link = append(kept.Link, links...)
	return kept
}

// isSystemTool reports whether a program is a tool such as cksum with no arguments, which reads no file of its dir.
func isSystemTool(p cluster.Program) bool {
	return len(p.Command) == 1 && slices.Contains([]string{"/bin", "/usr/bin"}, filepath.Dir(p.Command[0]))
}

// isSmall reports whether a file or a directory is one that a worker would copy unasked.
func isSmall(path string) bool {
	nothing := func() func(string) bool { return func(string) bool { return false } }
	_, err := (&workdir.Source{Dir: path, Hidden: nothing}).List()
	return err == nil
}

// systemTool is the program of a cluster that an earlier `up` has written, if that is a system tool.
// That can be declared anew unasked.
func systemTool(dir string) []string {
	config, err := cluster.Load(local.ConfigPath(dir))
	if err != nil {
		return nil // Prepare says why
	}
	p := config.Programs[frame.Prompt]
	plain := reflect.DeepEqual(p, cluster.Program{Command: p.Command, Dir: p.Dir, Unconfined: p.Unconfined})
	if plain && p.Dir != "" && isSystemTool(p) {
		return p.Command
	}
	return nil
}

// releasePrompt puts the prompt program in the map, if this `up` has declared it. A program that an earlier release has
// run stays held unless it is a system tool, since it may read optional files that it would now miss in silence.
func releasePrompt(ctx context.Context, c *local.Cluster, declared bool, out io.Writer) error {
	api, err := client.New(c.Info().Connection, "")
	if err != nil {
		return err
	}
	defer api.Close()
	current, err := api.ClusterMap(ctx)
	if err != nil && !errors.Is(err, client.ErrBehind) {
		return err
	}
	mapped, err := c.Config.ParseBeside(current.File)
	if err != nil {
		return err
	}
	held, same := current.Held, mapped.Settings().SameProgram(c.Config.Settings(), frame.Prompt)
	applies := !same
	if slices.Contains(held, frame.Prompt) {
		applies = isSystemTool(c.Config.Programs[frame.Prompt])
	}
	if declared && applies {
		held = slices.DeleteFunc(held, func(name string) bool { return name == frame.Prompt })
		if err := applyPrompt(ctx, &session{client: api, notes: io.Discard}, c, current.File, held); err != nil {
			return fmt.Errorf("releasing the program: %w", err)
		}
	}
	if len(held) > 0 {
		fmt.Fprintf(out, "An earlier release has run %s, with files that were not declared. Frames are saved, but not "+
			"processed. List all the files that each reads, as in `dir: DIR` and `copy: [FILE, ...]`, and then run: "+
			"butterfly cluster apply %s --connect %s\n",
			strings.Join(held, ", "), c.ConfigPath(), c.InfoPath())
	}
	return nil
}

// applyPrompt changes nothing else in the map, which may be newer than the cluster's file.
func applyPrompt(ctx context.Context, s *session, c *local.Cluster, mapFile []byte, held []string) error {
	file := cluster.Defaults() // only decoded, to keep relative paths relative
	if err := strictyaml.Decode(c.ConfigPath(), mapFile, file).Err(); err != nil {
		return err
	}
	if file.Programs == nil {
		file.Programs = map[string]cluster.Program{}
	}
	file.Programs[frame.Prompt] = c.Config.Programs[frame.Prompt]
	config, err := c.Config.ParseBeside(file.Text())
	if err != nil {
		return err
	}
	req, err := signedRequest(ctx, s, config)
	if err != nil {
		return err
	}
	req.Hold, req.DryRun = held, true
	plan, err := s.client.Apply(ctx, req)
	if err == nil {
		req.DryRun, req.Replaces = false, &plan.Epoch
		_, err = s.client.Apply(ctx, req)
	}
	return err
}
