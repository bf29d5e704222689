package operator

import (
	"context"

	"google.golang.org/protobuf/proto"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// paramsTries is how often a change is made before other changes are left to win.
const paramsTries = 8

// An Edit changes settings in place, or refuses to. If it changes their puzzle to a module, it returns the module.
type Edit = func(*pb.Params) (module []byte, _ error)

// ChangeParams edits the settings that the next epoch has so far, so that two
// changes in one epoch add up. If another order changes them meanwhile, edit is
// called again on the new ones, and refused if it would undo that order. It returns the settings after the order.
func (o Operator) ChangeParams(ctx context.Context, edit Edit) (*pb.GetSettingsResponse, error) {
	return o.changeParams(ctx, edit, false)
}

// ChangeParamsAtOnce is ChangeParams that also restarts the open epoch under
// the new settings or, if that is sealed, shortens its windows to them.
func (o Operator) ChangeParamsAtOnce(ctx context.Context, edit Edit) (*pb.GetSettingsResponse, error) {
	return o.changeParams(ctx, edit, true)
}

func (o Operator) changeParams(ctx context.Context, edit Edit, atOnce bool) (*pb.GetSettingsResponse, error) {
	var first *pb.Params
	for try := 1; ; try++ {
		now, err := o.settings(ctx)
		if err != nil {
			return nil, err
		}
		params := proto.CloneOf(now.GetNextParams())
		module, err := edit(params)
		if err != nil {
			return nil, err
		}
		if first == nil {
			first = now.GetNextParams()
		} else if err := checkUndoesNothing(first, now.GetNextParams(), params); err != nil {
			return nil, err
		}
		order := &pb.Order{Params: params, Module: module, ReplacesParams: protocol.ParamsHash(now.GetNextParams()), AtOnce: atOnce}
		_, err = o.give(ctx, now, order)
		if err == nil {
			return o.settings(ctx)
		}
		if pb.ReasonOf(err) != pb.Reason_REASON_CONFLICT || try == paramsTries {
			return nil, err
		}
	}
}

// checkUndoesNothing refuses to sign a change again if a setting that it changes has been ordered since it was first made.
func checkUndoesNothing(first, now, wanted *pb.Params) error {
	fields := now.ProtoReflect().Descriptor().Fields()
	for i := range fields.Len() {
		field := fields.Get(i)
		differs := func(p *pb.Params) bool { return !p.ProtoReflect().Get(field).Equal(now.ProtoReflect().Get(field)) }
		// If all is as it was, the other orders have put something back, and nothing says what.
		if differs(wanted) && (differs(first) || proto.Equal(first, now)) {
			return pb.Refuse(pb.Reason_REASON_CONFLICT, "another order came first, and left %s at %v; this one is void, so give it again if you still want it",
				field.Name(), now.ProtoReflect().Get(field))
		}
	}
	return nil
}
