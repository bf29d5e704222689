package relay_test

import (
	"context"
	"errors"
	"slices"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

type export = []*pb.ExportResponse

func (l *liar) Export(ctx context.Context, r *pb.ExportRequest, stream *connect.ServerStream[pb.ExportResponse]) error {
	var truth export
	in, err := l.record.Export(ctx, r)
	for err == nil && in.Receive() {
		truth = append(truth, in.Msg())
	}
	if err != nil {
		return err
	}
	l.lied.Store(true)
	told, refusal := l.export(truth)
	for _, message := range told {
		if err := stream.Send(message); err != nil {
			return err
		}
	}
	return refusal
}

func exportThrough(ctx context.Context, c *client.Client, epoch uint64) (items export, _ error) {
	for item, err := range c.Export(ctx, epoch) {
		if err != nil {
			return nil, err
		}
		items = append(items, item)
	}
	return items, nil
}

func TestAnExportArrivesWholeBesideARelayThatCutsOrRefusesIt(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	n := newNetwork(t, keepertest.Options{}, 2)
	n.Play()
	whole := get(exportThrough(t.Context(), n.Client, 1))
	without := func(unwanted func(*pb.ExportResponse) bool) func(export) (export, error) {
		return func(truth export) (export, error) { return slices.DeleteFunc(truth, unwanted), nil }
	}
	for name, c := range map[string]struct {
		told func(export) (export, error)
		// again is set if what it sends is no prefix of the truth.
		again bool
	}{
		"sends nothing":       {told: func(export) (export, error) { return nil, nil }},
		"ends early":          {told: func(truth export) (export, error) { return truth[:3], nil }},
		"leaves out the last": {told: func(truth export) (export, error) { return truth[:len(truth)-1], nil }},
		"skips to the last":   {told: func(truth export) (export, error) { return append(truth[:3], truth[len(truth)-1]), nil }},
		"refuses for good": {told: func(export) (export, error) {
			return nil, connect.NewError(connect.CodeInvalidArgument, errors.New("no"))
		}},
		"pleads overload": {told: func(export) (export, error) {
			_, err := lies["pleads overload"].answer(t.Context(), nil, nil)
			return nil, err
		}},
		"leaves out the facts":   {told: without(func(m *pb.ExportResponse) bool { return m.GetFact() != nil }), again: true},
		"leaves out the entries": {told: without(func(m *pb.ExportResponse) bool { return m.GetEntry() != nil }), again: true},
		"begins another export": {told: func(export) (export, error) {
			return export{{Item: &pb.ExportResponse_Network{Network: new(pb.Network)}}}, nil
		}, again: true},
	} {
		_, line := n.startLiar(lie{export: c.told})
		got, err := exportThrough(t.Context(), line.Client, 1)
		if c.again && errors.Is(err, client.ErrExportAgain) {
			got, err = exportThrough(t.Context(), line.Client, 1)
		}
		if !slices.EqualFunc(got, whole, func(a, b *pb.ExportResponse) bool { return proto.Equal(a, b) }) {
			t.Errorf("beside a relay that %s, the export has %d of %d items, and the error %v", name, len(got), len(whole), err)
		}
	}
	_, refusal := exportThrough(t.Context(), n.Client, 9)
	if _, err := exportThrough(t.Context(), n.connect(n.file(), n.address(1), false).Client, 9); err == nil || pb.ReasonOf(err) != pb.ReasonOf(refusal) {
		t.Errorf("honest relays refuse a later epoch with %v, and keepers with %v", err, refusal)
	}
}
