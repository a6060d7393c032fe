package e2e

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
)

func TestManyRuns(t *testing.T) {
	s := newOperator(t, leanShape())
	for _, run := range []int{3, 4, 6, 7} {
		s.expect(0, fmt.Sprint("run start ", run))
		s.takeWhole(run)
	}
	s.expect(0, "wait 3-7", "no run for 1 of the numbers 3-7", "run 3 is complete", "run 7 is complete")
	s.checkTags()
	s.checkDates()
	s.checkSamples()
	s.checkRanges()
}

func (s *shift) lists(flags, want string) {
	s.t.Helper()
	var runs []uint64
	for _, r := range decode[[]client.Run](s.t, s.eventually(0, "run list --json "+flags))[0] {
		runs = append(runs, r.Run)
	}
	if fmt.Sprint(runs) != want {
		s.t.Errorf("%s lists %v, not %s", flags, runs, want)
	}
}

func (s *shift) checkTags() {
	physicist := " --token " + must(auth.ReadToken(s.Config, auth.PhysicistToken))
	s.expect(0, "run tag 3-6 good --site ridgeway")
	s.lists("--tag good --site corbel", "[6 4 3]")
	s.expect(0, "run tag 4,7 mine,good"+physicist)
	s.expect(exitDenied, "run untag 4 good"+physicist, "token:admin gave")
	s.expect(0, "run untag 7 good"+physicist)
	s.expect(exitUsage, "run tag 3 fine,not/fine")
	s.expect(exitNotFound, "run tag 5 good")
	s.checkLateCommandsUndoNoTag()
	s.restart(cluster.Keeper)
	s.lists("--tag good", "[6 4 3]")
	s.lists("--tag good --tag mine", "[4]")
	s.lists("--tag fine", "[]")
	s.atBothSites(0, "run list", "prompt 8/8", "good, mine")
}

func (s *shift) checkLateCommandsUndoNoTag() {
	o := s.outsider()
	for method, run := range map[string]int{http.MethodPost: 7, http.MethodDelete: 3} {
		address := fmt.Sprint(s.Info().Sites["corbel"][0], "/v1/runs/", run, "/tags/good")
		until(s.t, func() error {
			req := must(http.NewRequest(method, address, nil))
			req.Header.Set("Authorization", "Bearer "+o.bearer)
			req.Header.Set(client.VersionHeader, "0")
			resp, err := o.http.Do(req)
			if err != nil {
				return err
			}
			defer resp.Body.Close()
			if resp.StatusCode != http.StatusConflict {
				return fmt.Errorf("a late %s gets %s", method, resp.Status)
			}
			return nil
		})
	}
}

func (s *shift) checkDates() {
	opened := func(run uint64, layout string) string {
		return must(s.client.Run(s.t.Context(), run)).Opened.UTC().Format(layout)
	}
	s.lists("--since "+opened(4, time.RFC3339Nano)+" --until "+opened(7, time.RFC3339Nano), "[6 4]")
	s.lists("--since 7d --until "+opened(7, time.DateOnly), "[7 6 4 3]")
	s.lists("--until 1d", "[]")
	s.expect(exitUsage, "run list --since 03/04/2027")
}

func (s *shift) checkSamples() {
	for range 2 {
		s.expect(0, "reprocess --tag good sample --every 3 --streams *1")
	}
	s.expect(0, "wait --tag good --pass sample", "run 3 is complete: 2 results", "run 6 is complete: 2 results")
	s.expect(0, "results 4 --pass sample", "s001 0 ok", "s001 3 ok")
	s.expect(exitNotFound, "wait 3-7 --pass sample", "run 7 has no pass sample")
	s.expect(exitUsage, "reprocess 3 none --streams tpc-*", "matches no stream")
	s.expect(exitUsage, "reprocess 3 none --every 0")
	s.expect(exitUsage, "reprocess 3 none --every 3 --frames 1-2")
	s.expect(exitUsage, "reprocess 3 none --every 2 --frames 0-4000000")
	s.expect(0, "run start 9")
	s.expect(exitRefused, "reprocess 9 sample --every 3", "has not ended")
	s.expect(0, "reprocess 9 sample --every 3 --frames 0-99")
}

func (s *shift) checkRanges() {
	s.expect(exitNotFound, "reprocess 3-8 again", "no run 8")
	s.expect(exitNotFound, "reprocess --tag typo again")
	s.expect(exitUsage, "reprocess 7-3 again", "backwards")
	s.expect(exitUsage, "reprocess 3-7 --tag good")
	s.expect(0, "reprocess 4 again --param other=keys")
	s.expect(exitRefused, "reprocess 3-7 again", "run 4: ", "wait 7")
	s.expect(0, "wait 3,6-7 --pass again", "run 6 is complete: 8 results")
	s.expect(0, "pass cancel 6,9 sample")
	s.expect(exitUnfinished, "wait 3,9 --pass sample", "run 3 is complete", "run 9: ")
}
