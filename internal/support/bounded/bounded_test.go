package bounded_test

import (
	"bytes"
	"errors"
	"math"
	"runtime"
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"kestrelgrid.example/assay/internal/support/bounded"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func inField(number protowire.Number, content []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), content)
}

// emptyItems encodes a list in as few bytes as can be.
func emptyItems(list protoreflect.FieldDescriptor, count int) []byte {
	if kind := list.Kind(); kind == protoreflect.MessageKind || kind == protoreflect.BytesKind || kind == protoreflect.StringKind {
		return bytes.Repeat(inField(list.Number(), nil), count)
	}
	return inField(list.Number(), make([]byte, count))
}

func heap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestNoListOfAnyMessageOutgrowsItsRoom(t *testing.T) {
	testmode.Full(t)
	lists := 0
	for message := range protoregistry.GlobalTypes.RangeMessages {
		if pkg := message.Descriptor().ParentFile().Package(); pkg != "assay.v1" && pkg != "raftpb" {
			continue
		}
		for fields, i := message.Descriptor().Fields(), 0; i < fields.Len(); i++ {
			if fields.Get(i).IsList() {
				lists++
				checkList(t, message, fields.Get(i))
			}
		}
	}
	if lists < 50 {
		t.Errorf("only %d lists were tried", lists)
	}
}

func checkList(t *testing.T, message protoreflect.MessageType, list protoreflect.FieldDescriptor) {
	count, decoded := int(bounded.Small), message.New().Interface()
	for bounded.Small.Check(emptyItems(list, count), decoded) != nil {
		count -= count / 4
	}
	before := heap()
	err := bounded.Small.Unmarshal(emptyItems(list, count), decoded)
	if held := heap() - before; err != nil || held > int64(bounded.Small)*3/2 {
		t.Errorf("%d items of %s hold %d bytes: %v", count, list.FullName(), held, err)
	}
	runtime.KeepAlive(decoded)
}

func TestPartsCountAtEveryDepth(t *testing.T) {
	deep := new(raftpb.Message)
	for range 100 {
		deep = &raftpb.Message{Responses: []*raftpb.Message{deep}}
	}
	order := &pb.Command{Kind: &pb.Command_Order{Order: &pb.Order{Transfers: slices.Repeat([]*pb.Transfer{{}}, 1000)}}}
	for _, message := range []proto.Message{deep, &pb.Batch{Commands: slices.Repeat([]*pb.Command{order}, 1000)}} {
		data, _ := proto.Marshal(message)
		if err := bounded.Entry.Check(data, message); !errors.Is(err, bounded.ErrTooLarge) {
			t.Errorf("a %T gives %v", message, err)
		}
	}
}

func TestTheLargestSoundMessagesFit(t *testing.T) {
	const exportPartBytes, fullBatchBytes = 4 << 20, 256 << 10
	key := make([]byte, 32)
	order := &pb.Order{Transfers: slices.Repeat([]*pb.Transfer{{Host: key, Credit: math.MaxInt64}}, protocol.MaxTransfers), LeaveOut: make([]uint32, protocol.MaxTransfers)}
	call := &pb.Command{Kind: &pb.Command_Call{Call: &pb.Call{Epoch: 1, Keeper: 1}}}
	calls := slices.Repeat([]*pb.Command{call}, fullBatchBytes/proto.Size(call))
	for room, message := range map[bounded.Room]proto.Message{
		bounded.Post:   &pb.PostOrderRequest{Order: order},
		bounded.Entry:  &pb.Batch{Commands: append(calls, &pb.Command{Kind: &pb.Command_Order{Order: order}})},
		bounded.Answer: &pb.Checkpoint{Accounts: slices.Repeat([]*pb.Account{{Key: key}}, exportPartBytes/len(key))},
	} {
		data, _ := proto.Marshal(message)
		if err := room.Check(data, message); err != nil {
			t.Errorf("a %T gives %v", message, err)
		}
	}
}
