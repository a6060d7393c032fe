package store

import (
	"cmp"
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/halcyon-daq/butterfly/internal/flow/link"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/storage"
	"github.com/halcyon-daq/butterfly/internal/storage/disk"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// deposit keeps outputs that a keeper has brought, with one write and one pair of syncs on each disk.
func (s *store) deposit(_ context.Context, from wire.Peer, req protocol.DepositRequest) (protocol.Deposited, error) {
	far := from.Location != s.Self.Location
	if s.Self.Now().Draining || far && s.storage.Disk.Lag() > disk.SlowAt {
		return protocol.Deposited{}, wire.Errorf(
			http.StatusServiceUnavailable, "%s is draining, or its disks are slow", s.Self.Name)
	}
	refused := map[int]string{}
	var sound []disk.Small
	var places []int
	var size int64
	for i, o := range req.Outputs {
		if o.Copy.Key.SumOf(o.Bytes) != o.Copy.Sum {
			refused[i] = o.Copy.Key.String() + " arrived with another checksum"
			continue
		}
		sound, places = append(sound, disk.Small{Copy: o.Copy, Bytes: o.Bytes}), append(places, i)
		size += int64(len(o.Bytes))
	}
	class, key := req.Rank.Class(), req.Outputs[0].Copy.Key
	reserve := s.Config.Now().Reserve(key.Series())
	if err := cmp.Or(s.checkOwnersShare(req.OwnersPart, size), s.admitOutputs(key, reserve, size)); err != nil {
		return protocol.Deposited{}, err
	}
	if s.gate.moved(class, size); far {
		s.receiver.bypassed(req.Rank, size)
	}
	defer s.readScheduler.beginWork(class)()
	s.writing.Add(1)
	defer s.writing.Add(-1)
	var telling sync.Mutex
	fits := func(v *disk.Volume) bool { return leaves(v, reserve, size) }
	s.storage.Disk.PutSmallWhere(sound, fits, func(outcomes []disk.Outcome) {
		telling.Lock()
		defer telling.Unlock()
		for _, o := range outcomes {
			if o.Err != nil {
				refused[places[o.Index]] = storage.Explain(sound[o.Index].Copy.Key, o.Err).Error()
			}
		}
	})
	return protocol.Deposited{Refused: refused, Welcome: s.receiver.welcomes(class)}, nil
}

// admitOutputs counts so many bytes against the share of a key's pass, unless there is no room for them.
func (s *store) admitOutputs(key frame.Key, reserve float64, size int64) error {
	s.room.mu.Lock()
	defer s.room.mu.Unlock()
	err := cmp.Or(s.checkReserve(key, reserve, size), s.checkShare(frame.Pending, key, size))
	if err == nil && s.room.byPass != nil {
		s.room.count(key.Pass, reserve, size)
	}
	return err
}

// bypassed counts bytes that have crossed the link without waiting in the queue.
func (r *receiver) bypassed(rank link.Rank, bytes int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.count(rank, bytes)
	r.shares.moved(time.Now(), rank.Class(), bytes, frame.MiB) // it owes for all that were on their way
}

// welcomes reports whether a copy of a class would be at the head of the queue, and so might as well bypass it.
func (r *receiver) welcomes(class link.Class) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	ahead := r.queue.Len()
	for _, waiting := range r.waiting[class:] {
		ahead -= len(waiting)
	}
	return ahead <= 0 || r.shares.left(time.Now(), class) > 0
}
