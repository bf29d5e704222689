package core_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/keeper/core"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Nobody has the proof of the forged opening, so an export that held it could never be made.
func TestOneFaultyKeepersBatchIsLeftOutOfTheArchive(t *testing.T) {
	r := newRecord(t)
	tick := slices.IndexFunc(r.entries, func(e *pb.Entry) bool { return e.GetStamp() == r.settled.Summary().GetSeedAt() })
	opening := r.net.Hosts[0].OpeningCommand()
	opening.GetOpening().Epoch, opening.GetOpening().ProofDigest = r.settled.Number(), make([]byte, 32)
	forged := &pb.Batch{Version: protocol.Version, Keeper: 5, Commands: []*pb.Command{opening}}
	get(0, ledgertest.Keeper(r.net.Operator.Network, 5).SignBatch(forged))
	r.entries = slices.Insert(r.entries, tick, &pb.Entry{Index: r.entries[tick].GetIndex(), Stamp: r.entries[tick].GetStamp(), Batch: forged})
	for _, later := range r.entries[tick+1:] {
		later.Index++
	}
	k := r.replay(r.newCore(memdisk.New()), nil)
	get(k.Archive(r))
	var exported []*pb.Entry
	get(0, k.Export(r.settled.Number(), false, func(item *pb.ExportResponse) error {
		if item.GetEntry() != nil {
			exported = append(exported, item.GetEntry())
		}
		return nil
	}))
	if !slices.EqualFunc(exported, slices.Delete(r.entries, tick, tick+1), func(a, b *pb.Entry) bool { return proto.Equal(a, b) }) {
		t.Error("the export's entries are not the sound ones")
	}
}

func TestASkippedBatchIsAnsweredAtOnceButADamagedCopyIsNot(t *testing.T) {
	k := newSoleKeeper(ledgertest.Params(), func([]byte) {})
	var answers []bool
	k.SubmitOwn(new(pb.Command), func(isLogged bool) { answers = append(answers, isLogged) })
	var proposal []byte
	get(k.Step(core.Moment{Status: consensus.Status{Leader: 2}, Now: time.Second}, func(data []byte) error {
		proposal = data
		return nil
	}))
	damaged := bytes.Clone(proposal)
	damaged[len(damaged)-1] ^= 1
	get(0, k.Apply(consensus.Entry{Index: 1, Stamp: 1, Data: damaged}))
	if len(answers) > 0 {
		t.Fatal("a damaged copy was taken for the batch")
	}
	get(0, k.Apply(consensus.Entry{Index: 2, Stamp: 1, Data: proposal}))
	if skips := *k.skips; !slices.Equal(answers, []bool{false}) || len(skips) != 2 || skips[0].Faulty != 0 || skips[1].Faulty != 1 {
		t.Errorf("the answers are %v, and the skips %v", answers, skips)
	}
}

func TestOneFaultyKeepersHeavyEntriesAreDecodedOneAtATime(t *testing.T) {
	k := newRecord(t).newCore(memdisk.New())
	entryOf := func(command *pb.Command, count int) consensus.Entry {
		return consensus.Entry{Index: 2, Data: get(proto.Marshal(&pb.Batch{Version: protocol.Version, Commands: slices.Repeat([]*pb.Command{command}, count)}))}
	}
	heavy := entryOf(&pb.Command{Kind: &pb.Command_Order{Order: new(pb.Order)}}, 20_000)
	get(0, ledger.CheckProposal(heavy.Data))
	if k.ReadAhead(heavy) != nil {
		t.Error("an entry near the bound is read ahead")
	}
	ballot := &pb.Command{Kind: &pb.Command_Ballot{Ballot: &pb.Ballot{Signature: make([]byte, 64)}}}
	if k.ReadAhead(entryOf(ballot, 256<<10/proto.Size(ballot))) == nil {
		t.Error("a full batch of ballots is not read ahead")
	}
}

func TestABatchThatWasCheckedAheadIsSkippedOnlyIfAPostIsForged(t *testing.T) {
	r := newRecord(t)
	for _, forgeries := range []int{0, 1} {
		k, claim := r.newCore(memdisk.New()), r.net.Hosts[0].Signer.Claim(&pb.Claim{Epoch: 2, Challenge: make([]byte, 32), Score: 1, Root: make([]byte, 32)})
		claim.Score += uint64(forgeries)
		batch := &pb.Batch{Version: protocol.Version, Keeper: 5, Commands: []*pb.Command{{Kind: &pb.Command_Claim{Claim: claim}}}}
		get(0, ledgertest.Keeper(r.net.Operator.Network, 5).SignBatch(batch))
		data := get(proto.Marshal(batch))
		k.CheckAhead(data[1:])
		k.CheckAhead(data)
		get(0, k.Apply(consensus.Entry{Index: r.entries[0].GetIndex(), Stamp: r.entries[0].GetStamp(), Data: data}))
		if len(*k.skips) != forgeries {
			t.Errorf("with %d forged posts, the keeper skipped %v", forgeries, *k.skips)
		}
	}
}
