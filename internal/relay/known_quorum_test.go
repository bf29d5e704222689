package relay_test

import (
	"testing"
	"time"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/support/knownbug"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestKnownIssueRelayHidesSettledEpochs(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, keepertest.Options{Keepers: 3}, 1)
	n.Play()
	request := &pb.GetVerdictRequest{Epoch: 1, Host: "host-0"}
	n.Until("keeper 1 has the verdict", func() bool { return n.Status(1).GetEpoch().GetNumber() == 2 })
	n.Stop(2)
	n.Stop(3)
	reader := get(client.New(n.file(), client.Options{Patience: time.Second}))
	defer reader.Close()
	// The relay serves for a moment longer.
	time.Sleep(5 * time.Second)
	n.Until("keeper 1 gives the verdict", func() bool {
		_, err := n.Client.At(1).GetVerdict(t.Context(), request)
		return err == nil
	})
	_, err := reader.GetVerdict(t.Context(), request)
	knownbug.WantByChance(t, err == nil, "with a relay listed, a settled verdict that one keeper serves gives: %v", err)
}
