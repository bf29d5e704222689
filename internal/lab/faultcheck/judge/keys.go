package main

import (
	"cmp"
	"slices"

	"kestrelgrid.example/assay/internal/lab/faultcheck/record"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// post is a host's or the operator's signed message.
type post interface{ GetSigner() []byte }

// signerOf returns the key that signed a post, given its holder's first key.
func signerOf(p post, first []byte) string { return cmp.Or(string(p.GetSigner()), string(first)) }

// judgeKeys checks that no post was acknowledged that was sent after its key's replacement was.
func (j *judge) judgeKeys() {
	const payments = "the payments key"
	inForce, seen, replacedAt := map[string]string{payments: "none"}, map[string]bool{}, map[string]int64{}
	replace := func(holder string, key []byte, at int64) {
		if len(key) > 0 && !seen[string(key)] {
			replacedAt[cmp.Or(inForce[holder], holder)] = at
			inForce[holder], seen[string(key)] = string(key), true
		}
	}
	// One holder's keys are replaced one after another, and only by `watch`, so these times are of one clock.
	for _, c := range slices.SortedFunc(slices.Values(j.calls), func(a, b record.Call) int { return cmp.Compare(a.End, b.End) }) {
		var key string
		switch r := c.Request.(type) {
		case *pb.Succession:
			replace(string(j.operator), r.GetKey(), c.End)
		case *pb.PostOrderRequest:
			if c.Response != nil {
				replace(payments, r.GetOrder().GetPaymentsKey(), c.End)
				replace(string(r.GetOwnerOrder().GetMachine()), r.GetOwnerOrder().GetNewSigner(), c.End)
			}
			if r.GetOrder() != nil {
				key = signerOf(r.GetOrder(), j.operator)
			}
		case *pb.PostClaimRequest:
			key = signerOf(r.GetClaim(), r.GetClaim().GetHost())
		case *pb.PostOpeningRequest:
			key = signerOf(r.GetOpening(), r.GetOpening().GetHost())
		case *pb.PostBallotRequest:
			key = signerOf(r.GetBallot(), r.GetBallot().GetValidator())
		case *pb.PostGoodbyeRequest:
			key = signerOf(r.GetGoodbye(), r.GetGoodbye().GetHost())
		}
		if at, replaced := replacedAt[key]; replaced && c.Start > at {
			j.expect("keys", c.Response == nil, "keeper %d took a %T from a key that was replaced %d ms before",
				c.Keeper, c.Request, (c.Start-at)/1e6)
		}
	}
}

// dropReplacedKeys takes the posts of replaced keys out of the log, since they may change nothing.
// It also notes the claims that a replacement took back.
func (e *epoch) dropReplacedKeys() {
	signers, nonces, claims := map[string]string{}, map[string]uint64{}, map[string][]*pb.Claim{}
	for _, a := range e.before.GetAccounts() {
		signers[string(a.GetKey())], nonces[string(a.GetKey())] = string(a.GetSigner()), a.GetNonce()
	}
	replaced := func(p post, host []byte) bool { return string(p.GetSigner()) != signers[string(host)] }
	e.takenBack = map[string]bool{}
	for _, entry := range e.entries {
		for i, command := range entry.GetBatch().GetCommands() {
			claim, opening, ballot, order := command.GetClaim(), command.GetOpening(), command.GetBallot(), command.GetOwnerOrder()
			switch machine := string(order.GetMachine()); {
			case replaced(opening, opening.GetHost()), replaced(ballot, ballot.GetValidator()):
				entry.Batch.Commands[i] = nil
			case claim != nil:
				claims[string(claim.GetHost())] = append(claims[string(claim.GetHost())], claim)
			case order.GetNonce() == nonces[string(order.GetOwner())]+1:
				nonces[string(order.GetOwner())]++
				signers[machine] = cmp.Or(string(order.GetNewSigner()), signers[machine])
				for _, c := range claims[machine] {
					e.takenBack[string(c.GetSignature())] = replaced(c, c.GetHost()) && entry.GetStamp() <= e.GetSealedAt() ||
						e.takenBack[string(c.GetSignature())]
				}
			}
		}
	}
}
