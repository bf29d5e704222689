package relay

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/assay/internal/serve/admit"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestACallerThatLeavesIsHeldUntilItsQuestionHasAnOutcome(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// With one question queued already, this one starts no timer, and the test plays the keeper.
		b := &batcher{relay: relayAfter(nil), window: admit.NewGate(2), next: make([]queued, 1)}
		ctx, leave := context.WithCancel(t.Context())
		passed := make(chan outcome, 1)
		go func() { passed <- b.pass(ctx, new(pb.Question), false) }()
		synctest.Wait()
		leave()
		time.Sleep(time.Second)
		if len(passed) > 0 {
			t.Error("its room is given back while the keeper still works for it")
		}
		b.take()[1].done <- outcome{reply: new(pb.AskResponse)}
		if (<-passed).reply == nil {
			t.Error("it is not given the answer, and so is not charged for it")
		}
	})
}
