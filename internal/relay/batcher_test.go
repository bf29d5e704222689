package relay

import (
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/wire/envelope"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	api "kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
)

func relayAfter(seal *pb.Seal) *Relay {
	r := new(Relay)
	r.state.Store(&state{epoch: &pb.Epoch{Seal: seal}})
	return r
}

// A poll comes each millisecond, and the keeper is near.
func TestACrowdsPollsShareFewerBatchesAfterTheSeal(t *testing.T) {
	for claims, want := range map[uint32]int{0: 100, 20_000: 100, 100_000: 20, 1_000_000: 10} {
		synctest.Test(t, func(t *testing.T) {
			sent := make(chan struct{}, 1000)
			b := &batcher{relay: relayAfter(&pb.Seal{Claims: claims}), kind: envelope.Poll, sentAt: time.Now(), choose: func() *uplink {
				sent <- struct{}{}
				runtime.Goexit()
				return nil
			}}
			time.Sleep(time.Millisecond / 2)
			for range cap(sent) {
				b.add(queued{})
				time.Sleep(time.Millisecond)
			}
			if len(sent) != want {
				t.Errorf("after %d claims, a second had %d batches", claims, len(sent))
			}
		})
	}
}

func TestCalmQuestionsWaitLongerUnlessAnotherComes(t *testing.T) {
	for want, calm := range map[time.Duration][]bool{calmGap: {true, true}, batcherLimits[envelope.Poll].gap: {true, false, true}} {
		synctest.Test(t, func(t *testing.T) {
			start, sent := time.Now(), make(chan time.Duration, len(calm))
			b := &batcher{relay: relayAfter(nil), kind: envelope.Poll, sentAt: start, choose: func() *uplink {
				sent <- time.Since(start)
				runtime.Goexit()
				return nil
			}}
			for _, c := range calm {
				b.add(queued{calm: c})
			}
			time.Sleep(time.Second)
			if batches, first := len(sent), <-sent; batches != 1 || first != want {
				t.Errorf("%v went in %d batches, the first after %v, want %v", calm, batches, first, want)
			}
		})
	}
}

func TestSlowKeepersKeepNoClaimWaitingInARelay(t *testing.T) {
	for kind, want := range map[envelope.Kind]time.Duration{envelope.Post: longestGap, envelope.Claim: batcherLimits[envelope.Claim].gap} {
		b := &batcher{kind: kind}
		b.took.Store(int64(time.Second))
		if gap := b.gap(false); gap != want {
			t.Errorf("%v wait %v for the next batch, want %v", kind, gap, want)
		}
	}
}

func TestOnlyAPollThatHasWaitedInVainHasExpired(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := new(Relay)
		r.state.Store(&state{announced: 2})
		for watch, want := range map[*pb.WatchRequest]bool{
			{AfterRevision: 2, WaitMs: 1000}: true, {AfterRevision: 1, WaitMs: 1000}: false, {AfterRevision: 2}: false,
		} {
			request, _ := proto.Marshal(watch)
			if expired, err := r.hold(t.Context(), &pb.Question{Procedure: api.NodeServiceWatchProcedure, Request: request}, 0); expired != want || err != nil {
				t.Errorf("{%v}: expired is %v, %v", watch, expired, err)
			}
		}
	})
}
