package client

import (
	"strings"

	"google.golang.org/protobuf/proto"
)

// word says whose word a call takes for its answer.
type word int

const (
	// Two keepers must give the same answer. That also holds for a call that the table lacks.
	twoKeepers word = iota
	// The call's own method has several keepers confirm the whole of which it is a part: an order, or a list in pages.
	severalKeepers
	// It is two keepers' word for a [Client.Wary] client, which is what signs or stores anything. Any other only shows it, and takes one's.
	twoKeepersIfWary
	// Two keepers must give the same answer, unless only one can be reached.
	twoIfReachable
	// The same, but a [Client.Wary] client insists on two.
	twoIfReachableOrWary
	// One keeper's word is enough, since nothing of the answer is signed, stored or paid.
	oneKeeper
	// A host acts on one keeper's word at once, and has others check it in time to mend the harm.
	checkedLater
	// The answer is checked by a signature or a hash.
	proven
	// The answer is about the very server that was asked, and counts only for that one.
	itsOwn
)

// words says whose word each call of the schema takes. docs/security.md has the same table for readers.
var words = map[string]word{
	"GetSettings":     twoKeepers,
	"PostGoodbye":     twoKeepers,
	"PostInstruction": twoKeepers,
	"PostEnrolment":   twoKeepers,

	"PostOrder":    severalKeepers,
	"ListAccounts": severalKeepers,

	"Watch": twoKeepersIfWary, // a host checks it later

	"GetEpoch":    twoIfReachableOrWary,
	"GetAccount":  twoIfReachableOrWary,
	"GetAccounts": twoIfReachableOrWary,
	"GetHost":     twoIfReachableOrWary,

	"GetVerdict":    twoIfReachable,
	"GetCommittee":  twoIfReachable,
	"ListHosts":     twoIfReachable,
	"ListHistory":   twoIfReachable,
	"ListStatement": twoIfReachable,
	"ListFigures":   twoIfReachable,
	"ListOrders":    twoIfReachable,

	"StreamFacts": oneKeeper,
	"GetProgress": oneKeeper, // it only orders a validator's queue

	"PostClaim":   checkedLater,
	"PostOpening": checkedLater,
	"PostBallot":  checkedLater,
	"GetBriefs":   checkedLater,
	"PostNote":    checkedLater, // by the seal

	"GetModule":       proven,
	"Export":          proven,
	"GetProof":        proven,
	"ProveLines":      proven,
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

	"GetStatus":      itsOwn,
	"GetCertificate": itsOwn,
	"Renew":          itsOwn,
	"Vouch":          itsOwn,
	"Introduce":      itsOwn,
	"Generate":       itsOwn,
	"Install":        itsOwn,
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

// needsSecondKeeper reports whether a call must be confirmed before it returns.
func (c *Client) needsSecondKeeper(request proto.Message) bool {
	taken := words[callOf(request)]
	return taken == twoKeepers || c.wary && (taken == twoKeepersIfWary || taken == twoIfReachableOrWary)
}

// isSeconded reports whether a call that needs no second keeper still goes to one.
func isSeconded(request proto.Message) bool {
	taken := words[callOf(request)]
	return taken == twoIfReachable || taken == twoIfReachableOrWary
}

// callerConfirms reports whether even a refusal is left to the caller to confirm: to a host, or to [Client.PostOrder].
func callerConfirms(request proto.Message) bool {
	return words[callOf(request)] == checkedLater || callOf(request) == "PostOrder"
}
