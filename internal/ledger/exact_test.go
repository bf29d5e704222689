package ledger_test

import (
	"encoding/hex"
	"slices"
	"sync"
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/bank"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// lookUps returns all that clients can have two keepers confirm.
func lookUps(v *ledger.View, hosts []*ledgertest.Host) (all []proto.Message) {
	for position := range v.Hosts() {
		all = append(all, v.Host(position))
	}
	for _, order := range v.Orders() {
		all = append(all, order)
	}
	for _, a := range slices.AppendSeq(slices.Collect(v.AllAccounts(bank.Range{})), v.Earners(bank.Range{})) {
		all = append(all, a)
	}
	for _, h := range hosts {
		all = append(all, v.Account(hex.EncodeToString(h.Public())))
		for _, line := range v.Lines(protocol.Key(h.Public())) {
			all = append(all, line)
		}
	}
	return append(all, v.Figures())
}

func TestAnExactViewShowsNoLaterEntry(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	const lag = 12
	for _, seed := range []uint64{1, 2, 9} {
		c := newChaos(t, protocol.Version, seed)
		for range 3 {
			c.playEpoch()
		}
		l, err := ledger.New(c.Network, c.Genesis, ledgertest.Combine)
		accept(t, ledger.Result{Err: err})
		var checks []func()
		for i, entry := range c.entries {
			v, then := l.View(), lookUps(l.View(), c.Hosts)
			listed := slices.Collect(v.AllAccounts(bank.Range{}))
			checks = append(checks, func() {
				now, isSame := l.View(), func(a, b *pb.Account) bool { return proto.Equal(a, b) }
				if now.Number() == v.Number() && !slices.EqualFunc(slices.Collect(now.ListedAt(v.Index()).AllAccounts(bank.Range{})), listed, isSame) {
					t.Errorf("seed %d: a later page of entry %d's list differs", seed, v.Index())
				}
				if !slices.EqualFunc(lookUps(v.Exact(), c.Hosts), then, proto.Equal) {
					t.Errorf("seed %d: the View of entry %d has changed", seed, v.Index())
				}
			})
			var reader sync.WaitGroup
			reader.Go(checks[max(i-i%5*lag/4, 0)])
			_, err := l.ApplyRead(c.ReadBy(l.View(), entry))
			reader.Wait()
			accept(t, ledger.Result{Err: err})
		}
	}
}

func TestAnExactViewFindsNoLaterNameOrOrder(t *testing.T) {
	t.Parallel()
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{score}})
	key := inOperatorsName(n, "zed").Public()
	credit := func(name string) (id string) {
		order := orderBy(n, n.Operator, &pb.Order{Transfers: []*pb.Transfer{{Host: key, Credit: 5, Name: name}}})
		accept(t, n.Log(order)[0])
		return order.GetOrder().GetId()
	}
	unopened := n.Open()
	first, unnamed := credit(""), n.Open()
	second, named := credit("zed"), n.Open()
	finds := func(v *ledger.View) [5]bool {
		v = v.Exact()
		return [...]bool{
			v.Owner(hex.EncodeToString(key)) != nil, v.PastOrder(first) != nil,
			v.Account("zed") != nil, v.Owner("zed") != nil, v.PastOrder(second) != nil,
		}
	}
	equal(t, "what is found before the account", finds(unopened), [5]bool{})
	equal(t, "what is found before its name", finds(unnamed), [5]bool{true, true})
	equal(t, "what is found after both", finds(named), [5]bool{true, true, true, true, true})
}
