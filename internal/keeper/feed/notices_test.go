package feed

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/support/testmode"
	"kestrelgrid.example/assay/proof"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func (r record) newReaderOfNotices() *reader {
	reader := r.newReader()
	reader.next.WithNotices = true
	return reader
}

// mirror is what a reader knows from notices alone.
type mirror struct {
	bans     map[string]*pb.Ban
	leases   map[string]uint64
	settings map[string]*pb.Params
	weights  *pb.WeightsHead
}

func (m *mirror) take(n *pb.Notice) {
	switch kind := n.GetKind().(type) {
	case *pb.Notice_Ban, *pb.Notice_Unban:
		m.bans[string(n.GetHost())] = n.GetBan()
	case *pb.Notice_LeasedUntil:
		m.leases[string(n.GetHost())] = kind.LeasedUntil
	case *pb.Notice_Settings:
		m.settings[kind.Settings.GetClass()] = kind.Settings.GetParams()
	case *pb.Notice_Weights:
		m.weights = kind.Weights
	}
}

func (m *mirror) want(t *testing.T, settled *pb.Epoch, after *pb.Checkpoint) {
	for _, a := range after.GetAccounts() {
		leased, isLeased := m.leases[string(a.GetKey())], protocol.Leased(a.GetAbsence(), after.GetEpoch())
		if !proto.Equal(m.bans[string(a.GetKey())], a.GetBan()) || isLeased != (leased >= after.GetEpoch()) || isLeased && leased != a.GetAbsence().GetLeasedUntil() {
			t.Errorf("before epoch %d, notices give {%v} and a lease to %d for {%v}", after.GetEpoch(), m.bans[string(a.GetKey())], leased, a)
		}
	}
	sameSettings := proto.Equal(m.settings[protocol.MainClass], after.GetParams()) && proto.Equal(m.settings["gpu"], protocol.FindClass(after.GetClasses(), "gpu").GetParams())
	if !sameSettings || m.weights == nil || !proto.Equal(m.weights, settled.GetWeights()) {
		t.Errorf("before epoch %d, notices give the settings %v and the weights {%v}", after.GetEpoch(), m.settings, m.weights)
	}
}

func drawOrder(r record, random *rand.Rand) *pb.Order {
	key, params := r.Hosts[random.IntN(len(r.Hosts))].Public(), proto.CloneOf(r.Open().NextParams())
	params.Fee, params.EscalationMs = 1+random.Uint64N(9), 2000+random.Int64N(2)
	orders := []*pb.Order{
		{Bans: []*pb.Ban{{Key: key, Reason: "fraud", Until: r.Now + 1 + random.Int64N(8000)}}}, {Unbans: [][]byte{key}},
		{Leases: []*pb.Lease{{Host: key, Epochs: random.Uint64N(4)}}}, {Transfers: []*pb.Transfer{{Host: key, Credit: 1}}},
		{Params: params}, {Class: "gpu", Params: params}, {Class: "gpu", RetireClass: true},
	}
	order := orders[random.IntN(len(orders))]
	order.Id = fmt.Sprint(random.Uint64())
	return order
}

func TestNoticesKeepTheirPlacesMirrorTheRecordAndLeaveThePlainFeedAlone(t *testing.T) {
	testmode.Full(t)
	r, random := newRecord(t, 5), rand.New(rand.NewPCG(1, 2))
	live, plain := r.newReaderOfNotices(), r.newReader()
	live.record, plain.Feed = unarchived{r}, live.Feed
	r.OnEntry = func(*pb.Entry) {
		live.catchUp(t, 3)
		plain.catchUp(t, 3)
		r.archive()
	}
	var settled []*pb.Epoch
	var after []*pb.Checkpoint
	for number := uint64(1); number <= 12; number++ {
		r.RunWhile(func() bool {
			for i := random.IntN(4); i > 0 && r.Open().Number() == number; i-- {
				r.Order(drawOrder(r, random)) // a refusal must leave no notice
			}
			return r.Open().Number() == number
		})
		settled, after = append(settled, r.Settled.Summary()), append(after, r.Settled.After())
	}
	r.Tick()
	r.OnEntry(nil)
	late := r.newReaderOfNotices()
	late.runLines = 2
	late.catchUp(t, proof.MaxFeedItems)
	isNotice := func(item *pb.FeedItem) bool { return item.GetNotice() != nil }
	if !equalItems(live.items, late.items) || !equalItems(plain.items, slices.DeleteFunc(slices.Clone(late.items), isNotice)) {
		t.Fatalf("readers got %d items as they came, %d later, and %d without notices", len(live.items), len(late.items), len(plain.items))
	}

	m := mirror{bans: map[string]*pb.Ban{}, leases: map[string]uint64{}, settings: map[string]*pb.Params{protocol.MainClass: r.Genesis.GetParams()}}
	kinds, stamp := map[string]bool{}, int64(0)
	for _, item := range late.items {
		if proof.FeedItemStamp(item) < stamp {
			t.Errorf("{%v} comes after %d", item, stamp)
		}
		stamp = proof.FeedItemStamp(item)
		if n := item.GetNotice(); n != nil {
			m.take(n)
			kinds[fmt.Sprintf("%T %v", n.GetKind(), n.GetOrder() == "")] = true
		}
		if number := item.GetBooks().GetEpoch(); number > 0 {
			m.want(t, settled[number-1], after[number-1])
		}
	}
	const byOrders, bySettlements = 4, 3
	if len(kinds) != byOrders+bySettlements {
		t.Errorf("the run had only %v", kinds)
	}
}

func TestAnEpochOfRules6HasNoNotices(t *testing.T) {
	r := newRecord(t, 1)
	r.Genesis.Version = protocol.Version6
	r.Start("rules 6")
	get(0, r.Order(&pb.Order{Id: "rent", Leases: []*pb.Lease{{Host: r.Hosts[0].Public(), Epochs: 1}}}).Err)
	r.Settle()
	live := r.newReaderOfNotices()
	live.record = unarchived{r}
	live.catchUp(t, proof.MaxFeedItems)
	if len(live.items) == 0 || slices.ContainsFunc(live.items, func(item *pb.FeedItem) bool { return item.GetNotice() != nil }) {
		t.Errorf("the feed has %v", live.items)
	}
}
