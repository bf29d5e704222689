// Package results writes hosts' results and statements as flat rows, in JSON Lines or CSV.
package results

import (
	"encoding/csv"
	"encoding/hex"
	"encoding/json"
	"io"
	"iter"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"kestrelgrid.example/assay/internal/support/formula"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Row is one host's result in one epoch. The columns of a CSV file are its JSON names, in order.
type Row struct {
	Epoch   uint64 `json:"epoch"`
	Host    string `json:"host"`
	Name    string `json:"name"`
	Settled bool   `json:"settled"`
	Weight  uint64 `json:"weight"`
	Score   uint64 `json:"score"`

	Verdict      string `json:"verdict"`
	ValidSlots   uint32 `json:"valid_slots"`
	InvalidSlots uint32 `json:"invalid_slots"`
	Resolution   string `json:"resolution"`

	Offence    string `json:"offence"`
	SlotsOwed  uint64 `json:"slots_owed"`
	SlotsDone  uint64 `json:"slots_done"`
	Fee        uint64 `json:"fee"`
	Reward     uint64 `json:"reward"`
	Burnt      uint64 `json:"burnt"`
	NextWeight uint64 `json:"next_weight"`
	Balance    uint64 `json:"balance"`
	Bond       uint64 `json:"bond"`

	Earned uint64 `json:"earned"`
	Unpaid uint64 `json:"unpaid"`
	Left   bool   `json:"left"`

	Accepted     bool   `json:"accepted"`
	Pace         uint64 `json:"pace"`
	ScaledWeight uint64 `json:"scaled_weight"`
	BackPay      uint64 `json:"back_pay"`

	// Class is empty for the main class. Only WriteClassCSV has its column.
	Class string `json:"class,omitempty"`
}

// NewRow flattens a host's record.
func NewRow(h *pb.HostRecord) Row {
	verdict, p := h.GetClaim().GetVerdict(), h.GetPayout()
	return Row{
		Epoch: h.GetEpoch(), Host: hex.EncodeToString(h.GetKey()), Name: h.GetName(), Settled: p != nil,
		Weight: h.GetSeat().GetWeight(), Score: h.GetClaim().GetScore(),
		Verdict: pb.Word(verdict.GetOutcome()), ValidSlots: verdict.GetValidSlots(), InvalidSlots: verdict.GetInvalidSlots(),
		Resolution: pb.Word(h.GetClaim().GetResolution().GetOutcome()), Offence: pb.Word(p.GetOffence()),
		SlotsOwed: p.GetSlotsOwed(), SlotsDone: p.GetSlotsDone(), Fee: p.GetFee(), Reward: p.GetReward(), Burnt: p.GetBurnt(),
		NextWeight: p.GetNextWeight(), Balance: p.GetBalance(), Bond: p.GetBond(),
		Earned: p.GetEarned(), Unpaid: p.GetUnpaid(), Left: p.GetLeft(),
		Accepted: protocol.ClaimAccepted(h.GetClaim()), Pace: p.GetPace(), ScaledWeight: p.GetWeight(), BackPay: p.GetBackPay(),
		Class: h.GetClass(),
	}
}

// Hosts is a sequence of records that may break off with an error.
type Hosts = iter.Seq2[*pb.HostRecord, error]

// Each calls write with each host's row, until the first error.
func Each(hosts Hosts, write func(Row) error) error { return each(hosts, NewRow, write) }

func each[Item, Flat any](items iter.Seq2[Item, error], flatten func(Item) Flat, write func(Flat) error) error {
	for item, err := range items {
		if err == nil {
			err = write(flatten(item))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// WriteLines writes one JSON object a line.
func WriteLines(w io.Writer, hosts Hosts) error { return writeJSON(w, hosts, NewRow) }

// WriteCSV writes a header and one line a host.
func WriteCSV(w io.Writer, hosts Hosts) error { return writeCSV(w, hosts, NewRow) }

// WriteClassCSV is WriteCSV with a last column for the class.
func WriteClassCSV(w io.Writer, hosts Hosts) error {
	named := func(h *pb.HostRecord) Row {
		row := NewRow(h)
		row.Class = protocol.ClassName(row.Class)
		return row
	}
	return writeCSV(w, hosts, named, "class")
}

func writeJSON[Item, Flat any](w io.Writer, items iter.Seq2[Item, error], flatten func(Item) Flat) error {
	encoder := json.NewEncoder(w)
	return each(items, flatten, func(row Flat) error { return encoder.Encode(row) })
}

// writeCSV writes a header of a struct's JSON names, and one line an item. No text can pass for a formula.
// Of the fields that JSON may leave out, it writes those that are named.
func writeCSV[Item, Flat any](w io.Writer, items iter.Seq2[Item, error], flatten func(Item) Flat, optional ...string) error {
	var cells []string
	var fields []int
	for column := range reflect.TypeFor[Flat]().Fields() {
		name, isOptional := strings.CutSuffix(column.Tag.Get("json"), ",omitempty")
		if !isOptional || slices.Contains(optional, name) {
			cells, fields = append(cells, name), append(fields, column.Index[0])
		}
	}
	out := csv.NewWriter(w)
	if err := out.Write(cells); err != nil {
		return err
	}
	err := each(items, flatten, func(row Flat) error {
		values := reflect.ValueOf(row)
		for i := range cells {
			cells[i] = cell(values.Field(fields[i]))
		}
		return out.Write(cells)
	})
	if err != nil {
		return err
	}
	out.Flush()
	return out.Error()
}

func cell(value reflect.Value) string {
	switch value.Kind() {
	case reflect.String:
		if value.Type() == reflect.TypeFor[json.Number]() {
			return value.String()
		}
		return formula.Escape(value.String())
	case reflect.Int64:
		return strconv.FormatInt(value.Int(), 10)
	case reflect.Float64:
		return strconv.FormatFloat(value.Float(), 'f', -1, 64)
	case reflect.Bool:
		return strconv.FormatBool(value.Bool())
	}
	return strconv.FormatUint(value.Uint(), 10)
}
