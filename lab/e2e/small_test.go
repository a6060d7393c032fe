package e2e

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"testing"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/flow/link"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/work"
	"github.com/halcyon-daq/butterfly/internal/node"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
)

// checkSmallOutputs checks that outputs meet a store's checks inside a deposit too, and that each fails alone.
func checkSmallOutputs(u user, r *rogue, job protocol.Job, output []byte) {
	t, key, far := u.t, job.Lease.Key, u.Config.Node("corbel-store-0")
	keeper := must(node.New(node.System, u.Config, "ridgeway-keeper-0", slog.New(slog.DiscardHandler))).Client
	defer keeper.Close()
	of := func(outputs ...protocol.Small) protocol.DepositRequest {
		return protocol.DepositRequest{Outputs: outputs, Rank: link.Prompt}
	}
	sound := protocol.Small{Copy: frame.Describe(key, output), Bytes: output}
	sound.Copy.Mark = frame.Pending
	changed := protocol.Small{Copy: outputOf(key, noise(len(output))), Bytes: output}
	raw := protocol.Small{Copy: outputOf(key.InPass(""), output), Bytes: output}

	_, err := protocol.Deposit.Call(t.Context(), r.Client, u.Config.Node("ridgeway-store-0"), of(sound))
	wantStatus(t, http.StatusForbidden, "a worker's deposit", err)
	_, err = protocol.Deposit.Call(t.Context(), keeper, far, of(raw))
	wantStatus(t, http.StatusBadRequest, "a small raw frame", err)
	for range 2 {
		answer := must(protocol.Deposit.Call(t.Context(), keeper, far, of(changed, sound)))
		if len(answer.Refused) != 1 || answer.Refused[0] == "" || !answer.Welcome {
			t.Errorf("an idle store answered %+v to changed bytes beside sound ones", answer)
		}
	}
	wanted := protocol.Selection{Series: key.Series(), Frames: frame.SetOf(key.N)}
	if kept := must(protocol.List.Call(t.Context(), keeper, far, wanted)); len(kept) != 1 {
		t.Errorf("of sound and changed bytes, the store keeps %+v", kept)
	}
	described, body, err := protocol.Get(t.Context(), keeper, far, key, sound.Copy.Sum, 0)
	must(0, err)
	defer body.Close()
	if described.Size != sound.Copy.Size || described.Adler != sound.Copy.Adler {
		t.Errorf("the store took %+v as %+v", sound.Copy, described)
	}
	if !bytes.Equal(must(io.ReadAll(body)), output) {
		t.Error("the other site has other bytes")
	}
}

// The bound is the program's max_output in one cluster, and that of any report in the other.
func TestAKeeperChecksTheOutputThatAReportCarries(t *testing.T) {
	t.Parallel()
	for maxOutput, limit := range map[cluster.Size]int{1000: 1000, 0: protocol.MaxSmall} {
		t.Run(fmt.Sprint(limit), func(t *testing.T) {
			shape := leanShape()
			shape.Programs[client.Prompt] = cluster.Program{Command: []string{"cat"}, MaxOutput: maxOutput}
			u := newUser(t, shape)
			u.each("", cluster.Worker, u.Kill)
			u.expect(0, "run start 1")
			u.send(1, "s000", 0, 1)
			checkCarriedOutputs(u, limit)
		})
	}
}

func checkCarriedOutputs(u user, limit int) {
	output := noise(limit)
	for i, forge := range []func(work.Report) work.Report{
		func(r work.Report) work.Report { r.Output = noise(limit); return r },
		func(r work.Report) work.Report { r.Size--; return carrying(r, noise(limit), r.Size) },
		func(r work.Report) work.Report { return carrying(r, noise(limit+1), r.Size+1) },
		func(r work.Report) work.Report { r.Key.N++; return carrying(r, noise(limit), r.Size) },
	} {
		r := u.rogue(byte(1 + i))
		job := r.awaitLease()
		forged := forge(carrying(finished(job, frame.Copy{}, ""), output, int64(limit)))
		r.insist(func(answer protocol.PollAnswer) bool { return slices.Contains(answer.Drop, forged.Attempt) }, forged)
	}

	r := u.rogue(9)
	job := r.awaitLease()
	honest := carrying(finished(job, frame.Copy{}, ""), output, int64(limit))
	heard := func(protocol.PollAnswer) bool { return true }
	r.insist(heard, honest)
	r.insist(heard, carrying(honest, noise(limit), honest.Size)) // a lease gives one output
	u.outsider().serves(job.Lease.Key.String(), output)
}

// carrying gives a report some bytes with their true checksum, and any size.
func carrying(r work.Report, output []byte, size int64) work.Report {
	r.Output, r.Sum, r.Size = output, r.Key.SumOf(output), size
	return r
}

// insist repeats a report until an answer will do.
func (r *rogue) insist(enough func(protocol.PollAnswer) bool, report work.Report) {
	until(r.t, func() error {
		if answer, err := r.poll(0, report); err != nil || !enough(answer) {
			return fmt.Errorf("the report got %+v, %v", answer, err)
		}
		return nil
	})
}
