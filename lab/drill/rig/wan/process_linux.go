package wan

import (
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/halcyon-daq/butterfly/lab/drill/rig/namespace"
)

// A real network does not wait for its hosts' CPUs, so the mover must run when
// it is due. A thread of the caller's cannot, whatever its priority: Go's
// scheduler and collector make it wait for the other threads. So the mover is a
// process, which is this same program started under another name.
const moverName = "butterfly-wan"

func init() {
	if os.Args[0] != moverName {
		return
	}
	if err := serve(os.Stdin, os.Stdout); !errors.Is(err, io.EOF) {
		fmt.Fprintln(os.Stderr, moverName+":", err)
		os.Exit(1)
	}
	os.Exit(0)
}

// An order gives the mover all the impairments that are in force. It answers
// with each location's Traffic.
type order struct{ Impairments []*Impairment }

// serve is the mover's process. Its TUN devices are the files after standard
// error, and it ends with its input, so it cannot outlive its parent.
func serve(input io.Reader, output io.Writer) error {
	orders, answers := gob.NewDecoder(input), gob.NewEncoder(output)
	var s Settings
	if err := orders.Decode(&s); err != nil {
		return err
	}
	m := newMover(s, syscall.Stderr+1)
	m.run()
	for {
		var o order
		if err := orders.Decode(&o); err != nil {
			return err
		}
		if err := answers.Encode(m.obey(o)); err != nil {
			return err
		}
	}
}

// A moverProcess is the parent's end of serve.
type moverProcess struct {
	cmd     *exec.Cmd
	input   io.Closer
	orders  *gob.Encoder
	answers *gob.Decoder
}

func startMover(s Settings, tuns []*os.File) (*moverProcess, error) {
	cmd := &exec.Cmd{
		Path: "/proc/self/exe", Args: []string{moverName}, ExtraFiles: tuns, Stderr: os.Stderr,
		Env:         []string{fmt.Sprint("GOMAXPROCS=", len(tuns)+1)}, // one for each lane, and one to take orders
		SysProcAttr: &syscall.SysProcAttr{Setsid: true},               // out of reach of a terminal's Ctrl-C
	}
	input, err1 := cmd.StdinPipe()
	output, err2 := cmd.StdoutPipe()
	if err := errors.Join(err1, err2); err != nil {
		return nil, err
	}
	started := make(chan error)
	namespace.Spawn(func() {
		// All its threads inherit this priority. Without the right to it,
		// rates stay exact, but delays grow with the machine's load.
		_ = unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_RR, Priority: 1}, 0)
		started <- cmd.Start()
	})
	if err := <-started; err != nil {
		return nil, fmt.Errorf("starting the packet mover: %w", err)
	}
	p := &moverProcess{cmd, input, gob.NewEncoder(input), gob.NewDecoder(output)}
	return p, p.orders.Encode(s)
}

func (p *moverProcess) send(o order) (traffic []Traffic, err error) {
	if err = p.orders.Encode(o); err == nil {
		err = p.answers.Decode(&traffic)
	}
	if err != nil {
		return nil, fmt.Errorf("the packet mover has gone: %w", err)
	}
	return traffic, nil
}

func (p *moverProcess) stop() error {
	if err := errors.Join(p.input.Close(), p.cmd.Wait()); err != nil {
		return fmt.Errorf("the packet mover: %w", err)
	}
	return nil
}
