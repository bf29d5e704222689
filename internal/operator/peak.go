package operator

import (
	"context"
	"errors"
	"fmt"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// ResetPeak makes the present weight of the operator's Class its peak, from the next epoch.
func (o Operator) ResetPeak(ctx context.Context) error {
	now, err := o.settings(ctx)
	switch {
	case err != nil:
		return err
	case protocol.RulesOf(now.GetEpoch()) < protocol.Version7:
		return errors.New("a class has a peak of weight only from rules 7; see `assay upgrade`")
	case protocol.ClassParams(now.GetEpoch(), o.Class) == nil:
		return fmt.Errorf("the open epoch has no class %s", o.Class)
	}
	_, err = o.give(ctx, now, &pb.Order{ResetPeak: &o.Class})
	return err
}
