package ledger

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

func TestRepeatedProbesAreDropped(t *testing.T) {
	appendAt := func(to, index uint64) *raftpb.Message {
		return &raftpb.Message{Type: raftpb.MsgApp.Enum(), To: &to, Index: &index, Entries: []*raftpb.Entry{{}}}
	}
	r, now := repeats{}, time.Unix(0, 0)
	heartbeat := &raftpb.Message{Type: raftpb.MsgHeartbeat.Enum()}
	burst := []*raftpb.Message{appendAt(1, 7), appendAt(1, 7), appendAt(2, 7), heartbeat, heartbeat, appendAt(2, 8)}
	if sent := r.drop(burst, now); len(sent) != len(burst)-1 {
		t.Errorf("sent %d messages of %d, of which one was a repeat", len(sent), len(burst))
	}
	if sent := r.drop(burst[:1], now.Add(repeatAfter)); len(sent) != 1 {
		t.Error("a probe that may have been lost is never sent again")
	}
}
