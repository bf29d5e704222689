package core_test

import (
	"bytes"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/keeper/core"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
	"kestrelgrid.example/assay/internal/storage/proofs"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// sealedClaim returns a network with one sealed claim, and a keeper. CatchUp has it apply the new entries, and returns the last.
func sealedClaim(t *testing.T) (net *ledgertest.Net, k keeper, catchUp func() *pb.Entry) {
	net = ledgertest.New(t, ledgertest.Config{Weights: []uint64{256}})
	var entries []*pb.Entry
	net.OnEntry = func(e *pb.Entry) { entries = append(entries, e) }
	r := &record{net: net, start: net.Settle().After()}
	k = r.newCore(memdisk.New())
	catchUp = func() *pb.Entry {
		for _, e := range entries {
			if e.GetIndex() > r.start.GetIndex() {
				get(0, k.Apply(consensus.Entry{Index: e.GetIndex(), Stamp: e.GetStamp(), Data: get(proto.Marshal(e.GetBatch()))}))
			}
		}
		last := entries[len(entries)-1]
		entries = nil
		return last
	}
	net.Hosts[0].Claim(256, 256)
	net.Seal()
	catchUp()
	return net, k, catchUp
}

func TestAnOpeningThatIsLoggedWhileItWaitsForThinLinksIsNeverSent(t *testing.T) {
	net, k, catchUp := sealedClaim(t)
	step := func(now time.Duration) {
		get(k.Step(core.Moment{Status: consensus.Status{Leader: 2}, Now: now}, func([]byte) error { return nil }))
	}
	// No keeper answers its probe, and two say that a message is arriving slowly.
	for now := time.Second; now < 2*time.Second; now += core.MaxPause {
		step(now)
	}
	for _, id := range []uint64{2, 3} {
		other := k.otherStore(id)
		other.Arriving(1)
		get(0, other.Write())
	}
	step(2 * time.Second)

	opening := get(ledger.NewVerifier(net.Network).Verify(net.Hosts[0].OpeningCommand()))
	var results []ledger.Result
	k.Submit(opening, func(result ledger.Result) { results = append(results, result) })
	net.Hosts[0].Open()
	catchUp()
	step(2 * time.Second)
	if len(results) != 1 || results[0].Err != nil {
		t.Errorf("it was answered with %v", results)
	}
	for id, message := range k.sent {
		if bytes.Contains(message, opening.Proof()) {
			t.Errorf("keeper %d was sent the proof", id)
		}
	}
}

func TestAnOpeningThatIsLoggedAfterAChangeOfKeepersIsSavedAgain(t *testing.T) {
	net, k, catchUp := sealedClaim(t)
	opening := get(ledger.NewVerifier(net.Network).Verify(net.Hosts[0].OpeningCommand()))
	var proposal []byte
	var results []ledger.Result
	// exchange lets every other keeper store and acknowledge what it is sent.
	exchange := func() {
		for range 3 {
			get(k.Step(core.Moment{Status: consensus.Status{Leader: 2}, Now: time.Second}, func(data []byte) error {
				if bytes.Contains(data, opening.Command().GetOpening().GetProofDigest()) {
					proposal = data
				}
				return nil
			}))
			get(0, k.proofs.Write())
			k.acknowledgeProofs()
		}
	}
	saved := 0
	k.SubmitInSteps(opening, func() { saved++ }, func(result ledger.Result) { results = append(results, result) })
	exchange()

	fewer := len(k.View().Roster().GetKeepers()) - 1
	get(0, net.Order(&pb.Order{Id: "fewer", Roster: ledgertest.Roster(2, fewer)}).Err)
	change := catchUp()
	get(0, k.Apply(consensus.Entry{Index: change.GetIndex() + 1, Stamp: change.GetStamp(), Data: proposal}))
	if len(results) > 0 {
		t.Fatalf("it was answered before the new keepers had its proof: %v", results)
	}
	exchange()
	if len(results) != 1 || results[0].Err != nil || saved != 1 {
		t.Errorf("it was answered with %v, and said %d times to be saved", results, saved)
	}
}

// acknowledgeProofs answers for each other keeper that it has stored its last message.
func (k keeper) acknowledgeProofs() {
	for id, message := range k.sent {
		k.acknowledge(id, message)
	}
	clear(k.sent)
}

func (k keeper) acknowledge(id uint64, message []byte) {
	other := k.otherStore(id)
	other.Deliver(1, message)
	get(0, other.Write())
}

// otherStore returns an empty store of another keeper, whose messages reach this one.
func (k keeper) otherStore(id uint64) *proofs.Store {
	return get(proofs.Open(proofs.Config{
		ID: id, Dir: memdisk.New(), Signer: ledgertest.Keeper(protocol.NetworkID(k.network), id), VerifyOpenings: ledger.NewVerifier(k.network).VerifyOpenings,
		Send: func(_ uint64, answer []byte, _ bool) bool {
			k.proofs.Deliver(id, answer)
			return true
		},
	}))
}
