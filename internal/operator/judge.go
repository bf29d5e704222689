package operator

import (
	"context"
	"errors"

	"google.golang.org/protobuf/reflect/protoreflect"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Every order is judged as it is sent, and before it goes into a draft. No command has a guard of its own that reads the record,
// since a draft can be sent days later, and without its command. journal/one-judge.md has the reasons.

// ErrNeedsForce means that an order is likely to be a slip.
var ErrNeedsForce = errors.New("add --force if you mean it")

// A guard refuses an order that the keepers would take, though it is likely to do harm. now is the record from before the order.
type guard func(o Operator, ctx context.Context, now *pb.GetSettingsResponse, order *pb.Order) error

// guards has an entry for every field of an order. It is nil if the field needs no guard of its own.
var guards = map[protoreflect.Name]guard{
	"transfers":     Operator.refuseSlips,
	"params":        Operator.refuseHarm,
	"retire_class":  Operator.refuseLossOfWeight,
	"roster":        Operator.refuseWeakRoster,
	"upgrade":       Operator.refuseUnreadyUpgrade,
	"forget_backup": Operator.refuseLossOfLastBackup,
	"address_key":   Operator.refuseFormerReaders,
	"go_live":       Operator.refuseUnsoundSwitch,

	// These date and sign an order.
	"id": nil, "epoch": nil, "seen_index": nil, "signer": nil, "signature": nil,
	// These go with a field above, whose guard reads them.
	"skip_short": nil, "earnings": nil, "deposit": nil, "leave_out": nil, "list_hash": nil, "names_machines": nil, "already_paid": nil,
	"replaces_params": nil, "sets_params": nil, "at_once": nil, "module": nil, "class": nil, "dealing": nil, "prepared": nil,
	// These can end a right to read addresses, which is judged where one is encrypted and admitted.
	"grants": nil, "payments_key": nil, "recovery": nil,
	// These do just what they say, whatever else the record has.
	"leases": nil, "hold_epoch": nil, "payout_delay_ms": nil, "freeze": nil, "thaw": nil, "reset_peak": nil,
	"list_backups": nil, "close_backups": nil, "bans": nil, "unbans": nil, "keeps": nil, "recall": nil,
}

// judge has the guard of each of an order's fields see it, unless it is a repeat. With no record given, it reads one if it needs to.
func (o Operator) judge(ctx context.Context, now *pb.GetSettingsResponse, order *pb.Order) (err error) {
	o.Class = order.GetClass()
	fields := order.ProtoReflect().Descriptor().Fields()
	for i := range fields.Len() {
		refuse := guards[fields.Get(i).Name()]
		if refuse == nil || !order.ProtoReflect().Has(fields.Get(i)) {
			continue
		}
		if now == nil {
			now, err = o.recordFor(ctx, order)
		}
		if err != nil || now.GetOrder() != nil {
			return err
		}
		if err := refuse(o, ctx, now, order); err != nil {
			return err
		}
	}
	return nil
}

// recordFor returns the settings with the past order that an order repeats, or that has taken its ID.
func (o Operator) recordFor(ctx context.Context, order *pb.Order) (*pb.GetSettingsResponse, error) {
	if order.HoldEpoch != nil {
		return o.Client.GetSettingsForHold(ctx)
	}
	now, err := o.settingsWith(ctx, order.GetId())
	if past := protocol.FindRepeated(ordersIn(now), order); past != nil {
		chooseOrder(now, past)
	}
	return now, err
}
