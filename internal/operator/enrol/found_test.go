package enrol_test

import (
	"net"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/operator/enrol"
	"kestrelgrid.example/assay/internal/setup"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestAFounderThatLosesItsShareAndHandoverGetsItFromTheGenesis(t *testing.T) {
	var homes []enrol.Home
	var invitations []enrol.Invitation
	var waiting sync.WaitGroup
	for _, peer := range []string{"127.0.0.1:1", "127.0.0.1:2"} {
		dir, listener := t.TempDir(), must(net.Listen("tcp", "127.0.0.1:0"))
		home := enrol.Home{Dir: dir, Public: setup.Layout(dir), Data: t.TempDir()}
		candidate := must(enrol.NewCandidate(home, setup.Addresses{API: listener.Addr().String(), Peer: peer}))
		homes, invitations = append(homes, home), append(invitations, candidate.Invitation)
		waiting.Go(func() { _, _ = candidate.Wait(t.Context(), listener) })
	}
	plan := setup.Plan{Name: "test", Genesis: func(roster *pb.Roster) (*pb.Checkpoint, error) {
		host := &pb.Account{Key: make([]byte, 32), Balance: ledgertest.Funds, Weight: 1000}
		return ledger.Genesis(ledgertest.Params(), roster, []*pb.Account{host}, 0)
	}}
	founded := must(operator.Found(t.Context(), setup.Layout(t.TempDir()), plan, invitations))
	waiting.Wait()
	record := must(ledger.New(founded.Network, founded.Genesis, ledgertest.Combine)).View()
	for _, home := range homes {
		was := must(home.Keys().Share(record.Roster()))
		for _, path := range must(filepath.Glob(home.Keys().Path("*-1*"))) {
			must(0, os.WriteFile(path, make([]byte, 100), 0o600))
		}
		again, err := home.Keys().ShareOrRemake(must(home.Keys().Identity()), record.Roster(), record.DealingOf(record.Roster()))
		if err != nil || again != was {
			t.Errorf("it does not get its share back: %v", err)
		}
	}
}
