package core_test

import (
	"bytes"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/consensus/replica"
	"kestrelgrid.example/assay/internal/keeper/core"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
	"kestrelgrid.example/assay/internal/storage/proofs"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func TestAnOpeningThatIsLoggedAfterAChangeOfKeepersIsSavedAgain(t *testing.T) {
	net := ledgertest.New(t, ledgertest.Config{Weights: []uint64{256}})
	var entries []*pb.Entry
	net.OnEntry = func(e *pb.Entry) { entries = append(entries, e) }
	r := &record{net: net, start: net.Settle().After()}
	k := r.newCore(memdisk.New())
	catchUp := func() {
		for _, e := range entries {
			if e.GetIndex() > r.start.GetIndex() {
				get(0, k.Apply(replica.Entry{Index: e.GetIndex(), Stamp: e.GetStamp(), Data: get(proto.Marshal(e.GetBatch()))}))
			}
		}
		entries = nil
	}
	net.Hosts[0].Claim(256, 256)
	net.Seal()
	catchUp()

	opening := get(ledger.NewVerifier(net.Network).Verify(net.Hosts[0].OpeningCommand()))
	var proposal []byte
	var results []ledger.Result
	// exchange lets every other keeper store and acknowledge what it is sent.
	exchange := func() {
		for range 3 {
			get(k.Step(core.Moment{Status: replica.Status{Leader: 2}, Now: time.Second}, func(data []byte) error {
				if bytes.Contains(data, opening.Command().GetOpening().GetProofDigest()) {
					proposal = data
				}
				return nil
			}))
			get(0, k.proofs.Write())
			k.acknowledgeProofs()
		}
	}
	k.Submit(opening, func(result ledger.Result) { results = append(results, result) })
	exchange()

	fewer := len(k.View().Roster().GetKeepers()) - 1
	get(0, net.Order(&pb.Order{Id: "fewer", Roster: ledgertest.Roster(2, fewer)}).Err)
	change := entries[len(entries)-1]
	catchUp()
	get(0, k.Apply(replica.Entry{Index: change.GetIndex() + 1, Stamp: change.GetStamp(), Data: proposal}))
	if len(results) > 0 {
		t.Fatalf("it was answered before the new keepers had its proof: %v", results)
	}
	exchange()
	if len(results) != 1 || results[0].Err != nil {
		t.Errorf("it was answered with %v", results)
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
	other := get(proofs.Open(proofs.Config{
		ID: id, Dir: memdisk.New(), Signer: ledgertest.Keeper(protocol.NetworkID(k.network), id), VerifyOpenings: ledger.NewVerifier(k.network).VerifyOpenings,
		Send: func(_ uint64, answer []byte, _ bool) bool {
			k.proofs.Deliver(id, answer)
			return true
		},
	}))
	other.Deliver(1, message)
	get(0, other.Write())
}
