package results

import (
	"encoding/hex"
	"encoding/json"
	"io"
	"iter"
	"slices"
	"strings"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Books is the network's totals at one moment. The first five amounts may be those of a span of epochs.
type Books struct {
	Epoch    uint64      `json:"epoch"`
	Settled  bool        `json:"settled"`
	Time     string      `json:"time"`
	Credited json.Number `json:"credited"`
	Debited  json.Number `json:"debited"`
	Rewarded json.Number `json:"rewarded"`
	Fees     json.Number `json:"fees"`
	Burnt    json.Number `json:"burnt"`
	Held     uint64      `json:"held"`
}

// NewBooks flattens books, less earlier totals, which may be nil.
func NewBooks(b *pb.Books, earlier *pb.Totals) Books {
	t := protocol.TotalsOf(b.GetTotals()).Since(protocol.TotalsOf(earlier))
	return Books{
		Epoch: b.GetEpoch(), Settled: b.GetSettled(), Time: timeOf(b.GetStamp()), Held: protocol.AllHeld(b.GetTotals()),
		Credited: digits(t.Credited), Debited: digits(t.Debited), Rewarded: digits(t.Rewarded), Fees: digits(t.Fees), Burnt: digits(t.Burnt),
	}
}

func digits(sum protocol.Sum) json.Number { return json.Number(sum.Big().String()) }

// Account is what one account holds.
type Account struct {
	Key      string `json:"key"`
	Name     string `json:"name"`
	Total    uint64 `json:"total"`
	Balance  uint64 `json:"balance"`
	Bond     uint64 `json:"bond"`
	Staked   uint64 `json:"staked"`
	Earnings uint64 `json:"earnings"`
	Weight   uint64 `json:"weight"`
	Owner    string `json:"owner"`
	// Payable is the part of the earnings that can be paid now.
	Payable uint64 `json:"payable"`
}

// NewAccount flattens an account.
func NewAccount(a *pb.Account) Account {
	return Account{
		Key: hex.EncodeToString(a.GetKey()), Name: a.GetName(), Total: protocol.Total(a), Balance: a.GetBalance(), Bond: a.GetBond(), Staked: a.GetStaked(),
		Earnings: a.GetEarnings(), Payable: protocol.Payable(a), Weight: a.GetWeight(), Owner: hex.EncodeToString(a.GetOwner()),
	}
}

// Order is an order that was carried out.
type Order struct {
	Epoch uint64 `json:"epoch"`
	Time  string `json:"time"`
	ID    string `json:"id"`
	// Does names the parts that the order has, as the schema does, with spaces between.
	Does      string      `json:"does"`
	Transfers uint32      `json:"transfers"`
	LeftOut   uint32      `json:"left_out"`
	Credited  json.Number `json:"credited"`
	Debited   json.Number `json:"debited"`
	// Signer is empty if the time is.
	Signer string `json:"signer"`
}

// formalities are the fields of an order that do nothing.
var formalities = []string{"id", "epoch", "signer", "seen_index", "replaces_params", "sets_params", "skip_short", "list_hash", "names_machines", "prepared"}

// NewOrder flattens an order of a network.
func NewOrder(network *pb.Network, s *pb.OrderSummary) Order {
	o := Order{
		Epoch: s.GetEpoch(), Time: timeOf(s.GetStamp()), ID: s.GetOrder().GetId(),
		Transfers: s.GetTransfers(), LeftOut: s.GetLeftOut(),
		Credited: digits(protocol.Sum{High: s.GetCreditedHigh(), Low: s.GetCredited()}),
		Debited:  digits(protocol.Sum{High: s.GetDebitedHigh(), Low: s.GetDebited()}),
	}
	if s.GetStamp() != 0 {
		o.Signer = hex.EncodeToString(protocol.SigningKey(network.GetOperatorKey(), s.GetOrder().GetSigner()))
	}
	var parts []string
	if s.GetTransfers()+s.GetLeftOut() > 0 {
		parts = append(parts, "transfers")
	}
	order := s.GetOrder().ProtoReflect()
	for i := range order.Descriptor().Fields().Len() {
		field := order.Descriptor().Fields().Get(i)
		if name := string(field.Name()); order.Has(field) && !slices.Contains(formalities, name) {
			parts = append(parts, name)
		}
	}
	o.Does = strings.Join(append(parts, s.GetLongLists()...), " ")
	return o
}

// WriteRows writes flat items as CSV with a header, or else as one JSON object a line.
func WriteRows[Item, Flat any](w io.Writer, asCSV bool, items iter.Seq2[Item, error], flatten func(Item) Flat) error {
	if asCSV {
		return writeCSV(w, items, flatten)
	}
	return writeJSON(w, items, flatten)
}
