package notes

import (
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// A forgery that passed for a copy of a real note would keep that out.
func TestNotesThatDifferInAnyFieldAreNoCopies(t *testing.T) {
	values := map[protoreflect.Kind]any{protoreflect.Uint64Kind: uint64(1), protoreflect.BytesKind: []byte{1}, protoreflect.BoolKind: true, protoreflect.StringKind: "a"}
	fields := new(pb.Claim).ProtoReflect().Descriptor().Fields()
	for i := range fields.Len() {
		field, other := fields.Get(i), new(pb.Claim)
		other.ProtoReflect().Set(field, protoreflect.ValueOf(values[field.Kind()]))
		if areAlike(new(pb.Claim), other) || !areAlike(other, other) {
			t.Errorf("%s is not compared", field.Name())
		}
	}
}
