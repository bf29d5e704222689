package ledger

import (
	"bytes"
	"cmp"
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
	token := owner.findToken(e.GetToken())
	switch {
	case token == nil:
		return nil, pb.Refuse(pb.Reason_REASON_NOT_FOUND, "the owner has no such token: it is used up, has ended, is revoked or was never sent")
	case s.hasEnded(token):
		return nil, pb.Refuse(pb.Reason_REASON_TOO_LATE, "the token has ended")
	case machine != nil:
		return nil, pb.Refuse(pb.Reason_REASON_CONFLICT, "key %x has an account, and a token enrols only new keys", e.GetHost())
	case len(owner.readTies().machines) >= protocol.MaxMachines:
		return nil, errTooManyMachines
	}
	adoption := &pb.OwnerOrder{Machine: e.GetHost(), Consent: new(pb.Consent), Name: e.GetName(), Allowance: new(token.GetAllowance())}
	fee := s.params().GetFee()
	if err := cmp.Or(s.checkMachineName(adoption, owner, nil), checkCovers(owner, token.GetAllowance(), fee)); err != nil {
		return nil, err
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
