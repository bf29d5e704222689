package operator

import (
	"context"
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// AddClass adds the operator's Class from the next epoch. module is that of the settings, if they name one.
// A class that has just these settings is given them again, so that a repeat is confirmed as the first try would have been.
func (o Operator) AddClass(ctx context.Context, p *pb.Params, module []byte) error {
	return o.orderOnClass(ctx, &pb.Order{Params: p, Module: module})
}

// RetireClass ends the operator's Class with the open epoch. If the operator is Cautious, the class must have no hosts.
func (o Operator) RetireClass(ctx context.Context) error {
	return o.orderOnClass(ctx, &pb.Order{RetireClass: true})
}

func (o Operator) orderOnClass(ctx context.Context, order *pb.Order) error {
	now, err := o.settings(ctx)
	if err != nil {
		return err
	}
	order.Class = o.Class
	next := protocol.FindClass(now.GetNextClasses(), o.Class)
	if next == nil && order.GetRetireClass() && protocol.RulesOf(now.GetEpoch()) >= protocol.Version6 {
		return o.keep(ctx, now, protocol.ClassSubject(o.Class))
	}
	if next != nil && proto.Equal(next.GetParams(), order.GetParams()) {
		order.ReplacesParams = protocol.ParamsHash(next.GetParams())
	}
	_, err = o.give(ctx, now, order)
	return err
}

// refuseLossOfWeight refuses to retire a class that has hosts, unless that is ordered already.
func (o Operator) refuseLossOfWeight(_ context.Context, now *pb.GetSettingsResponse, _ *pb.Order) error {
	hosts := protocol.Validators(now.GetEpoch(), o.Class)
	if !o.Cautious || hosts == 0 || protocol.FindClass(now.GetNextClasses(), o.Class) == nil {
		return nil
	}
	return fmt.Errorf("the %d hosts of class %s would lose their weight; %w", hosts, o.Class, ErrNeedsForce)
}

// refuseUnsoundClass judges a new class. Its units are its own, so a reward is doubted only if both a unit and the same work earn far more than in the main one.
func (o Operator) refuseUnsoundClass(ctx context.Context, main *pb.Params, order *pb.Order) error {
	if !o.Cautious {
		return nil
	}
	p := order.GetParams()
	objection := CheckPay(p)
	if fullReward(p) > typoFactor*max(fullReward(main), fullReward(protocol.DefaultParams())) {
		timed := o.effortsOf(ctx, p, order.GetModule(), main)
		objection = errors.Join(objection, recent{main}.checkReward(p, timed, fullReward))
	}
	return needsForce(objection)
}

// changeClass is ChangeParams for a class other than the main one. It is refused if another order changes the class meanwhile.
func (o Operator) changeClass(ctx context.Context, edit Edit) (*pb.GetSettingsResponse, error) {
	now, err := o.ClassSettings(ctx)
	if err != nil {
		return nil, err
	}
	order := &pb.Order{Class: o.Class, Params: proto.CloneOf(now.GetNextParams()), ReplacesParams: protocol.ParamsHash(now.GetNextParams())}
	if order.Module, err = edit(order.GetParams()); err != nil {
		return nil, err
	}
	if _, err := o.give(ctx, now, order); err != nil {
		return nil, err
	}
	return o.ClassSettings(ctx)
}

// ClassSettings returns the settings with those of the operator's Class in place of the main one's. It needs no key.
// A class that begins with the next epoch is shown as if the open one had it too.
func (o Operator) ClassSettings(ctx context.Context) (*pb.GetSettingsResponse, error) {
	now, err := o.settings(ctx)
	if err != nil || o.Class == protocol.MainClass {
		return now, err
	}
	next := protocol.FindClass(now.GetNextClasses(), o.Class)
	if next == nil {
		return nil, pb.Refuse(pb.Reason_REASON_NOT_FOUND, "epoch %d has no class %s; see `assay class list`", now.GetEpoch().GetNumber()+1, o.Class)
	}
	now.NextParams, now.TableOrigin = next.GetParams(), next.GetTableOrigin()
	if protocol.ClassParams(now.GetEpoch(), o.Class) == nil {
		now.Epoch.Classes = append(now.Epoch.Classes, &pb.ClassEpoch{Name: o.Class, Params: proto.CloneOf(next.GetParams())})
	}
	now.Epoch = protocol.InClass(now.GetEpoch(), o.Class)
	return now, nil
}
