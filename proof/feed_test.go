package proof_test

import (
	"bytes"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"

	"kestrelgrid.example/assay/proof"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// A field that no hash covers could be forged by the keeper that serves the page.
func TestEveryFieldOfAFeedItemIsSigned(t *testing.T) {
	item := new(pb.FeedItem)
	var fill func(protoreflect.Message)
	fill = func(m protoreflect.Message) {
		for i := range m.Descriptor().Fields().Len() {
			field := m.Descriptor().Fields().Get(i)
			if field.IsList() {
				fill(m.Mutable(field).List().AppendMutable().Message())
				continue
			}
			if field.Message() != nil {
				fill(m.Mutable(field).Message())
				continue
			}
			before := proof.FeedItemHash(nil, item)
			m.Set(field, protoreflect.ValueOf(map[protoreflect.Kind]any{
				protoreflect.BoolKind: true, protoreflect.EnumKind: protoreflect.EnumNumber(1), protoreflect.StringKind: "a", protoreflect.BytesKind: []byte{1},
				protoreflect.Uint32Kind: uint32(1), protoreflect.Uint64Kind: uint64(1), protoreflect.Int64Kind: int64(1),
			}[field.Kind()]))
			if bytes.Equal(before, proof.FeedItemHash(nil, item)) {
				t.Errorf("%s is not hashed", field.FullName())
			}
		}
	}
	fill(item.ProtoReflect())
}

func TestCursorsSortAsTextAndOnlyTheirOwnFormIsRead(t *testing.T) {
	var last string
	for _, c := range []proof.Cursor{{Epoch: 9, Index: 9, Check: [4]byte{255}}, {Epoch: 9, Index: 10}, {Epoch: 10, WithNotices: true}, {Epoch: 11}} {
		if read, err := proof.ParseCursor(c.String()); err != nil || read != c || c.String() <= last {
			t.Errorf("%v follows %s, and is read as %v: %v", c, last, read, err)
		}
		last = c.String()
	}
	for _, text := range []string{"7", "1-2-00000000", last + "00", last[:len(last)-2], last + " ", last + "-n-n", proof.Cursor{}.String()} {
		if _, err := proof.ParseCursor(text); err == nil {
			t.Errorf("%q is read", text)
		}
	}
}
