package engine

import (
	"errors"
	"testing"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/consensus/voting"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
	"kestrelgrid.example/assay/internal/storage/wal"
)

func TestADiskRanksByTheLockThatItHolds(t *testing.T) {
	roster := []uint64{1, 2, 3}
	first := snapshotAt(consensus.Origin{Index: 1, Roster: roster}, 0)
	committed := NewItem(Batch, []byte("committed")).Link(0, true).After(first.At)
	rank := func(view uint64, locks bool, batches ...string) consensus.Rank {
		w := Write{first: 2, meta: Meta{State: voting.Start(first.Generation)}}
		w.meta.State.View = view
		if locks {
			w.meta.State.Lock = voting.Certificate{{Statement: voting.Statement{Kind: voting.Locked, View: 2, Block: committed}}}
		}
		for _, batch := range batches {
			w.entries = append(w.entries, storedEntry{Kind: Batch, EndsBlock: true, Data: []byte(batch)})
		}
		log, err := wal.Open(memdisk.New(), wal.Options{})
		if err != nil || errors.Join(Bootstrap(log, roster), Persist(log, []Write{w})) != nil {
			t.Fatal("cannot write the log")
		}
		rank, err := rankOf(log, &w.meta.State)
		if err != nil {
			t.Fatal(err)
		}
		return rank
	}
	holder := rank(2, true, "committed")
	for name, other := range map[string]consensus.Rank{
		"a longer log in a later view":          rank(3, false, "stale", "more"),
		"one that has only heard of the commit": rank(3, true, "stale", "more"),
		"a log of Raft":                         {Term: 9, Index: 9},
	} {
		if !holder.Above(other) {
			t.Errorf("%s ranks as %+v, and the disk with the commit as %+v", name, other, holder)
		}
	}
}
