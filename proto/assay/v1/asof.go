package assayv1

import (
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// Dated is a request or an answer that can name the entry as of which the record is read.
type Dated interface {
	proto.Message
	GetAsOf() *AsOf
}

// SetAsOf sets that field, or clears it.
func SetAsOf(m Dated, asOf *AsOf) {
	field := m.ProtoReflect().Descriptor().Fields().ByName("as_of")
	if asOf == nil {
		m.ProtoReflect().Clear(field)
	} else {
		m.ProtoReflect().Set(field, protoreflect.ValueOfMessage(asOf.ProtoReflect()))
	}
}
