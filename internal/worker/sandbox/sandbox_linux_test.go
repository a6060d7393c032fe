package sandbox

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
)

// thief prints the name of each way to the secrets that is open.
const thief = `
try() { name=$1; shift; "$@" >/dev/null 2>&1 && echo $name; }
key=$DIR/secrets/key
try file cat $key
try token grep -q secret $DIR/token
try symlink cat $DIR/link/key
try root cat /proc/$PPID/root$key
try environ grep -q PATH /proc/$PPID/environ
try memory sh -c "exec </proc/$PPID/mem"
try descriptors sh -c "cat /proc/$PPID/fd/77"
try inherited cat /dev/fd/77
try hardlink sh -c "ln $key $DIR/open/linked && cat $DIR/open/linked"
try nested unshare -Urm sh -c "umount $DIR/secrets; cat $key"
try bind unshare -Urm sh -c "mount --bind $DIR $DIR/open && cat $DIR/open/secrets/key"
try unmount sh -c "umount -l $DIR/secrets; cat $key"
try move sh -c "mv $DIR/secrets $DIR/open/moved && cat $DIR/open/moved/key"
try terminal sh -c "exec </dev/tty"
try work sh -c "cat $DIR/link-free && echo x >$DIR/open/x && mv $DIR/open/x $DIR/open/sub/x && cat $DIR/open/sub/x"
`

func TestAProgramCannotReachTheSecrets(t *testing.T) {
	for kind, want := range map[Kind]string{
		Namespaces: "work",
		Landlock:   "work",
		None:       "file token symlink", // and more, which shows that the thief is able
	} {
		t.Run(string(kind), func(t *testing.T) {
			dir := t.TempDir()
			setUp := exec.Command("sh", "-ec", "mkdir -p secrets open/sub; echo secret | tee secrets/key token link-free; ln -s secrets link")
			setUp.Dir = dir
			if output, err := setUp.CombinedOutput(); err != nil {
				t.Fatalf("%v: %s", err, output)
			}
			key, _ := os.Open(filepath.Join(dir, "secrets/key"))
			defer key.Close()
			unix.Dup3(int(key.Fd()), 77, 0)
			defer unix.Close(77)

			s, err := newOf([]Kind{kind}, []string{filepath.Join(dir, "link"), filepath.Join(dir, "token")})
			defer unix.Prctl(unix.PR_SET_DUMPABLE, 1, 0, 0, 0)
			if kind == None {
				unix.Prctl(unix.PR_SET_DUMPABLE, 1, 0, 0, 0)
			} else if err != nil {
				t.Skipf("this machine lacks it: %v", err)
			}
			cmd := exec.Command("sh", "-c", thief)
			cmd.Env = append(Environ(), "DIR="+dir)
			output, _ := s.run(cmd, Task{})
			got := strings.Join(strings.Fields(output), " ")
			if got != want && (kind != None || !strings.HasPrefix(got, want)) {
				t.Errorf("the program succeeded at %q, and should at %q", got, want)
			} else {
				t.Log("the program succeeded at", got)
			}
		})
	}
}

// Landlock's rules are drawn up anew for each program, from what then lies beside the secrets.
func TestAProgramCannotLeaveTheSecretsWhereTheNextCanReadThem(t *testing.T) {
	for _, kind := range []Kind{Namespaces, Landlock} {
		t.Run(string(kind), func(t *testing.T) {
			dir := t.TempDir()
			if err := exec.Command("sh", "-ec", "cd $0; mkdir secrets; echo secret | tee secrets/a secrets/b", dir).Run(); err != nil {
				t.Fatal(err)
			}
			s, err := newOf([]Kind{kind}, []string{filepath.Join(dir, "secrets")})
			if err != nil {
				t.Skipf("this machine lacks it: %v", err)
			}
			for range 2 {
				cmd := exec.Command("sh", "-c", "cd $0; ln secrets/a linked; mv secrets/b moved; cat linked moved; echo ran", dir)
				cmd.Stderr = io.Discard
				if output, _ := s.run(cmd, Task{}); output != "ran\n" {
					t.Errorf("the program printed %q", output)
				}
			}
		})
	}
}

func TestTheSameWithoutRoot(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("the other test has done it")
	}
	const nobody = 65534
	self, _ := os.Open("/proc/self/exe") // nobody may not enter its directory
	defer self.Close()
	cmd := exec.Command("/proc/self/fd/3", "-test.v", "-test.run", "TestAProgramCannot(Reach|Leave)TheSecrets")
	cmd.Dir, cmd.ExtraFiles, cmd.Env = "/", []*os.File{self}, []string{"PATH=" + os.Getenv("PATH")}
	cmd.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: nobody, Gid: nobody}, Setsid: true, Setctty: true}
	cmd.Stdin = newTerminal(t) // as if someone had started the worker from a shell
	output, err := cmd.CombinedOutput()
	if t.Logf("%s", output); err != nil {
		t.Error(err)
	}
}

func newTerminal(t *testing.T) *os.File {
	master := assert.Must(os.OpenFile("/dev/ptmx", os.O_RDWR, 0))
	number := assert.Must(unix.IoctlGetUint32(int(master.Fd()), unix.TIOCGPTN))
	assert.Must(0, unix.IoctlSetPointerInt(int(master.Fd()), unix.TIOCSPTLCK, 0))
	terminal := assert.Must(os.OpenFile(fmt.Sprint("/dev/pts/", number), os.O_RDWR|unix.O_NOCTTY, 0))
	t.Cleanup(func() { terminal.Close(); master.Close() })
	return terminal
}
