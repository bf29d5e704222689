package signing

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"kestrelgrid.example/assay/internal/setup/keys"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func draftOf(o *pb.Order, replaced *pb.Params) *pb.Draft {
	return &pb.Draft{Papers: []*pb.Paper{{Kind: &pb.Paper_Order{Order: o}, Replaced: replaced}}}
}

// fill gives a field some value other than its default.
func fill(m protoreflect.Message, field protoreflect.FieldDescriptor) {
	values := map[protoreflect.Kind]any{
		protoreflect.BoolKind: true, protoreflect.StringKind: "x", protoreflect.BytesKind: []byte{1},
		protoreflect.Uint64Kind: uint64(1), protoreflect.Uint32Kind: uint32(1), protoreflect.Int64Kind: int64(1),
		protoreflect.EnumKind: protoreflect.EnumNumber(1),
	}
	switch {
	case field.IsList():
		list := m.Mutable(field).List()
		list.Append(list.NewElement())
	case field.Message() != nil:
		m.Mutable(field)
	default:
		m.Set(field, protoreflect.ValueOf(values[field.Kind()]))
	}
}

func TestASignerIsShownEveryFieldOfAnOrderThatHasAnEffect(t *testing.T) {
	// These can only make an order void.
	unseen := []protoreflect.Name{"seen_index", "signer", "signature", "replaces_params", "sets_params"}
	empty, fields := Describe(draftOf(new(pb.Order), nil)), new(pb.Order).ProtoReflect().Descriptor().Fields()
	for i := range fields.Len() {
		o, field := new(pb.Order), fields.Get(i)
		fill(o.ProtoReflect(), field)
		if Describe(draftOf(o, nil)) == empty && !slices.Contains(unseen, field.Name()) {
			t.Errorf("%s is not shown", field.Name())
		}
	}
}

func TestADrafterCannotHideAChangeByLyingAboutTheOldSettings(t *testing.T) {
	old := protocol.DefaultParams()
	next := proto.CloneOf(old)
	next.RewardPerUnit = 999
	o := &pb.Order{Id: "a\nNothing changes.", Params: next, ReplacesParams: protocol.ParamsHash(old)}
	if text := Describe(draftOf(o, old)); !strings.HasSuffix(text, " to 999\n") || strings.Count(text, "\n") != 3 {
		t.Errorf("the honest draft reads:\n%s", text)
	}
	if text := Describe(draftOf(o, next)); !strings.Contains(text, "reward per unit becomes 999") {
		t.Errorf("the lying draft reads:\n%s", text)
	}
}

func TestADraftIsNotWrittenOverAKey(t *testing.T) {
	path := filepath.Join(t.TempDir(), "some.key")
	if _, err := keys.Generate(path); err != nil {
		t.Fatal(err)
	}
	refusal := WriteDraft(path, draftOf(new(pb.Order), nil))
	if text, err := os.ReadFile(path); refusal == nil || err != nil || !strings.Contains(string(text), "PRIVATE KEY") {
		t.Errorf("it gave %v, and left a file of %d bytes (%v)", refusal, len(text), err)
	}
}
