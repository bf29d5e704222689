package protocol

import (
	"cmp"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"kestrelgrid.example/assay/internal/support/canon"
)

// The numbers of a message's fields say how they are hashed.
const (
	// firstAddition is the lowest number of an addition: a field that the message's own formula does not list.
	firstAddition = 100
	// firstUnhashed is the lowest number of a field that no hash covers, such as a signature. It counts from the first number of the field's version.
	firstUnhashed = 1000
)

// MessageHash returns what is signed of a message that has no formula of its own.
// It covers every field numbered under 1,000.
func MessageHash(tag string, network []byte, m proto.Message) []byte {
	return canon.New(tag).Bytes(network).Bytes(wholeHash(m.ProtoReflect())).Sum()
}

// more collects the additions that are set in a row of messages. Its zero value has none.
type more struct {
	frame canon.Frame
	place uint64 // of the next message in the row
}

// moreOf starts a row with the given messages, which may be nil pointers.
func moreOf(messages ...proto.Message) more {
	var row more
	for _, m := range messages {
		reflected := m.ProtoReflect()
		row.add(reflected, fieldsOf(reflected).additions)
	}
	return row
}

// andEach extends a row by a list of messages.
func andEach[M proto.Message](row more, list []M) more {
	var none M
	additions := fieldsOf(none.ProtoReflect()).additions
	for _, m := range list {
		row.add(m.ProtoReflect(), additions)
	}
	return row
}

func (row *more) add(m protoreflect.Message, additions []protoreflect.FieldDescriptor) {
	for _, field := range additions {
		if !m.Has(field) {
			continue
		}
		if row.frame == nil {
			row.frame = canon.New("more")
		}
		row.frame = numberedField(row.frame.Uint(row.place), m, field)
	}
	row.place++
}

// sum returns the hash of f, with the row's additions as a last field if it has any.
func (row more) sum(f canon.Frame) []byte {
	if row.frame != nil {
		f = f.Bytes(row.frame.Sum())
	}
	return f.Sum()
}

func wholeHash(m protoreflect.Message) []byte {
	f := canon.New("message")
	for _, field := range fieldsOf(m).all {
		if m.Has(field) {
			f = numberedField(f, m, field)
		}
	}
	return f.Sum()
}

func numberedField(f canon.Frame, m protoreflect.Message, field protoreflect.FieldDescriptor) canon.Frame {
	f = f.Uint(uint64(field.Number()))
	if !field.IsList() {
		return fieldValue(f, m.Get(field))
	}
	items := m.Get(field).List()
	f = f.Uint(uint64(items.Len()))
	for i := range items.Len() {
		f = fieldValue(f, items.Get(i))
	}
	return f
}

// fieldValue adds one value. A test keeps maps and floats, on which it panics, out of the record's schema.
func fieldValue(f canon.Frame, value protoreflect.Value) canon.Frame {
	switch v := value.Interface().(type) {
	case []byte:
		return f.Bytes(v)
	case string:
		return f.Text(v)
	case protoreflect.Message:
		return f.Bytes(wholeHash(v))
	case bool:
		return f.Uint(oneIf(v))
	case protoreflect.EnumNumber:
		return f.Uint(uint64(v))
	case int32, int64:
		return f.Uint(uint64(value.Int()))
	default:
		return f.Uint(value.Uint())
	}
}

// hashedFields are the fields of a type of message that hashes cover, in rising order of number.
type hashedFields struct {
	all, additions []protoreflect.FieldDescriptor
}

var fieldsByType sync.Map // protoreflect.MessageDescriptor to *hashedFields

func fieldsOf(m protoreflect.Message) *hashedFields {
	if known, ok := fieldsByType.Load(m.Descriptor()); ok {
		return known.(*hashedFields)
	}
	hashed, declared := &hashedFields{}, m.Descriptor().Fields()
	for i := range declared.Len() {
		if field := declared.Get(i); field.Number()%FieldsAVersion < firstUnhashed {
			hashed.all = append(hashed.all, field)
		}
	}
	slices.SortFunc(hashed.all, func(a, b protoreflect.FieldDescriptor) int { return cmp.Compare(a.Number(), b.Number()) })
	for _, field := range hashed.all {
		if field.Number() >= firstAddition {
			hashed.additions = append(hashed.additions, field)
		}
	}
	fieldsByType.Store(m.Descriptor(), hashed)
	return hashed
}
