package bank

import (
	"slices"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Summarize describes an order that was carried out at a time.
func Summarize(o *pb.Order, past *pb.PastOrder, stamp int64) *pb.OrderSummary {
	s := &pb.OrderSummary{Epoch: past.GetEpoch(), Stamp: stamp, Order: &pb.Order{Id: past.GetId()}, LeftOut: uint32(len(past.GetShort()))}
	copyBriefly(s.Order, o)
	s.Order.Signature, s.LongLists = nil, dropLongLists(s.Order.ProtoReflect())
	var credited, debited protocol.Sum
	for i, t := range o.GetTransfers() {
		if _, leftOut := slices.BinarySearch(past.GetShort(), uint32(i)); !leftOut {
			s.Transfers++
			credited.Add(t.GetCredit())
			debited.Add(t.GetDebit())
		}
	}
	s.CreditedHigh, s.Credited = credited.High, credited.Low
	s.DebitedHigh, s.Debited = debited.High, debited.Low
	return s
}

// bulky are the fields that a summary leaves out, of an order and of the messages in it.
var bulky = []protoreflect.Name{"transfers", "leave_out", "module", "modules", "recall", "dealing"}

func copyBriefly(to, from proto.Message) {
	from.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		switch {
		case slices.Contains(bulky, field.Name()):
		case field.Message() != nil && !field.IsList():
			copyBriefly(to.ProtoReflect().Mutable(field).Message().Interface(), value.Message().Interface())
		default:
			to.ProtoReflect().Set(field, value)
		}
		return true
	})
}

// dropLongLists returns the names of the lists that it clears.
func dropLongLists(m protoreflect.Message) (names []string) {
	const longest = 16
	fields := m.Descriptor().Fields()
	for i := range fields.Len() {
		if field := fields.Get(i); field.IsList() && m.Get(field).List().Len() > longest {
			m.Clear(field)
			names = append(names, string(field.Name()))
		}
	}
	return names
}
