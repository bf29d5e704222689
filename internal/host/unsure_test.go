package host

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestOneFaultyKeeperHidesNoRefusalOfAClaim(t *testing.T) {
	scoreDespite := func(isHidden bool) (score uint64) {
		synctest.Test(t, func(t *testing.T) {
			const workSeconds = 60
			r := tunedRecord(t, func(p *pb.Params) { p.WorkMs = workSeconds * 1000 }, testScore)
			keepers := newFiveKeepers(r, false)
			var once sync.Once
			var refusedAt int64
			for _, k := range keepers.all {
				// All refuse the host's last claim, until it posts that anew.
				k.lie = func(request proto.Message, truth func() (proto.Message, error)) (proto.Message, error) {
					post, isClaim := request.(*pb.PostClaimRequest)
					if !isClaim || post.GetClaim().GetScore() < testScore {
						return truth()
					}
					once.Do(func() { refusedAt = r.clock.now() })
					switch {
					case r.clock.now() > refusedAt+1000:
						return truth()
					case isHidden && k == keepers.all[0]:
						return new(pb.PostClaimResponse), nil
					}
					return nil, pb.Refuse(pb.Reason_REASON_LIMIT, "too many posts")
				}
			}
			r.start(0, Plan{Target: testScore, Rate: 1.5 * testScore / workSeconds}, keepers.install) // it has a lower claim by then
			score = r.net.Hosts[0].In(r.settle()).GetClaim().GetScore()
		})
		return score
	}
	if told, hidden := scoreDespite(false), scoreDespite(true); told != testScore || hidden != told {
		t.Errorf("the host was sealed at %d, and at %d if one keeper hid the refusal", told, hidden)
	}
}

func TestAHostRepeatsOnlyItsLastUnknownClaim(t *testing.T) {
	testmode.Full(t)
	synctest.Test(t, func(t *testing.T) {
		const workSeconds = 60
		r := tunedRecord(t, func(p *pb.Params) { p.WorkMs = workSeconds * 1000 }, testScore)
		keepers := newFiveKeepers(r, true)
		var mu sync.Mutex
		var highest uint64
		var raises int
		var raisedAt time.Time
		for _, k := range keepers.all {
			k.lie = func(request proto.Message, truth func() (proto.Message, error)) (proto.Message, error) {
				post, isClaim := request.(*pb.PostClaimRequest)
				if !isClaim {
					return truth()
				}
				mu.Lock()
				defer mu.Unlock()
				switch score := post.GetClaim().GetScore(); {
				case k == keepers.all[0] && score > highest:
					highest, raises, raisedAt = score, raises+1, time.Now()
				case score < highest && time.Since(raisedAt) > time.Second:
					t.Errorf("it repeats %d after %d", score, highest)
				}
				if k == keepers.all[0] {
					return new(pb.PostClaimResponse), nil
				}
				return nil, pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "no majority")
			}
		}
		r.start(0, Plan{Target: 100 * testScore, Rate: 50}, keepers.install)
		r.until(sealed)
		mu.Lock()
		defer mu.Unlock()
		if raises < 2 {
			t.Errorf("it made %d claims", raises)
		}
	})
}

// Before rules 7 no opening is acknowledged, and here no second keeper takes its repeat.
func TestAHostThatOnlyOneKeeperServesKnowsThatItsClaimIsOpened(t *testing.T) {
	testmode.Full(t)
	synctest.Test(t, func(t *testing.T) {
		r := newRecord(t, equalWeights(2)...)
		keepers := newFiveKeepers(r, true)
		for _, k := range keepers.all[1:] {
			k.lie = func(proto.Message, func() (proto.Message, error)) (proto.Message, error) {
				return nil, pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "its links to most others are down")
			}
		}
		h := r.start(0, honest, keepers.install)
		r.sleepUntil(r.until(func(e *pb.Epoch) bool { return e.GetCounts().GetOpened() > 0 }).GetDeadline() - 1)
		if !h.Status().Opened {
			t.Error("the record has its opening, and at the deadline it says that it has none")
		}
	})
}
