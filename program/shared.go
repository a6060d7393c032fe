package program

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"syscall"
)

// HasSetup is what a shared program writes to descriptor 3 before it takes its first task, if it must be given only
// tasks with the same parameters and files as that one.
const HasSetup = 'S'

// serveShared takes a socket for each frame from the worker, and serves them all at once.
func serveShared(process func(Frame) ([]byte, error), load func() error) error {
	file := os.NewFile(3, "control")
	conn, err := net.FileConn(file)
	file.Close()
	control, ok := conn.(*net.UnixConn)
	if !ok {
		return errors.Join(errors.New("descriptor 3 is not a worker's socket"), err)
	}
	if load != nil {
		if _, err := control.Write([]byte{HasSetup}); err != nil {
			return err
		}
		if err := load(); err != nil {
			return err
		}
	}
	for mark, rights := make([]byte, 1), make([]byte, syscall.CmsgSpace(4)); ; {
		_, length, _, _, err := control.ReadMsgUnix(mark, rights)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		line, err := socketIn(rights[:length])
		if err != nil {
			return fmt.Errorf("taking a frame's socket: %w", err)
		}
		go func() {
			defer line.Close()
			_ = serveResident(line, line, process, false) // it fails if the worker has hung up
		}()
	}
}

func socketIn(rights []byte) (*os.File, error) {
	messages, err := syscall.ParseSocketControlMessage(rights)
	if err != nil || len(messages) != 1 {
		return nil, errors.Join(errors.New("none came"), err)
	}
	fds, err := syscall.ParseUnixRights(&messages[0])
	if err != nil || len(fds) != 1 {
		return nil, errors.Join(errors.New("none came"), err)
	}
	err = syscall.SetNonblock(fds[0], true) // or else each frame would cost a thread
	return os.NewFile(uintptr(fds[0]), "frame"), err
}
