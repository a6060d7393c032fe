package sim

import (
	"bytes"
	"encoding/json"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"

	"github.com/halcyon-daq/butterfly/lab/sim/lockstep"
)

// plaintext keeps TLS's handshakes, and so who may do what, but sends the rest as it
// is. The network can then tell a frame's bytes from others, and deliver part of a write.
var plaintext = []lockstep.Edit{
	{File: "std/crypto/tls/conn.go", Old: "c.writeRecordLocked(recordTypeApplicationData, b)", New: "c.conn.Write(b)"},
	{File: "std/crypto/tls/conn.go", Old: "for c.input.Len() == 0 {", New: `if c.rawInput.Len() > 0 { return c.rawInput.Read(b) }
		if c.input.Len() == 0 { return c.conn.Read(b) }
		for c.input.Len() == 0 {`},
	{File: "std/crypto/tls/conn.go", Old: "c.closeNotifyErr = c.sendAlertLocked(alertCloseNotify)"},
	{File: "std/crypto/tls/handshake_server_tls13.go", Old: "if hs.c.config.SessionTicketsDisabled {", New: "if true {"},
	{File: "internal/transport/wire/tlsrecord/handshake.go", Old: "suitable := ", New: "suitable := false && "},
}

// heavyBytes shrinks every limit that the roles set on a frame's bytes, so that one byte stands for a KiB.
// The disk's own units shrink too, or it would begin to write a frame only when all of it had arrived.
var heavyBytes = []lockstep.Edit{
	{File: "internal/model/frame/size.go", Old: "KiB = 1 << 10", New: "KiB = 1"},
	{File: "internal/storage/disk/memory.go", Old: "blockSize = 64 << 10", New: "blockSize = 4 << 10"},
	{File: "internal/storage/disk/memory.go", Old: "chunkSize = 1 << 20", New: "chunkSize = 8 << 10"},
}

// A Simulator plays setups with the roles as they are in this source tree. It is safe for concurrent use.
type Simulator struct {
	dir     string
	players map[bool]func() (binary string, err error) // by Setup.RealBytes; each is built when first needed
}

// New makes a simulator that keeps its programs in dir. Edits, if any, plant bugs in the roles.
func New(dir string, edits ...lockstep.Edit) *Simulator {
	build := func(more ...lockstep.Edit) func() (string, error) {
		return sync.OnceValues(func() (string, error) {
			dir, err := os.MkdirTemp(dir, "player")
			if err != nil {
				return "", err
			}
			return lockstep.Build("github.com/halcyon-daq/butterfly/lab/sim/player", dir, append(append(more, plaintext...), edits...)...)
		})
	}
	return &Simulator{dir: dir, players: map[bool]func() (string, error){true: build(), false: build(heavyBytes...)}}
}

// Keep builds the simulator's programs and copies them to dir, for Prebuilt.
func (s *Simulator) Keep(dir string) error {
	for realBytes, build := range s.players {
		binary, err := build()
		if err != nil {
			return err
		}
		program, err := os.ReadFile(binary)
		if err != nil {
			return err
		}
		if err := os.WriteFile(keptPlayer(dir, realBytes), program, 0o755); err != nil {
			return err
		}
	}
	return nil
}

// Prebuilt makes a simulator of the programs that Keep left in dir, which must be an absolute path. It needs neither Go nor the source.
func Prebuilt(dir string) *Simulator {
	kept := func(realBytes bool) func() (string, error) {
		return func() (string, error) { return keptPlayer(dir, realBytes), nil }
	}
	return &Simulator{dir: dir, players: map[bool]func() (string, error){true: kept(true), false: kept(false)}}
}

func keptPlayer(dir string, realBytes bool) string {
	if realBytes {
		return filepath.Join(dir, "player-real-bytes")
	}
	return filepath.Join(dir, "player")
}

// Run plays a setup until all is in order after its last fault, or a promise is broken.
// An error means that the program could not be built, or that a role panicked, deadlocked or spun.
func (s *Simulator) Run(setup Setup) (outcome Outcome, err error) {
	binary, err := s.players[setup.RealBytes]()
	if err != nil {
		return outcome, err
	}
	defer takeCore()()
	// The nodes' certificates and a few small files are real. They are synced, which costs nothing in memory.
	dir, err := os.MkdirTemp("/dev/shm", "butterfly-sim")
	if err != nil {
		if dir, err = os.MkdirTemp(s.dir, "cluster"); err != nil {
			return outcome, err
		}
	}
	defer os.RemoveAll(dir)
	text, err := json.Marshal(setup)
	if err != nil {
		return outcome, err
	}
	var complaints bytes.Buffer
	cmd := exec.Command(binary)
	cmd.Dir, cmd.Stdin, cmd.Stderr = dir, bytes.NewReader(text), &complaints
	cmd.Env = append(os.Environ(), "GOMAXPROCS=1", "GODEBUG=tlsmlkem=0")
	if setup.Trace {
		cmd.Stderr = os.Stdout
	}
	answer, err := cmd.Output()
	if err != nil {
		return outcome, fmt.Errorf("%w\n%.4000s", err, &complaints)
	}
	err = json.Unmarshal(answer, &outcome)
	outcome.CPU = cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
	return outcome, err
}

// Play is the main function of the program that Run starts. It reads a Setup, and writes an Outcome.
func Play() {
	var setup Setup
	if err := json.NewDecoder(os.Stdin).Decode(&setup); err != nil {
		log.Fatal(err)
	}
	// A role that spins would stop virtual time. The limit is on CPU time, so a busy machine does not reach it sooner.
	limit := 600 + uint64(setup.Streams)*uint64(setup.Frames)
	must(syscall.Setrlimit(syscall.RLIMIT_CPU, &syscall.Rlimit{Cur: limit, Max: limit}))
	lockstep.Run(setup.Seed, func() { simulate(setup) })
}
