package witness

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"

	"github.com/halcyon-daq/butterfly/program"
)

// A copy of the program is 4 MB and seven threads, and 6,000 of them need more
// process IDs than a Linux machine usually has. So in a drill that large each
// copy hands its two pipes to a pool inside the drill, and turns into `sleep`.
// The worker still has a process to watch and to kill, and sees no difference.

// JoinPool hands this process's work to the pool at a socket. It returns only if it fails.
func JoinPool(socket string, slot Slot) error {
	sleep, err := exec.LookPath("sleep")
	message, jsonErr := json.Marshal(slot)
	fd, socketErr := syscall.Socket(syscall.AF_UNIX, syscall.SOCK_DGRAM, 0)
	// A socket's path must be short, whatever the directory's is.
	if err := cmp.Or(err, jsonErr, socketErr, os.Chdir(filepath.Dir(socket))); err != nil {
		return err
	}
	if err := syscall.Sendmsg(fd, message, syscall.UnixRights(0, 1), &syscall.SockaddrUnix{Name: filepath.Base(socket)}, 0); err != nil {
		return fmt.Errorf("joining the pool at %s: %w", socket, err)
	}
	// Left open here, the pipes would not end when the pool closes them.
	syscall.CloseOnExec(0)
	syscall.CloseOnExec(1)
	return syscall.Exec(sleep, []string{"sleep", "infinity"}, nil)
}

// OpenPool serves the slots that join at a socket, until it is closed. It needs Linux.
func (p Program) OpenPool(socket string) (*net.UnixConn, error) {
	dir, err := os.Open(filepath.Dir(socket))
	if err != nil {
		return nil, err
	}
	defer dir.Close()
	short := fmt.Sprintf("/proc/self/fd/%d/%s", dir.Fd(), filepath.Base(socket))
	pool, err := net.ListenUnixgram("unixgram", &net.UnixAddr{Name: short})
	if err != nil {
		return nil, err
	}
	go func() {
		message, rights := make([]byte, 8192), make([]byte, syscall.CmsgSpace(8))
		for {
			n, rightsLength, _, _, err := pool.ReadMsgUnix(message, rights)
			if errors.Is(err, net.ErrClosed) {
				return
			}
			// A slot that cannot be served finds its pipes closed, and its worker reports that.
			var slot Slot
			if pipes := pipesIn(rights[:rightsLength]); len(pipes) == 2 && json.Unmarshal(message[:n], &slot) == nil {
				go p.servePipes(slot, pipes[0], pipes[1])
			}
		}
	}()
	return pool, nil
}

func pipesIn(rights []byte) (pipes []*os.File) {
	messages, _ := syscall.ParseSocketControlMessage(rights)
	for _, m := range messages {
		fds, _ := syscall.ParseUnixRights(&m)
		for _, fd := range fds {
			_ = syscall.SetNonblock(fd, true) // or else each slot would cost a thread after all
			pipes = append(pipes, os.NewFile(uintptr(fd), "pipe"))
		}
	}
	return pipes
}

func (p Program) servePipes(slot Slot, in, out *os.File) {
	defer in.Close()
	defer out.Close()
	_ = program.ServeResident(in, out, p.in(slot, runtime.Goexit)) // it fails when the worker is killed
}
