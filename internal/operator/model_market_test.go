package operator

import (
	"fmt"
	"slices"
	"testing"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/operator/csvfile"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

const (
	modelHosts   = 5
	modelScore   = 256
	modelDeposit = 100_000_000
)

// A model is a network of a few hosts and an owner, on the real ledger.
type model struct {
	modelKeeper
	t      *testing.T
	client *client.Client
	owner  *ledgertest.Owner
	ids    int
}

func newModel(t *testing.T) *model {
	m := &model{t: t}
	m.n = ledgertest.New(t, ledgertest.Config{Keepers: 1, Weights: slices.Repeat([]uint64{modelScore}, modelHosts)})
	m.owner, m.client = m.n.NewOwner("acme", modelDeposit), m.connect(t)
	accounts := []*pb.Account{{Key: m.owner.Public(), Balance: modelDeposit}}
	for _, h := range m.n.Hosts {
		accounts = append(accounts, &pb.Account{Key: h.Public(), Weight: modelScore, Balance: modelDeposit})
	}
	genesis, err := ledger.Genesis(m.n.Genesis.GetParams(), m.n.Genesis.GetRoster(), accounts, 0)
	m.must(err)
	m.start(genesis)
	return m
}

func (m *model) must(err error) {
	m.t.Helper()
	if err != nil {
		m.t.Fatal(err)
	}
}

func (m *model) start(from *pb.Checkpoint) {
	m.n.Genesis = from
	m.n.Start(m.newID())
	m.owner.Network = m.n.Operator.Network
}

func (m *model) newID() string {
	m.ids++
	return fmt.Sprint("order ", m.ids)
}

func (m *model) operator() Operator { return Operator{Client: m.client, Signer: m.n.Operator} }

func (m *model) credit(id string, row csvfile.Amount) error {
	_, err := m.operator().Transfer(m.t.Context(), id, []csvfile.Amount{row}, Credit)
	return err
}

func (m *model) account(key []byte) *pb.Account { return m.n.AccountOf(key) }

func (m *model) adopt(h *ledgertest.Host) {
	m.must(m.owner.Give(m.owner.Adoption(h, modelDeposit/2)).Err)
}
