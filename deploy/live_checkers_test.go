//go:build external && linux

package deploy

import (
	"context"
	"log/slog"
	"path/filepath"
	"sync"
	"testing"

	"kestrelgrid.example/assay/internal/keeper"
	"kestrelgrid.example/assay/internal/keeper/checkers"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/lab/testnet/stall"
	"kestrelgrid.example/assay/internal/serve"
	"kestrelgrid.example/assay/internal/setup/keys"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/puzzle/wasm/wasmtest"
)

// addChecker gives keeper 1 a checker until the test ends. Its stall folder may be empty.
func (n *network) addChecker(t *testing.T, cores int, stallDir string) {
	file := filepath.Join(t.TempDir(), "key")
	get(0, n.Layout.Keys(1).AddChecker("rack", n.Network.GetKeepers()[0], file))
	config := checkers.Config{Key: get(keys.LoadChecker(file)), Cores: cores, Memory: 1 << 40, Compute: stall.Checker(stallDir), Logger: slog.New(slog.DiscardHandler)}
	var running sync.WaitGroup
	ctx, stop := context.WithCancel(t.Context())
	t.Cleanup(running.Wait)
	t.Cleanup(stop)
	running.Go(func() { get(0, checkers.Run(ctx, config)) })
	n.await(n.nodes[0], "assay_keeper_checkers", 1)
}

func TestAKeeperWithTooFewCoresAlertsUntilItHasCheckers(t *testing.T) {
	t.Parallel()
	const unopened, leastCost, mostCores, memoryForOneCore = 500, 1 << 16, 1024, serve.MinMemory / 4
	n := newNetwork(t, keepertest.Options{Hosts: 1, Newcomers: unopened, Configure: func(_ uint64, config *keeper.Config) { config.Memory = memoryForOneCore }})
	n.UseModule(wasmtest.Mix())
	claimants := []keepertest.Claimant{n.Hosts[0].Claim}
	for _, h := range n.Hosts[1:] {
		claimants = append(claimants, func(e *pb.Epoch) *pb.PostClaimRequest {
			return &pb.PostClaimRequest{Claim: h.Signer.Claim(&pb.Claim{Epoch: e.GetNumber(), Challenge: e.GetChallenge(), Score: keepertest.Score, Root: h.Public()})}
		})
	}
	// The cost that is too much for one core depends on the machine.
	for checking := new(pb.CheckingStatus); checking.GetCoresNeeded() <= checking.GetCores(); checking = n.Answer(1).GetChecking() {
		n.change(func(p *pb.Params) { p.Cost = max(2*p.GetCost(), leastCost) })
		e := n.SealClaims(claimants...)
		n.Open(e, n.Hosts[0])
		n.RunTo(e.GetNumber()+1, pb.Phase_PHASE_WORK)
		n.awaitSettlement()
	}
	n.prometheus().scrape(16).wantFiring("AssayManyUndecided", "AssayTooFewCheckers")
	n.addChecker(t, mostCores, "")
	n.prometheus().scrape(16).wantFiring("AssayManyUndecided")
}

func TestAWrongCheckerAlerts(t *testing.T) {
	t.Parallel()
	n, parts := newNetwork(t, keepertest.Options{}), &stall.Switch{Dir: t.TempDir()}
	get(0, parts.Stall(stall.Wrong))
	n.addChecker(t, 1, parts.Dir)
	n.Until("it is found wrong", func() bool {
		n.Play()
		return n.Answer(1).GetChecking().GetWrongCheckers() == 1
	})
	n.prometheus().scrape(1).wantFiring("AssayCheckerWrong")
}
