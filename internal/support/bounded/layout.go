package bounded

import (
	"sync"

	"google.golang.org/protobuf/reflect/protoreflect"
)

// These are Go's sizes on 64 bits, rounded up. A struct's head has its state, its unknown fields and its cached size.
const (
	wordSize  Room = 8
	sliceSize Room = 24
	headSize  Room = 40
)

// layout is what decoding one type of message allocates.
type layout struct {
	size Room
	// fields has those that take more room each time they occur.
	fields []field
}

type field struct {
	number protoreflect.FieldNumber
	// size is that of its place in a list, or of its wrapper in a oneof.
	size    Room
	message *layout
	// packs is set for a list of numbers, of which one value may hold many.
	packs bool
}

// field returns the zero field for one that takes no room of its own.
func (l *layout) field(number protoreflect.FieldNumber) field {
	for _, f := range l.fields {
		if f.number == number {
			return f
		}
	}
	return field{}
}

var layouts sync.Map // protoreflect.MessageDescriptor to *layout

func layoutOf(message protoreflect.MessageDescriptor) *layout {
	known, found := layouts.Load(message)
	if !found {
		known, _ = layouts.LoadOrStore(message, newLayout(message, map[protoreflect.FullName]*layout{}))
	}
	return known.(*layout)
}

// newLayout takes the layouts that have been begun, since a message may hold its own type.
func newLayout(message protoreflect.MessageDescriptor, begun map[protoreflect.FullName]*layout) *layout {
	if l := begun[message.FullName()]; l != nil {
		return l
	}
	l := &layout{size: headSize + 2*wordSize*Room(message.Oneofs().Len())}
	begun[message.FullName()] = l
	for i := range message.Fields().Len() {
		declared := message.Fields().Get(i)
		f := field{number: declared.Number(), size: wordSize}
		switch declared.Kind() {
		case protoreflect.MessageKind:
			f.message = newLayout(declared.Message(), begun)
		case protoreflect.StringKind, protoreflect.BytesKind:
			f.size = sliceSize
		default:
			f.packs = declared.IsList()
		}
		if declared.IsList() {
			l.size += sliceSize
		} else if declared.ContainingOneof() == nil {
			l.size += f.size
		}
		if f.message != nil || declared.IsList() || declared.HasPresence() {
			l.fields = append(l.fields, f)
		}
	}
	return l
}
