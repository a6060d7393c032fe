package workdir

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

var (
	// importing matches a statement or a call that imports modules, and gives their names with any aliases.
	importing = regexp.MustCompile(
		`(?m)(?:^|[:;])\s*(?:from +(\w+)[\w.]* +import|import +([\w., ]+))|(?:import_module|__import__)\(.(\w+)`)
	pythonShebang = regexp.MustCompile(`^#!.*python`)
)

// IsPython reports whether a file is a Python script, by its name or its first line.
func IsPython(path string) bool {
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() {
		return false
	}
	start := make([]byte, 128)
	if file, err := os.Open(path); err == nil {
		_, _ = file.Read(start) // an empty file has no first line
		file.Close()
	}
	return strings.HasSuffix(path, ".py") || pythonShebang.Match(start)
}

// ModulesBeside lists the files that Python would import from a script's own directory, relative to that directory.
// It follows the imports of those modules too. It misses a module whose name the program computes.
func ModulesBeside(script string) (files []string) {
	dir, seen := filepath.Dir(script), map[string]bool{}
	for queue := []string{filepath.Base(script)}; len(queue) > 0; queue = queue[1:] {
		for _, name := range importsOf(filepath.Join(dir, queue[0])) {
			if !seen[name] {
				found := filesOfModule(os.DirFS(dir), name)
				seen[name], files, queue = true, append(files, found...), append(queue, found...)
			}
		}
	}
	return slices.Sorted(slices.Values(files))
}

// importsOf gives the top-level name of each module that a file imports.
func importsOf(path string) (names []string) {
	if !IsPython(path) {
		return nil
	}
	text, _ := os.ReadFile(path) // Python reports a file that cannot be read
	joined := strings.ReplaceAll(string(text), "\\\n", " ")
	for _, match := range importing.FindAllStringSubmatch(joined, -1) {
		for item := range strings.SplitSeq(strings.Join(match[1:], ""), ",") {
			if words := strings.Fields(strings.ReplaceAll(item, ".", " ")); len(words) > 0 {
				names = append(names, words[0])
			}
		}
	}
	return names
}

// filesOfModule lists a module's source or library, or those of a whole package.
func filesOfModule(dir fs.FS, name string) (files []string) {
	for _, ending := range []string{".py", ".so", ".*.so"} {
		found, _ := fs.Glob(dir, name+ending) // the pattern is sound
		files = append(files, found...)
	}
	_ = fs.WalkDir(dir, name, func(path string, _ fs.DirEntry, _ error) error { // mostly there is no such directory
		if strings.HasSuffix(path, ".py") || strings.HasSuffix(path, ".so") {
			files = append(files, path)
		}
		return nil
	})
	return files
}
