package worker

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/worker/handover"
	"github.com/halcyon-daq/butterfly/internal/worker/workdir"
)

// stampTick outlasts one tick of the clock from which Linux takes a file's times.
// Two writes within one tick can leave the same stamp, so a file is read only after it.
const stampTick = 20 * time.Millisecond

var (
	interpreter = regexp.MustCompile(`^((ba|da|z|k|c|tc)?sh|python|pypy|perl|ruby|node|julia|lua|Rscript|root|java|awk)[0-9.]*$`)
	codeSuffix  = regexp.MustCompile(`\.(sh|py|pl|rb|js|jl|lua|R|C|cxx|jar|sif)$`)
	// takesValue matches the options of shells and interpreters whose value may come before the script, as in: bash -euo pipefail steps
	takesValue = regexp.MustCompile(`^([-+][a-z]*[oO]|-[IWX])$`)
	// longOption matches an option whose value may be the next argument, as in: --format root
	longOption = regexp.MustCompile(`^--[^=]+$`)
	// shellWord matches a word of a shell's line, the end of a command, the >( before one, or the sign before a file that is written.
	shellWord = regexp.MustCompile(">\\(|[;&|\n>]|[^;&|\n> \t<()'\"`]+")
	// beforeCommand matches the words of a line after which a command begins.
	beforeCommand = regexp.MustCompile(`^([;&|\n]|>\(|exec|)$`)
	// plainWord matches the interpreters whose names are also those of formats, directories and machines.
	plainWord = regexp.MustCompile(`(^|/)(root|node)[0-9.]*$`)
	// aroundName matches what may surround a file's name in a word, as in --script=reco.py and ROOT's reco.C+
	aroundName = regexp.MustCompile(`^[^=]*=|\+\+?[gO]?$`)

	errChanging = errors.New("its files are being changed")
)

// A build is a program's files as they were at one time. docs/programs.md says which files count.
type build struct {
	// id is a checksum of the files and the arguments. It is the same on every worker that has them.
	id     string
	stamps []stamp
	habits
}

// A stamp changes whenever its file is written or replaced, and is far cheaper to read than the file.
type stamp struct {
	path     string
	inode    uint64
	size     int64
	modified unix.Timespec
	changed  unix.Timespec // unlike modified, no tool can set it back
}

func stampOf(path string) (stamp, error) {
	var info unix.Stat_t
	if err := unix.Stat(path, &info); err != nil {
		return stamp{}, fmt.Errorf("%s: %w", path, err)
	}
	return stamp{path, info.Ino, info.Size, info.Mtim, info.Ctim}, nil
}

// An installation is one program on this machine.
type installation struct {
	name          string
	spec          cluster.Program
	source        *workdir.Source
	frames        handover.Pool
	hadSmallFrame atomic.Bool // its last
	doubts        []string
	// refusal, if set, says why this machine may not run the program.
	refusal error
	// simulated says that a function stands in for the program, so there are no files.
	simulated bool
	reading   sync.Mutex
	// last is replaced whenever a stamp changes, even if the ID does not. So two looks
	// that give the same pointer show that nothing changed between them.
	last atomic.Pointer[build]
	asOf atomic.Pointer[time.Time] // last is no older
}

// lookSince returns the build that was installed at some time after a moment, or now if that is zero.
func (in *installation) lookSince(moment time.Time) (*build, error) {
	if asOf := in.asOf.Load(); asOf != nil && !moment.IsZero() && asOf.After(moment) {
		return in.last.Load(), nil
	}
	began := time.Now()
	b, err := in.look()
	if err == nil {
		in.asOf.Store(&began)
	}
	return b, err
}

// look returns the build that is installed now.
func (in *installation) look() (*build, error) {
	if in.refusal != nil {
		return nil, in.refusal
	}
	if in.simulated {
		in.last.CompareAndSwap(nil, &build{id: "simulated"})
		return in.last.Load(), nil
	}
	stamps, arguments, err := stampFiles(in.spec)
	if err != nil {
		return nil, err
	}
	in.reading.Lock()
	defer in.reading.Unlock()
	if last := in.last.Load(); last != nil && slices.Equal(last.stamps, stamps) {
		return last, nil
	}

	time.Sleep(stampTick)
	id, err := checksum(stamps, arguments)
	if err != nil {
		return nil, err
	}
	if after, _, _ := stampFiles(in.spec); !slices.Equal(after, stamps) {
		return nil, errChanging
	}
	in.last.Store(&build{id: id, stamps: stamps})
	return in.last.Load(), nil
}

// blame ends a message by naming a file that has changed since the build was read. It may be a log, taken for a script.
func (b *build) blame() string {
	for _, was := range b.stamps {
		if now, _ := stampOf(was.path); now != was {
			return fmt.Sprintf("; if %s is no part of the program, list only its own files in `build`", was.path)
		}
	}
	return ""
}

// stampFiles finds the files of a program's build, and the arguments that belong to it.
func stampFiles(spec cluster.Program) (stamps []stamp, arguments []string, err error) {
	command := spec.Command[0]
	if strings.ContainsRune(command, '/') {
		command = within(spec.Dir, command)
	}
	if command, err = exec.LookPath(command); err != nil {
		return nil, nil, err
	}
	files, arguments, err := listed(spec)
	if err != nil {
		return nil, nil, err
	}
	if len(spec.Build) == 0 {
		files, arguments = codeIn(spec)
		// An interpreter belongs to the machine, like the C library, and may differ between sites.
		if !isInterpreter(spec.Command[0]) {
			files = append(files, command)
		}
	}
	for _, path := range files {
		s, err := stampOf(within(spec.Dir, path))
		if err != nil {
			return nil, nil, err
		}
		stamps = append(stamps, s)
	}
	return stamps, arguments, nil
}

// listed gives the files that a program's Build names, and the text that goes with them: digests, and the names of the files in directories.
func listed(spec cluster.Program) (files, text []string, err error) {
	for _, entry := range spec.Build {
		dir := within(spec.Dir, entry)
		if strings.HasPrefix(entry, "sha256:") {
			text = append(text, entry)
			continue
		}
		if info, err := os.Stat(dir); err != nil || !info.IsDir() {
			files = append(files, entry)
			continue
		}
		root := filepath.Clean(dir) + "/" // with the slash, dir itself may be a symbolic link
		err := filepath.WalkDir(root, func(path string, d fs.DirEntry, err error) error {
			if err != nil {
				return err
			}
			// These differ between machines that have the same code. In a submodule or worktree, .git is a file.
			if d.Name() == "__pycache__" || d.Name() == ".git" {
				if d.IsDir() {
					return fs.SkipDir
				}
			} else if info, err := os.Stat(path); err == nil && info.Mode().IsRegular() {
				name := strings.TrimPrefix(path, root)
				files, text = append(files, filepath.Join(entry, name)), append(text, name)
			}
			return nil
		})
		if err != nil {
			return nil, nil, err
		}
	}
	return files, text, nil
}

// codeIn sorts a program's arguments into files of code and the rest. A file that does
// not look like code may be a log or a lock, which the program itself keeps changing.
func codeIn(spec cluster.Program) (files, rest []string) {
	interpreted := isInterpreter(spec.Command[0])
	for i, argument := range spec.Command[1:] {
		found := isCode(within(spec.Dir, argument), interpreted)
		if found {
			files = append(files, argument)
		} else {
			files, rest = append(files, codeInLine(spec.Dir, argument)...), append(rest, argument)
		}
		isFormat := argument == "root" && longOption.MatchString(spec.Command[i])
		interpreted = !isFormat && awaitsScript(interpreted && !found, spec.Command[i], argument)
	}
	return files, rest
}

// codeInLine finds the files of code in what may be a shell's command line, as in: sh -c '. setup.sh; ./reconstruct'
func codeInLine(dir, line string) (files []string) {
	interpreted, previous := false, ""
	for _, word := range shellWord.FindAllString(line, -1) {
		for _, name := range []string{word, aroundName.ReplaceAllString(word, "")} {
			if previous != ">" && isCode(within(dir, name), interpreted && name == word) {
				files, interpreted = append(files, name), false
				break
			}
		}
		isValue := plainWord.MatchString(word) && !beforeCommand.MatchString(previous)
		interpreted, previous = !isValue && awaitsScript(interpreted, previous, word), word
	}
	return files
}

// awaitsScript reports whether an interpreter has yet to be given its script after a word, given whether that was so before it.
func awaitsScript(before bool, previous, word string) bool {
	return isInterpreter(word) || before && (strings.IndexAny(word, "-+") == 0 || takesValue.MatchString(previous))
}

func isInterpreter(command string) bool { return interpreter.MatchString(filepath.Base(command)) }

// isCode reports whether a file is one that an interpreter was given, is executable, or is named like a script.
func isCode(path string, interpreted bool) bool {
	info, err := os.Stat(path)
	if err != nil || !info.Mode().IsRegular() || isInterpreter(path) {
		return false
	}
	return interpreted || info.Mode()&0o111 != 0 || codeSuffix.MatchString(path)
}

// within finds a file as a program does that runs in dir.
func within(dir, path string) string {
	if filepath.IsAbs(path) || dir == "" {
		return path
	}
	return filepath.Join(dir, path)
}

// checksum leaves the files' paths out, so that each site may install a build where it likes.
func checksum(files []stamp, arguments []string) (string, error) {
	all := xxh3.New()
	fmt.Fprintf(all, "%q", arguments)
	for _, file := range files {
		f, err := os.Open(file.path)
		if err != nil {
			return "", err
		}
		fmt.Fprintf(all, " %d ", file.size)
		_, err = io.Copy(all, f)
		if err = errors.Join(err, f.Close()); err != nil {
			return "", err
		}
	}
	return fmt.Sprintf("%016x", all.Sum64()), nil
}
