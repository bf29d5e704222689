package assayv1

import (
	"math"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
)

func TestCheckpointsOfAnySizeFitGRPCAndAreJoinedAgain(t *testing.T) {
	const grpcLimit, longestName = 4 << 20, 128
	name, hash := strings.Repeat("n", longestName), make([]byte, 32)
	checkpoint := func(size int) *Checkpoint {
		c := &Checkpoint{Epoch: uint64(size), Params: &Params{Cost: 1}, FactsHash: hash}
		c.ProtoReflect().SetUnknown([]byte{0xf8, 0x7f, 1}) // a later release's field
		for i := range uint64(size) {
			c.Accounts = append(c.Accounts, &Account{Key: hash, Name: name, Balance: math.MaxInt64, Weight: i})
			c.Orders = append(c.Orders, &PastOrder{Id: name, ContentHash: hash, Epoch: i})
		}
		for range min(size/partItems, 16) {
			c.Classes = append(c.Classes, &Class{Name: name, Module: make([]byte, 1<<20)})
		}
		return c
	}
	for _, size := range []int{0, 1, partItems / 2, partItems, partItems + 1, 30_000} {
		items := []*ExportResponse{
			{Item: &ExportResponse_Before{Before: checkpoint(size)}},
			{Item: &ExportResponse_Entry{Entry: &Entry{Index: 1}}},
			{Item: &ExportResponse_After{After: checkpoint(size + 1)}},
		}
		var joiner ExportJoiner
		var joined []*ExportResponse
		for _, item := range items {
			for _, message := range SplitExportItem(item) {
				if message != item && proto.Size(item) <= grpcLimit {
					t.Errorf("with %d accounts, an item that fits one message is split", size)
				}
				if proto.Size(message) > grpcLimit {
					t.Errorf("with %d accounts, a message has %d bytes", size, proto.Size(message))
				}
				if whole := joiner.Add(proto.CloneOf(message)); whole != nil {
					joined = append(joined, whole)
				}
			}
		}
		if !slices.EqualFunc(joined, items, func(a, b *ExportResponse) bool { return proto.Equal(a, b) }) {
			t.Errorf("with %d accounts, the items differ once joined", size)
		}
	}
}
