// Package launcher is the first that a program's process runs: it shuts itself in, and then becomes the program.
//
// It runs as this package is initialised. Go does that on the main thread, to which the restrictions apply, and so
// every binary that has a worker in it is also its launcher.
//
// Go initialises a package as soon as its imports allow. With fmt, strings, path/filepath or x/sys among them, some
// 140 other packages would go first, at each start of a program. So it does without: journal/the-workers-cost.md.
package launcher

import (
	"slices"
	"strconv"
)

const (
	// Name is a launcher's first argument.
	Name = "butterfly-sandbox"
	// CannotRun is its status if it fails, with which a shell says the same.
	CannotRun = 126
	// Thrift is put last in its environment, since Go starts sooner so. The program does not get it.
	Thrift = "GOMAXPROCS=1"
)

// A Plan is what a launcher is to do. sandbox.Task explains most of it.
type Plan struct {
	Namespaces, Landlock bool
	Thrifty              bool // it was given Thrift
	Scratch              string
	WorkIn               string // with Namespaces, its working directory, which root may reach only once it is mapped
	Own, Hidden          []string
	ReadOnly             []string
	Tag                  int
	Watcher              int // a descriptor, or 0
	Complaints           int // likewise
	Mapped               int // with Namespaces, the descriptor that gives a byte once its IDs are mapped
	Seccomp              int // the number of that system call
	// Command is a path, and then all the arguments. With an empty path, the launcher stops once it has shut itself in.
	Command []string
}

func (p *Plan) fields() ([]*bool, []*int, []*string, []*[]string) {
	return []*bool{&p.Namespaces, &p.Landlock, &p.Thrifty},
		[]*int{&p.Tag, &p.Watcher, &p.Complaints, &p.Mapped, &p.Seccomp},
		[]*string{&p.Scratch, &p.WorkIn}, []*[]string{&p.Own, &p.Hidden, &p.ReadOnly, &p.Command}
}

// Arguments are those of a launcher that carries the plan out.
func (p *Plan) Arguments() []string {
	args := []string{Name}
	flags, numbers, texts, lists := p.fields()
	for _, flag := range flags {
		args = append(args, strconv.FormatBool(*flag))
	}
	for _, number := range numbers {
		args = append(args, strconv.Itoa(*number))
	}
	for _, text := range texts {
		args = append(args, *text)
	}
	for _, list := range lists {
		args = slices.Concat(args, []string{strconv.Itoa(len(*list))}, *list)
	}
	return args
}

// Parse undoes Arguments.
func Parse(args []string) (p Plan) {
	next := func() string { args = args[1:]; return args[0] }
	flags, numbers, texts, lists := p.fields()
	for _, flag := range flags {
		*flag = next() == "true"
	}
	for _, number := range numbers {
		*number, _ = strconv.Atoi(next())
	}
	for _, text := range texts {
		*text = next()
	}
	for _, list := range lists {
		for length, _ := strconv.Atoi(next()); length > 0; length-- {
			*list = append(*list, next())
		}
	}
	return p
}

// Within reports whether a clean path is dir, or lies below it.
func Within(dir, path string) bool {
	return path == dir || dir == "/" || len(path) > len(dir) && path[:len(dir)+1] == dir+"/"
}
