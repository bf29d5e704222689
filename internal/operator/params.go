package operator

import (
	"context"
	"slices"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// paramsTries is how often a change is made before other changes are left to win.
const paramsTries = 8

// A setting's bit in sets_params is its field number modulo settingBits.
const settingBits = 100

// An Edit changes settings in place, or refuses to. If it changes their puzzle to a module, it returns the module.
type Edit = func(*pb.Params) (module []byte, _ error)

// ChangeParams edits the settings that the next epoch has so far, so that two changes in one epoch add up. If another order
// changes them meanwhile, edit is called again on the new ones. The change is refused if that order has set a setting
// that edit changes, or that is named: one that edit sets, perhaps to the value that it has. It returns the settings after the order.
func (o Operator) ChangeParams(ctx context.Context, edit Edit, named ...protoreflect.FieldDescriptor) (*pb.GetSettingsResponse, error) {
	if o.Class != protocol.MainClass {
		return o.changeClass(ctx, edit)
	}
	return o.changeParams(ctx, edit, named, false)
}

// ChangeParamsAtOnce is ChangeParams that also restarts the open epoch under the new settings or,
// if that is sealed, shortens its windows to them. It is refused if another order sets any setting meanwhile.
func (o Operator) ChangeParamsAtOnce(ctx context.Context, edit Edit, named ...protoreflect.FieldDescriptor) (*pb.GetSettingsResponse, error) {
	return o.changeParams(ctx, edit, named, true)
}

func (o Operator) changeParams(ctx context.Context, edit Edit, named []protoreflect.FieldDescriptor, atOnce bool) (*pb.GetSettingsResponse, error) {
	first, err := o.settings(ctx)
	if err != nil {
		return nil, err
	}
	for try, from := 1, first.GetNextParams(); ; try++ {
		params := proto.CloneOf(from)
		module, err := edit(params)
		if err != nil {
			return nil, err
		}
		order := &pb.Order{Params: params, Module: module, ReplacesParams: protocol.ParamsHash(from), AtOnce: atOnce}
		order.SetsParams = settingsSet(from, params, named)
		// Every try has the first one's date, so the record voids it if a later order has set the same.
		_, refusal := o.give(ctx, first, order)
		if refusal != nil && (pb.ReasonOf(refusal) != pb.Reason_REASON_CONFLICT || order.GetSetsParams() == 0 || try == paramsTries) {
			return nil, refusal
		}
		now, err := o.settings(ctx)
		if refusal == nil || err != nil {
			return now, err
		}
		if proto.Equal(now.GetNextParams(), from) {
			return nil, refusal
		}
		from = now.GetNextParams()
	}
}

// ResetPool edits the next epoch's settings so that the first epoch under them forgets the pool's peak.
// They only have to count other resets than the epoch before that one, so a repeat changes nothing.
func (o Operator) ResetPool(ctx context.Context, p *pb.Params, atOnce bool) error {
	now, err := o.ClassSettings(ctx)
	if err != nil {
		return err
	}
	open := now.GetEpoch().GetParams().GetPoolResets()
	if atOnce && now.GetEpoch().GetPhase() < pb.Phase_PHASE_SEALED && open != now.GetTableOrigin().GetParams().GetPoolResets() {
		p.PoolResets = open
	} else if p.GetPoolResets() == open {
		p.PoolResets++
	}
	return nil
}

// settingsSet returns an order's sets_params.
func settingsSet(from, to *pb.Params, named []protoreflect.FieldDescriptor) (set uint64) {
	fields := from.ProtoReflect().Descriptor().Fields()
	for i := range fields.Len() {
		if field := fields.Get(i); slices.Contains(named, field) || !from.ProtoReflect().Get(field).Equal(to.ProtoReflect().Get(field)) {
			set |= 1 << (field.Number() % settingBits)
		}
	}
	return set
}
