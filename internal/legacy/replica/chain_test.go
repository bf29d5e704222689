package replica

import (
	"slices"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/storage/wal"
)

// The keepers have compacted at different entries, each with a stamp of its own, and the last lacks most of the log.
func TestLogsFromBeforeTheChainGoOn(t *testing.T) {
	c := newCluster(t, 5, 1)
	c.stop(c.ids...)
	entries := []*pb.Entry{
		{},
		{Data: frame(formatUnchainedRejoin, 7, nil)},
		{Data: frame(formatProposal, epochMs-30, []byte("w"))},
		{Data: frame(formatProposal, epochMs-20, []byte("x"))},
		{Type: pb.EntryConfChangeV2.Enum(), Data: must(proto.Marshal(memberChange(pb.ConfChangeRemoveNode, 5)))}, // no roster calls for it
	}
	for i, e := range entries {
		e.Index, e.Term = new(uint64(bootstrapIndex+1+i)), new(uint64(2))
	}
	founders := &pb.ConfState{Voters: c.ids}
	c.ids = c.ids[:4]
	for _, id := range c.ids {
		log, held := must(wal.Open(c.keepers[id].disk, wal.Options{})), entries
		if id == 4 {
			held = entries[:1]
		}
		must(0, log.Append(&pb.HardState{Term: new(uint64(2)), Commit: held[len(held)-1].Index}, held))
		if id <= 2 {
			must(0, log.Compact(newSnapshot(4, 2, founders, frame(formatUnsignedSnapshot, epochMs-id, []byte("w\n"))), 4))
		}
		must(0, log.Sync())
	}
	c.start(c.ids...)
	c.expectSurvival()
	if k := c.keepers[4]; k.journal.prepared != 1 || !slices.Equal(k.Status().Members, c.ids) {
		t.Errorf("keeper 4 took %d snapshots, and has %+v", k.journal.prepared, k.Status())
	}
	c.compact(c.keepers[1].journal.snapshot())
	c.wipe(3)
	c.expectSurvival()
}
