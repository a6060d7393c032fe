// Package record is what the clients sent and got back, and what was done to the cluster meanwhile.
// It is all that the judge sees.
package record

import (
	"encoding/json"
	"fmt"
	"slices"
	"sort"
	"time"
)

// An Event is one line of a record. It has one of the pointers, and happened at some time within its span.
type Event struct {
	Span
	Plan    *Plan    `json:"plan,omitempty"`
	Put     *Put     `json:"put,omitempty"`
	End     *End     `json:"end,omitempty"`
	Catalog *Catalog `json:"catalog,omitempty"`
	Listing *Listing `json:"listing,omitempty"`
	Log     *Log     `json:"log,omitempty"`
	Read    *Read    `json:"read,omitempty"`
	Bundle  *Bundle  `json:"bundle,omitempty"`
	Control *Control `json:"control,omitempty"`
	Knock   *Knock   `json:"knock,omitempty"`
	Fault   *Fault   `json:"fault,omitempty"`
	Probe   *Probe   `json:"probe,omitempty"`
	// Load is the load average of the clients' machine, to be shown beside whatever was late.
	Load float64 `json:"load,omitempty"`
}

// A Span is a stretch of time.
type Span struct {
	From time.Time `json:"from"`
	To   time.Time `json:"to"`
}

// Since is the span from a time until now.
func Since(from time.Time) Span { return Span{from, time.Now()} }

// Overlaps says whether the spans share an instant.
func (s Span) Overlaps(o Span) bool { return !s.From.After(o.To) && !o.From.After(s.To) }

// Contains says whether all of o is within s.
func (s Span) Contains(o Span) bool { return !o.From.Before(s.From) && !o.To.After(s.To) }

// Widen moves the span's ends outward.
func (s Span) Widen(before, after time.Duration) Span {
	return Span{s.From.Add(-before), s.To.Add(after)}
}

// A Plan opens a record.
type Plan struct {
	Run      int64             `json:"run"`
	Seed     uint64            `json:"seed"`
	Streams  map[string]string `json:"streams"` // each one's buffer
	Keepers  map[string]string `json:"keepers"` // each one's site
	Passes   []string          `json:"passes"`
	Gathers  []Gather          `json:"gathers,omitempty"`
	Capacity int               `json:"capacity"` // of each buffer
	Cores    int               `json:"cores"`    // of the clients' machine
}

// A Gather is a further pass of the run, whose tasks have several inputs.
type Gather struct {
	Name   string              `json:"name"`
	Groups map[string][]string `json:"groups,omitempty"`
	Span   int                 `json:"span"`
	Input  string              `json:"input,omitempty"`
	Files  map[string]string   `json:"files,omitempty"` // the sum of each
}

// A Key names a frame of the run, or a task.
type Key struct {
	Stream string `json:"stream"`
	Frame  int    `json:"frame"`
}

func (k Key) String() string { return fmt.Sprintf("%s/%d", k.Stream, k.Frame) }

// A Put is an offer of bytes under a frame's name. Here as elsewhere, status 0 means no answer.
type Put struct {
	Key
	Sum    string `json:"sum"`
	Size   int    `json:"size"`
	Poison bool   `json:"poison,omitempty"`
	Status int    `json:"status"`
	Error  string `json:"error,omitempty"`
}

// An End is a site's agreement that every stream has so many frames.
type End struct {
	Frames int `json:"frames"`
}

// A Catalog is a keeper's answer. Final marks the audit's.
type Catalog struct {
	Keeper  string    `json:"keeper"`
	Status  int       `json:"status"`
	Final   bool      `json:"final,omitempty"`
	AsOf    time.Time `json:"as_of,omitzero"`
	Streams []Stream  `json:"streams,omitempty"`
}

// A Stream is one stream's part of a catalog.
type Stream struct {
	Stream        string `json:"stream"`
	Known         int    `json:"known"`
	SavedPrefix   int    `json:"saved_prefix"`
	SettledPrefix int    `json:"settled_prefix"`
	Unsaved       Ranges `json:"unsaved,omitempty"`
	Missing       Ranges `json:"missing,omitempty"`
	Conflicts     Ranges `json:"conflicts,omitempty"`
}

// State is what the catalog says of a frame: "saved", a state from its unsaved list, or "unheard".
func (s Stream) State(frame int) string {
	if frame >= s.Known {
		return "unheard"
	}
	if r, ok := s.Unsaved.Find(frame); ok {
		return r.State
	}
	return "saved"
}

// Has says whether the site claims a good copy of a frame.
func (s Stream) Has(frame int) bool {
	_, missing := s.Missing.Find(frame)
	return frame < s.Known && !missing
}

// A Range is the frames from From up to, but without, To.
type Range struct {
	From   int       `json:"from"`
	To     int       `json:"to"`
	State  string    `json:"state,omitempty"`
	Reason string    `json:"reason,omitempty"`
	LostAt time.Time `json:"lost_at,omitzero"`
}

// Ranges are a list in a catalog.
type Ranges []Range

// Find returns the range that has a frame. It relies on their order, which the judge checks of every catalog.
func (rs Ranges) Find(frame int) (Range, bool) {
	if i := sort.Search(len(rs), func(i int) bool { return frame < rs[i].To }); i < len(rs) && rs[i].From <= frame {
		return rs[i], true
	}
	return Range{}, false
}

// A Listing is a keeper's list of a pass's results: all of them, or those after a follower's cursor.
type Listing struct {
	Keeper   string   `json:"keeper"`
	Pass     string   `json:"pass"`
	Follower string   `json:"follower,omitempty"`
	Final    bool     `json:"final,omitempty"`
	Results  []Result `json:"results"`
}

// A Result is a line of a listing.
type Result struct {
	Key
	Status     string    `json:"status"`
	Attempt    string    `json:"attempt"`
	Site       string    `json:"site"`
	Cursor     string    `json:"cursor"`
	Worker     string    `json:"worker,omitempty"`
	ProgramID  string    `json:"program_id"`
	Committed  time.Time `json:"committed"` // by a keeper's clock
	OutputLost bool      `json:"output_lost,omitempty"`
	ReplacedIn string    `json:"replaced_in,omitempty"`
	Missing    int       `json:"missing,omitempty"`
	Incomplete bool      `json:"incomplete,omitempty"`
}

// A Read is a fetch of a frame or, if it has a pass, of an output.
type Read struct {
	Key
	Keeper string  `json:"keeper"`
	Pass   string  `json:"pass,omitempty"`
	Redo   string  `json:"redo,omitempty"`  // the pass that it was read from, if it is the replacement of that output
	Local  bool    `json:"local,omitempty"` // from the site's own disks; before the audit, only of frames that it has just listed
	Final  bool    `json:"final,omitempty"`
	Status int     `json:"status"`
	Sum    string  `json:"sum,omitempty"`
	Output *Output `json:"output,omitempty"`
}

// An Output is what the program writes. No two attempts write the same.
type Output struct {
	Key
	Pass       string            `json:"pass"`
	Attempt    string            `json:"attempt"`
	Input      string            `json:"input"` // the sum of the bytes that it was given
	Nonce      string            `json:"nonce"`
	Parameters map[string]string `json:"parameters,omitempty"`
	Build      string            `json:"build,omitempty"`  // what its build's file held, for a program that has one
	Inputs     []Input           `json:"inputs,omitempty"` // of a task that has several
	Files      map[string]string `json:"files,omitempty"`  // the sum of each
	Started    time.Time         `json:"started,omitzero"` // of a task that has several inputs
}

// An Input is one of a task's, as its program was told of it. The program puts the sum of the bytes in place of their path.
type Input struct {
	Key
	Path    string `json:"path,omitempty"`
	Sum     string `json:"sum,omitempty"`
	Missing string `json:"missing,omitempty"`
}

// String gives every field, where the embedded Key would give only itself. So do the next two.
func (r Result) String() string { return asJSON(r) }
func (o Output) String() string { return asJSON(o) }
func (i Input) String() string  { return asJSON(i) }

func asJSON(v any) string {
	text, _ := json.Marshal(v) // all of a record can be written
	return string(text)
}

// A Bundle is a fetch of one that a keeper has listed, and what was in it.
type Bundle struct {
	Keeper  string         `json:"keeper"`
	Path    string         `json:"path"`
	Stream  string         `json:"stream"`
	Sum     string         `json:"sum,omitempty"`
	Members map[int]string `json:"members,omitempty"` // the sum of each frame
	Lost    Ranges         `json:"lost,omitempty"`
	Flaw    string         `json:"flaw,omitempty"` // why it could not be had, or how it differs from its listing or its index
}

// A Control is one request to pause or resume a pass.
type Control struct {
	Pass   string `json:"pass"`
	Verb   string `json:"verb"`
	Status int    `json:"status"`
}

// A Knock is a request that is made with a stolen key, which opens that door until it is revoked.
type Knock struct {
	Door     Node `json:"door"`
	Admitted bool `json:"admitted"`
}

// The kinds of fault that the judge tells apart. Any other kind, such as "kill", excuses no loss.
const (
	Cut      = "cut"       // Location reaches nobody, and nobody reaches it
	Wipe     = "wipe"      // the nodes return with empty disks
	OldDisk  = "old"       // the nodes return with their disks as they once were
	Corrupt  = "corrupt"   // bits flip on the nodes' disks
	Full     = "full"      // the nodes' disks have no room
	FailDisk = "fail-disk" // a disk of each node answers with I/O errors
	HangDisk = "hang-disk" // a disk of each node finishes no write
	Revoke   = "revoke"    // the key that knocks is revoked
)

// A Fault is something done to the cluster. Its event's span covers it from before it began until after it was undone.
type Fault struct {
	Kind     string `json:"kind"`
	Location string `json:"location,omitempty"`
	Nodes    []Node `json:"nodes,omitempty"`
	// Firm is a span throughout which the fault was certainly in force.
	Firm Span `json:"firm,omitzero"`
}

// Destroys says whether the fault takes away what its nodes had made durable.
func (f Fault) Destroys() bool { return f.Kind == Wipe || f.Kind == OldDisk }

// BadDisk says whether the fault spoils a disk under a process that goes on running.
func (f Fault) BadDisk() bool { return f.Kind == FailDisk || f.Kind == HangDisk }

// Strikes says whether the fault is done to a node of one of the roles.
func (f Fault) Strikes(roles ...string) bool {
	return slices.ContainsFunc(f.Nodes, func(n Node) bool { return slices.Contains(roles, n.Role) })
}

// A Node is one process of the cluster.
type Node struct {
	Name     string `json:"name"`
	Location string `json:"location"`
	Role     string `json:"role"`
	Addr     string `json:"addr,omitempty"`
}

// URL is the node's address as a connection file has it.
func (n Node) URL() string { return "https://" + n.Addr }

// A Probe is one question with a known right answer, such as an attempt to get in.
type Probe struct {
	Check string `json:"check"`
	What  string `json:"what"`
	OK    bool   `json:"ok"`
	Timed bool   `json:"timed,omitempty"` // it asks that something be done in time
}
