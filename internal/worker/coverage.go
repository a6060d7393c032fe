package worker

import (
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/worker/workdir"
)

// A build covers what the program's `build` lists. With no list, it covers the command and all that is copied into the
// working directory, and also each file of code that is linked or that the command names. See docs/programs.md.

var (
	// interpreter matches the commands that belong to the machine, like the C library, and may differ between sites.
	interpreter = regexp.MustCompile(
		`^((ba|da|z|k|c|tc)?sh|python|pypy|perl|ruby|node|julia|lua|Rscript|root|java|awk)[0-9.]*$`,
	)
	// inlineCode matches the options that give an interpreter its code in place of a script.
	inlineCode = regexp.MustCompile(`^-[a-zA-Z]*[cm]$`)
	codeSuffix = regexp.MustCompile(`\.(sh|py|pl|rb|js|jl|lua|R|C|cxx|jar|sif|so)$`)
	// word matches what may be a path within an argument. It leaves out the plus signs of ROOT's reco.C+
	word = regexp.MustCompile("[^;&|<>()='\"`\\s]*[^;&|<>()='\"`\\s+]")
)

// A coverage is the files and the text of which a build's ID is the checksum.
type coverage struct {
	stamps      []stamp
	text        []string
	hasBytecode bool
	// inPlace is the files of code that the command names by their real paths, and so not by a copy or a link.
	inPlace []string
}

// coverage fails if the program is not installed.
func (in *installation) coverage() (*coverage, error) {
	spec, c := in.spec, &coverage{}
	command := spec.Command[0]
	if strings.ContainsRune(command, '/') {
		command = within(spec.Dir, command)
	}
	command, err := exec.LookPath(command)
	if err != nil {
		return nil, err
	}
	if len(spec.Build) > 0 {
		return c, c.addListed(spec)
	}
	files := c.addArguments(spec)
	if !isInterpreter(spec.Command[0]) {
		files = append(files, command)
	}
	c.inPlace = slices.DeleteFunc(slices.Clone(files), func(path string) bool {
		return path != command && !strings.Contains(strings.Join(spec.Command, " "), path)
	})
	if modules := in.modules.Load(); modules != nil {
		files = append(files, slices.DeleteFunc(slices.Clone(*modules), func(m string) bool { return !isFile(m) })...)
	}
	for _, name := range spec.Link {
		if path := within(spec.Dir, name); IsCode(path) {
			files, c.text = append(files, path), append(c.text, filepath.Clean(name))
		}
	}
	if listing, err := in.source.List(); err == nil { // if it fails, each task is handed back with the reason
		for name, path := range listing.Copied {
			if parts := strings.Split(name, "/"); !slices.ContainsFunc(parts, differsByMachine) {
				files, c.text = append(files, path), append(c.text, name)
			}
		}
	}
	return c, c.addFiles(files...)
}

// importedInPlace lists the modules that Python finds beside the scripts that the command names by their real paths.
func (c *coverage) importedInPlace() (modules []string) {
	for _, path := range c.inPlace {
		script, _ := filepath.EvalSymlinks(path) // if it has gone, the next look fails
		for _, name := range workdir.ModulesBeside(script) {
			modules = append(modules, filepath.Join(filepath.Dir(script), name))
		}
	}
	return modules
}

func (c *coverage) addFiles(paths ...string) error {
	for _, path := range paths {
		s, err := stampOf(path)
		if err != nil {
			return err
		}
		c.stamps = append(c.stamps, s)
		c.hasBytecode = c.hasBytecode || hasBytecode(path)
	}
	return nil
}

// differsByMachine reports whether an entry of a directory differs between machines that have the same code.
func differsByMachine(name string) bool { return name == "__pycache__" || name == ".git" }

// addListed adds the entries of a program's `build`.
func (c *coverage) addListed(spec cluster.Program) (err error) {
	for i := 0; i < len(spec.Build) && err == nil; i++ {
		entry := spec.Build[i]
		path := within(spec.Dir, entry)
		if info, _ := os.Stat(path); isDigest(entry) {
			c.text = append(c.text, entry)
		} else if info != nil && info.IsDir() {
			err = c.addDir(path, "", []os.FileInfo{info})
		} else {
			err = c.addFiles(path)
		}
	}
	return err
}

// addDir adds the names and the files below a directory. It follows symbolic links, unless they lead back to one of
// the directories that it is within.
func (c *coverage) addDir(root, dir string, outer []os.FileInfo) error {
	entries, err := os.ReadDir(filepath.Join(root, dir))
	for i := 0; i < len(entries) && err == nil; i++ {
		name := filepath.Join(dir, entries[i].Name())
		info, broken := os.Stat(filepath.Join(root, name))
		isSame := func(other os.FileInfo) bool { return os.SameFile(other, info) }
		switch {
		case broken != nil || differsByMachine(entries[i].Name()):
		case info.Mode().IsRegular():
			c.text, err = append(c.text, name), c.addFiles(filepath.Join(root, name))
		case info.IsDir() && !slices.ContainsFunc(outer, isSame):
			err = c.addDir(root, name, append(outer, info))
		}
	}
	return err
}

// addArguments adds the text of the command's arguments, and returns the files of code that they name.
// An argument that is only such a file's path is left out, so that each site may install that where it likes.
func (c *coverage) addArguments(spec cluster.Program) (files []string) {
	awaitsScript := isInterpreter(spec.Command[0])
	for _, argument := range spec.Command[1:] {
		awaitsScript = awaitsScript && !inlineCode.MatchString(argument)
		if path := named(spec, argument); IsCode(path) || awaitsScript && isFile(path) {
			files, awaitsScript = append(files, path), false
			continue
		}
		c.text = append(c.text, argument)
		for _, name := range word.FindAllString(argument, -1) {
			if path := named(spec, name); IsCode(path) {
				files = append(files, path)
			}
		}
	}
	return files
}

// named is the real path of what a process would find by a name, or empty. With no dir, it finds only absolute paths.
func named(spec cluster.Program, name string) string {
	if spec.Dir == "" && !filepath.IsAbs(name) {
		return ""
	}
	return within(spec.Dir, name)
}

func isInterpreter(command string) bool { return interpreter.MatchString(filepath.Base(command)) }

func isDigest(entry string) bool { return strings.HasPrefix(entry, "sha256:") }

func isFile(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.Mode().IsRegular()
}

// IsCode reports whether a file is executable, or is named like a script or a library.
func IsCode(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.Mode().IsRegular() && !isInterpreter(path) &&
		(info.Mode()&0o111 != 0 || codeSuffix.MatchString(path))
}

// within finds a file as a program does that runs in dir.
func within(dir, path string) string {
	if filepath.IsAbs(path) || dir == "" {
		return path
	}
	return filepath.Join(dir, path)
}

// checkDigests refuses a digest in `build` by which the command does not run its image. Nothing would tie the two
// together.
func checkDigests(spec cluster.Program) error {
	for _, entry := range spec.Build {
		if isDigest(entry) && !strings.Contains(strings.Join(spec.Command, " "), entry) {
			return fmt.Errorf("its `build` lists %s, which its command does not name: "+
				"run the image as IMAGE@%[1]s, or list the image's file in `build`", entry)
		}
	}
	return nil
}

// maxLinkedEntries bounds the search for code in one linked directory, which may be a whole software stack.
const maxLinkedEntries = 10_000

// checkLinks refuses a program that reaches code through a link, unless its build covers that code or it has a `build`
// list. A linked file of code leads to its whole directory, where Python and the loader look for modules and libraries.
func (c *coverage) checkLinks(spec cluster.Program) error {
	if len(spec.Build) > 0 {
		return nil
	}
	for _, link := range spec.Link {
		root, _ := filepath.EvalSymlinks(within(spec.Dir, link)) // each task says so if it is missing
		if IsCode(root) {
			root = filepath.Dir(root)
		}
		if path := c.uncoveredCode(root); path != "" {
			return fmt.Errorf("its link %s leads to a directory with code, such as %s: list all of its own code, "+
				"as in `build: [%s]`, or move the link to `copy`",
				link, path, strings.Join(append(slices.Clone(spec.Copy), link), ", "))
		}
	}
	return nil
}

// uncoveredCode finds a file of code below a directory that the build does not cover, or is empty.
func (c *coverage) uncoveredCode(root string) (found string) {
	seen := 0
	_ = filepath.WalkDir(root, func(path string, _ fs.DirEntry, _ error) error { // the function returns no error
		if IsCode(path) && !c.covers(path) {
			found = path
		}
		if seen++; found != "" || seen > maxLinkedEntries {
			return fs.SkipAll
		}
		return nil
	})
	return found
}

func (c *coverage) covers(path string) bool {
	file, _ := stampOf(path)
	return slices.ContainsFunc(c.stamps, func(s stamp) bool { file.path = s.path; return s == file })
}
