package operator

import (
	"testing"

	"kestrelgrid.example/assay/internal/operator/csvfile"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func TestBooksHaveAReceiptsDebitOnlyWithEveryPartThatTookARow(t *testing.T) {
	const part = protocol.MaxTransfers
	first, second := &pb.PastOrder{Id: "pay"}, &pb.PastOrder{Id: csvfile.PartID("pay", part)}
	short, credit := &pb.PastOrder{Id: "pay", Short: []uint32{1, 2}}, &pb.PastOrder{Id: "pay", CouldNotDebit: true}
	for name, c := range map[string]struct {
		rows   int
		orders []*pb.PastOrder
		has    bool
	}{
		"none":                         {1, nil, false},
		"one full part":                {part, []*pb.PastOrder{first}, true},
		"the first of two":             {part + 1, []*pb.PastOrder{first}, false},
		"a deposit key's under its ID": {1, []*pb.PastOrder{{Id: "pay", Role: "shop", CouldNotDebit: true}}, false},
		"that, and the debit":          {1, []*pb.PastOrder{{Id: "pay", Role: "shop", CouldNotDebit: true}, {Id: "pay", Role: "debit"}}, true},
		"both":                         {part + 1, []*pb.PastOrder{first, second}, true},
		"the first, with short rows":   {part - 1, []*pb.PastOrder{short}, false},
		"a credit under its ID":        {1, []*pb.PastOrder{credit}, false},
		"that, and its spare ID":       {1, []*pb.PastOrder{credit, {Id: csvfile.SpareID("pay", 0, 1)}}, true},
		"the debit, and then a credit": {1, []*pb.PastOrder{first, credit}, true},
	} {
		if has := IndexOrders(&pb.Checkpoint{Orders: c.orders}).HasDebit(Receipt{ID: "pay", Rows: make([]csvfile.Amount, c.rows)}); has != c.has {
			t.Errorf("with %s, it has the debit: %v", name, has)
		}
	}
}
