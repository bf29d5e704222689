package operator

import (
	"bytes"
	"context"
	"time"

	"kestrelgrid.example/assay/internal/support/wake"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// SetPaymentsKey lets a key order debits, in place of any other. With no key, none may.
func (o Operator) SetPaymentsKey(ctx context.Context, key []byte) error {
	now, err := o.settings(ctx)
	if err != nil {
		return err
	}
	_, err = o.give(ctx, now, &pb.Order{PaymentsKey: append([]byte{}, key...)})
	return err
}

// HandOver makes next the operator's key, unless it is already, and returns the operator that has it.
func (o Operator) HandOver(ctx context.Context, next protocol.Signer) (Operator, error) {
	now, err := o.settings(ctx)
	if err != nil {
		return Operator{}, err
	}
	if !o.inForce(now, next) {
		order := &pb.Order{Roster: o.Signer.HandOver(now.GetRoster(), next)}
		_, refusal := o.give(ctx, now, order)
		// An order that is sent again after it was carried out is refused, as its own key has been replaced.
		if now, err = o.settings(ctx); err != nil {
			return Operator{}, err
		}
		if !o.inForce(now, next) {
			return Operator{}, refusal
		}
	}
	next.Successions = now.GetRoster().GetSuccessions()
	return Operator{Client: o.Client, Signer: next}, nil
}

func (o Operator) inForce(now *pb.GetSettingsResponse, s protocol.Signer) bool {
	return bytes.Equal(s.SigningKey(), protocol.OperatorKey(o.Client.Network().GetOperatorKey(), now.GetRoster().GetSuccessions()))
}

// AwaitKeepers waits a while for running keepers to store the replacement that made this the operator's key.
// It returns those that have not, and those that do not answer. Without a quorum they may take the old key's word.
func (o Operator) AwaitKeepers(ctx context.Context) (unaware []uint64) {
	const patience, pause = 10 * time.Second, 100 * time.Millisecond
	for deadline := time.Now().Add(patience); ; {
		unaware = nil
		anyRuns := false
		for _, report := range o.Client.Survey(ctx, surveyTimeout).GetKeepers() {
			status := report.GetStatus()
			if !status.GetHoldsShare() || !protocol.Extends(status.GetRoster().GetSuccessions(), o.Signer.Successions) {
				unaware, anyRuns = append(unaware, report.GetKeeper()), anyRuns || status != nil
			}
		}
		if !anyRuns || time.Now().After(deadline) || !wake.Sleep(ctx, pause, nil) {
			return unaware
		}
	}
}
