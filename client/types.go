package client

import (
	"fmt"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// A Range is the frames From, From+1, ... To-1 of one stream.
type Range = frame.Range

// Ranges is a list of them. Those that a cluster sends are in order, and do not touch.
type Ranges = frame.Set

// The states of a frame. docs/promises.md gives the exact meaning of each.
const (
	Unknown  = "unknown"
	Buffered = "buffered"
	Held     = "held"
	Saved    = "saved"
	Lost     = "lost"
	// NotInRun is a number for which a stream had no part in the run, so that no such frame should exist.
	NotInRun = "not_in_run"
)

// A Gap is a range of frames that are not saved, or not at this site, and why.
type Gap struct {
	From   uint32 `json:"from"`
	To     uint32 `json:"to"`
	State  string `json:"state,omitempty"`
	Reason string `json:"reason,omitempty"`
	// LostAt is when the first loss record for these frames was written.
	LostAt time.Time `json:"lost_at,omitzero"`
}

// A Catalog is what one site knows of one run.
type Catalog struct {
	Site string `json:"site"`
	Run  uint64 `json:"run"`
	// AsOf is when the site last heard from the node that it has not heard from for longest.
	// It is zero if it never has, or if the site may have forgotten what it once showed as saved.
	AsOf  time.Time `json:"as_of"`
	Ended bool      `json:"ended"`
	// Settled says that the run has ended and every frame is saved or lost.
	Settled bool            `json:"settled"`
	Streams []StreamCatalog `json:"streams"`
	// Awaited names a machine that has yet to say if it has more frames of the ended run: of a stream that the run
	// left out, or outside a stream's extent.
	Awaited string `json:"awaited,omitempty"`
}

// A StreamCatalog is one stream's part of a Catalog.
type StreamCatalog struct {
	Stream string `json:"stream"`
	// Known is how many frames should exist, as far as the site has heard.
	Known uint32 `json:"known"`
	// SavedPrefix is the first frame that is not saved.
	SavedPrefix uint32 `json:"saved_prefix"`
	// SettledPrefix is the first frame that is neither saved nor lost.
	SettledPrefix uint32 `json:"settled_prefix"`
	// Unsaved lists the frames below Known that this site cannot call saved.
	Unsaved []Gap `json:"unsaved"`
	// Missing lists the frames below Known that this site cannot serve itself. The
	// reason is archived, at_other_site, in_buffer, lost, not_in_run or unknown.
	Missing []Gap `json:"missing"`
	// Conflicts are frames under whose name different bytes were sent. All are kept.
	Conflicts Ranges `json:"conflicts,omitempty"`
	// BeyondEnd are frames that were sent although the run ended before them. They are kept and can be
	// read, but are not counted or processed unless the run's end is corrected.
	BeyondEnd Ranges `json:"beyond_end,omitempty"`
	// LostBeyondEnd are the loss records of such frames that were refused, or have been destroyed. They are not in BeyondEnd.
	LostBeyondEnd []Gap `json:"lost_beyond_end,omitempty"`
	// Rejected are frames under whose name other bytes were sent after the run had ended. Those were not kept.
	Rejected Ranges `json:"rejected,omitempty"`
}

// Expected is the frames that should exist: those below Known that are not NotInRun.
func (s StreamCatalog) Expected() Ranges {
	expected := frame.Span(0, s.Known)
	for _, gap := range s.Unsaved {
		if gap.State == NotInRun {
			expected = expected.Minus(frame.Span(gap.From, gap.To))
		}
	}
	return expected
}

// A Frame describes one frame that a site has.
type Frame struct {
	Frame    uint32    `json:"frame"`
	Size     int64     `json:"size"`
	Checksum string    `json:"checksum"`
	Adler32  string    `json:"adler32"`
	Closed   time.Time `json:"closed,omitzero"`
	// Conflict says that other bytes were sent under this name too, and may have come first. The Story has them all.
	Conflict bool `json:"conflict,omitempty"`
	// Attributes are what its sender said about it, such as its "name" and its detector's "time". They may be any text.
	Attributes map[string]string `json:"attributes,omitempty"`
}

// RestoredFrom is the parameter of a restored run's prompt pass that has the number of the run in the archive.
const RestoredFrom = "restored_from"

// A Bundle is a tar file with a range of one stream's frames, for an archive.
type Bundle struct {
	// Path is where either site serves it, below /v1/. ArchivePath is where it belongs, below the archive's address.
	Path        string `json:"path"`
	ArchivePath string `json:"archive_path"`
	Stream      string `json:"stream"`
	Range
	Size    int64  `json:"size"`
	Adler32 string `json:"adler32"`
}

// The statuses of a Result.
const (
	OK     = "ok"
	Failed = "failed"
)

// A Result is the one committed outcome of a task. Stream is the task's group, and Frame the first of its span.
type Result struct {
	Stream  string `json:"stream"`
	Frame   uint32 `json:"frame"`
	Status  string `json:"status"`
	Attempt string `json:"attempt"`
	Site    string `json:"site"`
	Worker  string `json:"worker,omitempty"`
	// ProgramID names the build of the program that made the result.
	ProgramID string `json:"program_id"`
	// Error is why a failed frame failed: a summary, and then perhaps the end of the program's standard error.
	Error string `json:"error,omitempty"`
	// Suspect says that the failure may be the program's fault. It is set until the task is redone, which a keeper
	// begins once the program works, or until the pass's failures are accepted. Meanwhile the result is Incomplete.
	Suspect bool `json:"suspect,omitempty"`
	// Stderr is the end of the standard error of a program that succeeded.
	Stderr string `json:"stderr,omitempty"`
	// LogSize is the size of the attempt's log, and OutputFiles counts its files.
	LogSize     int64 `json:"log_size,omitempty"`
	OutputFiles int   `json:"output_files,omitempty"`
	// Missing counts the inputs that the task had to do without.
	Missing int `json:"missing"`
	// Conflict says that different bytes were sent under the name of one of its frames. It may be made of either.
	Conflict bool `json:"conflict,omitempty"`
	// Doubt, if set, says why the result may be wrong, and how to accept that.
	Doubt string `json:"doubt,omitempty"`
	// Incomplete says that one of those has turned up since, that the run's end has moved, that an input, a file or the output's
	// replacement is Incomplete, or that the worker is distrusted.
	// Redo is the next command to run, which redoes such an input or else the task. Once the task is redone, it is empty and ReplacedIn is set.
	Incomplete bool   `json:"incomplete,omitempty"`
	Redo       string `json:"redo,omitempty"`

	// Size, Checksum (the first 32 digits of its SHA-256) and Adler32 describe the output.
	Size       int64  `json:"size"`
	Checksum   string `json:"checksum,omitempty"`
	Adler32    string `json:"adler32,omitempty"`
	OutputLost bool   `json:"output_lost,omitempty"`
	// ReplacedIn is set while the output cannot be read, or the result is Incomplete or Failed, if the task was processed again
	// and gave other bytes. It names the pass to read this stream and frame from instead.
	ReplacedIn string `json:"replaced_in,omitempty"`
	// Provisional says that the replacement only stands in for an output that is out of reach, and is withdrawn if that comes back.
	Provisional bool `json:"provisional,omitempty"`

	// Closed is when the task's last frame reached its buffer. It is zero if no store could say so at the commit.
	// WorkSeconds is for how long the keeper saw the attempt run, its transfers included.
	Closed      time.Time `json:"closed,omitzero"`
	Committed   time.Time `json:"committed,omitzero"`
	WorkSeconds float64   `json:"work_s"`
	// CPUSeconds and PeakMemory, in bytes, are what the worker measured of the attempt's processes, or 0.
	CPUSeconds float64 `json:"cpu_s,omitempty"`
	PeakMemory int64   `json:"peak_memory,omitempty"`

	// Files has the very output that the task was given for each file of the form newest:PASS.
	Files map[string]Input `json:"files,omitempty"`
	// Inputs are listed only by Client.Result and Client.ResultsWithInputs.
	Inputs []Input `json:"inputs,omitempty"`

	// Cursor, given as `after` to either site, resumes a listing behind this result.
	Cursor string `json:"cursor,omitempty"`
}

// An Input is a frame, or another pass's output, that a result was made from.
type Input struct {
	Path string `json:"path"`
	// Missing says that the task had to do without it.
	Missing bool `json:"missing,omitempty"`
	// Checksum is given only by Client.Result, and of a frame only if a store that has it answers.
	Checksum string `json:"checksum,omitempty"`
	// Replacements are the paths of other bytes that redos made of this output. A task reads one
	// of those if the output itself cannot be read, and this does not say whether it did.
	Replacements []string `json:"replacements,omitempty"`
}

// A PassSpec is fixed when its pass begins.
type PassSpec struct {
	// Program is the name of a program in the workers' configuration.
	Program    string            `json:"program,omitempty"`
	Parameters map[string]string `json:"parameters,omitempty"`
	// Files gives the program, under each name, the output or uploaded file at a path below /v1/.
	// RUN:PASS and last:PASS stand for the path of that pass's one output. The cluster
	// fills in FileChecksums when the pass begins. From then on each is also at files/CHECKSUM, which outlasts any run.
	Files         map[string]string `json:"files,omitempty"`
	FileChecksums map[string]string `json:"file_checksums,omitempty"`
	// Newest has those of a prompt pass's files that were given as newest:PASS. The cluster fills it in.
	Newest map[string]Newest `json:"newest,omitempty"`
	// A task is one group over one span. Groups names lists of streams, in which * matches as in a shell.
	// Without it each stream is a group. A stream that is in no group is left out.
	Groups map[string][]string `json:"groups,omitempty"`
	// Span is how many frames of each stream a task has, from a multiple of Span on. It is 1 if nil, and 0 is the whole run.
	Span *uint32 `json:"span,omitempty"`
	// Input, if set, is another pass of the run, whose outputs are read in place of the frames. Its groups are then the streams.
	Input string `json:"input,omitempty"`
	// Redoes, if set, is another pass of the run, whose program, build, parameters and tasks this one
	// takes. Its outputs restore or replace those of the other that cannot be read.
	Redoes string `json:"redoes,omitempty"`
	// Distrusts, if set in a redo, names a worker or a job. Its results among the tasks that are redone
	// are Incomplete from then on, unless another attempt has the same outcome.
	Distrusts string `json:"distrusts,omitempty"`
	// Streams and Frames, if set, limit the pass to the tasks of these groups that have any of these frames.
	Streams []string `json:"streams,omitempty"`
	Frames  Ranges   `json:"frames,omitempty"`
	// Every, if set, keeps only those of the Frames, or of an ended run's, whose numbers are its multiples.
	// Streams may have * as in a shell. The cluster spells both out when the pass begins. Only the cluster file's
	// passes and their redos keep Every, since they begin before their run's length is known.
	Every *uint32 `json:"every,omitempty"`
	// Only, if set, limits the pass to these frames of these streams, in MaxRanges ranges at most.
	// It can be long, so it is left out where passes are listed.
	Only map[string]Ranges `json:"only,omitempty"`
}

// Gathers reports whether the pass's tasks are other than one for each frame.
func (s PassSpec) Gathers() bool { return s.ListsInputs() || s.Every != nil }

// ListsInputs reports whether the pass gives its program a list of inputs, in place of one frame on standard input.
func (s PassSpec) ListsInputs() bool { return len(s.Groups) > 0 || s.Span != nil || s.Input != "" }

// Void reports whether this only holds the place of a prompt pass that its run does not have. It has no tasks, is not
// among the run's Passes, and is complete once the run has settled.
func (s PassSpec) Void() bool { return s.Program == NoProgram }

// MaxRanges bounds a PassSpec's Only.
const MaxRanges = 1 << 16

// A Pass is a pass over one run, and how far it has got.
type Pass struct {
	Run  uint64 `json:"run"`
	Name string `json:"name"`
	PassSpec
	// Owner is the identity that began the pass, or the pass that it redoes. Only they and admins may change it.
	Owner string `json:"owner,omitempty"`
	State string `json:"state"`
	// ProgramID is the build of the program that the pass keeps to: the one that was named, or else that most
	// workers offered. Unless it was named, it is empty until the first result.
	ProgramID string `json:"program_id,omitempty"`
	// Builds counts the cluster file's workers by the build of the program that they have, while the pass is not Over.
	Builds map[string]int `json:"builds,omitempty"`
	// AcceptFailures says that failures are committed even if most frames fail.
	// That lets a stalled pass end; there is no gain to measure. It is off because a broken program would fail every sound frame. Turn it on, with
	// `pass accept-failures`, once you know that the frames are at fault. See
	// journal/bugs/bug-501-accept-failures-does-nothing.md.
	AcceptFailures bool `json:"accept_failures,omitempty"`
	// Discarded says that its outputs were given up. Its results stay, and it counts as cancelled.
	Discarded bool `json:"discarded,omitempty"`
	// Tasks that should get a result are Due: those known so far. Lost is the lost frames that get none, or that its tasks do without.
	Due         int `json:"due"`
	Done        int `json:"done"`
	Failed      int `json:"failed"`
	Lost        int `json:"lost"`
	OutputsLost int `json:"outputs_lost"`
	// Unknown counts the frames that only a silent buffer could account for. It is 0 until the pass has done all that
	// it can without them. The pass is not Complete then, and goes on by itself if they come.
	Unknown int `json:"unknown,omitempty"`
	// Awaited is as Catalog.Awaited, once the machine has long been silent and the pass lacks nothing else.
	Awaited string `json:"awaited,omitempty"`
	// Suspect counts the results that are Result.Suspect, and Recovered those that were until a redo succeeded.
	// Both are among the Done, and neither is among the Failed.
	Suspect   int `json:"suspect,omitempty"`
	Recovered int `json:"recovered,omitempty"`
	// OutputsUnreadable counts the outputs that no store can serve now, and that have no replacement.
	// It leaves out those whose frames are lost too.
	OutputsUnreadable int `json:"outputs_unreadable"`
	// CPUSeconds is the sum of its results', and PeakMemory the highest of theirs.
	CPUSeconds float64 `json:"cpu_s,omitempty"`
	PeakMemory int64   `json:"peak_memory,omitempty"`
	// Complete says that the run has ended, every frame has a result or is lost, and no output is unreadable.
	// Otherwise Incomplete says why not. Client.Whole also asks whether any result awaits a redo.
	Complete   bool   `json:"complete"`
	Incomplete string `json:"incomplete,omitempty"`
	// Distrusted says that a worker is distrusted, so that even the result of one frame may be incomplete.
	Distrusted bool `json:"distrusted,omitempty"`
	// FileIncomplete says that one of its Files is an incomplete output, and so all its results are incomplete. Only Client.Pass says it.
	FileIncomplete bool `json:"file_incomplete,omitempty"`
	// UnknownFiles are those of its Files whose results are no longer known, so that nothing shows whether they were
	// incomplete. BuildUnverified says that the cluster file lists no `build` for its program, so that two versions may
	// share a ProgramID. Only Client.Pass says either.
	UnknownFiles []string `json:"unknown_files,omitempty"`
	// Abridged says that a run's list has left out the Frames and Parameters, which are long. Client.Pass has them.
	Abridged        bool `json:"abridged,omitempty"`
	BuildUnverified bool `json:"build_unverified,omitempty"`
	// Doubt, if set, says why its results may be wrong, and how to accept that. Only Client.Pass says it.
	Doubt string `json:"doubt,omitempty"`
	// Notes say where a prompt pass has had to do without the newest calibration.
	Notes []string `json:"notes,omitempty"`
	// Stalled, if set, says why the pass cannot go on.
	Stalled string `json:"stalled,omitempty"`
	// Conflict says that the pass is stalled because it began otherwise than its run was opened, or because two runs share its number.
	Conflict bool `json:"conflict,omitempty"`
	// Waiting, if set, says why a prompt pass has not begun. Its program and parameters are not yet final.
	Waiting string `json:"waiting,omitempty"`
}

// The states of a Pass.
const (
	Running   = "running"
	Paused    = "paused"
	Stalled   = "stalled"
	Cancelled = "cancelled"
	Complete  = "complete"
)

// Check returns nil if the pass is complete, and otherwise an ErrIncomplete that says why not.
func (p Pass) Check() error {
	if p.Complete {
		return nil
	}
	return fmt.Errorf("pass %s of run %d is %w: %s", p.Name, p.Run, ErrIncomplete, p.Incomplete)
}

// Over reports whether the pass is complete or cancelled, and so is waiting for nothing.
func (p Pass) Over() bool { return p.Complete || p.State == Cancelled }

// Stranded reports whether the pass has done all that it can until a silent machine is back, or is given up.
func (p Pass) Stranded() bool { return p.Unknown > 0 || p.Awaited != "" }

// A BuildSwitch names the build that is to process the rest of a pass.
type BuildSwitch struct {
	ProgramID string `json:"program_id"`
}

// A RunSpec opens a run.
type RunSpec struct {
	// Period is the time between a stream's frames, such as "1s".
	Period string `json:"period"`
	// Streams are the run's streams, in which * matches as in a shell. By default they are all.
	// Frames of any other are kept and processed too, and it then owes all its frames too, unless it has an Extent.
	Streams []string `json:"streams,omitzero"`
	// The rest is the prompt pass's, as in a PassSpec.
	Program    string              `json:"program,omitempty"`
	Parameters map[string]string   `json:"parameters,omitempty"`
	Files      map[string]string   `json:"files,omitempty"`
	Groups     map[string][]string `json:"groups,omitempty"`
	Span       *uint32             `json:"span,omitempty"`
	// Input is always refused, since the prompt pass reads the raw frames.
	Input string `json:"input,omitempty"`
	// Exact takes none of the keys that are left out from the cluster file. A restore sets it.
	Exact bool `json:"exact,omitempty"`
	// FileSources says which output each of the Files was, when a restore gives them as files/CHECKSUM. If that
	// output's result still has those bytes, the pass names the output, and so is incomplete if that is.
	FileSources map[string]string `json:"file_sources,omitempty"`
}

// A Run sums up one site's catalog of a run.
type Run struct {
	Run    uint64    `json:"run"`
	Period string    `json:"period,omitempty"`
	Opened time.Time `json:"opened,omitzero"`
	// Live marks the run that the detector is taking, or else took last.
	Live  bool `json:"live,omitempty"`
	Ended bool `json:"ended"`
	// Frames is the length of each stream, once the run has ended.
	Frames  uint32 `json:"frames,omitempty"`
	Settled bool   `json:"settled"`
	// Queued says that an opening or an end is waiting for the ledger, and is shown as if it had been taken.
	// The other site may not have heard of it.
	Queued bool `json:"queued,omitempty"`
	// OverruledEnds are lengths that lost to a longer end, or to a reopening, which was given without knowing of them.
	// Ending the run again clears them.
	OverruledEnds []uint32 `json:"overruled_ends,omitempty"`
	// A run that is Deleted can be undeleted for about GraceSeconds more. Then it is Purged.
	Deleted      time.Time `json:"deleted,omitzero"`
	GraceSeconds float64   `json:"grace_s,omitempty"`
	Purged       bool      `json:"purged,omitempty"`
	// PurgeWaits says what keeps a deleted run from being purged, besides its grace.
	PurgeWaits string `json:"purge_waits,omitempty"`
	// Archive says of a deleted run whether the archive was checked or the check was skipped, and by whom.
	Archive string `json:"archive,omitempty"`
	// Removed counts the frames that a purge took, if the archives were found to have them.
	Removed int `json:"removed,omitempty"`
	// Late counts the frames that the deletion did not see. They are kept and can be read, but are not
	// processed. LateFrames lists them by stream, in the form 0-4,9.
	Late       int               `json:"late,omitempty"`
	LateFrames map[string]string `json:"late_frames,omitempty"`

	Known    int `json:"known"`
	Saved    int `json:"saved"`
	Held     int `json:"held"`
	Buffered int `json:"buffered"`
	Lost     int `json:"lost"`
	// LateResults counts the prompt results that were committed after their deadline.
	LateResults int `json:"late_results,omitempty"`
	// Destroyed counts those of the lost frames that had been saved.
	Destroyed int `json:"destroyed,omitempty"`
	// Vanished counts the archived frames that no store has, and no archive does any more. They are lost or unknown.
	Vanished int `json:"vanished,omitempty"`
	// BeyondEnd, LostBeyondEnd and Rejected count what the catalog lists under those names, apart from the counts above.
	BeyondEnd     int `json:"beyond_end,omitempty"`
	LostBeyondEnd int `json:"lost_beyond_end,omitempty"`
	Rejected      int `json:"rejected,omitempty"`
	// Owed is, for each site, the frames that exist and that it does not have.
	Owed      map[string]int   `json:"owed"`
	OwedBytes map[string]int64 `json:"owed_bytes"`
	// Archived counts the frames in each site's own archive, and Evicted those of them that it has dropped.
	Archived map[string]int `json:"archived,omitempty"`
	Evicted  map[string]int `json:"evicted,omitempty"`
	Pinned   bool           `json:"pinned,omitempty"`
	// Tags are the marks that people have given the run, in order.
	Tags []string `json:"tags,omitempty"`

	Passes []Pass `json:"passes"`
	// PassesStale says that the passes were left out, or that the keeper is not following the ledger, and so may lack passes and results.
	PassesStale bool `json:"passes_stale,omitempty"`
}

// A Copy is a frame or an output on one machine.
type Copy struct {
	Node     string    `json:"node"`
	Location string    `json:"location"`
	Mark     string    `json:"mark"`
	Size     int64     `json:"size,omitempty"`
	Checksum string    `json:"checksum,omitempty"`
	Adler32  string    `json:"adler32,omitempty"`
	Closed   time.Time `json:"closed,omitzero"`
	// Attributes are a frame's. With them, ContentChecksum covers them and the bytes, and OpenContent takes it too.
	Attributes      map[string]string `json:"attributes,omitempty"`
	ContentChecksum string            `json:"content_checksum,omitempty"`
	// Unreachable says that the machine did not answer, and this is its last word.
	Unreachable bool `json:"unreachable,omitempty"`
}

// An Attempt is one worker's try at a frame, as its keeper remembers it.
type Attempt struct {
	Attempt string `json:"attempt"`
	Worker  string `json:"worker"`
	// State is running, failed, expired, returned or finished.
	State string `json:"state"`
	Error string `json:"error,omitempty"`
}

// A Processing is what became of one frame in one pass.
type Processing struct {
	Pass     string    `json:"pass"`
	Result   *Result   `json:"result,omitempty"`
	Attempts []Attempt `json:"attempts,omitempty"`
	// Waiting says why there is no result yet.
	Waiting string `json:"waiting,omitempty"`
}

// A Story is all that a site knows of one frame. If Stream is a group's name, it has no State and no Copies.
type Story struct {
	Run    uint64 `json:"run"`
	Stream string `json:"stream"`
	Frame  uint32 `json:"frame"`
	State  string `json:"state,omitempty"`
	// Why explains any state but saved at both sites.
	Why    string       `json:"why,omitempty"`
	Copies []Copy       `json:"copies"`
	Passes []Processing `json:"passes"`
	// Stages are those of each copy whose store remembers its arrival, and then those of each result.
	Stages []Stage `json:"stages,omitempty"`
}

// A NodeStatus is a buffer or a store as a keeper last heard it.
type NodeStatus struct {
	Name          string  `json:"name"`
	Location      string  `json:"location"`
	Role          string  `json:"role"`
	Up            bool    `json:"up"`
	SilentSeconds float64 `json:"silent_s"`
	// SilentLonger says that the keeper has not heard the node since it started, so the silence may have begun earlier.
	SilentLonger bool `json:"silent_longer,omitempty"`
	// Draining says that the node is given nothing new: it is a store that is marked so, or a buffer without a stream.
	// It must stay while it has CopiesLeft.
	Draining   bool `json:"draining,omitempty"`
	CopiesLeft int  `json:"copies_left,omitempty"`
	// Foreign says that the node is out of service, since it has disks of another incarnation of the cluster.
	// ForeignDisks lists their directories, if it is known which incarnation is today's.
	Foreign      bool     `json:"foreign,omitempty"`
	ForeignDisks []string `json:"foreign_disks,omitempty"`
	// UnfreedRuns are purged, but the machine keeps their copies, since it cannot tell that an admin asked for that.
	UnfreedRuns []uint64 `json:"unfreed_runs,omitempty"`
	// Edited says that the node's own cluster file has changes that were never applied.
	Edited bool `json:"edited,omitempty"`
	// Drained says that the node knows that it is leaving, and has nothing left on the disks that are in service.
	Drained bool `json:"drained,omitempty"`

	UsedBytes     int64 `json:"used_bytes"`
	CapacityBytes int64 `json:"capacity_bytes"`
	PinnedBytes   int64 `json:"pinned_bytes,omitempty"`
	// LiveBytes and BackfillBytes count what has arrived since the node started.
	LiveBytes     int64 `json:"live_bytes"`
	BackfillBytes int64 `json:"backfill_bytes"`
	// TurnedAway counts the frames that a buffer has not answered with 200 or 201 since it started. LastRefusal is the latest such answer.
	TurnedAway  int64  `json:"turned_away,omitempty"`
	LastRefusal string `json:"last_refusal,omitempty"`

	// Disks counts the node's disks. Those in DisksOut have failed or hang, and count
	// in none of the figures above. A store with no disk in service is not Up.
	Disks    int           `json:"disks"`
	DisksOut []DiskProblem `json:"disks_out,omitempty"`
	// CaughtUp says of a store that its site's records have been made whole since it started.
	// A site whose stores have all restarted gives no catalog until it hears from another location.
	CaughtUp bool `json:"caught_up,omitempty"`
}

// A DiskProblem is why a disk is out of service.
type DiskProblem struct {
	Dir     string `json:"dir"`
	Problem string `json:"problem"`
}

// Workers counts the workers of one site.
type Workers struct {
	Workers     int `json:"workers"`
	Quarantined int `json:"quarantined"`
	Slots       int `json:"slots"`
	Busy        int `json:"busy"`
}

// A Status is the whole cluster as one keeper sees it.
type Status struct {
	Map MapStatus `json:"map"`

	Site   string    `json:"site"`
	Keeper string    `json:"keeper"`
	AsOf   time.Time `json:"as_of"`
	// Ledger is empty while results can be committed, and otherwise says why not.
	Ledger string `json:"ledger_problem,omitempty"`
	// LedgerBackup is empty while the stores take this keeper's backups of the ledger, and otherwise says why they do not.
	LedgerBackup  string             `json:"ledger_backup_problem,omitempty"`
	LedgerMembers []LedgerMember     `json:"ledger_members,omitempty"`
	Keepers       []KeeperStatus     `json:"keepers,omitempty"`
	Nodes         []NodeStatus       `json:"nodes"`
	Workers       map[string]Workers `json:"workers"`
	// Runs are the newest few, and every one that is unfinished or has had saved frames destroyed; newest first.
	Runs []Run `json:"runs"`
	// Archives has each site that has one, and whose keepers answer.
	Archives []ArchiveStatus `json:"archives,omitempty"`
	// Deleted are the deleted runs that have late frames.
	Deleted []Run  `json:"deleted,omitempty"`
	Health  Health `json:"health"`
	// OddWorkers are those whose build of a program is not the commonest, which is the one that a new pass takes.
	OddWorkers []OddWorkers `json:"odd_workers,omitempty"`
	// QuickWorkers have lately made prompt results more than ten times as quickly as most workers, and may be making them up.
	QuickWorkers []string `json:"quick_workers,omitempty"`
	// SittingWorkers keep taking frames of a prompt pass, and finish none of them in time.
	SittingWorkers []string `json:"sitting_workers,omitempty"`
	// SlowWorkers have lately taken far longer than usual over their tasks.
	SlowWorkers []string `json:"slow_workers,omitempty"`
}

// OddWorkers offer one build of a program, while most workers offer another.
type OddWorkers struct {
	Program   string   `json:"program"`
	ProgramID string   `json:"program_id"`
	Commonest string   `json:"commonest"`
	Workers   []string `json:"workers"`
}
