package bank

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

// VerifyOperatorsStep refuses an appointment that clients would not follow, and a false countersignature.
func VerifyOperatorsStep(networkID, firstOperator []byte, o *pb.Order) error {
	if o.GetRecovery() == nil {
		return nil
	}
	if key := o.GetRecovery().GetAppoint(); len(key.GetKey()) > 0 {
		if !bytes.Equal(key.GetAppointer(), protocol.SigningKey(firstOperator, o.GetSigner())) {
			return malformed("the appointer is the key that signs the order")
		}
		if err := protocol.CheckAnySignature(key.GetAppointer(), protocol.AppointmentHash(networkID, key.GetKey()), key.GetAppointment()); err != nil {
			return err
		}
	}
	return verifyCountersignature(o.GetRecovery(), protocol.OrderHash(networkID, o))
}

func (v *View) planTakeover(o *pb.Order) (Change, error) {
	if err := v.checkTakeover(v.recovery, v.signerOf(o), o); err != nil {
		return nil, err
	}
	revokes := !o.GetRecovery().GetKeepGrants() && len(v.grants)+len(v.paymentsKey) > 0
	if v.recovery.GetTakeoverAt() != 0 && !revokes {
		return nil, nil
	}
	return func(w *Writer) {
		w.orders.add(Summarize(o, &pb.PastOrder{Epoch: w.number()}, w.Now))
		w.recovery = w.takenOver(w.recovery)
		w.watchDelay(w.recovery)
		if revokes {
			w.replaceGrants(nil)
			w.paymentsKey = nil
		}
	}, nil
}

// addedRecovery returns the last succession of an order's roster, if that is a recovery which the roster in force lacks.
func (v *View) addedRecovery(o *pb.Order) *pb.Succession {
	chain := o.GetRoster().GetSuccessions()
	if len(chain) <= len(v.Roster.GetSuccessions()) || !protocol.IsRecovery(chain[len(chain)-1]) {
		return nil
	}
	return chain[len(chain)-1]
}

func (v *View) checkRecoverer(signer []byte, recovery *pb.Succession) error {
	switch {
	case !isRecoveryKey(v.recovery, signer) || !bytes.Equal(signer, recovery.GetKey()):
		return errNoRecoveryKey(signer)
	case !protocol.TakeoverIsDue(v.recovery, v.Now):
		return pb.Refuse(pb.Reason_REASON_TOO_EARLY, "no takeover is due")
	}
	return nil
}

// checkAppointment refuses a recovery key that could never take over.
func (v *View) checkAppointment(step *pb.RecoveryStep) error {
	key, chain := step.GetAppoint().GetKey(), v.Roster.GetSuccessions()
	switch {
	case len(key) == 0:
	case protocol.HasBeenOperators(key, v.FirstOperator, chain):
		return pb.Refuse(pb.Reason_REASON_CONFLICT, "key %x is or was the operator's, and so cannot be its recovery key", key)
	case protocol.Recoveries(chain) >= protocol.MaxRecoveries:
		return pb.Refuse(pb.Reason_REASON_LIMIT, "the operator's key has been recovered all %d times that it can be", protocol.MaxRecoveries)
	}
	return checkCountersigner(v.recovery, step)
}

// checkGuardedRoster keeps a thief from owning the keepers, or from ruining their shares, before a recovery key can take over.
func (v *View) checkGuardedRoster(o *pb.Order) error {
	r := o.GetRoster()
	switch nextChange := pauseEnd(v.recovery); {
	case r == nil || r.GetGeneration() == v.Roster.GetGeneration():
	case v.Now < nextChange: // guard: keepers-pace
		return pb.Refuse(pb.Reason_REASON_LIMIT, "the keepers change once in the recovery key's delay, so not before %s; "+
			"to go on sooner, run `assay keys recovery` with --countersign", timeText(nextChange))
	case protocol.NeedsPrepared(o, v.Roster, v.recovery) && len(o.GetPrepared()) == 0:
		return malformed("the order lacks the keepers' word that they hold their new shares")
	}
	return nil
}

// NoteKeepers starts the pause that follows a change of keepers.
func (w *Writer) NoteKeepers(next *pb.Roster) {
	was, now := w.Roster.GetKeepers(), next.GetKeepers()
	if w.recovery == nil || len(protocol.KeepersNotIn(was, now))+len(protocol.KeepersNotIn(now, was)) == 0 {
		return
	}
	w.recovery = proto.CloneOf(w.recovery)
	w.recovery.KeepersAt = w.Now
	w.watchDelay(w.recovery)
}

// NoteOperator ends the appointment of a key that has become the operator's.
func (w *Writer) NoteOperator() {
	switch r := w.recovery; {
	case isRecoveryKey(r, w.operatorKey()):
		w.recovery = nil
	case bytes.Equal(r.GetNext().GetKey(), w.operatorKey()):
		w.recovery = &pb.Recovery{Key: r.GetKey(), KeepersAt: r.GetKeepersAt()}
	}
}
