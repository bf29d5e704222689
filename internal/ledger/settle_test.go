package ledger_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/beacon"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

func TestAnEpochWithNoClaimsSettlesOnTimeAndKeepsTheTable(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{7, 9}})
	e := n.Settle()
	equal(t, "time of settlement", e.Summary().GetSettledAt(), e.Summary().GetDeadline()+1)
	equal(t, "table", string(n.Open().Table().Hash()), string(e.Table().Hash()))
	equal(t, "bond", n.Open().Account(n.Hosts[0].Name).GetBond(), protocol.Bond(ledgertest.Params(), 7))
}

func TestTheTableSurvivesEveryValidatorBeingPunished(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{score, 0}})
	validator, fake := n.Hosts[0], n.Hosts[1]
	accept(t, fake.Claim(score, 0))
	n.Seal()
	accept(t, fake.Open())
	n.Rule()
	n.Vote(n.Hosts, first, n.Colluding)
	equal(t, "offence", validator.In(n.Settle()).GetPayout().GetOffence(), pb.Offence_OFFENCE_BACKED_FALSE_CLAIM)
	equal(t, "weight", n.Open().Table().Total(), score)
}

func TestASpentIdentityIsForgottenButStaysInItsEpoch(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{1}, Tune: func(p *pb.Params) { p.Fee = full }})
	fake := n.NewHost("fake")
	accept(t, n.Order(&pb.Order{Id: "fund", Transfers: []*pb.Transfer{{Host: fake.Public(), Name: "fake", Credit: protocol.Stake(n.Genesis.GetParams(), score)}}}))
	accept(t, fake.Claim(score, 0))
	n.Seal()
	accept(t, fake.Open())
	e := n.Settle()
	if _, listed := e.Find("fake"); !listed || n.Open().Account("fake") != nil || len(e.After().GetAccounts()) != 1 {
		t.Fatalf("listed in its epoch: %t; accounts after: %v", listed, e.After().GetAccounts())
	}
}

// eventfulEpoch plays an epoch with an honest, a padded and an unopened claim, and returns its entries.
func eventfulEpoch(t *testing.T, n *ledgertest.Net) (ledger.Record, []*pb.Entry) {
	t.Helper()
	var entries []*pb.Entry
	number := n.Open().Number()
	n.OnEntry = func(entry *pb.Entry) {
		if n.Open().Number() == number {
			entries = append(entries, entry)
		}
	}
	n.RunWhile(func() bool { return n.Open().Phase() < pb.Phase_PHASE_WORK })
	accept(t, n.Hosts[0].Claim(score, score/2))
	accept(t, n.Hosts[1].Claim(score, score))
	playHonestly(t, n, n.Hosts[2:])
	accept(t, n.Hosts[0].Open())
	n.Vote(n.Hosts[1:], first, n.Honest)
	n.RunWhile(func() bool { return n.Open().Number() == number })
	return n.Settled, entries
}

// secondEpoch returns a network, and an epoch of it with all its entries.
func secondEpoch(t *testing.T) (*ledgertest.Net, ledger.Record, []*pb.Entry) {
	t.Helper()
	n := ledgertest.New(t, ledgertest.Config{Weights: slices.Repeat([]uint64{score}, 6)})
	eventfulEpoch(t, n)
	e, entries := eventfulEpoch(t, n)
	return n, e, entries
}

func replay(n *ledgertest.Net, from *pb.Checkpoint, entries []*pb.Entry) (settled ledger.Record, err error) {
	l, err := ledger.New(n.Network, from, ledgertest.Combine)
	for i := 0; err == nil && settled == nil && i < len(entries); i++ {
		var applied ledger.Applied
		applied, err = l.ApplyRead(n.ReadBy(l.View(), entries[i]))
		settled = applied.Settled
	}
	return settled, err
}

func TestACheckpointAndItsEntriesRebuildTheSameEpoch(t *testing.T) {
	n, e, entries := secondEpoch(t)
	again, err := replay(n, proto.CloneOf(e.Before()), entries)
	if err != nil {
		t.Fatal(err)
	}
	if !proto.Equal(again.Summary(), e.Summary()) || !bytes.Equal(protocol.CheckpointHash(again.After()), protocol.CheckpointHash(e.After())) {
		t.Fatalf("played {%v}, replayed {%v}", e.Summary(), again.Summary())
	}
	equal(t, "first fact", e.Facts()[0].GetSeq(), e.Before().GetFactCount())
}

func TestADriftedLedgerHaltsAtTheNextSignature(t *testing.T) {
	n, e, entries := secondEpoch(t)
	drifted := proto.CloneOf(e.Before())
	drifted.Accounts[slices.IndexFunc(drifted.Accounts, func(a *pb.Account) bool { return a.GetWeight() > 0 })].Weight++
	if _, err := replay(n, drifted, entries); !errors.Is(err, ledger.ErrDrift) {
		t.Fatalf("with a weight off by one: %v", err)
	}
	lostClaim := slices.DeleteFunc(entries, func(entry *pb.Entry) bool {
		return slices.ContainsFunc(entry.GetBatch().GetCommands(), func(c *pb.Command) bool { return bytes.Equal(c.GetClaim().GetHost(), n.Hosts[1].Public()) })
	})
	if _, err := replay(n, e.Before(), lostClaim); !errors.Is(err, ledger.ErrDrift) {
		t.Fatalf("with a claim lost: %v", err)
	}
}

func TestADriftedKeepersShareIsIgnored(t *testing.T) {
	tr := newTrial(t, ledgertest.Config{})
	tr.RunWhile(func() bool { return tr.epoch().Phase() < pb.Phase_PHASE_SEALED })
	for keeper := uint64(1); keeper <= 4; keeper++ {
		share := tr.Open().WantedShare(keeper)
		if keeper <= 2 {
			share.StateHash = []byte("another state")
		}
		tr.Log(&pb.Command{Kind: &pb.Command_Share{Share: share}})
	}
	equal(t, "phase with two good shares", tr.epoch().Phase(), pb.Phase_PHASE_SEALED)
}

func TestADamagedShareIsAskedForAgain(t *testing.T) {
	group, shares, err := beacon.Deal([]uint64{1, 2, 3}, rand.NewChaCha8([32]byte{}))
	if err != nil {
		t.Fatal(err)
	}
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{1}, Keepers: 3})
	n.Genesis.Roster.Commits = group.Commits
	if n.Ledger, err = ledger.New(n.Network, n.Genesis, ledger.CombineBLS); err != nil {
		t.Fatal(err)
	}
	give := func(keeper uint64, damage byte) {
		share := n.Open().WantedShare(keeper)
		share.Partial = shares[keeper-1].Sign(protocol.BeaconMessage(n.Operator.Network, share))
		share.Partial[20] ^= damage
		n.Log(&pb.Command{Kind: &pb.Command_Share{Share: share}})
	}
	give(1, 1)
	give(2, 0)
	equal(t, "wanted again of keepers 1 and 2", [2]bool{n.Open().WantedShare(1) != nil, n.Open().WantedShare(2) != nil}, [2]bool{true, false})
	give(1, 0)
	equal(t, "phase with keeper 3 down", n.Open().Phase(), pb.Phase_PHASE_WORK)
}

// FuzzCommand gives the rules any bytes as a command, unverified, in the middle of an epoch.
func FuzzCommand(f *testing.F) {
	start := func(tb testing.TB) *ledgertest.Net {
		n := ledgertest.New(tb, ledgertest.Config{Weights: []uint64{3, 1}, Tune: func(p *pb.Params) { p.WorkMs, p.ValidationMs, p.EscalationMs = 200, 200, 200 }})
		n.Hosts[0].Claim(score, score)
		n.Hosts[1].Claim(score, score)
		n.Seal()
		n.Hosts[0].Open()
		n.Now++
		n.Log()
		return n
	}
	n := start(f)
	opened := n.Hosts[0].In(n.Open()).GetClaim().GetIndex()
	for _, cmd := range []*pb.Command{
		n.Hosts[1].OpeningCommand(), n.Hosts[1].BallotCommand(n.Hosts[1].Draft(first, ledgertest.Guessing)), n.Hosts[1].ClaimCommand(make([]byte, 16)),
		n.Ruling(opened, 1, vote.All()),
		{Kind: &pb.Command_Ruling{Ruling: &pb.Ruling{Epoch: 1, Claim: opened, Keeper: 1, Clean: vote.Spot().Append(nil), Wrong: true, Sample: 9}}},
		{Kind: &pb.Command_Call{Call: &pb.Call{Epoch: 1, Keeper: 1, Claims: []uint32{0, 1, 1, 2}}}},
		n.Hosts[1].BallotCommand(n.Hosts[1].BallotOf(second, vote.Vote{Place: n.Hosts[1].Places(second)[0]})),
		{Kind: &pb.Command_Share{Share: &pb.Share{Epoch: 2, Keeper: 1, Generation: 1}}},
		{Kind: &pb.Command_Goodbye{Goodbye: &pb.Goodbye{Epoch: 1, Host: n.Hosts[0].Public()}}},
		{Kind: &pb.Command_Order{Order: &pb.Order{Id: "b", Params: ledgertest.Params(), AtOnce: true}}},
		{Kind: &pb.Command_Order{Order: &pb.Order{Id: "a", Params: ledgertest.Params(), Roster: ledgertest.Roster(2, 3), Transfers: []*pb.Transfer{{Host: n.Hosts[0].Public(), Debit: 1}}}}},
	} {
		data, err := proto.Marshal(cmd)
		if err != nil {
			f.Fatal(err)
		}
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		cmd := new(pb.Command)
		if proto.Unmarshal(data, cmd) != nil {
			return
		}
		n := start(t)
		// The log checks these again, so they reach the rules only if they are signed.
		switch kind := cmd.GetKind().(type) {
		case *pb.Command_Order:
			if roster := kind.Order.GetRoster(); roster != nil {
				roster.Signature = n.Operator.Sign(protocol.OrderedRosterHash(n.Operator.Network, roster))
			}
			n.Operator.Order(kind.Order)
		case *pb.Command_Goodbye:
			n.Hosts[0].Goodbye(kind.Goodbye)
		case *pb.Command_OwnerOrder:
			n.Hosts[0].OwnerOrder(kind.OwnerOrder)
		}
		_, err := ledger.NewVerifier(n.Network).Verify(cmd)
		switch {
		case err != nil && pb.ReasonOf(err) == pb.Reason_REASON_UNSPECIFIED:
			t.Fatalf("an error with no reason: %v", err)
		case err != nil && (cmd.GetOrder() != nil || cmd.GetOwnerOrder() != nil):
			n.Open().Preview(cmd)
			wantRefusal(t, n.Log(cmd)[0], pb.ReasonOf(err))
		default:
			logAsPreviewed(t, n, cmd)
		}
		n.Settle()
	})
}
