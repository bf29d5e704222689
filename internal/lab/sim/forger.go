package sim

import (
	"bytes"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

// forgeShare is the share of a forger's batches that a forgery comes before, if they hold no host's post.
const forgeShare = 0.1

// corrupt turns one keeper into a forger, until the calm. No schedule has a second.
func (w *world) corrupt() {
	if p := w.victim(); p != nil && w.forger == 0 {
		w.note("forger", p.id)
		w.forger = p.id
	}
}

func (p *process) signer() protocol.Signer {
	return ledgertest.Keeper(protocol.NetworkID(p.w.network), p.id)
}

// encode signs a batch, whatever it holds.
func (p *process) encode(batch *pb.Batch) []byte {
	if err := p.signer().SignBatch(batch); err != nil {
		p.w.fail("P7", "a batch cannot be signed: %v", err)
	}
	data, _ := proto.Marshal(batch) // signing has encoded it once
	return data
}

// forge proposes a false batch just ahead of a true one. No keeper may apply it.
func (p *process) forge(data []byte) {
	batch := ledger.DecodeEntry(0, 0, data).GetBatch()
	var forgery []byte
	switch {
	case p.alterPost(batch):
		forgery = p.encode(batch)
	case !p.w.chance(forgeShare):
		return
	case p.w.chance(0.5):
		forgery = bytes.Clone(data)
		p.w.flipBit(forgery)
	default:
		batch.Commands = p.wordsOfOthers()
		forgery = p.encode(batch)
	}
	p.w.auditor.forgeries[string(forgery)] = true
	_ = p.node.Propose(forgery) // with no leader it is lost
}

func (w *world) flipBit(data []byte) { data[w.rand.IntN(len(data))] ^= 1 << w.rand.IntN(8) }

// alterPost flips a bit in the first of a batch's claims, openings and ballots, if it has any.
func (p *process) alterPost(batch *pb.Batch) bool {
	for _, command := range batch.GetCommands() {
		part := command.GetClaim().GetRoot()
		if command.GetBallot() != nil {
			part = command.GetBallot().GetVotes()
		}
		// A keeper that is alone is believed.
		if command.GetOpening() != nil && p.w.operator.smallest > 1 {
			part = command.GetOpening().GetOutputs()
		}
		if len(part) > 0 {
			p.w.flipBit(part)
			return true
		}
	}
	return false
}

// wordsOfOthers would burn a bond and halt every keeper, if they counted.
func (p *process) wordsOfOthers() (commands []*pb.Command) {
	view := p.core.View()
	for _, k := range p.w.keepers {
		ruling := &pb.Ruling{Epoch: view.Number(), Keeper: k.id, Clean: vote.Samples{}.Append(nil), Wrong: true}
		share := &pb.Share{Epoch: view.Number() + 1, Keeper: k.id, Generation: view.Roster().GetGeneration(), Purpose: pb.Purpose_PURPOSE_SEED}
		commands = append(commands, &pb.Command{Kind: &pb.Command_Ruling{Ruling: ruling}}, &pb.Command{Kind: &pb.Command_Share{Share: share}})
	}
	return commands
}

// checkBlame checks that a keeper which skips an entry blames nobody but the forger.
func (p *process) checkBlame(entry *pb.Entry, skip ledger.Skip) {
	if skip.Faulty != 0 && skip.Faulty != p.w.forger {
		p.w.fail("P11", "keeper %d blames sound keeper %d for entry %d: %v", p.id, skip.Faulty, entry.GetIndex(), skip.Err)
	}
}
