package host

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"google.golang.org/protobuf/proto"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestAHostAsksNoSecondKeeperAboutAPostThatTwoHaveAcknowledged(t *testing.T) {
	// callsToOthers returns how many calls a host makes past its own keeper in an epoch, and how many of them repeat a ballot.
	callsToOthers := func(proof *pb.Acknowledgement) (calls, ballots int32) {
		synctest.Test(t, func(t *testing.T) {
			r := newRecord(t, testScore)
			keepers := newFiveKeepers(r)
			keepers.all[0].lie = altering(func(answer proto.Message) {
				switch a := answer.(type) {
				case *pb.PostClaimResponse:
					a.Acknowledgement = proof
				case *pb.PostOpeningResponse:
					a.Acknowledgement = proof
				case *pb.PostBallotResponse:
					a.Acknowledgement = proof
				}
			})
			var all, repeats atomic.Int32
			for _, other := range keepers.all[1:] {
				other.lie = func(request proto.Message, truth func() (proto.Message, error)) (proto.Message, error) {
					all.Add(1)
					if _, isBallot := request.(*pb.PostBallotRequest); isBallot {
						repeats.Add(1)
					}
					return truth()
				}
			}
			r.start(0, Plan{Target: 100 * testScore, Rate: 50}, keepers.install)
			r.settle()
			calls, ballots = all.Load(), repeats.Load()
		})
		return calls, ballots
	}
	unproven, _ := callsToOthers(nil)
	proven, repeats := callsToOthers(new(pb.Acknowledgement))
	t.Logf("%d calls to other keepers, and %d with acknowledgements", unproven, proven)
	if repeats > 0 || proven > unproven-2 {
		t.Errorf("%d ballots were repeated", repeats)
	}
}
