package ledger

import (
	"bytes"

	"google.golang.org/protobuf/proto"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Recovery returns the operator's recovery key and what waits for its delay, or nil if there is no such key.
func (v *View) Recovery() *pb.Recovery { return v.recovery }

// CheckOperatorUnfrozen refuses all that the operator's key signs outside the log, while a recovery key takes its place.
func (v *View) CheckOperatorUnfrozen() error { return v.checkFrozen(v.recovery, nil) }

func checkOperatorsStepShape(o *pb.Order) error {
	step := o.GetRecovery()
	if step == nil {
		return nil
	}
	alone := &pb.Order{Id: o.GetId(), Epoch: o.GetEpoch(), SeenIndex: o.GetSeenIndex(), Signer: o.GetSigner(), Signature: o.GetSignature(), Recovery: step}
	if !proto.Equal(o, alone) {
		return malformed("an order with a step of recovery has no other part")
	}
	return checkStepShape(step)
}

// verifyOperatorsStep refuses an appointment that clients would not follow, and a false countersignature.
func (v Verifier) verifyOperatorsStep(o *pb.Order) error {
	if o.GetRecovery() == nil {
		return nil
	}
	if key := o.GetRecovery().GetAppoint(); len(key.GetKey()) > 0 {
		if !bytes.Equal(key.GetAppointer(), protocol.SigningKey(v.network.GetOperatorKey(), o.GetSigner())) {
			return malformed("the appointer is the key that signs the order")
		}
		if err := protocol.CheckAnySignature(key.GetAppointer(), protocol.AppointmentHash(v.id, key.GetKey()), key.GetAppointment()); err != nil {
			return err
		}
	}
	return verifyCountersignature(o.GetRecovery(), protocol.OrderHash(v.id, o))
}

func (v Verifier) verifyPrepared(o *pb.Order) error {
	if len(o.GetPrepared()) == 0 {
		return nil
	}
	return protocol.CheckGroupSignature(v.network, protocol.PreparedHash(v.id, o.GetRoster(), o.GetDealing()), o.GetPrepared())
}

func (s *state) planTakeover(o *pb.Order) (change, error) {
	if err := s.checkTakeover(s.recovery, s.signerOf(o), o); err != nil {
		return nil, err
	}
	revokes := !o.GetRecovery().GetKeepGrants() && len(s.grants)+len(s.paymentsKey) > 0
	if s.recovery.GetTakeoverAt() != 0 && !revokes {
		return nil, nil
	}
	return func(l *Ledger) {
		l.bank.orders.add(Summarize(o, &pb.PastOrder{Epoch: l.number()}, l.now))
		l.recovery = l.takenOver(l.recovery)
		l.watchDelay(l.recovery)
		if revokes {
			l.replaceGrants(nil)
			l.paymentsKey = nil
		}
	}, nil
}

// addedRecovery returns the last succession of an order's roster, if that is a recovery which the roster in force lacks.
func (s *state) addedRecovery(o *pb.Order) *pb.Succession {
	chain := o.GetRoster().GetSuccessions()
	if len(chain) <= len(s.roster.GetSuccessions()) || !protocol.IsRecovery(chain[len(chain)-1]) {
		return nil
	}
	return chain[len(chain)-1]
}

func (s *state) checkRecoverer(signer []byte, recovery *pb.Succession) error {
	switch {
	case !isRecoveryKey(s.recovery, signer) || !bytes.Equal(signer, recovery.GetKey()):
		return errNoRecoveryKey(signer)
	case !protocol.TakeoverIsDue(s.recovery, s.now):
		return pb.Refuse(pb.Reason_REASON_TOO_EARLY, "no takeover is due")
	}
	return nil
}

// checkAppointment refuses a recovery key that could never take over.
func (s *state) checkAppointment(step *pb.RecoveryStep) error {
	key, chain := step.GetAppoint().GetKey(), s.roster.GetSuccessions()
	switch {
	case len(key) == 0:
	case protocol.HasBeenOperators(key, s.firstOperator, chain):
		return pb.Refuse(pb.Reason_REASON_CONFLICT, "key %x is or was the operator's, and so cannot be its recovery key", key)
	case protocol.Recoveries(chain) >= protocol.MaxRecoveries:
		return pb.Refuse(pb.Reason_REASON_LIMIT, "the operator's key has been recovered all %d times that it can be", protocol.MaxRecoveries)
	}
	return checkCountersigner(s.recovery, step)
}

// checkGuardedRoster keeps a thief from owning the keepers, or from ruining their shares, before a recovery key can take over.
func (s *state) checkGuardedRoster(o *pb.Order) error {
	r := o.GetRoster()
	switch nextChange := pauseEnd(s.recovery); {
	case r == nil || r.GetGeneration() == s.roster.GetGeneration():
	case s.now < nextChange: // guard: keepers-pace
		return pb.Refuse(pb.Reason_REASON_LIMIT, "the keepers change once in the recovery key's delay, so not before %s; "+
			"to go on sooner, run `assay keys recovery` with --countersign", timeText(nextChange))
	case protocol.NeedsPrepared(o, s.roster, s.recovery) && len(o.GetPrepared()) == 0:
		return malformed("the order lacks the keepers' word that they hold their new shares")
	}
	return nil
}

// noteKeepers starts the pause that follows a change of keepers.
func (l *Ledger) noteKeepers(next *pb.Roster) {
	was, now := l.roster.GetKeepers(), next.GetKeepers()
	if l.recovery == nil || len(protocol.KeepersNotIn(was, now))+len(protocol.KeepersNotIn(now, was)) == 0 {
		return
	}
	l.recovery = proto.CloneOf(l.recovery)
	l.recovery.KeepersAt = l.now
	l.watchDelay(l.recovery)
}

// noteOperator ends the appointment of a key that has become the operator's.
func (l *Ledger) noteOperator() {
	switch r := l.recovery; {
	case isRecoveryKey(r, l.operatorKey()):
		l.recovery = nil
	case bytes.Equal(r.GetNext().GetKey(), l.operatorKey()):
		l.recovery = &pb.Recovery{Key: r.GetKey(), KeepersAt: r.GetKeepersAt()}
	}
}
