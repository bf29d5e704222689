package relay_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestARelayServesWhatOneKeeperCan(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	n := newNetwork(t, keepertest.Options{Keepers: 3}, 1)
	n.Play()
	request := &pb.GetVerdictRequest{Epoch: 1, Host: "host-0"}
	n.Until("keeper 1 has the verdict", func() bool { return n.Status(1).GetEpoch().GetNumber() == 2 })
	n.Stop(2)
	n.Stop(3)
	reader := get(client.New(n.file(), client.Options{Patience: time.Second}))
	defer reader.Close()
	n.Until("the relay has no keeper that serves", func() bool {
		_, err := reader.Watch(t.Context(), new(pb.WatchRequest))
		return err != nil && strings.Contains(err.Error(), "not served by the keepers")
	})
	if _, err := reader.GetVerdict(t.Context(), request); err != nil {
		t.Errorf("a settled verdict that one keeper serves gives: %v", err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	for fact, err := range reader.Facts(ctx, 0) {
		if err != nil {
			t.Errorf("the facts of a settled epoch end with: %v", err)
		}
		if fact.GetOutcome() == pb.Outcome_OUTCOME_SETTLED {
			break
		}
	}
	n.Until("the relay says that keeper 2 is gone, so that a watcher need not wait for it", func() bool {
		_, err := reader.Via(2).GetHead(t.Context(), new(pb.GetHeadRequest))
		return err != nil && strings.Contains(err.Error(), "cannot reach that keeper")
	})
	if _, err := reader.GetEpoch(t.Context(), new(pb.GetEpochRequest)); pb.ReasonOf(err) != pb.Reason_REASON_UNAVAILABLE {
		t.Errorf("without a quorum, the open epoch gives: %v", err)
	}
}
