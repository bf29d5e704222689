package audit

import (
	"fmt"
	"testing"

	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func TestAGoodbyeIsReplayedAndCannotBeForged(t *testing.T) {
	w := newWorld(t, ledger.CombineBLS)
	must(0, w.Hosts[1].Leave().Err)
	f := w.play()
	if !f.host(1).GetPayout().GetLeft() {
		t.Fatalf("the host has not left: %v", f.host(1))
	}
	expect(t, Options{}, []*file{f})
	expect(t, Options{WithoutOpenings: true}, []*file{f.prune()})

	first(f, (*pb.Command).GetGoodbye).Host = w.Hosts[2].Public()
	must(0, w.reforge(f))
	expect(t, Options{}, []*file{f}, "the goodbye of host", "signature")
}

func TestAnExportIsHeldToTheRulesThatItNames(t *testing.T) {
	f := newWorld(t, ledger.CombineBLS).play()
	if e := expect(t, Options{}, []*file{f}).Epochs[0]; e.Rules != protocol.Version || e.Upgraded {
		t.Errorf("the report is %+v", e)
	}
	f.network.Version = protocol.Version1
	expect(t, Options{}, []*file{f}, "version 1", fmt.Sprint("rules ", protocol.Version))
}

func TestARecountMarksVotesAgainstTheOutputs(t *testing.T) {
	f := newWorld(t, ledger.CombineBLS).play().prune()
	first(f, (*pb.Command).GetOpening).Outputs[100]++
	expect(t, Options{WithoutOpenings: true}, []*file{f}, "epoch 1")
}

func TestAnOpeningThatCameAfterItsEpochNeedsNoProof(t *testing.T) {
	w := newWorld(t, ledger.CombineBLS)
	late := first(w.play().prune(), (*pb.Command).GetOpening)
	f := w.play()
	f.entries[0].Batch.Commands = append(f.entries[0].Batch.Commands, &pb.Command{Kind: &pb.Command_Opening{Opening: late}})
	w.signAgain(f)
	if e := expect(t, Options{}, []*file{f}).Epochs[0]; e.Pruned {
		t.Errorf("the report is %+v", e)
	}
	late.Score++
	expect(t, Options{}, []*file{f}, "the opening of host", "signature")
}
