// Package history is the record of a drill: what clients sent and got, and what
// was done to the cluster meanwhile. It holds no opinion; package judge does.
//
// A history is a file of JSON lines, one Event each, compressed if its name
// ends in .gz. Several files, from several machines, make one history together.
package history

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// An Event is one line. Exactly one field is set.
type Event struct {
	Start   *Start   `json:"start,omitempty"`
	Put     *Put     `json:"put,omitempty"`
	Control *Control `json:"control,omitempty"`
	Catalog *Catalog `json:"catalog,omitempty"`
	Result  *Result  `json:"result,omitempty"`
	Listing *Listing `json:"listing,omitempty"`
	Read    *Read    `json:"read,omitempty"`
	Attempt *Attempt `json:"attempt,omitempty"`
	Audit   *Audit   `json:"audit,omitempty"`
	Gauges  *Gauges  `json:"gauges,omitempty"`
	Fault   *Fault   `json:"fault,omitempty"`
	Crash   *Crash   `json:"crash,omitempty"`
	Stall   *Stall   `json:"stall,omitempty"`
	Cost    *Cost    `json:"cost,omitempty"`
}

// Start begins every file but a program's.
type Start struct {
	At       Time   `json:"at"` // the detector's start
	FirstRun uint64 `json:"first_run"`
	Scenario string `json:"scenario"`
	// Rigged says that the drill itself played the faults, so that Fault events tell of them all.
	Rigged bool `json:"rigged,omitempty"`
}

// An Exchange is a request and its answer. Status is 0 if none came, or if it broke off.
type Exchange struct {
	Sent   Time   `json:"sent"`
	Took   Time   `json:"took"`
	Status int    `json:"status"`
	Error  string `json:"error,omitempty"`
}

// Got is when the exchange ended.
func (e Exchange) Got() Time { return e.Sent + e.Took }

// OK reports whether the answer was a success.
func (e Exchange) OK() bool { return e.Status/100 == 2 }

// A Put is the detector's one offer of a frame, made as it closes.
type Put struct {
	Key Key    `json:"key"`
	Sum uint64 `json:"sum"`
	Exchange
	// TimedOut says that no answer came within the buffer's time.
	TimedOut bool `json:"timed_out,omitempty"`
}

// The things that the detector asks of a site.
const (
	OpenRun   = "open"
	EndRun    = "end"
	BeginPass = "pass"
)

// A Control is one try at opening or ending a run, or at beginning a pass.
type Control struct {
	Do   string `json:"do"`
	Run  uint64 `json:"run"`
	Pass string `json:"pass,omitempty"`
	Exchange
}

// A Source is where an answer came from.
type Source struct {
	Site   string `json:"site"`
	Keeper int    `json:"keeper"` // its place among the site's addresses
}

func (s Source) String() string { return fmt.Sprintf("%s's keeper %d", s.Site, s.Keeper) }

// A Catalog is one answer, as its difference from the last successful one with
// the same Observer, Source and Run. A 404 is taken as a catalog with no streams.
type Catalog struct {
	Observer int `json:"observer,omitempty"` // its share of the site
	Source
	Run uint64 `json:"run"`
	Exchange
	AsOf    Time     `json:"as_of,omitempty"`
	Changes []Change `json:"changes,omitempty"`
}

// Answered reports whether the keeper said what it knows of the run.
func (c *Catalog) Answered() bool { return c.Status == 200 || c.Status == 404 }

// A Change is the new entry of some streams. Streams close their frames
// together and keepers mostly agree, so an entry is spelt out once, and later
// changes from the same observer give its ID alone.
type Change struct {
	Streams string `json:"streams"` // separated by spaces
	ID      int    `json:"id"`
	*Entry
}

// An Entry is one stream's part of a catalog.
type Entry struct {
	Known         uint32         `json:"known"`
	SavedPrefix   uint32         `json:"saved"`
	SettledPrefix uint32         `json:"settled"`
	Unsaved       []Gap          `json:"unsaved,omitempty"`
	Missing       []Gap          `json:"missing,omitempty"`
	Conflicts     []client.Range `json:"conflicts,omitempty"`
}

// A Gap is a client.Gap, written as "from to state reason".
type Gap struct {
	From, To      uint32
	State, Reason string
}

// A Result is a line of a listing of results. An observer records a line unless
// it has already recorded the same one.
type Result struct {
	Source
	Key        Key    `json:"key"`
	Got        Time   `json:"got"`
	Status     string `json:"status"`
	Attempt    string `json:"attempt"`
	By         string `json:"by"` // the site that committed it
	OutputLost bool   `json:"output_lost,omitempty"`
}

// A Listing sums up all the results that one keeper gave for a pass: to the
// client that followed it throughout, or in one answer during the audit.
type Listing struct {
	Source
	Run      uint64 `json:"run"`
	Pass     string `json:"pass"`
	Followed bool   `json:"followed,omitempty"`
	Exchange
	Frames map[string]frame.Set `json:"frames"` // by stream
	Twice  []Key                `json:"twice,omitempty"`
}

// A Read is a GET of a frame from a site's own disks, or of an output.
type Read struct {
	Source
	Key Key `json:"key"`
	Exchange
	// Spot marks a check along the way, of something that this keeper had just listed.
	Spot bool   `json:"spot,omitempty"`
	Sum  uint64 `json:"sum,omitempty"`
	// Input and Attempt are an output's origin; Garbled, that no attempt could have written it.
	Input   uint64 `json:"input,omitempty"`
	Attempt uint64 `json:"attempt,omitempty"`
	Garbled bool   `json:"garbled,omitempty"`
}

// An Attempt is the program's own word that it was given a frame.
type Attempt struct {
	Key    Key    `json:"key"`
	At     Time   `json:"at"`
	Worker string `json:"worker"`
	Name   string `json:"name,omitempty"` // as in its result, if it wins
}

// An Audit marks the end of an observer's wait. What it records afterwards is the site's last word.
type Audit struct {
	Site string `json:"site"`
	At   Time   `json:"at"`
	// OneIn, if above 1, says that of the frames listed as there, and of the outputs, only a sample was read.
	OneIn int `json:"one_in,omitempty"`
}

// Sampled reports whether the audit reads a frame and its outputs whatever is said of them.
func (a Audit) Sampled(key Key) bool {
	return a.OneIn <= 1 || xxh3.HashStringSeed(key.Stream, uint64(key.N))%uint64(a.OneIn) == 0
}

// Gauges are what a site says of itself. They are drawn, and never judged.
type Gauges struct {
	Site string `json:"site"`
	At   Time   `json:"at"`
	// Fill and Pinned are shares of the fullest buffer.
	Fill   float32 `json:"fill"`
	Pinned float32 `json:"pinned"`
	// Live and Backfill are bytes a second into the site's stores.
	Live     float32 `json:"live"`
	Backfill float32 `json:"backfill"`
	Slots    int     `json:"slots"`
	Busy     int     `json:"busy"`
	// Limits is what holds the cluster back, each as its kind and name.
	Limits []string `json:"limits,omitempty"`
}

// A Fault is how one of the scenario's faults was played. On a testbed there is one for each node struck.
type Fault struct {
	Index int  `json:"index"` // in Scenario.Faults
	From  Time `json:"from"`  // before anything was done
	Done  Time `json:"done"`  // when it had taken effect
	// Undoing and To are the same for its end. They are 0 if it stayed.
	Undoing   Time   `json:"undoing,omitempty"`
	To        Time   `json:"to,omitempty"`
	Struck    []Node `json:"struck,omitempty"`
	Corrupted []Key  `json:"corrupted,omitempty"`
}

// A Node is a process that a fault struck.
type Node struct {
	Name     string       `json:"name"`
	Location string       `json:"location"`
	Role     cluster.Role `json:"role"`
	Streams  []string     `json:"streams,omitempty"`
	Disks    []int        `json:"disks,omitempty"` // those struck, if the fault says how many
}

// A Crash is a process that ended by itself. The judge decides whether a fault gave it cause.
type Crash struct {
	Node  string `json:"node"`
	At    Time   `json:"at"`
	Error string `json:"error"`
}

// A Stall is a wait for the processors or the disk of the drill's own machine. It is reported, and excuses nothing.
type Stall struct {
	Of   string `json:"of"`
	At   Time   `json:"at"`
	Took Time   `json:"took"`
}

// Cost is what the rig measured, up to the audit.
type Cost struct {
	Goodput    float64            `json:"goodput"`   // of a site's link, in bytes a second; 0 if uncapped
	WANBytes   int64              `json:"wan_bytes"` // into both sites
	CPUSeconds map[string]float64 `json:"cpu_s"`     // by role
	PeakRSS    map[string]int64   `json:"peak_rss"`  // by role
}

// Time is microseconds: since 1970, or between two moments.
type Time int64

var epoch = time.Now()

// Now follows the monotonic clock, so that a step of the wall clock reorders nothing.
func Now() Time { return Time((epoch.UnixNano() + int64(time.Since(epoch))) / 1000) }

// FromWall is the moment of which the wall clock now says that it was at t. It differs from t by the steps that clock has made.
func FromWall(t time.Time) Time { return Now().Add(-time.Since(t.Round(0))) }

// Add is the moment d later.
func (t Time) Add(d time.Duration) Time { return t + Time(d.Microseconds()) }

// Sub is the time since an earlier moment.
func (t Time) Sub(earlier Time) time.Duration { return time.Duration(t-earlier) * time.Microsecond }

// A Key is a frame.Key, written as "run/stream/frame", with "/pass" after an output's.
type Key frame.Key

func (k Key) String() string {
	return strings.TrimSuffix(fmt.Sprintf("%d/%s/%d/%s", k.Run, k.Stream, k.N, k.Pass), "/")
}

// MarshalText implements encoding.TextMarshaler.
func (k Key) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *Key) UnmarshalText(text []byte) error {
	parts := append(strings.SplitN(string(text), "/", 4), "", "", "")
	key, err := frame.ParseKey(parts[0], parts[3], parts[1], parts[2])
	*k = Key(key)
	return err
}

// MarshalText implements encoding.TextMarshaler.
func (g Gap) MarshalText() ([]byte, error) {
	return []byte(strings.TrimRight(fmt.Sprintf("%d %d %s %s", g.From, g.To, g.State, g.Reason), " ")), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (g *Gap) UnmarshalText(text []byte) error {
	parts := append(strings.SplitN(string(text), " ", 4), "", "", "")
	from, fromErr := strconv.ParseUint(parts[0], 10, 32)
	to, toErr := strconv.ParseUint(parts[1], 10, 32)
	*g = Gap{uint32(from), uint32(to), parts[2], parts[3]}
	return errors.Join(fromErr, toErr)
}
