package sim

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// A Verb is something that people do to a cluster.
type Verb string

// What is done to a run. Frames go to each stream's buffer, and all else to a keeper of the command's site.
const (
	Send        Verb = "send"   // the next Frames of every stream, one a period
	SendOther   Verb = "resend" // other bytes, under the name of the run's first frame
	OpenRun     Verb = "open"
	EndRun      Verb = "end" // with the frames sent so far, and Frames more
	ReopenRun   Verb = "reopen"
	DeleteRun   Verb = "delete"
	DeleteNow   Verb = "delete-now"
	UndeleteRun Verb = "undelete"
	RecallRun   Verb = "recall"
	PinRun      Verb = "pin"
	UnpinRun    Verb = "unpin"
)

// What is done to a pass. All but the first are the last words of their paths.
const (
	BeginPass        Verb = "begin"
	PausePass        Verb = "pause"
	ResumePass       Verb = "resume"
	CancelPass       Verb = "cancel"
	DiscardPass      Verb = "discard"
	AcceptFailures   Verb = "accept-failures"
	AcceptParameters Verb = "accept-parameters"
	SwitchBuild      Verb = "switch-build"
)

// DistrustWorker distrusts, in one run, the worker that made the latest result which the operator has seen of it.
const DistrustWorker Verb = "distrust"

// RecoverLedger never accepts a loss.
// It must change nothing, unless the ledger was lost.
const RecoverLedger Verb = "recover"

// A Command is one request of the public interface. It is sent once, whether or not it makes sense by then.
type Command struct {
	At   time.Duration
	Verb Verb
	Site int
	Run  uint64
	Pass string

	Frames int
	Force  bool
	Fails  string // the one parameter of a pass that it begins; see fails
	// Groups and Span are those of the prompt pass of a run that it opens.
	Groups map[string][]string
	Span   *uint32
	// OneStream has an opening name only the first stream. The others send their frames all the same.
	OneStream bool
	// Physicist has it sent with that token, in place of the admin's.
	Physicist bool
}

func (c Command) String() string {
	return fmt.Sprintf("at %s, at %s: %s run %d %s (frames %d, force %t, fails %q)", c.At, Sites[c.Site], c.Verb, c.Run, c.Pass, c.Frames, c.Force, c.Fails)
}

// lateEffect is how long after its answer a request that failed may still reach the ledger. See ledgerClient.ask.
const lateEffect = 7 * time.Second

// A call is a command that was sent, and what came of it.
type call struct {
	Command
	keeper         *process
	sent, answered time.Duration // answered is 0 while it is under way
	status         int
	length         uint32      // the one that it ends its run with
	worker         string      // the one that it distrusts
	seen           []frame.Key // the results that had been listed when that distrust was sent
	state          string      // of the pass, in the answer
	// majority says that its keeper could reach a second location at some moment before the answer.
	majority bool
}

func (c *call) succeeded() bool { return c.status/100 == 2 }

// mayHaveWorked is false only for a clear refusal.
func (c *call) mayHaveWorked() bool { return c.status/100 != 4 }

// overBy reports whether the call can have had no effect after a time.
func (c *call) overBy(t time.Duration) bool {
	return c.answered != 0 && (c.succeeded() && c.answered <= t || c.answered+lateEffect <= t)
}

// The operator plays Setup.Commands, and remembers what it was told.
type operator struct {
	runs        []*runHistory
	attempts    map[string]*attempt
	given       map[string][]givenInput     // by attempt
	taskResults map[frame.Key]client.Result // as last judged
}

func (w *world) operate() {
	if len(w.Commands)+len(w.Passes) == 0 && w.Lie == "" {
		return
	}
	w.attempts, w.given, w.taskResults = map[string]*attempt{}, map[string][]givenInput{}, map[frame.Key]client.Result{}
	w.runHistory(run).sent = w.Frames
	for _, c := range w.Commands {
		w.calmAt = max(w.calmAt, c.At+time.Duration(c.Frames)*period)
		time.AfterFunc(c.At, func() { w.command(c) })
	}
	every(100*time.Millisecond, w.noteMajorities)
	every(period, w.sampleResults)
}

func (w *world) command(c Command) {
	r := w.runHistory(c.Run)
	switch c.Verb {
	case Send:
		for range c.Frames {
			for _, s := range w.streams {
				go w.sendFrame(r, s, frame.Key{Run: c.Run, Stream: s.name, N: r.sent})
			}
			r.sent++
			time.Sleep(period)
		}
	case SendOther:
		if r.sent > 0 {
			w.sendFrame(r, w.streams[0], frame.Key{Run: c.Run, Stream: w.streams[0].name})
		}
	default:
		if k := w.keepers[c.Site][rand.IntN(w.Keepers)].life; k != nil {
			w.call(r, k, c)
		}
	}
}

func (w *world) call(r *runHistory, k *process, command Command) {
	c := &call{Command: command, keeper: k, sent: w.now(), majority: k.reachesMajority(), length: r.lengthIn(command)}
	r.calls = append(r.calls, c)
	method, path, body := w.request(r, command)
	if c.Verb == DistrustWorker {
		c.worker, c.seen = r.suspect(), slices.Collect(maps.Keys(r.results))
	}
	w.trace(k.machine, "command", command)
	var pass struct{ State string } // empty, unless the answer is a pass
	read := func(answer io.Reader) error { return json.NewDecoder(answer).Decode(&pass) }
	status, err := k.askWith(w.tokenFor(command), "", method, path, body, read)
	mayNeedVersion := c.Verb != EndRun || r.repeatsAnEnd(c)
	if refused, _ := errors.AsType[refusal](err); status == http.StatusPreconditionRequired && mayNeedVersion {
		status, err = k.askWith(w.tokenFor(command), refused.version, method, path, body, read)
	}
	c.status, c.state, c.answered = status, pass.State, w.now()
	w.trace(k.machine, "answer to", c.Verb, c.Run, c.Pass, status, c.state, err)
	if c.succeeded() {
		w.figures.Commands++
	}
	if status == 0 && k.mustAnswer(c.sent) {
		w.broken(0, "%s gives no answer to %s: %v", k.Name, command, err)
	}
}

// repeatsAnEnd reports whether another call has given the same length. Only then may an end need a version.
func (r *runHistory) repeatsAnEnd(c *call) bool {
	return c.Verb == EndRun && slices.ContainsFunc(r.calls, func(other *call) bool {
		return other != c && other.Verb == EndRun && other.length == c.length
	})
}

// lengthIn is the length that an end gives the run now.
func (r *runHistory) lengthIn(end Command) uint32 { return uint32(max(0, int(r.sent)+end.Frames)) }

// request spells a command in HTTP.
func (w *world) request(r *runHistory, c Command) (method, path string, body []byte) {
	runPath := fmt.Sprint("runs/", c.Run)
	passPath := runPath + "/passes/" + c.Pass
	parameters := map[string]string{"fails": c.Fails}
	switch c.Verb {
	case OpenRun:
		spec := client.RunSpec{Period: period.String(), Parameters: parameters, Groups: c.Groups, Span: c.Span}
		if c.OneStream {
			spec.Streams = []string{w.streams[0].name}
		}
		return http.MethodPut, runPath, value(json.Marshal(spec))
	case EndRun:
		end := client.RunEnd{Frames: r.lengthIn(c), Force: c.Force}
		return http.MethodPost, runPath + "/end", value(json.Marshal(end))
	case RecallRun:
		return http.MethodPut, runPath + "/recall", nil
	case ReopenRun, UndeleteRun, PinRun, UnpinRun:
		return http.MethodPost, runPath + "/" + string(c.Verb), nil
	case DeleteRun, DeleteNow:
		return http.MethodDelete, fmt.Sprintf("%s?force=%t&now=%t", runPath, c.Force, c.Verb == DeleteNow), nil
	case BeginPass:
		return http.MethodPut, passPath, value(json.Marshal(client.PassSpec{Parameters: parameters}))
	case SwitchBuild:
		body = value(json.Marshal(client.BuildSwitch{ProgramID: honestBuild}))
	case DistrustWorker:
		return http.MethodPost, "distrusts", value(json.Marshal(client.Distrust{Worker: r.suspect(), Run: &c.Run}))
	case RecoverLedger:
		return http.MethodPost, "ledger/restore", nil
	}
	return http.MethodPost, passPath + "/" + string(c.Verb), body
}

// reachesMajority reports whether the machine's location is in touch with another.
func (m *machine) reachesMajority() bool {
	w := m.world
	return m.isolated == 0 && (w.cut[m.location][readout] == 0 || w.cut[0][1] == 0)
}

func (w *world) noteMajorities() {
	for _, r := range w.runs {
		for _, c := range r.calls {
			c.majority = c.majority || c.answered == 0 && c.keeper.reachesMajority()
		}
	}
}

// get reads one JSON value.
func (p *process) get(path string, into any) (status int, err error) {
	return p.ask(http.MethodGet, path, nil, func(d *json.Decoder) error { return d.Decode(into) })
}
