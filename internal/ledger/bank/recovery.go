package bank

import (
	"bytes"
	"time"

	"google.golang.org/protobuf/proto"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// The operator and each owner may have a recovery key. Whoever has both it and the key in force decides at once. The recovery
// key alone wins after its delay. The key in force alone can only replace it after that delay, which a takeover forestalls.
// This file has what the operator and owners share. A Recovery is replaced whole. journal/recovery-keys.md has the reasons.

func checkStepShape(step *pb.RecoveryStep) error {
	countersigned := len(step.GetCountersigner())+len(step.GetCountersignature()) > 0
	switch key := step.GetAppoint(); {
	case step.GetTakeOver() == (key != nil):
		return malformed("a step of recovery is either an appointment or a takeover")
	case countersigned && (key == nil || CheckKey(step.GetCountersigner()) != nil):
		return malformed("only an appointment is countersigned, and it names the key that did so")
	case key == nil:
		return nil
	case step.GetKeepGrants() || key.GetIndex() != 0:
		return malformed("an appointment has neither keep_grants nor an index")
	case proto.Size(key) == 0:
		return nil
	default:
		return checkRecoveryKey(key)
	}
}

func checkRecoveryKey(key *pb.RecoveryKey) error {
	if CheckKey(key.GetKey()) != nil || key.GetDelayMs() < protocol.MinRecoveryDelayMs || key.GetDelayMs() > protocol.MaxRecoveryDelayMs {
		return malformed("a recovery key has 32 bytes, and a delay from a second to 366 days")
	}
	return nil
}

// checkRecovery refuses a checkpoint's Recovery that the rules could not have made.
func checkRecovery(r *pb.Recovery) error {
	switch waits := r.GetNext() != nil; {
	case r == nil:
		return nil
	case min(r.GetNextAt(), r.GetTakeoverAt(), r.GetKeepersAt()) < 0, waits != (r.GetNextAt() != 0), waits && r.GetTakeoverAt() != 0:
		return malformed("a recovery waits for its next key, for a takeover, or for nothing")
	case len(r.GetNext().GetKey()) > 0 && checkRecoveryKey(r.GetNext()) != nil:
		return checkRecoveryKey(r.GetNext())
	}
	return checkRecoveryKey(r.GetKey())
}

func verifyCountersignature(step *pb.RecoveryStep, orderHash []byte) error {
	if len(step.GetCountersigner()) == 0 {
		return nil
	}
	return protocol.CheckAnySignature(step.GetCountersigner(), protocol.CountersignatureHash(orderHash), step.GetCountersignature())
}

func isRecoveryKey(r *pb.Recovery, key []byte) bool {
	return r != nil && bytes.Equal(key, r.GetKey().GetKey())
}

// checkFrozen refuses what the key in force signs while a takeover waits, but for a step that ends the takeover in time.
func (v *View) checkFrozen(r *pb.Recovery, step *pb.RecoveryStep) error {
	ends := isRecoveryKey(r, step.GetCountersigner()) && !protocol.TakeoverIsDue(r, v.Now)
	if r.GetTakeoverAt() != 0 && !ends { // guard: frozen-key
		return wrongKey("this key is frozen, as recovery key %x takes its place from %s", r.GetKey().GetKey(), timeText(r.GetTakeoverAt()))
	}
	return nil
}

func checkCountersigner(r *pb.Recovery, step *pb.RecoveryStep) error {
	if key := step.GetCountersigner(); len(key) > 0 && !isRecoveryKey(r, key) {
		return errNoRecoveryKey(key)
	}
	return nil
}

func errNoRecoveryKey(key []byte) error {
	return wrongKey("key %.32x is not the recovery key in force", key)
}

// checkTakeover looks at nothing that the key in force can change at will, such as an ID, a nonce or a cutoff.
func (v *View) checkTakeover(r *pb.Recovery, signer []byte, o dated) error {
	switch {
	case !isRecoveryKey(r, signer):
		return errNoRecoveryKey(signer)
	case o.GetSeenIndex() < r.GetKey().GetIndex(): // guard: takeover-replay
		return pb.Refuse(pb.Reason_REASON_CONFLICT, "the takeover is void for good, as its key was appointed again after it was made")
	}
	return v.needDate(o)
}

// takenOver returns a recovery once its key has asked to take over.
func (v *View) takenOver(r *pb.Recovery) *pb.Recovery {
	if r.GetTakeoverAt() != 0 {
		return r
	}
	return &pb.Recovery{Key: r.GetKey(), TakeoverAt: v.Now + r.GetKey().GetDelayMs(), KeepersAt: r.GetKeepersAt()}
}

// appointed returns a recovery after an appointment.
func (v *View) appointed(r *pb.Recovery, step *pb.RecoveryStep) *pb.Recovery {
	if r == nil || len(step.GetCountersigner()) > 0 { // guard: appointment-delay
		return v.freshRecovery(step.GetAppoint())
	}
	return &pb.Recovery{Key: r.GetKey(), Next: step.GetAppoint(), NextAt: v.Now + r.GetKey().GetDelayMs(), KeepersAt: r.GetKeepersAt()}
}

// withNextKey returns a recovery with its next key in force, if that is due.
func (v *View) withNextKey(r *pb.Recovery) *pb.Recovery {
	if r.GetNextAt() == 0 || v.Now < r.GetNextAt() {
		return r
	}
	return v.freshRecovery(r.GetNext())
}

func (v *View) freshRecovery(key *pb.RecoveryKey) *pb.Recovery {
	if len(key.GetKey()) == 0 {
		return nil
	}
	r := &pb.Recovery{Key: proto.CloneOf(key)}
	r.Key.Index = v.Index
	return r
}

func timeText(stamp int64) string { return time.UnixMilli(stamp).UTC().Format(time.RFC3339) }
