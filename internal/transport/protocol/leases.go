package protocol

import (
	"errors"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/work"
	"github.com/halcyon-daq/butterfly/internal/transport/permit"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

var workers = []cluster.Role{cluster.Worker}

// All that a worker says to a keeper, which must be of its own site.
var (
	// Poll renews and reports a worker's leases, and fetches new ones.
	Poll = wire.Method[PollRequest, PollAnswer]{Name: "poll", Callers: workers}
	// Weigh asks a keeper how much it has to look after, so that workers can spread out.
	Weigh = wire.Method[struct{}, Weight]{Name: "weigh", Callers: workers}
)

// A PollRequest is a worker's heartbeat.
type PollRequest struct {
	// Secret is drawn when the worker starts. Processes that share a certificate
	// are told apart by it, and so cannot speak for each other.
	Secret [16]byte
	// Wait lets the keeper hold the answer until it has orders, for up to timing.WorkerBeat.
	Wait      bool
	Heartbeat work.Heartbeat
	// Renew names the reported attempts that need a new permit.
	Renew []string `cbor:",omitempty"`
}

// Check refuses a request that no worker would send.
func (r PollRequest) Check() error {
	if r.Secret == [16]byte{} {
		return errors.New("a worker needs a secret")
	}
	if len(r.Renew) > len(r.Heartbeat.Reports) {
		return errors.New("more permits are asked for than leases are held")
	}
	return r.Heartbeat.Check()
}

// A PollAnswer is work.Orders, with all that the worker needs to carry them out.
type PollAnswer struct {
	Start  []Job
	Drop   []string
	Weight Weight
	// Permits answers Renew, by attempt.
	Permits map[string]permit.Token `cbor:",omitempty"`
	// Load has the worker load a run's program ahead of its tasks. Its lease names only the run and the pass.
	Load *Job `cbor:",omitempty"`
}

// A Job is a lease, what to run, and where the bytes are to come from and go to.
type Job struct {
	Lease work.Lease
	// Pass is what the program is told that its pass is called. In a redo that is the
	// pass which is redone, so that the program can make the same bytes again.
	Pass string
	// First is the first frame of the task's span. The lease's key has the task's number instead.
	First uint32
	// Program is a name in the worker's own configuration, never a command line.
	Program string
	// ProgramID, if set, is the only build of it that will do.
	ProgramID  string
	Parameters map[string]string
	// Holders have the frame and Homes would take the output; the best first.
	Holders, Homes []string
	// Inputs are ordered by stream and frame. If there are none, the task is the one raw
	// Frame, and the program gets it on standard input.
	Inputs []Input `cbor:",omitempty"`
	// Files are the pass's, by name. Each has a Key, a Sum and Holders.
	Files map[string]Input `cbor:",omitempty"`
	// Carry lets the worker send an output of up to MaxSmall bytes in its report, and not to a store.
	Carry bool `cbor:",omitempty"`
	// Permit lets the worker read the inputs and write the output.
	Permit permit.Token
}

// Frame is the input of a job that has no Inputs. A task's number is never above that of its first frame.
func (j Job) Frame() frame.Key {
	key := j.Lease.Key.InPass("")
	key.N = max(key.N, j.First)
	return key
}

// An Input is one of the things that a task reads: a raw frame, or another pass's output.
type Input struct {
	_ struct{} `cbor:",toarray"`
	// Stream and N are what the program is told. For an output, they are its group and its span's first frame.
	Stream string
	N      uint32
	// Missing says why there are no bytes, such as "lost" or "failed". The rest is then empty.
	Missing string
	// Key is the name under which the Holders have the bytes. The job's permit must cover it.
	Key     frame.Key
	Holders []string
	// Sum, if set, is the only checksum that will do. Otherwise the store's good copy is taken.
	Sum frame.Sum
}

// A Weight is what a worker chooses its keeper by.
type Weight struct {
	Slots int
	// Ledger says that the keeper can claim and commit.
	Ledger bool
	// MissedStores counts the stores of its site that are out of its own reach. It leases no frame that only they have.
	MissedStores int `cbor:",omitempty"`
}
