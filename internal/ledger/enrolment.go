package ledger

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

func checkEnrolmentShape(e *pb.Enrolment) error {
	if bytes.Equal(e.GetHost(), e.GetOwner()) {
		return malformed("an enrolment names a host, and another key as its owner")
	}
	return cmp.Or(checkIdentity(e.GetHost(), e.GetName()), checkKey(e.GetOwner()), checkKey(e.GetToken()))
}

func (s *state) planEnrolment(e *pb.Enrolment) (change, error) {
	owner, machine := s.bank.of(e.GetOwner()), s.bank.of(e.GetHost())
	if bytes.Equal(machine.readTies().owner, e.GetOwner()) && (e.GetName() == "" || e.GetName() == machine.read().name) {
		return nil, nil
	}
	if err := s.needRecent("enrolment", e.GetEpoch()); err != nil {
		return nil, err
	}
	dead := s.needLiveEnrolment(e)
	token := owner.findToken(e.GetToken())
	switch {
	case dead != nil && pb.ReasonOf(dead) != pb.Reason_REASON_CONFLICT:
		return nil, dead
	// Any key could fill the log with the next two. The order that gives the token voids the enrolment instead.
	case token == nil:
		return nil, pb.Refuse(pb.Reason_REASON_NOT_FOUND, "the owner has no such token: it is used up, has ended, is revoked or was never sent")
	case s.hasEnded(token):
		return nil, pb.Refuse(pb.Reason_REASON_TOO_LATE, "the token has ended")
	}
	adoption := &pb.OwnerOrder{Machine: e.GetHost(), Consent: new(pb.Consent), Name: e.GetName(), Allowance: new(token.GetAllowance())}
	fee := s.params().GetFee()
	refusal := cmp.Or(needUnbannedOwner(owner), checkEnrollable(owner, machine), s.refuseNewMachine(machine),
		s.checkMachineName(adoption, owner, nil), checkCovers(owner, token.GetAllowance(), fee))
	switch {
	case dead != nil:
		return nil, whyRefused(dead, refusal)
	case refusal != nil:
		return s.refuseEnrolment(e, owner, refusal)
	}
	return func(l *Ledger) {
		l.bank.transferring.Lock()
		defer l.bank.transferring.Unlock()
		l.remember(owner)
		left := proto.CloneOf(token)
		left.Machines--
		owner.putToken(left)
		l.carryOutForMachine(adoption, owner, fee)
	}, nil
}

func checkEnrollable(owner, machine *account) error {
	switch {
	case machine != nil:
		return pb.Refuse(pb.Reason_REASON_CONFLICT, "key %x has an account, and a token enrols only new keys", machine.key[:])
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

func (s *state) needLiveEnrolment(e *pb.Enrolment) error {
	own := enrolmentSubject(e.GetOwner(), e.GetHost())
	switch {
	case !s.hasRules6():
		return nil
	case enrolmentExpired(e.GetEpoch(), s.number()):
		return s.needEpoch(e.GetEpoch())
	case e.GetSeenIndex() == 0:
		return s.needLive(e, own) // it would be older than any token of its epoch
	}
	return s.needLive(e, own, enrolmentSubject(e.GetOwner(), e.GetToken()))
}

// refuseEnrolment logs a refusal, which makes it final. Once an owner's spare refusals are used up, the answer is no longer
// final. To bar the token instead would let one machine with a wrong name keep the whole fleet out.
func (s *state) refuseEnrolment(e *pb.Enrolment, owner *account, refusal error) (change, error) {
	switch {
	case !s.hasRules6():
		return nil, refusal
	case owner.readTies().enrolmentsRefused >= spareRefusals:
		return nil, pb.Refuse(pb.Reason_REASON_TOO_EARLY, "the enrolment may count only later: %v", refusal)
	}
	return func(l *Ledger) {
		owner.changeTies(func(t *ties) { t.enrolmentsRefused++ })
		l.cutOff(enrolmentSubject(e.GetOwner(), e.GetHost()))
	}, refusal
}

func tokenByKey(t *pb.Token, key []byte) int { return bytes.Compare(t.GetKey(), key) }

func (a *account) findToken(key []byte) *pb.Token {
	tokens := a.readTies().tokens
	if at, found := slices.BinarySearchFunc(tokens, key, tokenByKey); found {
		return tokens[at]
	}
	return nil
}

// putToken replaces an owner's token of the same key. One with no machines only removes that.
func (a *account) putToken(token *pb.Token) {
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

func checkRoomFor(token *pb.Token, owner *account) error {
	if token.GetMachines() > 0 && owner.findToken(token.GetKey()) == nil && len(owner.readTies().tokens) >= protocol.MaxTokens {
		return pb.Refuse(pb.Reason_REASON_LIMIT, "an owner has at most %d tokens; revoke one", protocol.MaxTokens)
	}
	return nil
}

func (s *state) hasEnded(t *pb.Token) bool { return t.GetUntil() < uint64(s.now) }

// dropEndedTokens takes an account of the next checkpoint.
func (s *state) dropEndedTokens(next *pb.Account) {
	next.Tokens = slices.DeleteFunc(slices.Clone(next.GetTokens()), s.hasEnded)
}
