package ledger_test

import (
	"slices"
	"testing"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const (
	overLimit = pb.Reason_REASON_LIMIT
	// aSmallOrder is what an order of one row counts as, and also a row for a key with no account.
	aSmallOrder = protocol.LastingRows + 1
)

func debitsOf(host []byte, rows int) *pb.Order {
	return &pb.Order{Transfers: slices.Repeat([]*pb.Transfer{{Host: host, Debit: 1}}, rows)}
}

// leaveRoomFor uses up a key's quota with refused orders, but for so many small ones.
func leaveRoomFor(t *testing.T, n *ledgertest.Net, key protocol.Signer, orders int) {
	t.Helper()
	stranger := n.NewHost("stranger").Public()
	for left := protocol.QuotaRows - orders*aSmallOrder; left >= aSmallOrder; {
		rows := min((left-protocol.LastingRows)/aSmallOrder, protocol.MaxTransfers)
		wantRefusal(t, n.Log(orderBy(n, key, debitsOf(stranger, rows)))[0], pb.Reason_REASON_UNFUNDED)
		left -= protocol.LastingRows + rows*aSmallOrder
	}
}

func TestAKeyCannotSwellTheRecord(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	for name, empower := range map[string]func(*ledgertest.Net, protocol.Signer){
		"with refusals, under a grant": func(n *ledgertest.Net, key protocol.Signer) { grantTo(t, n, key, 1, pb.Right_RIGHT_DEBIT) },
		"with orders, as the payments key": func(n *ledgertest.Net, key protocol.Signer) {
			accept(t, n.Post(orderBy(n, n.Operator, &pb.Order{PaymentsKey: key.SigningKey()})))
		},
	} {
		const room, tries = 20, 100
		n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{score}})
		clerk := inOperatorsName(n, "clerk")
		empower(n, clerk)
		leaveRoomFor(t, n, clerk, room)
		stored := func() (count int) {
			for range tries {
				if n.Post(orderBy(n, clerk, debitsOf(n.Hosts[0].Public(), 1))).NeedsEntry() {
					count++
				}
			}
			return count
		}
		equal(t, name+": what is stored", stored(), room+1)
		n.Settle()
		equal(t, name+": what the next epoch stores", stored(), 1)
	}
}

func TestDepositsOverAKeysLimitUseUpItsQuota(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	const room, tries = 20, 2000
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{score}})
	clerk := inOperatorsName(n, "clerk")
	grantTo(t, n, clerk, 1, pb.Right_RIGHT_DEPOSIT, pb.Right_RIGHT_DEBIT)
	leaveRoomFor(t, n, clerk, room)
	stored := 0
	for range tries {
		if n.Post(orderBy(n, clerk, depositOf(n, 1))).NeedsEntry() {
			stored++
		}
	}
	equal(t, "what is stored", stored, room+1)
}

func TestAQuotaHoldsThroughRacesReplaysAndChanges(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{score}})
	clerk, other := inOperatorsName(n, "clerk"), inOperatorsName(n, "other")
	grantTo(t, n, clerk, protocol.NoLimit, pb.Right_RIGHT_DEBIT)
	grantTo(t, n, other, protocol.NoLimit, pb.Right_RIGHT_DEBIT)
	debit := func(by protocol.Signer) *pb.Command { return orderBy(n, by, debitsOf(n.Hosts[0].Public(), 1)) }
	leaveRoomFor(t, n, clerk, 1)

	racing := []*pb.Command{debit(clerk), debit(clerk), debit(clerk)}
	results := n.Log(racing...)
	accept(t, results[0])
	wantRefusal(t, results[1], overLimit)
	wantRefusal(t, results[2], overLimit)
	unlogged := debit(clerk)
	wantRefusal(t, n.Post(unlogged), overLimit)
	accept(t, n.Post(racing[0]))
	accept(t, n.Post(debit(other)))
	accept(t, n.Post(debit(n.Operator)))

	grantTo(t, n, clerk, 0)
	grantTo(t, n, clerk, protocol.NoLimit, pb.Right_RIGHT_DEBIT)
	accept(t, changeRoster(n, func(k *pb.Keeper) bool { return k.GetId() != 2 }))
	restarted, err := ledger.New(n.Network, n.Settle().After(), ledgertest.Combine)
	must(t, err)
	late := debitsOf(n.Hosts[0].Public(), 1)
	late.Id, late.Epoch = "late", restarted.View().Number()
	wantRefusal(t, restarted.View().Preview(orderCommand(clerk.Order(late))), overLimit)

	n.Outage(25 * anHourMs)
	accept(t, n.Post(debit(clerk)))
	for _, result := range n.Log(racing[1], racing[2], unlogged) {
		wantRefusal(t, result, pb.Reason_REASON_CONFLICT)
	}
}

func TestAGrantHasItsOwnQuota(t *testing.T) {
	t.Parallel()
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{score}})
	clerk := inOperatorsName(n, "clerk")
	grant := &pb.Grant{Key: clerk.SigningKey(), Rights: []pb.Right{pb.Right_RIGHT_NAME}, Quota: 3 * aSmallOrder}
	accept(t, n.Post(orderBy(n, n.Operator, &pb.Order{Grants: []*pb.Grant{grant}})))
	for range 3 {
		accept(t, n.Post(orderBy(n, clerk, depositOf(n, 0))))
		n.Settle()
	}
	wantRefusal(t, n.Post(orderBy(n, clerk, depositOf(n, 0))), overLimit)
}

func TestAKeyCannotFillOneEpochWithItsWholeQuota(t *testing.T) {
	ledgertest.Since(t, protocol.Version6)
	t.Parallel()
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{score}})
	n.Unsigned = true
	clerk := inOperatorsName(n, "clerk")
	accept(t, n.Post(orderBy(n, n.Operator, &pb.Order{PaymentsKey: clerk.SigningKey(), HoldEpoch: new(uint64(2))})))
	n.Seal()
	n.Settle()
	// These are refused, which is quick, and count all the same.
	stranger := n.NewHost("stranger").Public()
	large := func() ledger.Result {
		o := debitsOf(n.Hosts[0].Public(), protocol.MaxTransfers)
		o.Transfers[0] = &pb.Transfer{Host: stranger, Debit: 1}
		return n.Log(orderBy(n, clerk, o))[0]
	}
	for range protocol.EpochRows / protocol.MaxTransfers {
		wantRefusal(t, large(), pb.Reason_REASON_UNFUNDED)
	}
	wantRefusal(t, large(), overLimit)

	n.Now = protocol.NextHour(n.Now)
	n.Log()
	wantRefusal(t, large(), pb.Reason_REASON_UNFUNDED)
	wantRefusal(t, large(), overLimit)

	accept(t, n.Post(orderBy(n, n.Operator, &pb.Order{HoldEpoch: new(uint64(0))})))
	n.RunTo(n.Now + 1000)
	n.Seal()
	n.Settle()
	wantRefusal(t, large(), pb.Reason_REASON_UNFUNDED)
}

func TestALargerQuotaEndsTheBarAtOnce(t *testing.T) {
	ledgertest.Since(t, protocol.Version6)
	t.Parallel()
	for _, asPaymentsKey := range []bool{false, true} {
		n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{score}})
		clerk := inOperatorsName(n, "clerk")
		granting := func(quota uint64) *pb.Order {
			return &pb.Order{Grants: []*pb.Grant{{Key: clerk.SigningKey(), Rights: []pb.Right{pb.Right_RIGHT_DEBIT}, Limit: 9, Quota: quota}}}
		}
		debit := func() *pb.Command { return orderBy(n, clerk, debitsOf(n.Hosts[0].Public(), 1)) }
		accept(t, n.Post(orderBy(n, n.Operator, granting(1))))
		wantRefusal(t, n.Post(debit()), overLimit)
		unlogged, larger := debit(), granting(9*aSmallOrder)
		wantRefusal(t, n.Post(unlogged), overLimit)
		if asPaymentsKey {
			larger = &pb.Order{PaymentsKey: clerk.SigningKey()}
		}
		accept(t, n.Post(orderBy(n, n.Operator, larger)))
		accept(t, n.Post(debit()))
		wantVoid(t, n, unlogged)
	}
}
