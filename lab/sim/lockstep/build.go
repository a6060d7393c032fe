// Package lockstep runs ordinary concurrent Go code in virtual time, so that a seed decides all that it does.
//
// The virtual time is that of testing/synctest. Alone, that does not replay: the
// scheduler, select and maps all draw on chance. It also stops the clock for as
// long as a goroutine waits for a mutex, and has no way to pause or kill a group
// of goroutines. So Build compiles a program against a runtime with a few edits.
// They are handed to the compiler as an overlay, and change no file of the Go installation.
package lockstep

import (
	_ "embed"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/halcyon-daq/butterfly/lab/sourcetree"
)

// An Edit replaces every Old in a file with New, for one build. Old must be there.
type Edit struct {
	// File is relative to the module's root, or to the standard library's if it begins with "std/".
	File     string
	Old, New string
}

//go:embed runtime.go.txt
var additions string

func after(file, old, added string) Edit  { return Edit{file, old, old + "\n" + added + "\n"} }
func before(file, old, added string) Edit { return Edit{file, old, added + "\n" + old} }

func hashStably(file string) Edit {
	return Edit{"std/internal/runtime/maps/" + file, "typ.Hasher(", "lockstepHash(typ, "}
}

var runtimeEdits = []Edit{
	// Simulated goroutines take turns, in an order that the seed decides.
	after("std/runtime/runtime2.go", "valgrindStackID uintptr", "process uint16"),
	after("std/runtime/proc.go", "func runqput(pp *p, gp *g, next bool) {", "if lockstepKeep(gp) { return }"),
	before("std/runtime/proc.go", "gp, inheritTime, tryWakeP := findRunnable()", "lockstepPassTurn(pp)"),
	after("std/runtime/proc.go", "newg.bubble = callergp.bubble", "newg.process = lockstepInherit(callergp)"),
	after("std/runtime/proc.go", "newg.gopc = callerpc", "newg.process = 0"),
	before("std/runtime/time.go", "	isFake bool ", "process uint16"),
	after("std/runtime/time.go", "t := new(timeTimer)", "t.process = getg().process"),
	after("std/runtime/time.go", "func (t *timer) unlockAndRun(now int64, bubble *synctestBubble) {", "lockstep.timerFor = t.process"),

	// Virtual time goes on while a goroutine waits for a mutex.
	after("std/runtime/runtime2.go", "var isIdleInSynctest = [len(waitReasonStrings)]bool{",
		"waitReasonSyncMutexLock: true, waitReasonSyncRWMutexRLock: true, waitReasonSyncRWMutexLock: true,"),
	after("std/runtime/sema.go", "func internal_sync_nanotime() int64 {", "if getg().bubble != nil { return getg().bubble.now }"),

	// All chance comes from the seed: math/rand, maps, select, timers that are due together, and crypto/rand.
	before("std/runtime/rand.go", "globalRand.state.Init(*seed)", "clear(seed[:])"),
	after("std/runtime/rand.go", "func rand() uint64 {", "if getg().process != 0 { return lockstepRand() }"),
	{"std/runtime/select.go", "cheaprandn(", "randn("},
	// A timer draws only once. Whether one that was stopped has left the heap, and so is added again, can differ between plays.
	{"std/runtime/time.go", "t.rand = cheaprand()", "if t.rand == 0 { t.rand = uint32(lockstepRand()) | 1 }"},
	{"std/crypto/internal/sysrand/rand.go", "err := read(b);", "err := runtime.LockstepRead(b);"},
	after("std/crypto/internal/sysrand/rand.go", "import (", `"runtime"`),

	// Nothing depends on an address, or on when the collector runs.
	hashStably("map.go"), hashStably("table.go"), hashStably("runtime.go"),
	hashStably("runtime_fast32.go"), hashStably("runtime_fast64.go"),
	after("std/internal/runtime/maps/runtime.go", "func fatal(s string)",
		"//go:linkname lockstepHash\n//go:noescape\nfunc lockstepHash(*abi.MapType, unsafe.Pointer, uintptr) uintptr"),
	{"std/runtime/mheap.go", "case _KindSpecialBubble:", "case _KindSpecialBubble, _KindSpecialName:"},
	{"std/runtime/mgc.go", "if poolcleanup != nil {", "if false {"},
	// Go counts as runnable only its own goroutines, such as the collector's, and package sched would wait for those.
	{"std/runtime/metrics.go", "out.scalar = in.schedStats.gRunnable", "out.scalar = 0"},
	// A weak pointer keeps its object. TLS would parse a collected certificate again, and that draws random numbers.
	after("std/weak/pointer.go", "ptr = abi.Escape(ptr)", "kept = append(kept, unsafe.Pointer(ptr))"),
	before("std/weak/pointer.go", "// Make creates", "var kept []unsafe.Pointer"),

	// The heap has huge pages, and stacks begin at the usual size. This only saves time: see journal/ci-time.md.
	before("std/runtime/mem_linux.go", "// Disable huge pages if the GODEBUG", "madvise(v, n, _MADV_HUGEPAGE)"),
	{"std/runtime/proc.go", "newg = malg(stackMin)", "newg = malg(int32(startingStackSize))"},
}

// building has one build run at a time. Go's cache shares only finished work, so builds that ran together would each
// compile what they have in common.
var building sync.Mutex

// Build compiles a main package of this module to dir/NAME, with the runtime's edits and the given ones.
func Build(pkg, dir string, edits ...Edit) (binary string, err error) {
	if err := sourcetree.Depend(); err != nil {
		return "", err
	}
	env, err := goCommand("env", "GOROOT", "GOMOD")
	if err != nil {
		return "", err
	}
	goroot, gomod, _ := strings.Cut(strings.TrimSpace(env), "\n")
	texts := map[string]string{filepath.Join(goroot, "src/runtime/lockstep.go"): additions}
	for _, e := range slices.Concat(runtimeEdits, edits) {
		path := filepath.Join(filepath.Dir(gomod), e.File)
		if name, ok := strings.CutPrefix(e.File, "std/"); ok {
			path = filepath.Join(goroot, "src", name)
		}
		if texts[path] == "" {
			text, err := os.ReadFile(path)
			if err != nil {
				return "", err
			}
			texts[path] = string(text)
		}
		if !strings.Contains(texts[path], e.Old) {
			return "", fmt.Errorf("the simulation edits %q in %s, which no longer has that text: bring the edit up to date", e.Old, path)
		}
		texts[path] = strings.ReplaceAll(texts[path], e.Old, e.New)
	}
	overlay, err := writeOverlay(dir, texts)
	if err != nil {
		return "", err
	}
	binary = filepath.Join(dir, filepath.Base(pkg))
	building.Lock()
	defer building.Unlock()
	_, err = goCommand("build", "-overlay", overlay, "-tags", "lockstep", "-ldflags", "-w", "-buildvcs=false", "-o", binary, pkg)
	return binary, err
}

// writeOverlay writes the files that stand in for others, and the list of them that `go build` takes.
func writeOverlay(dir string, texts map[string]string) (path string, err error) {
	replace := map[string]string{}
	for original, text := range texts {
		replace[original] = filepath.Join(dir, fmt.Sprint(len(replace), "-", filepath.Base(original)))
		if err := os.WriteFile(replace[original], []byte(text), 0o644); err != nil {
			return "", err
		}
	}
	list, err := json.Marshal(map[string]any{"Replace": replace})
	if err != nil {
		return "", err
	}
	path = filepath.Join(dir, "overlay.json")
	return path, os.WriteFile(path, list, 0o644)
}

func goCommand(args ...string) (string, error) {
	var complaints strings.Builder
	cmd := exec.Command("go", args...)
	cmd.Env, cmd.Stderr = append(os.Environ(), "CGO_ENABLED=0"), &complaints
	out, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("go %s: %w\n%s", args[0], err, &complaints)
	}
	return string(out), nil
}
