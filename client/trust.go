package client

import (
	"context"
	"strings"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/wire/envelope"
)

// trustLevel says whose word a call takes for its answer.
type trustLevel int

const (
	// Two keepers must give the same answer. That also holds for a call that the table lacks.
	twoKeepers trustLevel = iota
	// The caller confirms the whole of which it is a part: an order, or a [HostSession]'s calls.
	byItsCaller
	// Two keepers must give the same answer, unless only one can be reached.
	twoIfReachable
	// The same, but a [Client.Wary] client insists on two.
	twoIfReachableOrWary
	// One keeper's answer is enough, since it is about that keeper, or nothing of it is signed, stored or paid.
	oneKeeper
	// The answer is checked by a signature or a hash.
	proven
)

// trustLevels says whose word each call of the schema takes. docs/security.md has the same table for readers.
var trustLevels = map[string]trustLevel{
	"GetSettings":     twoKeepers,
	"PostGoodbye":     twoKeepers,
	"PostInstruction": twoKeepers,
	"PostEnrolment":   twoKeepers,

	"PostOrder": byItsCaller,

	"Watch":        twoIfReachableOrWary,
	"ListAccounts": twoIfReachableOrWary,
	"GetEpoch":     twoIfReachableOrWary,
	"GetAccount":   twoIfReachableOrWary,
	"GetAccounts":  twoIfReachableOrWary,
	"GetHost":      twoIfReachableOrWary,
	"SumLines":     twoIfReachableOrWary,

	"GetVerdict":    twoIfReachable,
	"GetCommittee":  twoIfReachable,
	"ListHosts":     twoIfReachable,
	"ListHistory":   twoIfReachable,
	"ListStatement": twoIfReachable,
	"ListFigures":   twoIfReachable,
	"ListOrders":    twoIfReachable,

	"StreamFacts": twoIfReachable,
	"GetProgress": oneKeeper, // it only orders a validator's queue

	"PostClaim":   byItsCaller,
	"PostOpening": byItsCaller,
	"PostBallot":  byItsCaller,
	"GetBriefs":   byItsCaller,
	"PostNote":    byItsCaller, // by the seal

	"GetModule":       proven,
	"Export":          proven,
	"GetProof":        proven,
	"ProveLines":      proven,
	"ProveWeight":     proven,
	"ListWeights":     proven,
	"GetFeed":         proven,
	"GetHead":         proven,
	"GetPrefix":       proven,
	"Reshare":         proven,
	"Prepare":         proven,
	"ConfirmTakeover": proven,
	"OfferRelays":     proven,
	"Ask":             proven,
	"Follow":          proven,
	"Forward":         proven,
	"PassNotes":       proven,
	"StreamBulletins": proven,
	"ReadClocks":      proven,
	"FollowSigner":    proven,
	"SignClock":       proven,

	"GetStatus":      oneKeeper,
	"GetCertificate": oneKeeper,
	"Renew":          oneKeeper,
	"Vouch":          oneKeeper,
	"Introduce":      oneKeeper,
	"Generate":       oneKeeper,
	"Install":        oneKeeper,
}

// Wary returns a client whose look-ups of epochs, accounts and hosts two keepers must confirm. Use it for whatever is then signed, stored or paid.
// Other clients take one keeper's word for those if no other answers, and so can read settled epochs while only one is up.
func (c *Client) Wary() *Client {
	wary := *c
	wary.wary = true
	return &wary
}

// callOf returns the name of the call that a request is for.
func callOf(request proto.Message) string {
	return strings.TrimSuffix(string(request.ProtoReflect().Descriptor().Name()), "Request")
}

// callUnary is call for a request that is answered at once, and whose answer needs no further step.
func callUnary[Q, R proto.Message](ctx context.Context, c *Client, request Q, method func(envelope.Caller, context.Context, Q) (R, error)) (R, error) {
	return call(ctx, c, request, 0, func(ctx context.Context, e *endpoint) (R, error) { return method(e.unary(), ctx, dated(ctx, request)) })
}

// call returns an answer on the word of as many keepers as the table of words asks for.
func call[R proto.Message](ctx context.Context, c *Client, request proto.Message, waitMs int64,
	send func(context.Context, *endpoint) (R, error)) (R, error) {
	ask := func(ctx context.Context, keeper *Client) (R, error) {
		return callOne(ctx, keeper, request, waitMs, send)
	}
	name := callOf(request)
	if trustLevels[name] == byItsCaller || ctx.Value(confirming{}) != nil {
		return ask(ctx, c)
	}
	return confirmUnless(ctx, c, ask, need{isPost: strings.HasPrefix(name, "Post"), held: heldFor(waitMs)}, waiverOf[R](c, name))
}

// waiverOf returns when the table lets one keeper's word do for a call.
func waiverOf[R proto.Message](c *Client, call string) (w waiver[R]) {
	level := trustLevels[call]
	if level == proven || level == oneKeeper {
		w = anyAnswer[R]()
	}
	if level == oneKeeper || level == twoIfReachable || level == twoIfReachableOrWary && !c.wary {
		w.alone = ifReachable[R](c)
	}
	return w
}
