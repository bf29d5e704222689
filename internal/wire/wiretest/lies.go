// Package wiretest walks the schema, so that tests can have a keeper falsify each field of an answer.
package wiretest

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// Lie is one way to falsify one field, at any depth of a message.
type Lie struct {
	// Name is the field's path, and what happens to it.
	Name string
	tell func(protoreflect.Message)
}

// Tell falsifies a message. It makes any parts that lead to the field, and of a list it takes the first item.
func (l Lie) Tell(m proto.Message) { l.tell(m.ProtoReflect()) }

// Lies returns those about every field of a message's type.
func Lies(about proto.Message) []Lie { return liesIn(about.ProtoReflect().Descriptor()) }

func liesIn(message protoreflect.MessageDescriptor) (lies []Lie) {
	for i := range message.Fields().Len() {
		f := message.Fields().Get(i)
		add := func(how string, tell func(protoreflect.Message)) {
			lies = append(lies, Lie{string(f.Name()) + how, tell})
		}
		add(" is hidden", func(m protoreflect.Message) { m.Clear(f) })
		switch {
		case f.IsList():
			add(" is longer", func(m protoreflect.Message) { lengthen(m.Mutable(f).List()) })
		case f.Message() == nil:
			add(" is altered", func(m protoreflect.Message) { m.Set(f, altered(m.Get(f), 1)) })
		}
		if !f.IsList() && slices.Contains([]protoreflect.Kind{protoreflect.Uint32Kind, protoreflect.Uint64Kind, protoreflect.Int64Kind}, f.Kind()) {
			add(" is far higher", func(m protoreflect.Message) { m.Set(f, altered(m.Get(f), 1<<20)) })
		}
		if f.Message() != nil {
			for _, inner := range liesIn(f.Message()) {
				add("."+inner.Name, func(m protoreflect.Message) { inner.tell(part(m, f)) })
			}
		}
	}
	return lies
}

func lengthen(list protoreflect.List) { list.Append(list.NewElement()) }

func part(m protoreflect.Message, f protoreflect.FieldDescriptor) protoreflect.Message {
	if !f.IsList() {
		return m.Mutable(f).Message()
	}
	list := m.Mutable(f).List()
	if list.Len() == 0 {
		lengthen(list)
	}
	return list.Get(0).Message()
}

func altered(value protoreflect.Value, by uint32) protoreflect.Value {
	const keySize = 32
	switch v := value.Interface().(type) {
	case bool:
		return protoreflect.ValueOf(!v)
	case string:
		return protoreflect.ValueOf(v + "x")
	case protoreflect.EnumNumber:
		return protoreflect.ValueOf(v + 1)
	case uint32:
		return protoreflect.ValueOf(v + by)
	case uint64:
		return protoreflect.ValueOf(v + uint64(by))
	case int64:
		return protoreflect.ValueOf(v + int64(by))
	}
	other := bytes.Clone(value.Bytes())
	if len(other) == 0 {
		other = make([]byte, keySize)
	}
	other[0] ^= 1
	return protoreflect.ValueOf(other)
}
