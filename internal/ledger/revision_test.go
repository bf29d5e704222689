package ledger_test

import (
	"math/rand/v2"
	"testing"

	"google.golang.org/protobuf/proto"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func TestTermsNeverChangeAtOneRevision(t *testing.T) {
	t.Parallel()
	n, random := bySurprise(t), rand.New(rand.NewPCG(1, 1))
	order := func(o *pb.Order) { accept(t, n.Post(orderBy(n, n.Operator, o))) }
	phases := map[pb.Phase]bool{}
	for range 3000 {
		was := n.Open().Summary()
		switch random.IntN(30) {
		case 0:
			order(&pb.Order{HoldEpoch: new(was.GetNumber() + random.Uint64N(2))})
		case 1, 2, 3:
			order(&pb.Order{HoldEpoch: new(uint64)})
		case 4:
			p := proto.CloneOf(was.GetParams())
			p.Surprise, p.RewardPool, p.PeriodMs = random.IntN(2) == 0, random.Uint64N(2), surprisePeriodMs+random.Int64N(2)
			order(&pb.Order{Params: p, AtOnce: random.IntN(2) == 0})
		case 5:
			n.Outage(random.Int64N(2 * was.GetParams().GetWorkMs()))
		case 6, 7, 8, 9, 10, 11, 12, 13, 14, 15:
			n.Sign()
		default:
			n.GoTo(n.Now + drawGapMs)
		}
		if is := n.Open().Summary(); is.GetRevision() == was.GetRevision() && !protocol.FitOneRevision(was, is) {
			t.Fatalf("{%v} became {%v}", was, is)
		}
		phases[was.GetPhase()] = true
	}
	equal(t, "it reached waiting and sealed epochs", phases[pb.Phase_PHASE_WAITING] && phases[pb.Phase_PHASE_SEALED], true)
}
