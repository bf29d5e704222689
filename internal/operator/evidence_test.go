package operator

import (
	"errors"
	"testing"

	"kestrelgrid.example/assay/internal/operator/csvfile"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// rowsOf returns rows of the amounts 1, 2 and so on.
func rowsOf(count int) (rows []csvfile.Amount) {
	for amount := range uint64(count) {
		rows = append(rows, csvfile.Amount{Key: []byte("host"), Amount: amount + 1})
	}
	return rows
}

// booksWith returns books that have only the hashes of some orders.
func booksWith(orders ...*pb.PastOrder) PastOrders {
	return IndexOrders(&pb.Checkpoint{Orders: orders}, func(*pb.PastOrder) (*pb.Order, error) { return nil, nil })
}

func TestARolesDebitPassesForAReceiptOnlyIfItTookThoseRows(t *testing.T) {
	rows := rowsOf(3)
	for name, c := range map[string]struct {
		given, paid []csvfile.Amount
		short       []uint32
		isLogged    bool
		has         bool
	}{
		"the same rows":            {rows, rows, nil, false, true},
		"other rows":               {rows[:1], rows[1:], nil, true, false},
		"only the first rows":      {rows[:2], rows, nil, true, false},
		"those, and a short one":   {rows, rows[1:], []uint32{0}, true, true},
		"those, but one was short": {rows, rows, []uint32{0}, true, false},
	} {
		order := &pb.Order{Transfers: transfersOf(c.given, Debit)}
		past := &pb.PastOrder{Id: "pay", Role: "fees", Short: c.short, AmountsHash: protocol.AmountsHash(order)}
		done := booksWith(past)
		if c.isLogged {
			done.rowsOf = func(*pb.PastOrder) (*pb.Order, error) { return order, nil }
		}
		if has, err := done.HasDebit(Receipt{ID: "pay", Rows: c.paid}); has != c.has || err != nil {
			t.Errorf("with %s, it has the debit: %v (%v)", name, has, err)
		}
	}
}

func TestAnEarlierNetworksDebitThatLeftRowsOutIsComparedByAllItsRows(t *testing.T) {
	const part = protocol.MaxTransfers
	rows := rowsOf(part + 3)
	done := booksWith(&pb.PastOrder{Id: "pay", Role: "debit", Short: []uint32{0}, AmountsHash: debitsHash(rows[:part])},
		&pb.PastOrder{Id: csvfile.PartID("pay", part), Role: "debit", Short: []uint32{2}, AmountsHash: debitsHash(rows[part:])})
	for name, c := range map[string]struct {
		paid, given []csvfile.Amount
		has         bool
		err         error
	}{
		"the rows that it took": {rows[1 : part+2], rows, true, nil},
		"a row that was short":  {rows[:part+2], rows, false, nil},
		"another debit's rows":  {rows[1 : part+2], rows[1:], false, errRowsUnknown},
		"a receipt alone":       {rows[1 : part+2], nil, false, errRowsUnknown},
	} {
		if has, err := done.HasDebit(Receipt{ID: "pay", Rows: c.paid, Given: c.given}); has != c.has || !errors.Is(err, c.err) {
			t.Errorf("with %s, it has the debit: %v (%v)", name, has, err)
		}
	}
}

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
		"that, and the debit":          {1, []*pb.PastOrder{{Id: "pay", Role: "shop", CouldNotDebit: true}, {Id: "pay", Role: "debit", AmountsHash: debitsHash(rowsOf(1))}}, true},
		"both":                         {part + 1, []*pb.PastOrder{first, second}, true},
		"the first, with short rows":   {part - 1, []*pb.PastOrder{short}, false},
		"a credit under its ID":        {1, []*pb.PastOrder{credit}, false},
		"that, and its spare ID":       {1, []*pb.PastOrder{credit, {Id: csvfile.SpareID("pay", 0, 1)}}, true},
		"the debit, and then a credit": {1, []*pb.PastOrder{first, credit}, true},
	} {
		if has, err := booksWith(c.orders...).HasDebit(Receipt{ID: "pay", Rows: rowsOf(c.rows)}); has != c.has || err != nil {
			t.Errorf("with %s, it has the debit: %v", name, has)
		}
	}
}
