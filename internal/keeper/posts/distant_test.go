package posts

import (
	"testing"
	"testing/synctest"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/court"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/serve/admit"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// shelvedCore has one ballot in a bucket, which hangs until mended is closed.
type shelvedCore struct {
	instantCore
	logged court.LoggedBallot
	mended chan struct{}
}

func (*shelvedCore) InBucket(uint64) bool { return true }

func (c *shelvedCore) LoggedBallot(uint64, [32]byte) (court.LoggedBallot, error) {
	<-c.mended
	return c.logged, nil
}

func TestABallotInTheBucketGetsItsFirstReceiptAndHoldsUpNoPost(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{1}})
	h := n.Hosts[0]
	h.Claim(256, 256)
	n.Seal()
	h.Open()
	ballot := h.BallotOf(protocol.FirstRound, h.Votes(protocol.FirstRound, n.Honest)[0])
	first := h.Cast(ballot).Receipt
	repeat := &post{
		command: &pb.Command{Kind: &pb.Command_Ballot{Ballot: ballot}},
		result:  ledger.Result{Err: &pb.Refusal{Reason: pb.Reason_REASON_TOO_LATE}},
	}
	synctest.Test(t, func(t *testing.T) {
		core := &shelvedCore{instantCore: instantCore{Net: n}, logged: n.View().LoggedBallot([32]byte(first.GetBallotHash())), mended: make(chan struct{})}
		s := New(Config{Network: n.Network, Core: core, BucketReaders: admit.NewGate(1)})
		if err := s.BucketReaders.Enter(t.Context(), admit.Source{}); err != nil {
			t.Fatal(err)
		}
		for range 2 * ballotReaders {
			if err := s.answer(t.Context(), repeat).Err; pb.ReasonOf(err) != pb.Reason_REASON_UNAVAILABLE {
				t.Errorf("while the bucket hangs, the ballot gets %v", err)
			}
		}
		close(core.mended)
		synctest.Wait()
		if s.answer(t.Context(), repeat).Err == nil {
			t.Fatal("the ballot was read while a look-up had the only turn at the bucket")
		}
		s.BucketReaders.Leave()
		synctest.Wait()
		if again := s.answer(t.Context(), repeat); again.Err != nil || !proto.Equal(again.Receipt, first) {
			t.Errorf("the ballot gets %v, %v; want %v", again.Receipt, again.Err, first)
		}
	})
}
