package sim

import (
	"strings"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/storage/disk"
)

// In schedule 131443 the checker forgot a corruption in this way, and then blamed the store for setting that copy aside.
func TestACorruptOutputStaysSoWhenItsRivalIsDeleted(t *testing.T) {
	s := &stream{name: "s000", history: newHistory()}
	w := &world{byName: map[string]*stream{s.name: s}}
	m := &machine{Node: &cluster.Node{Role: cluster.Store, Dir: "store"}, world: w}
	m.disks = disks{newVolume(m, 0)}
	d := value(m.openDisk(m.DataDirs()[0], disk.Options{Changed: func(frame.Series, frame.Holding) {}}))
	defer d.Close()

	key := s.outputs().At(0)
	s.sums[key] = key.SumOf([]byte("the winner"))
	write := func(data string, mark frame.Mark) frame.Copy {
		file := value(d.Create(key, int64(len(data))))
		value(file.ReadFrom(strings.NewReader(data)))
		return value(file.Commit(frame.Copy{Key: key, Sum: file.Sum(), Size: file.Size(), Mark: mark}))
	}
	rival := write("its rival", frame.Pending)
	write("the winner", frame.Primary)
	if !w.sound(m.disks, key) {
		t.Fatal("the checker has not seen the winner")
	}
	m.disks[0].rotten[key] = true
	must(d.Delete(rival))
	if w.sound(m.disks, key) {
		t.Error("the checker takes the corrupt copy for sound")
	}
}

func TestTheJudgeRemembersOnlyAnOutputThatWasOnTwoMachines(t *testing.T) {
	s := &stream{name: "s000", history: newHistory()}
	w := &world{byName: map[string]*stream{s.name: s}, twiceBeforeDamage: map[output]bool{}}
	key := s.outputs().At(0)
	twice := output{key, key.SumOf([]byte("twice"))}
	for i, other := range []string{"one rival", "another"} {
		m := &machine{Node: &cluster.Node{Role: cluster.Store}, world: w}
		m.disks = disks{newVolume(m, 0)}
		m.disks[0].copies[key] = []frame.Copy{{Key: key, Sum: twice.sum}, {Key: key, Sum: key.SumOf([]byte(other))}}
		w.stores[i], s.writers = []*machine{m}, append(s.writers, m)
	}
	w.noteOutputs(w.stores[0])
	if !w.twiceBeforeDamage[twice] || len(w.twiceBeforeDamage) != 1 {
		t.Errorf("it remembers %v", w.twiceBeforeDamage)
	}
}
