package bank

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// An enrolment is an adoption that a token allows. It takes no nonce, so any number can be on their way at once.
// None counts twice, since its host then has an account for good.

// CheckEnrolmentShape refuses an enrolment that no state would accept.
func CheckEnrolmentShape(e *pb.Enrolment) error {
	if bytes.Equal(e.GetHost(), e.GetOwner()) {
		return malformed("an enrolment names a host, and another key as its owner")
	}
	return cmp.Or(CheckIdentity(e.GetHost(), e.GetName()), CheckKey(e.GetOwner()), CheckKey(e.GetToken()))
}

// PlanEnrolment checks an enrolment whose shape and signature are sound.
func (v *View) PlanEnrolment(e *pb.Enrolment) (Change, error) {
	owner, machine := v.Of(e.GetOwner()), v.Of(e.GetHost())
	if bytes.Equal(machine.readTies().owner, e.GetOwner()) && (e.GetName() == "" || e.GetName() == machine.Read().Name) {
		return nil, nil
	}
	if err := v.needRecent("enrolment", e.GetEpoch()); err != nil {
		return nil, err
	}
	dead := v.needLiveEnrolment(e)
	token := owner.findToken(e.GetToken())
	switch {
	case dead != nil && pb.ReasonOf(dead) != pb.Reason_REASON_CONFLICT:
		return nil, dead
	// Any key could fill the log with the next two. The order that gives the token voids the enrolment instead.
	case token == nil:
		return nil, pb.Refuse(pb.Reason_REASON_NOT_FOUND, "the owner has no such token: it is used up, has ended, is revoked or was never sent")
	case v.hasEnded(token):
		return nil, pb.Refuse(pb.Reason_REASON_TOO_LATE, "the token has ended")
	}
	adoption := &pb.OwnerOrder{Machine: e.GetHost(), Consent: new(pb.Consent), Name: e.GetName(), Allowance: new(token.GetAllowance())}
	fee := v.params().GetFee()
	refusal := cmp.Or(needUnbannedOwner(owner), checkEnrollable(owner, machine), v.refuseNewMachine(machine),
		v.checkMachineName(adoption, owner, nil), checkCovers(owner, token.GetAllowance(), fee))
	switch {
	case dead != nil:
		return nil, whyRefused(dead, refusal)
	case refusal != nil:
		return v.refuseEnrolment(e, owner, refusal)
	}
	return func(w *Writer) {
		w.transferring.Lock()
		defer w.transferring.Unlock()
		w.remember(owner)
		left := proto.CloneOf(token)
		left.Machines--
		owner.putToken(left)
		w.carryOutForMachine(adoption, owner, fee)
	}, nil
}

func checkEnrollable(owner, machine *Account) error {
	switch {
	case machine != nil:
		return pb.Refuse(pb.Reason_REASON_CONFLICT, "key %x has an account, and a token enrols only new keys", machine.Key[:])
	case len(owner.readTies().machines) >= protocol.MaxMachines:
		return errTooManyMachines
	}
	return nil
}

const enrolmentPrefix = "enrolment "

// enrolmentSubject takes the key of a host or of a token.
func enrolmentSubject(owner, key []byte) string {
	return fmt.Sprintf("%s%x %x", enrolmentPrefix, owner, key)
}

// enrolmentExpired gives an enrolment its own epoch and the next, so that checkpoints need not keep its cutoffs for long.
func enrolmentExpired(then, now uint64) bool { return then+1 < now }

func (v *View) needLiveEnrolment(e *pb.Enrolment) error {
	own := enrolmentSubject(e.GetOwner(), e.GetHost())
	switch {
	case !v.hasRules6():
		return nil
	case enrolmentExpired(e.GetEpoch(), v.number()):
		return v.needEpoch(e.GetEpoch())
	case e.GetSeenIndex() == 0:
		return v.needLive(e, own) // it would be older than any token of its epoch
	}
	return v.needLive(e, own, enrolmentSubject(e.GetOwner(), e.GetToken()))
}

// refuseEnrolment logs a refusal, which makes it final. Once an owner's spare refusals are used up, the answer is no longer
// final. To bar the token instead would let one machine with a wrong name keep the whole fleet out.
func (v *View) refuseEnrolment(e *pb.Enrolment, owner *Account, refusal error) (Change, error) {
	switch {
	case !v.hasRules6():
		return nil, refusal
	case owner.readTies().enrolmentsRefused >= spareRefusals:
		return nil, pb.Refuse(pb.Reason_REASON_TOO_EARLY, "the enrolment may count only later: %v", refusal)
	}
	return func(w *Writer) {
		owner.changeTies(func(t *ties) { t.enrolmentsRefused++ })
		w.CutOff(enrolmentSubject(e.GetOwner(), e.GetHost()))
	}, refusal
}

func tokenByKey(t *pb.Token, key []byte) int { return bytes.Compare(t.GetKey(), key) }

func (a *Account) findToken(key []byte) *pb.Token {
	tokens := a.readTies().tokens
	if at, found := slices.BinarySearchFunc(tokens, key, tokenByKey); found {
		return tokens[at]
	}
	return nil
}

// putToken replaces an owner's token of the same key. One with no machines only removes that.
func (a *Account) putToken(token *pb.Token) {
	tokens := slices.Clone(a.readTies().tokens)
	at, found := slices.BinarySearchFunc(tokens, token.GetKey(), tokenByKey)
	if found {
		tokens = slices.Delete(tokens, at, at+1)
	}
	if token.GetMachines() > 0 { // guard: use-token-up
		tokens = slices.Insert(tokens, at, token)
	}
	a.changeTies(func(t *ties) { t.tokens = tokens })
}

func checkRoomFor(token *pb.Token, owner *Account) error {
	if token.GetMachines() > 0 && owner.findToken(token.GetKey()) == nil && len(owner.readTies().tokens) >= protocol.MaxTokens {
		return pb.Refuse(pb.Reason_REASON_LIMIT, "an owner has at most %d tokens; revoke one", protocol.MaxTokens)
	}
	return nil
}

func (v *View) hasEnded(t *pb.Token) bool { return t.GetUntil() < uint64(v.Now) }

// dropEndedTokens takes an account of the next checkpoint.
func (v *View) dropEndedTokens(next *pb.Account) {
	next.Tokens = slices.DeleteFunc(slices.Clone(next.GetTokens()), v.hasEnded)
}
