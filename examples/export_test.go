package examples_test

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// openManyAccounts makes the next checkpoint too large for one message.
func openManyAccounts(t *testing.T, c *keepertest.Cluster) {
	const orders, transfers = 3, 9000
	for i := range orders {
		order := &pb.Order{Id: fmt.Sprint(i), Epoch: 1}
		for j := range transfers {
			h := c.NewHost(fmt.Sprintf("host %0*d", protocol.MaxNameSize-len("host "), i*transfers+j))
			order.Transfers = append(order.Transfers, &pb.Transfer{Host: h.Public(), Name: h.Name, Credit: 1})
		}
		get(c.Client.PostOrder(t.Context(), &pb.PostOrderRequest{Order: c.Operator.Order(order)}))
	}
}

func TestRawFramesOfAnExportMakeItsFile(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	openManyAccounts(t, c)
	c.RunTo(2, pb.Phase_PHASE_WORK)
	var want []byte
	for item, err := range c.Client.Export(t.Context(), 1) {
		want = appendItem(want, get(item, err))
	}
	w := newWire(t, c)
	for form, decode := range map[string]func([]byte, proto.Message) error{
		grpc: proto.Unmarshal, connectJSON: protojson.Unmarshal,
	} {
		answer := w.call(form, &pb.ExportRequest{Epoch: 1})
		messages, end := answer.frames()
		if form == grpc && answer.trailer.Get("Grpc-Status") != "0" || form != grpc && string(end) != "{}" {
			t.Errorf("%s ends with %q and the trailers %v", form, end, answer.trailer)
		}
		file, parts := exportFile(messages, decode)
		if parts == 0 || !slices.Equal(file, want) {
			t.Errorf("%s gives %d parts and a file of %d bytes, want %d", form, parts, len(file), len(want))
		}
	}
}

// exportFile follows the two steps in docs/api.md.
func exportFile(messages [][]byte, decode func([]byte, proto.Message) error) (file []byte, parts int) {
	held := new(pb.CheckpointPart)
	for _, message := range messages {
		item := new(pb.ExportResponse)
		get(0, decode(message, item))
		if item.GetPart() != nil {
			proto.Merge(held, item.GetPart())
			parts++
			continue
		}
		for _, checkpoint := range []*pb.Checkpoint{item.GetBefore(), item.GetAfter()} {
			if checkpoint != nil {
				checkpoint.Accounts = slices.Concat(held.GetAccounts(), checkpoint.GetAccounts())
				checkpoint.Orders = slices.Concat(held.GetOrders(), checkpoint.GetOrders())
				held.Reset()
			}
		}
		file = appendItem(file, item)
	}
	return file, parts
}

func appendItem(file []byte, item *pb.ExportResponse) []byte {
	data := get(proto.Marshal(item))
	return append(binary.AppendUvarint(file, uint64(len(data))), data...)
}
