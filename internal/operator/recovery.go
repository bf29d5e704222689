package operator

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"time"

	"kestrelgrid.example/assay/beacon"
	"kestrelgrid.example/assay/internal/operator/signing"
	"kestrelgrid.example/assay/internal/setup"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Appoint orders a recovery key, or none if key is zero. The countersigner is zero, or the recovery key in force.
// It returns the recovery afterwards.
func (o Operator) Appoint(ctx context.Context, key signing.Key, delay time.Duration, countersigner signing.Key) (*pb.Recovery, error) {
	now, err := o.settings(ctx)
	if err != nil {
		return nil, err
	}
	step := &pb.RecoveryStep{Appoint: new(pb.RecoveryKey), Countersigner: countersigner.Public}
	if key.Public != nil {
		step.Appoint = &pb.RecoveryKey{Key: key.Public, DelayMs: delay.Milliseconds(), Appointer: o.Key().Public}
	}
	if protocol.RepeatsAppointment(now.GetRecovery(), step) {
		if now.GetRecovery() != nil {
			return now.GetRecovery(), o.keep(ctx, now, protocol.RecoverySubject)
		}
		// With no key in force it starts no wait, and it voids any appointment that is on its way.
		step.Countersigner = nil
	}
	if _, err := o.give(ctx, now, &pb.Order{Recovery: step}, key, countersigner); err != nil {
		return nil, err
	}
	now, err = o.settings(ctx)
	return now.GetRecovery(), err
}

// Recover takes the next step by which o's key, the recovery key, becomes the operator's. It may be repeated.
// It returns the time from which the last step can be taken or, once that is done, the zero time and the new operator.
func (o Operator) Recover(ctx context.Context, keepGrants bool) (recovered Operator, due time.Time, _ error) {
	// A thief may have both the operator's key and a keeper, which could lead the client to a false network.
	following := o.Client
	o.Client = following.OfTheFile()
	now, err := o.beginTakeover(ctx, keepGrants)
	if err != nil {
		return o, time.Time{}, err
	}
	appointed := now.GetRecovery().GetKey()
	succession := &pb.Succession{Key: o.Key().Public, Appointer: appointed.GetAppointer(), Signature: appointed.GetAppointment()}
	if !o.IsOperatorBy(now.GetRoster().GetSuccessions()) {
		succession.KeepersWord, err = o.keepersWord(ctx, now.GetRoster())
	}
	if errors.Is(err, errNotDue) {
		return o, time.UnixMilli(now.GetRecovery().GetTakeoverAt()), nil
	}
	if err != nil {
		return o, time.Time{}, err
	}
	recovered, err = o.succeed(ctx, o.Key(), succession)
	recovered.Client = following
	return recovered, time.Time{}, err
}

// beginTakeover gives no order that would change nothing, since offline keys would have to sign it. It returns the settings afterwards.
func (o Operator) beginTakeover(ctx context.Context, keepGrants bool) (*pb.GetSettingsResponse, error) {
	now, err := o.settings(ctx)
	if err != nil {
		return nil, err
	}
	if chain := now.GetRoster().GetSuccessions(); o.IsOperatorBy(chain) {
		if len(chain) == 0 || len(chain[len(chain)-1].GetKeepersWord()) == 0 || now.GetRecovery() != nil {
			return nil, errors.New("nothing is frozen, as this is the operator's key; give the recovery key, or run `assay keys replace`")
		}
		return now, nil
	}
	begun := now.GetRecovery().GetTakeoverAt() != 0 && bytes.Equal(now.GetRecovery().GetKey().GetKey(), o.Key().Public)
	revokes := !keepGrants && len(now.GetGrants())+len(now.GetPaymentsKey()) > 0
	if begun && !revokes {
		return now, nil
	}
	if _, err := o.give(ctx, now, &pb.Order{Recovery: &pb.RecoveryStep{TakeOver: true, KeepGrants: keepGrants}}); err != nil {
		return nil, err
	}
	return o.settings(ctx)
}

var errNotDue = errors.New("the takeover is not due")

// keepersWord returns the group key's signature that a takeover is due.
func (o Operator) keepersWord(ctx context.Context, roster *pb.Roster) ([]byte, error) {
	var mu sync.Mutex
	partials, notDue := map[uint64][]byte{}, 0
	_, failures := setup.AskEach(roster.GetKeepers(), func(k *pb.Keeper) (struct{}, error) {
		answer, err := o.Client.At(k.GetId()).ConfirmTakeover(ctx, new(pb.ConfirmTakeoverRequest))
		mu.Lock()
		defer mu.Unlock()
		if err == nil {
			partials[k.GetId()] = answer.GetPartial()
		} else if pb.ReasonOf(err) == pb.Reason_REASON_CONFLICT {
			notDue++
		}
		return struct{}{}, err
	})
	group := beacon.Group{Commits: roster.GetCommits()}
	word, err := group.Combine(protocol.RecoveredHash(o.Signer.Network, len(roster.GetSuccessions())+1, o.Key().Public), partials)
	switch {
	case err == nil:
		return word, nil
	case notDue > 0 && notDue+len(partials) >= group.Threshold():
		return nil, errNotDue
	}
	return nil, tooFew("confirm the takeover", len(partials), group.Threshold(), errors.Join(err, failures))
}
