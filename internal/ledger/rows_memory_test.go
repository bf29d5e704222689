package ledger_test

import (
	"fmt"
	"runtime"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/bank"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func liveBytes() int {
	var m runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&m)
	return int(m.HeapAlloc)
}

func netOfAThousand(t *testing.T) *ledgertest.Net {
	n := ledgertest.New(t, ledgertest.Config{Weights: slices.Repeat([]uint64{score}, 1000)})
	n.Unsigned = true
	return n
}

// creditAndLeaseAll gives so many orders, each in an entry of its own.
func creditAndLeaseAll(t *testing.T, n *ledgertest.Net, orders int) {
	for range orders {
		o := new(pb.Order)
		for _, h := range n.Hosts {
			o.Transfers = append(o.Transfers, &pb.Transfer{Host: h.Public(), Credit: 1})
			o.Leases = append(o.Leases, &pb.Lease{Host: h.Public(), Epochs: 2})
		}
		accept(t, n.Log(orderBy(n, n.Operator, o))[0])
	}
}

func TestARowOfAnOrderKeepsLittleMemory(t *testing.T) {
	testmode.Full(t)
	const orders, mostBytes = 54, 300
	n := netOfAThousand(t)
	creditAndLeaseAll(t, n, orders)
	before := liveBytes()
	creditAndLeaseAll(t, n, orders)
	if each := (liveBytes() - before) / (orders * len(n.Hosts)); each > mostBytes {
		t.Errorf("a credit and a lease keep %d bytes", each)
	}
	runtime.KeepAlive(n)
}

func TestAListIsExactUntilItSaysThatItIsOvertaken(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	n := netOfAThousand(t)
	list := func(v *ledger.View) []*pb.Account { return slices.Collect(v.AllAccounts(bank.Range{})) }
	for range 2 {
		view, orders := n.Open(), 0
		for first := list(view); !view.Overtaken(); orders++ {
			if !slices.EqualFunc(first, list(view), func(a, b *pb.Account) bool { return proto.Equal(a, b) }) || orders > 60 {
				t.Fatalf("after %d orders the list differs, or is still kept", orders)
			}
			creditAndLeaseAll(t, n, 1)
			equal(t, "the newest list is overtaken", n.Open().Overtaken(), false)
		}
		equal(t, "it outlasted 25,000 rows", orders > 25, true)
	}
}

func TestTheListsThatWereReadLastStayExactUntilTheyEnd(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	n := netOfAThousand(t)
	list := func(v *ledger.View) []*pb.Account { return slices.Collect(v.AllAccounts(bank.Range{})) }
	var views []*ledger.View
	var firsts [][]*pb.Account
	for range 3 {
		views, firsts = append(views, n.Open()), append(firsts, list(n.Open()))
		n.Open().NoteListed(true)
		creditAndLeaseAll(t, n, 2)
	}
	wantKept := func(kept ...bool) {
		t.Helper()
		creditAndLeaseAll(t, n, 55)
		for i, view := range views {
			isExact := slices.EqualFunc(firsts[i], list(view), func(a, b *pb.Account) bool { return proto.Equal(a, b) })
			if view.Overtaken() == kept[i] || isExact != kept[i] {
				t.Errorf("list %d is overtaken: %v, and exact: %v", i, view.Overtaken(), isExact)
			}
		}
	}
	wantKept(false, true, true)
	views[1].NoteListed(false)
	views[0].NoteListed(true) // too late
	wantKept(false, false, true)
}

func TestGrantedKeysTogetherCannotFillOneEpoch(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	for _, rules := range []uint32{protocol.Version5, protocol.Version6} {
		n := ledgertest.New(t, ledgertest.Config{Rules: rules, Weights: []uint64{score}})
		n.Unsigned = true
		host := n.Hosts[0].Public()
		// These are refused, which is quick, and count all the same.
		ordersThatFit := func(key protocol.Signer, tries int) (fit int) {
			for range tries {
				o := debitsOf(host, protocol.MaxTransfers)
				o.Transfers[0] = &pb.Transfer{Host: host, Debit: 2 * ledgertest.Funds}
				if pb.ReasonOf(n.Log(orderBy(n, key, o))[0].Err) != overLimit {
					fit++
				}
			}
			return fit
		}
		var clerks []protocol.Signer
		for i := range 3 {
			clerks = append(clerks, inOperatorsName(n, fmt.Sprint("clerk ", i)))
			grantTo(t, n, clerks[i], protocol.NoLimit, pb.Right_RIGHT_DEBIT, pb.Right_RIGHT_FREEZE)
		}
		want := map[uint32][3]int{protocol.Version5: {40, 21, 21}, protocol.Version6: {40, 20, 21}}[rules]
		equal(t, "the orders that fit", [3]int{ordersThatFit(clerks[0], 40), ordersThatFit(clerks[1], 21), ordersThatFit(n.Operator, 21)}, want)
		if rules == protocol.Version5 {
			continue
		}

		unlogged := []*pb.Command{orderBy(n, clerks[2], debitsOf(host, 1)), orderBy(n, clerks[1], debitsOf(host, 1))}
		for _, order := range unlogged {
			refused := n.Post(order)
			equal(t, "it is refused with no entry", refused.Err != nil && !refused.NeedsEntry(), true)
		}
		accept(t, n.Post(orderBy(n, clerks[2], &pb.Order{Freeze: [][]byte{host}})))
		accept(t, n.Post(orderBy(n, n.Operator, &pb.Order{Thaw: [][]byte{host}})))
		grantTo(t, n, clerks[0], 0)
		n.Settle()
		wantVoid(t, n, unlogged...)
		accept(t, n.Post(orderBy(n, clerks[2], debitsOf(host, 1))))
		accept(t, n.Post(orderBy(n, n.Operator, debitsOf(host, 1))))
	}
}
