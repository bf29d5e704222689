package ledger_test

import (
	"bytes"
	"crypto/sha256"
	"math"
	"slices"
	"testing"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
)

func TestAClaimCannotChangeAfterTheSeal(t *testing.T) {
	tr := newTrial(t, ledgertest.Config{})
	raised := tr.claimant.ClaimCommand(tr.claimant.Work(2*score, 2*score))
	raisedTree := tr.claimant.Tree
	cmd := tr.claimant.ClaimCommand(tr.claimant.Work(score, score))
	accept(t, tr.Post(cmd))
	tr.Seal()
	opening := tr.claimant.OpeningCommand()
	equal(t, "a repeat changes it", tr.Post(cmd).Changes, false)
	wantRefusal(t, tr.Post(raised), pb.Reason_REASON_TOO_LATE)
	tr.claimant.Tree = raisedTree
	wantRefusal(t, tr.claimant.Open(), pb.Reason_REASON_CONFLICT)
	accept(t, tr.Post(opening))
}

func TestAClaimCanOnlyBeRaisedAndOnlyAFewTimes(t *testing.T) {
	tr := newTrial(t, ledgertest.Config{})
	h := tr.claimant
	wantRefusal(t, h.Claim(score-1, 0), pb.Reason_REASON_LIMIT)
	for i := range uint64(protocol.MaxRaises) {
		accept(t, h.Claim(score+i, 0))
		equal(t, "a repeat changes the claim", h.Claim(score+i, 0).Changes, false)
	}
	for i := range uint64(protocol.MaxRaises) {
		again := h.Claim(score+i, 0)
		accept(t, again)
		equal(t, "a repeat after a raise changes the claim", again.Changes, false)
	}
	wantRefusal(t, h.Claim(score, score), pb.Reason_REASON_CONFLICT)
	wantRefusal(t, h.Claim(2*score, 0), pb.Reason_REASON_LIMIT)
	equal(t, "staked", tr.Open().Account(h.Name).GetStaked(), protocol.Stake(ledgertest.Params(), score+protocol.MaxRaises-1))
}

func TestAnUnfundedOrForgedClaimIsRefusedBeforeTheLog(t *testing.T) {
	tr := newTrial(t, ledgertest.Config{})
	before := tr.Open().Index()
	stranger := tr.NewHost("stranger")
	cmd := stranger.ClaimCommand(stranger.Work(score, 0))
	wantRefusal(t, tr.Open().Preview(cmd), pb.Reason_REASON_UNFUNDED)
	cmd.GetClaim().Host = tr.claimant.Public()
	wantRefusal(t, tr.Post(cmd), pb.Reason_REASON_BAD_SIGNATURE)
	equal(t, "log index", tr.Open().Index(), before)
}

func TestAnOpeningOfOtherOutputsIsRefused(t *testing.T) {
	tr := sealedTrial(t, 0)
	cmd := tr.claimant.OpeningCommand()
	cmd.GetOpening().Outputs[0]++
	wantRefusal(t, tr.Post(cmd), pb.Reason_REASON_BAD_PROOF)
}

func TestBorrowedWorkFails(t *testing.T) {
	for name, borrow := range map[string]func(*trial) []byte{
		"one real unit as every leaf": func(tr *trial) []byte { return bytes.Repeat(tr.claimant.Work(1, 1), score) },
		"another host's":              func(tr *trial) []byte { return tr.validators[0].Work(score, score) },
		"last epoch's": func(tr *trial) []byte {
			outputs := tr.claimant.Work(score, score)
			tr.Settle()
			tr.number++
			return outputs
		},
	} {
		t.Run(name, func(t *testing.T) {
			tr := newTrial(t, ledgertest.Config{})
			accept(t, tr.Post(tr.claimant.ClaimCommand(borrow(tr))))
			tr.Seal()
			accept(t, tr.claimant.Open())
			tr.Rule()
			tr.Vote(tr.validators, first, tr.Honest)
			tr.want(failed, none)
		})
	}
}

func TestNothingOfACommitteeExistsBeforeTheSeed(t *testing.T) {
	tr := newTrial(t, ledgertest.Config{})
	accept(t, tr.claimant.Claim(score, score))
	tr.RunTo(tr.epoch().Summary().GetSealAt() - 2000)
	if share := tr.Open().WantedShare(1); share != nil {
		t.Fatalf("a share is wanted during the work phase: %v", share)
	}
	tr.GoTo(tr.epoch().Summary().GetSealAt())
	for keeper := uint64(1); keeper <= 3; keeper++ {
		_, err := tr.Open().Briefs(&pb.GetBriefsRequest{Round: first, Claims: []uint32{0}})
		wantRefusal(t, ledger.Result{Err: err}, pb.Reason_REASON_NOT_SEALED)
		if tr.epoch().Summary().GetSeal() != nil || tr.Open().Standing(tr.validators[0].Public()).GetSeat() != nil {
			t.Fatalf("the seal shows after %d shares", keeper-1)
		}
		share := &pb.Command{Kind: &pb.Command_Share{Share: tr.Open().WantedShare(keeper)}}
		tr.Log(share, share)
	}
	equal(t, "phase after a majority of shares", tr.epoch().Phase(), pb.Phase_PHASE_VALIDATION)
}

func TestOneWeightChangedByOneGivesAnotherSeal(t *testing.T) {
	var seals []*pb.Seal
	for _, weight := range []uint64{1 << 33, 1<<33 + 1} {
		n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{weight, 1 << 34}})
		playHonestly(t, n, n.Hosts)
		seals = append(seals, n.Open().Summary().GetSeal())
	}
	same := protocol.SealID(nil, seals[0])
	seals[0].TableHash = seals[1].GetTableHash()
	if bytes.Equal(same, protocol.SealID(nil, seals[0])) {
		t.Fatal("with the same seed, the seal's ID ignores the table")
	}
}

func TestATotalWeightAbove32BitsWorksUpToTheLimit(t *testing.T) {
	for _, weights := range [][]uint64{{1 << 33, 1 << 34}, {1<<33 + 1, 1 << 34}, {1 << 62, 1<<62 - 1}} {
		n := ledgertest.New(t, ledgertest.Config{Weights: weights, Tune: func(p *pb.Params) { p.BondPerUnit = 0 }})
		playHonestly(t, n, n.Hosts)
		n.Vote(n.Hosts, first, n.Honest)
		equal(t, "claims passed", n.Settle().Summary().GetCounts().GetPassed(), 2)
	}
}

func TestGenesisRefusesATableThatCannotBeDrawnFrom(t *testing.T) {
	key := func(b byte) []byte { return bytes.Repeat([]byte{b}, 32) }
	for name, accounts := range map[string][]*pb.Account{
		"overflowing weight":  {{Key: key(1), Weight: math.MaxInt64}, {Key: key(2), Weight: 1}},
		"overflowing balance": {{Key: key(1), Weight: 1, Balance: math.MaxInt64}, {Key: key(2), Balance: 1}},
		"no weight":           {{Key: key(1), Balance: 1}},
		"repeated key":        {{Key: key(1), Weight: 1}, {Key: key(1), Weight: 1}},
		"repeated name":       {{Key: key(1), Weight: 1, Name: "a"}, {Key: key(2), Weight: 1, Name: "a"}},
		"short key":           {{Key: key(1)[1:], Weight: 1}},
	} {
		if _, err := ledger.Genesis(ledgertest.Params(), ledgertest.Roster(1, 3), accounts, 0); err == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}

func TestPastTheLimitTheSmallestNewBondsGiveWay(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{1, 0, 0, 0}, Tune: func(p *pb.Params) { p.MaxClaims = 2 }})
	for i, h := range n.Hosts {
		accept(t, h.Claim(score+uint64(i), 0))
	}
	n.Seal()
	var placed []bool
	for _, h := range n.Hosts {
		placed = append(placed, h.In(n.Open()).GetClaim() != nil)
	}
	if !slices.Equal(placed, []bool{true, false, false, true}) {
		t.Fatalf("placed: %v, want the known host and the last and largest newcomer", placed)
	}
	equal(t, "refunded balance", n.Open().Account(n.Hosts[1].Name).GetBalance(), ledgertest.Funds)
	equal(t, "known claims", n.Open().Summary().GetSeal().GetKnownClaims(), 1)
}

func TestAnOpeningInTheWrongLayoutIsRefused(t *testing.T) {
	tr := sealedTrial(t, score)
	cmd := tr.claimant.OpeningCommand()
	cmd.GetOpening().Outputs = make([]byte, puzzle.Samples*puzzle.OutputSize)
	wantRefusal(t, tr.Log(cmd)[0], pb.Reason_REASON_MALFORMED)
}

func TestTheLogHoldsTheDigestOfAProofInItsPlace(t *testing.T) {
	tr := sealedTrial(t, score)
	posted, verifier := tr.claimant.OpeningCommand(), ledger.NewVerifier(tr.Network)
	verified, err := verifier.Verify(posted)
	accept(t, ledger.Result{Err: err})
	logged, digest := verified.Command().GetOpening(), sha256.Sum256(posted.GetOpening().GetProof())
	if len(logged.GetProof()) > 0 || !bytes.Equal(logged.GetProofDigest(), digest[:]) || !bytes.Equal(verified.Proof(), posted.GetOpening().GetProof()) {
		t.Fatalf("the log would hold {%v}", logged)
	}
	logged.Proof = verified.Proof()
	accept(t, ledger.Result{Err: verifier.VerifyStored(verified.Command())})
	logged.ProofDigest[0]++
	wantRefusal(t, ledger.Result{Err: verifier.VerifyStored(verified.Command())}, pb.Reason_REASON_BAD_PROOF)
}

func TestOneBadCommandSpoilsNoOtherInItsBatch(t *testing.T) {
	tr := sealedTrial(t, score)
	good, forged := tr.claimant.OpeningCommand(), tr.claimant.OpeningCommand()
	forged.GetOpening().Signature[0]++
	verified, errs := ledger.NewVerifier(tr.Network).VerifyAll([]*pb.Command{{}, good, forged, good})
	for i, want := range []pb.Reason{pb.Reason_REASON_MALFORMED, 0, pb.Reason_REASON_BAD_SIGNATURE, 0} {
		equal(t, "reason", pb.ReasonOf(errs[i]), want)
		equal(t, "it is verified", verified[i].Command() != nil, want == 0)
	}
}
