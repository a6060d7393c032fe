package e2e

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"fmt"
	"hash/adler32"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/command/audit"
	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
)

// TestARunFromStartToDeletion has a run of four frames a stream, one of which is never sent.
func TestARunFromStartToDeletion(t *testing.T) {
	shape := smallShape()
	shape.Programs["echo"] = cluster.Program{Command: []string{"sh", "-c", `cat >/dev/null; printf %s "$BUTTERFLY_PARAMETERS"`}}
	u := newUser(t, shape)
	u.expect(0, "run list", "No runs yet")
	u.expect(0, "run start 7 --period 2s", "Run 7 is open")

	piped := noise(3*frameSize + 1)
	if o := u.redirect(piped, "send 7 s000 --frame-size 100KB"); o.code != 0 || !o.says("Frames 0-3 of s000") {
		t.Fatal(o)
	}
	files := [][]byte{noise(1), noise(3_000_001), noise(4096)}
	for i, data := range files {
		if err := os.WriteFile(filepath.Join(u.dir, fmt.Sprint("f", i)), data, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	u.expect(exitUsage, "send 7 s001 f0 mistyped f2", "mistyped")
	u.expect(0, "send 7 s001 f0 f1 f2")
	u.expect(0, "send 7 s001 f0 f1 f2 --json", `"sent":"0-2"`)
	u.expect(exitRefused, "send 7 s001 f1", "frame 0", "409")

	u.expect(exitUnfinished, "wait 7 --timeout 1s", "not complete")
	u.expect(exitRefused, "run delete 7")
	u.expect(0, "run end 7 --frames 4")
	for _, site := range u.Config.Sites {
		u.expect(0, "wait 7 --site "+site, "7 results, 0 of them failures; 1 frames lost")
	}
	u.eventually(0, "verify 7", "7 frames and 7 outputs", "1 frames are recorded as lost")

	u.expect(exitUnfinished, "gaps 7", "at corbel", "at ridgeway", "s001 lost: never_received no: lost 1 3", "butterfly where 7 s001 3")
	u.eventually(0, "run list", "7 settled 8 7 0 0 1 - prompt 7/7")
	u.eventually(0, "status --site corbel", "As corbel-keeper-", "ridgeway 2 of 2 stores", "butterfly gaps 7")
	u.expect(0, "where 7 s001 1", "is saved", "corbel-store-", "ridgeway-store-", frame.SumOf(files[1]).String(), "Pass prompt: ok")
	u.expect(0, "where 7 s001 3", "is lost")

	u.checkFetching(piped, files)
	u.checkManifests(files)
	u.checkReprocessing()

	u.eventually(0, "run delete 7", "deleted")
	for _, site := range u.Config.Sites {
		u.eventually(exitNotFound, "get 7 s001 1 --site "+site)
		u.eventually(0, "run list --site "+site, "7 deleted")
	}
}

func (u user) checkFetching(piped []byte, files [][]byte) {
	for _, flags := range []string{"", "--pass prompt", "--local --site corbel", "--local --site ridgeway"} {
		if u.expect(0, "get 7 s000 0-3 "+flags) != string(piped) {
			u.t.Errorf("get %s gave other bytes than were sent", flags)
		}
	}
	u.expect(exitNotFound, "get 7 s001 1-3 --dir got", "frames/3", "got/7.s001.000002")
	if entries := must(os.ReadDir(filepath.Join(u.dir, "got"))); len(entries) != 2 {
		u.t.Errorf("two frames left %v", entries)
	}
	if !bytes.Equal(must(os.ReadFile(filepath.Join(u.dir, "got/7.s001.000001"))), files[1]) {
		u.t.Error("get --dir gave other bytes than were sent")
	}
	u.expect(0, "results 7", "STREAM FRAME STATUS", "s001 1 ok", "3.0 MB")
}

func (u user) checkManifests(files [][]byte) {
	adler := fmt.Sprintf("%08x", adler32.Checksum(files[1]))
	u.expect(0, "export 7 run.parquet", "8 frames and 7 results")
	rows := map[string]audit.Row{}
	for _, row := range must(parquet.ReadFile[audit.Row](filepath.Join(u.dir, "run.parquet"))) {
		rows[row.Name] = row
	}
	sums := map[string]string{"saved": frame.SumOf(files[1]).String(), "ok": fmt.Sprintf("%.16x", sha256.Sum256(files[1]))}
	for name, state := range map[string]string{"runs/7/streams/s001/frames/1": "saved", "runs/7/passes/prompt/streams/s001/frames/1": "ok"} {
		row := rows[name]
		if row.State != state || row.Size == nil || *row.Size != int64(len(files[1])) ||
			row.Checksum != sums[state] || row.Adler32 != adler || row.Closed.IsZero() || (row.ProgramID != "") != (state == "ok") {
			u.t.Errorf("%s is %+v", name, row)
		}
	}
	if row := rows["runs/7/streams/s001/frames/3"]; row.State != "lost" || row.Reason != "never_received" || row.Size != nil {
		u.t.Errorf("the lost frame is %+v", row)
	}

}

func (u user) checkReprocessing() {
	const line = "reprocess 7 again --program echo --streams s000 --frames 0,2-3 --param gain=1,5"
	u.expect(0, line+" --site corbel", "has begun")
	u.expect(0, line+" --site ridgeway")
	u.expect(exitRefused, line+" --param offset=2")
	u.expect(exitUsage, "reprocess 7 other --program rm", "rm")
	u.expect(0, "wait 7 --pass again", "3 results")
	u.expect(0, "get 7 s000 2 --pass again", `{"gain":"1,5"}`)
	u.expect(exitNotFound, "get 7 s000 1 --pass again")
}

func TestExitCodesSayWhatIsWrong(t *testing.T) {
	u := newUser(t, smallShape())
	u.send(1, "s000", 0, 1)
	u.eventually(0, "gaps 1")
	for _, line := range []string{"gaps", "gaps one", "get 1 s000 5-4", "get 1 .. 0", "status --site mars", "status --connect absent.json", "run end 1", "run strat 1"} {
		u.expect(exitUsage, line)
	}
	for _, line := range []string{"where 1 s999 0", "get 1 s000 99", "gaps 99", "results 1 --pass absent", "wait 1 --pass absent", "verify 99"} {
		u.expect(exitNotFound, line)
	}

	reader := must(auth.ReadToken(u.Config, auth.ReaderToken))
	u.expect(exitDenied, "status --token forged")
	u.expect(exitDenied, "run start 2 --token "+reader)
	if o := u.redirect(noise(frameSize), "send 1 s001 --token "+reader); o.code != exitDenied {
		t.Errorf("a reader sent a frame: %s", o)
	}
	// The file that `init` writes has no token, so this one is found by discovery.
	cmd := u.command("status --connect " + filepath.Join(u.Config.Secrets, "connect.json"))
	cmd.Env = append(cmd.Env, "BEARER_TOKEN=", "BEARER_TOKEN_FILE="+filepath.Join(u.Config.Secrets, "tokens", auth.ReaderToken))
	if o := finish(t, cmd); o.code != 0 {
		t.Error(o)
	}

	u.each(local.Corbel, cluster.Keeper, u.Kill)
	u.expect(0, "status --site corbel", "As ridgeway-keeper-")
	u.eventually(exitUnreachable, "gaps 1", "Run 1 at ridgeway", "corbel: no answer")
	u.each(local.Ridgeway, cluster.Keeper, u.Kill)
	u.expect(exitUnreachable, "status --patience 1s")
}

// TestFollowGivesEachResultOnce follows one pass through the death of its site's
// keepers, then through an interruption of its own.
func TestFollowGivesEachResultOnce(t *testing.T) {
	u := newUser(t, smallShape())
	u.expect(0, "run start 1")
	u.send(1, "s000", 0, 10)
	u.eventually(0, "results 1 --site corbel", "s000")

	follower := u.command("results 1 --follow --json --site corbel")
	var complaint, printed strings.Builder
	follower.Stderr = &complaint
	lines := bufio.NewScanner(must(follower.StdoutPipe()))
	if err := follower.Start(); err != nil {
		t.Fatal(err)
	}
	read := func(count int) {
		for ; count > 0 && lines.Scan(); count-- {
			fmt.Fprintln(&printed, lines.Text())
		}
	}
	read(5)
	u.each(local.Corbel, cluster.Keeper, u.Kill)
	u.send(1, "s000", 10, 10)
	read(15)
	if err := follower.Process.Signal(os.Interrupt); err != nil {
		t.Fatal(err)
	}
	read(100)
	_ = follower.Wait() // it fails, having been interrupted
	_, resume, ok := strings.Cut(complaint.String(), "resume with ")
	if !ok {
		t.Fatalf("the follower ended with %q", complaint.String())
	}

	u.each(local.Corbel, cluster.Keeper, u.StartNode)
	u.send(1, "s001", 0, 20)
	u.expect(0, "run end 1 --frames 20")
	printed.WriteString(u.expect(0, "results 1 --follow --json --site corbel "+resume))

	var names []string
	for _, r := range decode[client.Result](t, printed.String()) {
		names = append(names, fmt.Sprint(r.Stream, "/", r.Frame))
	}
	slices.Sort(names)
	if len(names) != 40 || len(slices.Compact(slices.Clone(names))) != 40 {
		t.Errorf("40 frames gave the results %v", names)
	}
}

// TestInterruptedSendKeepsHalfAFrameBack matters because frames are immutable.
func TestInterruptedSendKeepsHalfAFrameBack(t *testing.T) {
	u := newUser(t, smallShape())
	data := noise(2 * frameSize)
	sender := u.command("send 1 s000 --frame-size 100KB")
	in := must(sender.StdinPipe())
	if err := sender.Start(); err != nil {
		t.Fatal(err)
	}
	must(in.Write(data[:frameSize*3/2]))
	u.eventually(0, "where 1 s000 0", "is saved")
	if err := sender.Process.Signal(os.Interrupt); err != nil {
		t.Fatal(err)
	}
	defer time.AfterFunc(hangLimit, func() { _ = sender.Process.Kill() }).Stop()
	if err := sender.Wait(); sender.ProcessState.ExitCode() != 1 {
		t.Fatalf("the sender ended with %v", err)
	}
	if o := u.pipe(data, "send 1 s000 --frame-size 100KB"); o.code != 0 || !o.says("Frames 0-1") {
		t.Error(o)
	}
}

func TestVerifyNamesWhatASiteLacks(t *testing.T) {
	shape := smallShape()
	shape.Programs[client.Prompt] = cluster.Program{Command: []string{"wc", "-c"}}
	u := newUser(t, shape)
	u.expect(0, "run start 1")
	rotten := u.send(1, "s000", 0, 2)[frameSize:]
	u.send(1, "s001", 0, 2)
	u.expect(0, "run end 1 --frames 2")
	u.eventually(0, "verify 1", "4 frames and 4 outputs")
	u.eventually(0, "gaps 1", "all 4 frames are saved and here") // they are held until that is recorded

	// With one good copy left, repair would race this test. So none is left.
	u.each("", cluster.Buffer, u.Kill)
	for _, store := range u.Config.Select("", cluster.Store) {
		flipBit(t, store.Dir, rotten[5000:5032])
	}
	u.expect(exitUnfinished, "verify 1", "runs/1/streams/s000/frames/1: neither site has a good copy", "butterfly where 1 s000 1", "3 frames and 4 outputs")
	u.eventually(exitUnfinished, "gaps 1", "s000")
}

// flipBit damages the given bytes wherever they are under dir.
func flipBit(t *testing.T, dir string, marker []byte) {
	err := filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, _ := os.ReadFile(path) // the store may have removed it since
		at := bytes.Index(data, marker)
		if at < 0 {
			return nil
		}
		file := must(os.OpenFile(path, os.O_WRONLY|os.O_SYNC, 0))
		defer file.Close()
		_, err = file.WriteAt([]byte{marker[0] ^ 1}, int64(at))
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}
