package results

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// Mirrored begins every key that keepers follow: all but the bytes of packs.
const Mirrored = "m/"

// The kinds of mirrored key. docs/formats.md says what each holds.
const (
	kindHead  = "head"  // m/head/KEEPER, and m/head/_IDENTITY
	kindLive  = "live"  // m/live/KEEPER
	kindClaim = "claim" // m/claim/KEEPER/NONCE
	kindGone  = "gone"  // m/gone/RUN

	kindRecord   = "record"   // m/record/RUN
	kindDeletion = "deletion" // m/deletion/RUN, which an earlier release wrote, until the run has its record
	kindGuardian = "guardian" // m/guardian/KEEPER
	kindMap      = "map"      // m/map/current
	kindMemo     = "memo"     // m/memo/NAME
	kindEvents   = "events"   // m/events/NAME
	kindDistrust = "distrust" // m/distrust/RUN/WORKER, where RUN may be "all"

	kindBegun    = "begun"    // m/run/RUN/PASS/begun
	kindControl  = "control"  // m/run/RUN/PASS/control
	kindLog      = "log"      // m/run/RUN/PASS/log/REVISION-NONCE
	kindSummary  = "summary"  // m/run/RUN/PASS/summary/NUMBER
	kindRollup   = "rollup"   // m/run/RUN/PASS/rollup/NUMBER
	kindFence    = "fence"    // m/run/RUN/PASS/fence
	kindArchived = "archived" // m/run/RUN/PASS/archived

	// identityMark begins the name of the head that tells one ledger from
	// another. No keeper's name can begin so.
	identityMark = "_"
)

type passID struct {
	run  uint64
	name string
}

func passOf(k frame.Key) passID { return passID{k.Run, k.Pass} }

func (p passID) series(stream string) frame.Series {
	return frame.Series{Run: p.run, Pass: p.name, Stream: stream}
}

func (p passID) compare(o passID) int { return p.series("").Compare(o.series("")) }

// object names a pack or an index in the archive.
func (p passID) object(number uint32) frame.Key { return p.series(frame.PackStream).At(number) }

func (p passID) key(kind string) string { return runDirectory(p.run) + p.name + "/" + kind }

func (p passID) numbered(kind string, number uint32) string {
	return fmt.Sprintf("%s/%010d", p.key(kind), number)
}

// logKey begins with a revision, which puts keys roughly in commit order, so that one range deletes what a pack has replaced.
func (p passID) logKey(revision int64, nonce string) string {
	return fmt.Sprintf("%s/%012x-%s", p.key(kindLog), revision, nonce)
}

func nodeKey(kind, name string) string  { return Mirrored + kind + "/" + name }
func goneKey(run uint64) string         { return runKey(kindGone, run) }
func runDirectory(run uint64) string    { return fmt.Sprintf("%srun/%d/", Mirrored, run) }
func objectDirectory(run uint64) string { return fmt.Sprintf("packs/%d/", run) }

func objectKey(k frame.Key) string {
	return fmt.Sprintf("%s%s/%010d", objectDirectory(k.Run), k.Pass, k.N)
}

// A path is a mirrored key, taken apart.
type path struct {
	kind   string
	keeper string
	pass   passID
	number uint32
}

func parsePath(key string) (p path, err error) {
	parts := strings.Split(strings.TrimPrefix(key, Mirrored), "/")
	switch {
	case len(parts) == 2 && (parts[0] == kindHead || parts[0] == kindLive || parts[0] == kindGuardian), len(parts) == 3 && parts[0] == kindClaim:
		return path{kind: parts[0], keeper: parts[1]}, nil
	case len(parts) == 2 && slices.Contains([]string{kindGone, kindRecord, kindDeletion}, parts[0]):
		p.kind = parts[0]
		p.pass.run, err = frame.ParseRun(parts[1])
		return p, err
	case len(parts) >= 3 && parts[0] == kindDistrust, parts[0] == kindMap, parts[0] == kindMemo, parts[0] == kindEvents:
		return path{kind: parts[0]}, nil
	case len(parts) < 4 || parts[0] != "run":
		return p, errMalformed
	}
	p.kind, p.pass.name = parts[3], parts[2]
	if p.pass.run, err = frame.ParseRun(parts[1]); err != nil {
		return p, err
	}
	switch {
	case len(parts) == 4 && (p.kind == kindBegun || p.kind == kindControl || p.kind == kindFence || p.kind == kindArchived):
	case len(parts) == 5 && p.kind == kindLog:
	case len(parts) == 5 && (p.kind == kindSummary || p.kind == kindRollup):
		number, err := strconv.ParseUint(parts[4], 10, 32)
		if err != nil {
			return p, errMalformed
		}
		p.number = uint32(number)
	default:
		return p, errMalformed
	}
	return p, frame.CheckName(p.pass.name)
}
