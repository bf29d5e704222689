package promise

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/lab/history"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// post is a host's or the operator's signed message.
type post interface{ GetSigner() []byte }

// signerOf returns the key that signed a post, given its holder's first key.
func signerOf(p post, first []byte) string { return cmp.Or(string(p.GetSigner()), string(first)) }

// replacedKeysAreRefused checks that no post was acknowledged that was sent after its key's replacement was.
func replacedKeysAreRefused(r *run, result *Result) {
	checkOrders(r, result)
	operator := r.Network.GetOperatorKey()
	const payments = "the payments key"
	inForce, seen, replacedAt := map[string]string{payments: "none"}, map[string]bool{}, map[string]int64{}
	replace := func(holder string, key []byte, at int64) {
		if len(key) > 0 && !seen[string(key)] {
			replacedAt[cmp.Or(inForce[holder], holder)] = at
			inForce[holder], seen[string(key)] = string(key), true
		}
	}
	var stale []stalePost
	rightlySentAt := map[string]int64{}
	// One holder's keys are replaced one after another, and by one process, so these times are of one clock.
	for _, c := range slices.SortedFunc(slices.Values(r.Calls), func(a, b history.Exchange) int { return cmp.Compare(a.EndUs(), b.EndUs()) }) {
		var key string
		switch r := c.Request.(type) {
		case *pb.Succession:
			replace(string(operator), r.GetKey(), c.EndUs())
		case *pb.PostOrderRequest:
			if c.Response != nil {
				replace(payments, r.GetOrder().GetPaymentsKey(), c.EndUs())
				replace(string(r.GetOwnerOrder().GetMachine()), r.GetOwnerOrder().GetNewSigner(), c.EndUs())
			}
			if r.GetOrder() != nil {
				key = signerOf(r.GetOrder(), operator)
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
		if at, replaced := replacedAt[key]; replaced && c.GetAtUs() > at {
			stale = append(stale, stalePost{c, at})
		} else if id := orderID(c); id != "" {
			rightlySentAt[id] = min(c.GetAtUs(), cmp.Or(rightlySentAt[id], never))
		}
	}
	for _, c := range stale {
		// An order that a key in force has given is answered as a repeat, whoever signs it.
		answer, _ := c.Response.(*pb.PostOrderResponse)
		sentAt, sent := rightlySentAt[orderID(c.Exchange)]
		repeats := answer.GetRepeated() && sent && sentAt < c.EndUs()
		result.expect(c.Response == nil || repeats, "keeper %d took a %s from a key that was replaced %d ms before",
			c.GetKeeper(), proto.MessageName(c.Request).Name(), (c.GetAtUs()-c.replacedAt)/1000)
	}
}

// stalePost is one that was sent after its key's replacement.
type stalePost struct {
	history.Exchange
	replacedAt int64
}

// orderID is empty unless the call posts an operator's order.
func orderID(c history.Exchange) string {
	request, _ := c.Request.(*pb.PostOrderRequest)
	return request.GetOrder().GetId()
}
