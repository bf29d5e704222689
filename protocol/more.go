package protocol

import (
	"cmp"
	"iter"
	"reflect"
	"slices"
	"strings"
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

// usualFieldBytes is more than most additions, and most accounts, take in a frame.
const usualFieldBytes = 128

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

func (row *more) add(m protoreflect.Message, additions []hashedField) {
	for field := range thoseSet(m, additions) {
		if row.frame == nil {
			row.frame = canon.New("more")
		}
		if cap(row.frame)-len(row.frame) < usualFieldBytes {
			row.frame = slices.Grow(row.frame, len(row.frame)) // append would copy a long row five times over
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
	for field := range thoseSet(m, fieldsOf(m).all) {
		f = numberedField(f, m, field)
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
	all, additions []hashedField
}

// hashedField is a field with its place in the message's Go struct, or -1 if it is one of several that share a place.
type hashedField struct {
	protoreflect.FieldDescriptor
	place int
}

// thoseSet yields the fields that a message has. Most are zero, which Go's reflection shows several times as fast as protobuf's.
func thoseSet(m protoreflect.Message, fields []hashedField) iter.Seq[protoreflect.FieldDescriptor] {
	return func(yield func(protoreflect.FieldDescriptor) bool) {
		value := reflect.ValueOf(m.Interface()).Elem()
		for _, field := range fields {
			isZero := !value.IsValid() || field.place >= 0 && value.Field(field.place).IsZero()
			if !isZero && m.Has(field.FieldDescriptor) && !yield(field.FieldDescriptor) {
				return
			}
		}
	}
}

func placeOf(m protoreflect.Message, field protoreflect.FieldDescriptor) int {
	for declared := range reflect.TypeOf(m.Interface()).Elem().Fields() {
		if slices.Contains(strings.Split(declared.Tag.Get("protobuf"), ","), "name="+string(field.Name())) {
			return declared.Index[0]
		}
	}
	return -1
}

var fieldsByType sync.Map // protoreflect.MessageDescriptor to *hashedFields

func fieldsOf(m protoreflect.Message) *hashedFields {
	if known, ok := fieldsByType.Load(m.Descriptor()); ok {
		return known.(*hashedFields)
	}
	hashed, declared := &hashedFields{}, m.Descriptor().Fields()
	for i := range declared.Len() {
		if field := declared.Get(i); field.Number()%FieldsAVersion < firstUnhashed {
			hashed.all = append(hashed.all, hashedField{field, placeOf(m, field)})
		}
	}
	slices.SortFunc(hashed.all, func(a, b hashedField) int { return cmp.Compare(a.Number(), b.Number()) })
	for _, field := range hashed.all {
		if field.Number() >= firstAddition {
			hashed.additions = append(hashed.additions, field)
		}
	}
	fieldsByType.Store(m.Descriptor(), hashed)
	return hashed
}
