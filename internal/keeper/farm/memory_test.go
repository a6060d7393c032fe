package farm

import (
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/keeper/dispatch"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// vote counts six workers, each given by the letter of its build, or by a dot if it is down.
func vote(history dispatch.BuildHistory, builds string) dispatch.Vote {
	var census dispatch.Census
	for i, build := range builds {
		if build != '.' {
			census.Add("prompt", string(build), frame.SetOf(uint32(i)), 1)
		}
	}
	workers := []string{"u", "v", "w", "x", "y", "z"}
	return census.Vote(time.Now(), "prompt", dispatch.Vote{History: history}, workers)
}

// Bug 214.
func TestAReplacedBuildIsKnownAfterARestartAndToKeepersThatMissedIt(t *testing.T) {
	before := vote(dispatch.BuildHistory{}, "aaaaaa").History
	dir, key := t.TempDir(), frame.Key{Run: 1, Pass: "prompt", Stream: "s000", N: 7}
	saved := memory{
		Builds:    map[string]dispatch.BuildHistory{"prompt": vote(before, "aabbbb").History},
		Referrals: []dispatch.Referral{{Key: key, Build: "b", Strikes: 2}},
	}
	if err := write(dir, saved.text()); err != nil {
		t.Fatal(err)
	}
	recalled, err := recall(dir)
	if err != nil || !reflect.DeepEqual(recalled, saved) {
		t.Fatalf("recalled %+v, %v", recalled, err)
	}
	for disk, own := range map[string]dispatch.BuildHistory{"empty": {}, "old": before} {
		all := Farm{Builds: map[string]dispatch.BuildHistory{"prompt": own}}
		all.add(Farm{Builds: recalled.Builds})
		if v := vote(all.Builds["prompt"], "aa...."); v.Firm || !v.Replaced {
			t.Errorf("a keeper with an %s disk would take the stale build: %+v", disk, v)
		}
	}
}

func TestADamagedMemoryIsNotBelieved(t *testing.T) {
	dir := t.TempDir()
	text := []byte(memory{Builds: map[string]dispatch.BuildHistory{"prompt": {Wins: 1}}}.text())
	text[12] ^= 1
	if err := os.WriteFile(filepath.Join(dir, memoryFile), text, 0o600); err != nil {
		t.Fatal(err)
	}
	if recalled, err := recall(dir); err == nil || recalled.Builds != nil {
		t.Errorf("recalled %+v, %v", recalled, err)
	}
}
