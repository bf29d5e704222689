package ledger_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

// faultyBatch returns a batch that only the faulty keeper has signed.
func faultyBatch(t testing.TB, n *ledgertest.Net, witnesses []*pb.Witness, commands ...*pb.Command) *pb.Batch {
	t.Helper()
	batch := &pb.Batch{Version: ledgertest.Rules(), Keeper: faultyKeeper, Commands: commands, Witnesses: witnesses}
	accept(t, ledger.Result{Err: ledgertest.Keeper(n.Operator.Network, faultyKeeper).SignBatch(batch)})
	return batch
}

// wantSkipped logs a batch, and wants it to change nothing and to prove the given keeper faulty, or none.
func wantSkipped(t *testing.T, n *ledgertest.Net, batch *pb.Batch, faulty uint64) {
	t.Helper()
	before := n.Open()
	if skip := n.LogBatch(batch).Skipped; skip == nil || skip.Faulty != faulty || n.Open() != before {
		t.Fatalf("the batch is skipped as %+v, want keeper %d at fault and no change", skip, faulty)
	}
}

func TestOneFaultyKeeperSpeaksInNoOtherName(t *testing.T) {
	tr := openTrial(t, score)
	accept(t, tr.Order(&pb.Order{Id: "add", Roster: ledgertest.Roster(2, 6)}))
	tr.Now++
	for name, cmd := range map[string]*pb.Command{
		"ruling":  {Kind: &pb.Command_Ruling{Ruling: &pb.Ruling{Epoch: 1, Keeper: 2, Clean: vote.Samples{}.Append(nil), Wrong: true, Sample: 20}}},
		"call":    {Kind: &pb.Command_Call{Call: &pb.Call{Epoch: 1, Keeper: 2, Claims: []uint32{0}}}},
		"share":   {Kind: &pb.Command_Share{Share: &pb.Share{Epoch: 2, Keeper: 2, Generation: 1, Purpose: pb.Purpose_PURPOSE_SEED}}},
		"join":    {Kind: &pb.Command_Join{Join: &pb.Join{Keeper: 6, Generation: 2}}},
		"closing": {Kind: &pb.Command_Closing{Closing: &pb.Closing{Keeper: 2}}},
		"backup":  {Kind: &pb.Command_Backup{Backup: &pb.Backup{Keeper: 2}}},
	} {
		t.Run(name, func(t *testing.T) {
			batch := faultyBatch(t, tr.Net, nil, cmd)
			wantSkipped(t, tr.Net, batch, faultyKeeper)
			batch.Keeper, _ = ledger.Speaker(cmd)
			accept(t, ledger.Result{Err: ledgertest.Keeper(tr.Operator.Network, faultyKeeper).SignBatch(batch)})
			wantSkipped(t, tr.Net, batch, 0)
		})
	}
}

func TestOneFaultyBatchOfRulingsBurnsNoBond(t *testing.T) {
	for _, names := range [][]uint64{{1, 1}, {1, 2}, {2, 3}} {
		tr := sealedTrial(t, score)
		accept(t, tr.claimant.Open())
		tr.cast(tr.validators[:40], first, tr.right())
		var rulings []*pb.Command
		for _, keeper := range names {
			r := &pb.Ruling{Epoch: 1, Keeper: keeper, Clean: vote.Samples{}.Append(nil), Wrong: true, Sample: 20}
			rulings = append(rulings, &pb.Command{Kind: &pb.Command_Ruling{Ruling: r}})
		}
		tr.LogAs(1, rulings...)
		tr.Settle()
		tr.wantOffence(noOffence, tr.Hosts...)
	}
}

func TestAPostThatWasCheckedVouchesForNoOtherInTheLog(t *testing.T) {
	tr := newTrial(t, ledgertest.Config{})
	posted := tr.claimant.ClaimCommand(tr.claimant.Work(score, score))
	for _, forge := range []func(*pb.Claim){
		func(c *pb.Claim) { c.Score++ },
		func(c *pb.Claim) { c.Signature[0]++ },
		func(c *pb.Claim) { c.Host = tr.validators[0].Public() },
		func(c *pb.Claim) { c.Signature = append(c.Signature, 0) },
	} {
		_, err := tr.Open().Verifier().Verify(posted)
		accept(t, ledger.Result{Err: err})
		forged := proto.CloneOf(posted)
		forge(forged.GetClaim())
		_, err = tr.Open().Verifier().Verify(forged)
		equal(t, "the forged post is refused", err != nil, true)
		wantSkipped(t, tr.Net, faultyBatch(t, tr.Net, nil, forged), faultyKeeper)
	}
	accept(t, tr.Log(posted)[0])
}

func TestOneFaultyKeeperForgesNoClaimOrBallot(t *testing.T) {
	tr := newTrial(t, ledgertest.Config{})
	raise := tr.claimant.ClaimCommand(tr.claimant.Work(score, score))
	raise.GetClaim().Score++
	wantSkipped(t, tr.Net, faultyBatch(t, tr.Net, nil, raise), faultyKeeper)

	// It knows what a fake has opened, and hides one vote for that among many true ballots.
	tr.seal(score).openWith(30)
	for _, victim := range []int{0, 30, 127} {
		var ballots []*pb.Command
		for _, v := range tr.validators {
			ballots = append(ballots, v.BallotCommand(tr.ballot(v, first, tr.right())))
		}
		forged := proto.CloneOf(ballots[30])
		forged.GetBallot().Votes = tr.ballot(tr.validators[30], first, tr.opened()).GetVotes()
		wantSkipped(t, tr.Net, faultyBatch(t, tr.Net, nil, slices.Insert(ballots, victim+1, forged)...), faultyKeeper)
	}
}

func TestOneFaultyBatchOfOpeningsCannotOutgrowAnExport(t *testing.T) {
	tr := sealedTrial(t, score)
	opening := tr.claimant.OpeningCommand()
	witnesses := []*pb.Witness{ledgertest.Keeper(tr.Operator.Network, 1).Witness(1, []*pb.Opening{opening.GetOpening()})}
	repeats := slices.Repeat([]*pb.Command{opening}, protocol.MaxBatchOpenings+1)
	wantSkipped(t, tr.Net, faultyBatch(t, tr.Net, witnesses, repeats...), faultyKeeper)
	if skip := tr.LogBatch(faultyBatch(t, tr.Net, witnesses, repeats[1:]...)).Skipped; skip != nil {
		t.Errorf("a full batch is skipped: %v", skip.Err)
	}
}

func TestOneFaultyKeeperOpensNoClaimAlone(t *testing.T) {
	tr := sealedTrial(t, score)
	sound, altered := tr.claimant.OpeningCommand(), tr.claimant.OpeningCommand()
	altered.GetOpening().Outputs[200] ^= 1
	witness := func(signer, name uint64, cmd *pb.Command) []*pb.Witness {
		return []*pb.Witness{ledgertest.Keeper(tr.Operator.Network, signer).Witness(name, []*pb.Opening{cmd.GetOpening()})}
	}
	for name, c := range map[string]struct {
		witnesses []*pb.Witness
		faulty    uint64
	}{
		"no witness":                    {nil, 0},
		"itself":                        {witness(faultyKeeper, faultyKeeper, altered), faultyKeeper},
		"a stranger":                    {witness(9, 9, altered), 0},
		"a forged witness":              {witness(faultyKeeper, 1, altered), faultyKeeper},
		"a witness of the true outputs": {witness(1, 1, sound), faultyKeeper},
	} {
		t.Run(name, func(t *testing.T) { wantSkipped(t, tr.Net, faultyBatch(t, tr.Net, c.witnesses, altered), c.faulty) })
	}
	equal(t, "the true opening counts", tr.LogBatch(faultyBatch(t, tr.Net, witness(1, 1, sound), sound)).Results[0].Changes, true)
}

func TestOneFaultyKeepersVersionOrStampHaltsNobody(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{score}})
	for _, version := range []uint32{0, protocol.Version1, protocol.Version4, protocol.Version + 1} {
		batch := &pb.Batch{Version: version, Keeper: faultyKeeper}
		accept(t, ledger.Result{Err: ledgertest.SignBatch(n.Operator.Network, nil, batch)})
		wantSkipped(t, n, batch, 0)
	}
	n.Now--
	wantSkipped(t, n, faultyBatch(t, n, nil), 0)
}

func TestABatchIsJudgedByTheKeepersAtItsTurnHoweverEarlyItIsRead(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Keepers: faultyKeeper - 1, Weights: []uint64{score}})
	skippedIfReadBy := func(early *ledger.View) bool {
		applied, err := n.ApplyRead(early.Read(&pb.Entry{Index: n.Open().Index() + 1, Stamp: n.Now, Batch: faultyBatch(t, n, nil)}))
		accept(t, ledger.Result{Err: err})
		return applied.Skipped != nil
	}
	without := n.Open()
	equal(t, "a stranger is skipped", skippedIfReadBy(without), true)
	accept(t, changeRoster(n, func(*pb.Keeper) bool { return true }))
	equal(t, "a newcomer is skipped", skippedIfReadBy(without), false)
	with := n.Open()
	accept(t, changeRoster(n, func(k *pb.Keeper) bool { return k.GetId() != faultyKeeper }))
	equal(t, "one that has just left is skipped", skippedIfReadBy(with), false)
	n.Settle()
	equal(t, "one that left in the last epoch is skipped", skippedIfReadBy(with), true)
}

func TestWhatAnotherKeeperAddsToABatchIsDropped(t *testing.T) {
	tr := sealedTrial(t, score)
	batch := faultyBatch(t, tr.Net, nil, tr.claimant.OpeningCommand())
	data, err := proto.Marshal(batch)
	accept(t, ledger.Result{Err: err})
	const unknownField = 15 << 3
	batch.GetCommands()[0].GetOpening().Proof = nil
	equal(t, "it decodes to what was signed", proto.Equal(ledger.DecodeEntry(1, 1, append(data, unknownField, 1)).GetBatch(), batch), true)
	equal(t, "a huge one decodes", ledger.DecodeEntry(1, 1, bytes.Repeat(data, 9<<20/len(data))).GetBatch() != nil, false)
}

// busyBatch returns a sealed epoch, and a sound batch of the faulty keeper's with most kinds of command.
func busyBatch(t *testing.T) (*ledgertest.Net, *pb.Batch) {
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{score, score}})
	claim := n.Hosts[0].ClaimCommand(n.Hosts[0].Work(score, score))
	accept(t, n.Post(claim))
	accept(t, n.Hosts[1].Claim(score, score))
	n.Seal()
	accept(t, n.Hosts[1].Open())
	n.Now++
	h, opened := n.Hosts[0], n.Open().Standing(n.Hosts[1].Public()).GetClaimIndex()
	opening, err := ledger.NewVerifier(n.Network).Verify(h.OpeningCommand())
	accept(t, ledger.Result{Err: err})
	batch := &pb.Batch{Version: ledgertest.Rules(), Keeper: faultyKeeper, Nonce: 1, Commands: []*pb.Command{
		claim, opening.Command(), h.BallotCommand(h.BallotOf(first, h.Votes(first, n.Honest)[:2]...)), n.Ruling(opened, faultyKeeper, span(3, 9)),
		{Kind: &pb.Command_Call{Call: &pb.Call{Epoch: 1, Keeper: faultyKeeper, Claims: []uint32{opened}}}},
		{Kind: &pb.Command_Share{Share: &pb.Share{Epoch: 2, Keeper: faultyKeeper, Generation: 1, Purpose: pb.Purpose_PURPOSE_SEED}}},
		{Kind: &pb.Command_Join{Join: &pb.Join{Keeper: faultyKeeper, Generation: 2}}},
		{Kind: &pb.Command_Order{Order: n.Operator.Order(&pb.Order{Id: "credit", Epoch: 1, Transfers: []*pb.Transfer{{Host: h.Public(), Credit: 5}}})}},
	}}
	accept(t, ledger.Result{Err: ledgertest.SignBatch(n.Operator.Network, n.Open().Roster(), batch)})
	return n, batch
}

// All the damaged copies go into one log, and the sound batch after them.
func TestOneFaultyBitOfABatchHaltsAndAccusesNoOtherKeeper(t *testing.T) {
	testmode.Full(t)
	for _, beforeSigning := range []bool{false, true} {
		t.Run(fmt.Sprint("before signing ", beforeSigning), func(t *testing.T) {
			t.Parallel()
			n, sound := busyBatch(t)
			data, err := proto.Marshal(sound)
			accept(t, ledger.Result{Err: err})
			for bit := range 8 * len(data) {
				damaged := bytes.Clone(data)
				damaged[bit/8] ^= 1 << (bit % 8)
				batch := ledger.DecodeEntry(0, 0, damaged).GetBatch()
				if beforeSigning && batch != nil {
					accept(t, ledger.Result{Err: ledgertest.Keeper(n.Operator.Network, faultyKeeper).SignBatch(batch)})
				}
				switch skip := n.LogBatch(batch).Skipped; {
				case !beforeSigning && (skip == nil || skip.Faulty != 0), skip != nil && skip.Faulty != 0 && skip.Faulty != faultyKeeper:
					t.Fatalf("with bit %d flipped, the batch is skipped as %+v", bit, skip)
				}
			}
			n.LogBatch(sound)
			n.Vote(n.Hosts, first, n.Honest)
			settled := n.Settle()
			equal(t, "credited", settled.After().GetTotals().GetCredited()-settled.Before().GetTotals().GetCredited(), 5)
			for _, h := range n.Hosts {
				record := h.In(settled)
				if record.GetClaim().GetVerdict().GetOutcome() != passed || record.GetPayout().GetBurnt() > 0 || record.GetPayout().GetPace() != score {
					t.Errorf("%s came to {%v}", h.Name, record)
				}
			}
		})
	}
}

// Hosts and a witness may sign whatever a faulty keeper asks them to. Here no signature is checked at all.
func TestOneFaultyKeeperWithAnySignaturesHaltsNobody(t *testing.T) {
	testmode.Full(t)
	n, sound := busyBatch(t)
	n.Unsigned = true
	data, err := proto.Marshal(sound)
	accept(t, ledger.Result{Err: err})
	for bit := range 8 * len(data) {
		damaged := bytes.Clone(data)
		damaged[bit/8] ^= 1 << (bit % 8)
		n.Log(slices.DeleteFunc(ledger.DecodeEntry(0, 0, damaged).GetBatch().GetCommands(), func(cmd *pb.Command) bool {
			keeper, names := ledger.Speaker(cmd)
			return names && keeper != faultyKeeper
		})...)
	}
	equal(t, "the settled epoch", n.Settle().Number(), 1)
}

// BenchmarkTrust times the checks that keep one keeper from being believed. Each batch has 128 commands.
func BenchmarkTrust(b *testing.B) {
	const hosts = 128
	n := ledgertest.New(b, ledgertest.Config{Weights: slices.Repeat([]uint64{score}, hosts)})
	timeBatch := func(name string, commands []*pb.Command) {
		entry := &pb.Entry{Batch: &pb.Batch{Version: ledgertest.Rules(), Keeper: 1, Commands: commands}}
		accept(b, ledger.Result{Err: ledgertest.SignBatch(n.Operator.Network, n.Open().Roster(), entry.GetBatch())})
		b.Run(name+"/sign", func(b *testing.B) {
			for b.Loop() {
				accept(b, ledger.Result{Err: ledgertest.Keeper(n.Operator.Network, 1).SignBatch(entry.GetBatch())})
			}
		})
		for how, read := range map[string]func(*pb.Entry) *ledger.Reading{"/read": n.Open().Read, "/read unchecked": n.Open().ReadUnchecked} {
			b.Run(name+how, func(b *testing.B) {
				for b.Loop() {
					read(entry)
				}
			})
		}
	}
	var claims, logged, ballots []*pb.Command
	var openings []*pb.Opening
	for _, h := range n.Hosts {
		claims = append(claims, h.ClaimCommand(h.Work(65_536, 0)))
	}
	timeBatch("tick", nil)
	timeBatch("claims", claims)
	n.Log(claims...)
	n.Seal()
	verifier := ledger.NewVerifier(n.Network)
	for _, h := range n.Hosts {
		verified, err := verifier.Verify(h.OpeningCommand())
		accept(b, ledger.Result{Err: err})
		openings, logged = append(openings, h.OpeningCommand().GetOpening()), append(logged, verified.Command())
		ballots = append(ballots, h.BallotCommand(h.Draft(first, ledgertest.Guessing)))
	}
	timeBatch("openings", logged)
	timeBatch("ballots", ballots)
	b.Run("openings/witness", func(b *testing.B) {
		for b.Loop() {
			accept(b, ledger.Result{Err: verifier.VerifyOpenings(openings)})
			ledgertest.Keeper(n.Operator.Network, 2).Witness(2, openings)
		}
	})
}
