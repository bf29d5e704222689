package ledger_test

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// keyInRole grants a new key the right to deposit.
func keyInRole(t *testing.T, n *ledgertest.Net, label, role string) protocol.Signer {
	key := inOperatorsName(n, label)
	grant := &pb.Grant{Key: key.SigningKey(), Rights: []pb.Right{pb.Right_RIGHT_DEPOSIT}, Limit: 1000, Role: role}
	accept(t, n.Post(orderBy(n, n.Operator, &pb.Order{Grants: []*pb.Grant{grant}})))
	return key
}

func depositUnder(n *ledgertest.Net, by protocol.Signer, id string, amount uint64) *pb.Command {
	o := datedNow(n, depositOf(n, amount))
	o.Id = id
	return orderCommand(by.Order(o))
}

func wantCarriedOut(t *testing.T, n *ledgertest.Net, order *pb.Command, want bool) {
	t.Helper()
	result := n.Post(order)
	accept(t, result)
	equal(t, "it is carried out now", result.Changes, want)
}

func TestAThiefTakesNoIDOfAnotherRole(t *testing.T) {
	ledgertest.Since(t, protocol.Version7)
	n := smallNet(t)
	thief, shop := keyInRole(t, n, "thief", ""), keyInRole(t, n, "shop", "shop")
	wantCarriedOut(t, n, depositUnder(n, thief, "invoice", 1), true)
	wantCarriedOut(t, n, depositUnder(n, shop, "invoice", 2), true)
	n.Settle()
	wantCarriedOut(t, n, depositUnder(n, n.Operator, "invoice", 5), true)

	restarted, err := ledger.New(n.Network, n.Settle().After(), ledgertest.Combine)
	must(t, err)
	first, others := restarted.View().PastOrders("invoice")
	equal(t, "the roles", fmt.Sprintf("%s,%s,%s", first.GetRole(), others[0].GetRole(), others[1].GetRole()), "deposit,shop,")
}

func TestUnderRules6AllKeysShareTheirIDs(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{score}, Rules: protocol.Version6})
	clerk := keyInRole(t, n, "clerk", "")
	wantCarriedOut(t, n, depositUnder(n, clerk, "invoice", 1), true)
	wantRefusal(t, n.Post(depositUnder(n, n.Operator, "invoice", 5)), conflict)
	n.Activate()
	// The record cannot tell whose that was, so it may be any role's earlier try.
	wantRefusal(t, n.Post(depositUnder(n, keyInRole(t, n, "shop", "shop"), "invoice", 5)), conflict)
	wantCarriedOut(t, n, depositUnder(n, clerk, "invoice", 1), false)
}

func TestAKeyThatReplacesAnotherRepeatsItsOrdersAndIsRefusedItsSlips(t *testing.T) {
	n := smallNet(t)
	old := keyInRole(t, n, "old", "")
	wantCarriedOut(t, n, depositUnder(n, old, "invoice", 5), true)
	grantTo(t, n, old, 0)
	next := keyInRole(t, n, "next", "")
	for _, key := range []protocol.Signer{old, next, keyInRole(t, n, "shop", "shop"), n.Operator} {
		wantCarriedOut(t, n, depositUnder(n, key, "invoice", 5), false)
	}
	wantRefusal(t, n.Post(depositUnder(n, next, "invoice", 6)), conflict)
}

func TestARefusalVoidsOnlyTheTriesOfItsRoleUnlessItIsTheOperators(t *testing.T) {
	ledgertest.Since(t, protocol.Version7)
	n := smallNet(t)
	shop, twin, thief := keyInRole(t, n, "shop", "shop"), keyInRole(t, n, "twin", "shop"), keyInRole(t, n, "thief", "")
	for i, c := range []struct {
		stalled, refused protocol.Signer
		voids            bool
	}{
		{shop, twin, true}, {shop, n.Operator, true}, {shop, thief, false}, {n.Operator, thief, false},
		{n.Operator, inOperatorsName(n, "stranger"), false},
	} {
		id := fmt.Sprint("invoice-", i)
		stalled := depositUnder(n, c.stalled, id, 5)
		if n.Post(depositUnder(n, c.refused, id, 1<<63)).Err == nil {
			t.Fatalf("case %d: too large a credit is carried out", i)
		}
		equal(t, fmt.Sprint("case ", i, " is void"), !n.Post(stalled).Changes, c.voids)
	}
}

func TestAGrantWithAMalformedRoleIsRefused(t *testing.T) {
	n := smallNet(t)
	grant := &pb.Grant{Key: n.Hosts[0].Public(), Rights: []pb.Right{pb.Right_RIGHT_HOLD}, Role: "a id b"}
	wantRefusal(t, n.Post(orderBy(n, n.Operator, &pb.Order{Grants: []*pb.Grant{grant}})), pb.Reason_REASON_MALFORMED)
}

func TestEachContentCountsOnceAndEachRoleUsesAnIDOnce(t *testing.T) {
	ledgertest.Since(t, protocol.Version7)
	n, dice := smallNet(t), rand.New(rand.NewPCG(1, 2))
	roles := []string{protocol.NoRole, "a", "a", "b", "c"}
	keys := []protocol.Signer{n.Operator}
	for i, role := range roles[1:] {
		keys = append(keys, keyInRole(t, n, fmt.Sprint("key-", i), role))
	}
	used := map[string]bool{}
	for range 200 {
		id, amount, by := fmt.Sprint("id-", dice.IntN(25)), 1+dice.Uint64N(4), dice.IntN(len(keys))
		content, own := fmt.Sprint(id, " of ", amount), id+" by "+roles[by]
		switch order := depositUnder(n, keys[by], id, amount); {
		case used[content]:
			wantCarriedOut(t, n, order, false)
		case used[own] || used[id+" by "+protocol.NoRole]:
			wantRefusal(t, n.Post(order), conflict)
		default:
			wantCarriedOut(t, n, order, true)
			used[content], used[own] = true, true
		}
		if dice.IntN(50) == 0 {
			n.Settle()
		}
	}
}

func TestAnotherRoleCannotMoveTheSameAmountsAgainByWritingThemOtherwise(t *testing.T) {
	ledgertest.Since(t, protocol.Version7)
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{score, score}})
	row := func(host int, credit uint64) *pb.Transfer {
		return &pb.Transfer{Host: n.Hosts[host].Public(), Credit: credit}
	}
	invoice := func(by protocol.Signer, rewrite func(*pb.Order)) *pb.Command {
		o := datedNow(n, &pb.Order{Transfers: []*pb.Transfer{row(0, 5), row(1, 7)}})
		o.Id = "invoice"
		rewrite(o)
		return orderCommand(by.Order(o))
	}
	wantCarriedOut(t, n, invoice(keyInRole(t, n, "clerk", ""), func(*pb.Order) {}), true)
	n.Settle()
	for how, rewrite := range map[string]func(*pb.Order){
		"with a name":      func(o *pb.Order) { o.Transfers[0].Name = "host-0" },
		"in another order": func(o *pb.Order) { slices.Reverse(o.Transfers) },
		"with a row of 0": func(o *pb.Order) {
			o.Transfers = append(o.Transfers, &pb.Transfer{Host: n.NewHost("new").Public(), Name: "new"})
		},
		"as earnings": func(o *pb.Order) { o.Earnings = true },
		"in a list":   func(o *pb.Order) { o.ListHash = make([]byte, sha256.Size) },
	} {
		t.Run(how, func(t *testing.T) { wantRefusal(t, n.Post(invoice(n.Operator, rewrite)), conflict) })
	}
	wantCarriedOut(t, n, invoice(n.Operator, func(o *pb.Order) { o.Transfers[1].Credit++ }), true)
}
