package core

import (
	"errors"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
)

// sender is an outbox with the results that it has given.
type sender struct {
	outbox
	t       *testing.T
	results []ledger.Result
	// refusal is what the replica answers.
	refusal         error
	commit, applied uint64
}

func newSender(t *testing.T) *sender {
	return &sender{outbox: outbox{keeper: 1, rules: protocol.Version, signer: ledgertest.Keeper(nil, 1)}, t: t}
}

func (s *sender) submit(command *pb.Command) {
	s.add(command, func(r ledger.Result) { s.results = append(s.results, r) })
}

// expect flushes under a term's leader, or none for term 0, and checks how many batches are
// accepted, and that a refusal is passed on.
func (s *sender) expect(want int, now time.Duration, term uint64) (batches []*pb.Batch) {
	s.t.Helper()
	_, err := s.flush(Moment{Status: consensus.Status{Leader: min(term, 1), Term: term, Commit: s.commit, Applied: s.applied}, Now: now}, longestRoundGap, func(data []byte) error {
		if s.refusal != nil {
			return s.refusal
		}
		batches = append(batches, new(pb.Batch))
		return proto.Unmarshal(data, batches[len(batches)-1])
	})
	if !errors.Is(err, s.refusal) || len(batches) != want {
		s.t.Fatalf("at %v it proposed %d batches, want %d (%v)", now, len(batches), want, err)
	}
	return batches
}

var (
	aBallot      = &pb.Command{Kind: &pb.Command_Ballot{Ballot: &pb.Ballot{Epoch: 1}}}
	aLargeBallot = &pb.Command{Kind: &pb.Command_Ballot{Ballot: &pb.Ballot{Votes: make([]byte, maxBatchBytes/2)}}}
)

func TestABurstOfTheSmallestOpeningsMakesOnlySoundBatches(t *testing.T) {
	s := newSender(t)
	opening := &pb.Opening{Outputs: make([]byte, puzzle.Samples*puzzle.Compact.OutputSize())}
	for range protocol.MaxBatchOpenings + 1 {
		s.submit(&pb.Command{Kind: &pb.Command_Opening{Opening: opening}})
	}
	s.expect(2, 0, 1)
}

func TestALoneCommandGoesAtOnceAndABurstSharesBatches(t *testing.T) {
	s := newSender(t)
	s.submit(aBallot)
	s.expect(1, 0, 1)
	for range 4 {
		s.submit(aBallot)
		s.submit(aLargeBallot)
	}
	s.expect(0, flightGap/2, 1)
	if first := s.expect(2, flightGap, 1)[0].GetCommands(); len(first) != 4 {
		t.Errorf("the first batch has %d commands", len(first))
	}
}

// crowd proposes a round of two ballots, and lands it.
func (s *sender) crowd(now time.Duration) {
	s.submit(aBallot)
	s.submit(aBallot)
	s.land(s.expect(1, now, 1)[0].GetNonce(), make([]ledger.Result, 2))
}

func TestPostsWaitForOthersOnlyAfterARoundOfSeveral(t *testing.T) {
	s := newSender(t)
	s.crowd(0)
	s.submit(aBallot)
	s.expect(0, longestRoundGap-1, 1)
	s.land(s.expect(1, longestRoundGap, 1)[0].GetNonce(), make([]ledger.Result, 1))
	s.submit(aBallot)
	s.expect(1, longestRoundGap, 1)
}

func TestNeitherAShareNorAHeartbeatWaitsOutTheGap(t *testing.T) {
	s := newSender(t)
	s.crowd(0)
	s.submit(aBallot)
	s.submit(&pb.Command{Kind: &pb.Command_Share{Share: new(pb.Share)}})
	s.land(s.expect(1, 1, 1)[0].GetNonce(), make([]ledger.Result, 2))
	s.submit(aBallot)
	s.expect(0, 2, 1)
	s.press()
	s.expect(1, 2, 1)
}

func TestBatchIsRepeatedOnlyOnceThoseAheadOfItStopLanding(t *testing.T) {
	s := newSender(t)
	for range 6 {
		s.submit(aLargeBallot)
	}
	batches := s.expect(3, 0, 1)
	s.land(batches[0].GetNonce(), make([]ledger.Result, 2))
	s.expect(0, patience, 1)
	s.land(batches[2].GetNonce(), make([]ledger.Result, 2))
	if again := s.expect(1, 2*patience, 1)[0]; again.GetNonce() != batches[1].GetNonce() {
		t.Error("it repeated another batch than the lost one")
	}
}

func TestBatchIsProposedUntilAppliedAndAnsweredOnce(t *testing.T) {
	s := newSender(t)
	s.submit(aBallot)
	s.expect(0, 0, 0)
	s.refusal = consensus.ErrOverloaded
	s.expect(0, 1, 1)
	s.refusal = nil
	s.expect(1, 2, 1)
	s.expect(0, 3, 1)
	s.expect(1, 4, 2)
	s.expect(0, patience, 2)
	batch := s.expect(1, patience+4, 2)[0]

	s.land(batch.GetNonce()+1, []ledger.Result{{}})
	if len(s.results) > 0 {
		t.Fatal("it answered before its own batch was applied")
	}
	s.land(batch.GetNonce(), []ledger.Result{{Changes: true}})
	s.land(batch.GetNonce(), []ledger.Result{{}})
	s.expect(0, time.Hour, 3)
	if len(s.results) != 1 || !s.results[0].Changes {
		t.Errorf("the ballot got %v", s.results)
	}
}

func TestBatchIsNotRepeatedWhileItMayOnlyBeUnapplied(t *testing.T) {
	s := newSender(t)
	s.submit(aBallot)
	s.expect(1, 0, 1)
	s.commit, s.applied = 10, 5
	s.expect(0, 2*patience, 1)
	s.commit, s.applied = 20, 10
	s.expect(1, 3*patience, 1)
}

func TestBatchThatIsNeverAppliedIsGivenUp(t *testing.T) {
	s := newSender(t)
	s.submit(aLargeBallot)
	batch := s.expect(1, 0, 1)[0]
	s.expect(0, patience-1, 1)
	s.expect(0, submitLife, 1)
	s.land(batch.GetNonce(), []ledger.Result{{Changes: true}})
	if len(s.results) != 1 || pb.ReasonOf(s.results[0].Err) != pb.Reason_REASON_UNAVAILABLE {
		t.Errorf("got %v", s.results)
	}
}

func TestASlowLogGetsFewerBatchesButANewLeaderGetsThemAtOnce(t *testing.T) {
	s := newSender(t)
	s.submit(aBallot)
	s.expect(1, 0, 1)
	s.submit(aBallot)
	s.expect(1, 3*promptFlight, 1)
	s.submit(aBallot)
	s.expect(0, 3*promptFlight+2*longestRoundGap, 1)
	s.expect(3, 3*promptFlight+2*longestRoundGap, 2)
}

// The rules name a keeper whose batch has a witness for only some of its openings.
func TestAnOpeningFromWhenItWasAloneSharesNoBatchWithAWitnessedOne(t *testing.T) {
	for _, witnesses := range [][]*pb.Witness{{nil, {Keeper: 2}}, {{Keeper: 2}, nil}} {
		s := newSender(t)
		for _, witness := range witnesses {
			s.addWitnessed(&pb.Command{Kind: &pb.Command_Opening{Opening: new(pb.Opening)}}, witness, func(ledger.Result) {})
			s.submit(aBallot)
		}
		s.expect(2, 0, 1)
	}
}
