package examples_test

import (
	"crypto/ed25519"
	"fmt"
	"math"
	"net/http"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/keeper"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/vote"
)

// farAhead is an epoch, or a fact, that the test does not reach.
const farAhead = 1 << 20

// with returns a changed copy of a request. Its signature no longer fits, which a keeper checks last.
func with[M proto.Message](request M, change func(M)) M {
	changed := proto.CloneOf(request)
	change(changed)
	return changed
}

// refusals brings about each case on the page, as a cluster goes through its epochs.
type refusals struct {
	*page
	c *keepertest.Cluster
	// Only member has weight and a claim. The stranger has no account.
	member, stranger *keepertest.Host
}

func TestKeepersRefuseAsThePageSays(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{
		Keepers: 3, Hosts: 1, Newcomers: 1,
		Configure: func(_ uint64, config *keeper.Config) { config.KeepOpenings = 1 },
	})
	r := refusals{readPage(newWire(t, c)), c, c.Hosts[0], c.NewHost("stranger")}
	r.ofOrders()
	r.ofInstructions()
	r.ofKeeperCare()
	r.ofMalformedLookUps()
	claim := r.inWork()
	opening, ballot := r.afterSeal(claim)
	r.afterSettlement(claim, opening, ballot)
	r.ofAnyCall()
	r.checkAllSeen()
}

func (r refusals) order(o *pb.Order) *pb.PostOrderRequest {
	if o.GetId() == "" {
		o.Id = "refused"
	}
	return &pb.PostOrderRequest{Order: r.c.Operator.Order(o)}
}

func (r refusals) ofOrders() {
	transfer := func(t *pb.Transfer) *pb.PostOrderRequest { return r.order(&pb.Order{Transfers: []*pb.Transfer{t}}) }
	key := r.member.Public()
	get(r.c.Client.PostOrder(r.t.Context(), r.order(&pb.Order{Id: "used"})))
	r.expect("MALFORMED", r.order(&pb.Order{AtOnce: true}), transfer(&pb.Transfer{Host: make([]byte, 32), Credit: 1}))
	r.expect("LIMIT", transfer(&pb.Transfer{Host: key, Credit: math.MaxInt64}))
	r.expect("UNFUNDED", transfer(&pb.Transfer{Host: key, Debit: math.MaxInt64}))
	r.expect("CONFLICT", r.order(&pb.Order{Id: "used", HoldEpoch: new(uint64(farAhead))}),
		transfer(&pb.Transfer{Host: key, Name: "other"}), r.order(&pb.Order{ReplacesParams: key}))
	params := r.c.Epoch().GetParams()
	params.Puzzle = puzzle.ModuleKind([]byte("absent"))
	r.expect("NOT_FOUND", r.order(&pb.Order{Params: params}), &pb.GetModuleRequest{Puzzle: params.GetPuzzle()})
	r.expect("WRONG_KEY", &pb.PostOrderRequest{Order: &pb.Order{Id: "stranger's", Signer: r.stranger.Public()}})
	r.expect("TOO_EARLY", r.order(&pb.Order{Epoch: farAhead}))
	r.expect("BAD_SIGNATURE", &pb.PostOrderRequest{Order: r.stranger.Order(&pb.Order{Id: "forged"})})
}

func (r refusals) ofInstructions() {
	signed := func(h *keepertest.Host, epoch uint64, follows []byte) proto.Message {
		return &pb.PostInstructionRequest{Instruction: h.Instruction(&pb.Instruction{Epoch: epoch, Follows: follows, Withdrawal: new(uint64(1))})}
	}
	r.expect("MALFORMED", new(pb.PostInstructionRequest), new(pb.PostEnrolmentRequest))
	r.expect("UNFUNDED", signed(r.stranger, 1, nil))
	r.expect("OUTDATED", &pb.PostInstructionRequest{Instruction: r.member.Instruction(&pb.Instruction{Epoch: 1, Address: new("home")})})
	r.expect("TOO_LATE", signed(r.member, 0, nil))
	r.expect("CONFLICT", signed(r.member, 1, []byte("other")))
	r.expect("LIMIT", signed(r.member, 1, nil))
	r.expect("NOT_FOUND", &pb.PostEnrolmentRequest{Enrolment: r.stranger.Enrolment(&pb.Enrolment{Epoch: 1, Owner: r.member.Public()}, r.stranger.Key)})
}

func (r refusals) ofKeeperCare() {
	network := r.c.Operator.Network
	proposals := func(roster *pb.Roster) []proto.Message {
		signature := ed25519.Sign(r.c.Operator.Key, protocol.ProposalHash(network, roster))
		return []proto.Message{
			&pb.ReshareRequest{Roster: roster, Signature: signature},
			&pb.PrepareRequest{Handover: &pb.Handover{Roster: roster}, Signature: signature},
		}
	}
	r.expect("BAD_SIGNATURE",
		new(pb.VouchRequest), new(pb.ReshareRequest), new(pb.PrepareRequest), new(pb.RenewRequest))
	r.expect("MALFORMED", proposals(&pb.Roster{Generation: 2})...)
	r.expect("CONFLICT", proposals(&pb.Roster{Generation: farAhead, Keepers: r.c.Network.GetKeepers()})...)
	r.expect("CONFLICT", new(pb.ConfirmTakeoverRequest))
	noCertificate := protocol.RenewalHash(network, "")
	r.expect("MALFORMED", &pb.RenewRequest{Signature: ed25519.Sign(r.c.Operator.Key, noCertificate)})
}

func (r refusals) ofMalformedLookUps() {
	r.expect("OUTDATED", &pb.WatchRequest{Host: r.member.Public()})
	r.expect("MALFORMED", &pb.WatchRequest{Host: []byte("short"), Rules: protocol.HostRules},
		new(pb.GetAccountRequest), new(pb.GetAccountsRequest), new(pb.GetVerdictRequest), new(pb.GetHostRequest),
		&pb.GetCommitteeRequest{Host: r.member.Name, Round: 3}, new(pb.ListHistoryRequest),
		&pb.ListHostsRequest{PageToken: "?"}, &pb.ListHostsRequest{Claims: []uint32{0}, PageSize: 1},
		&pb.ListHistoryRequest{Host: r.member.Name, PageToken: "?"}, &pb.ListAccountsRequest{PageToken: "?"},
		new(pb.ListStatementRequest), &pb.ListStatementRequest{Host: r.member.Name, PageToken: "?"}, new(pb.ProveLinesRequest),
		new(pb.ProveWeightRequest),
		new(pb.GetProofRequest), new(pb.GetPrefixRequest), new(pb.GetFeedRequest), new(pb.ListFiguresRequest), &pb.ListOrdersRequest{PageToken: "?"})
	r.check(refusalCase{"results.csv", "MALFORMED"}, r.send(http.MethodGet, "/v1/epochs/one/results.csv", "", nil))
}

// inEpoch returns the requests that must name the open epoch.
func (r refusals) inEpoch(epoch uint64, claim *pb.Claim, opening *pb.Opening, ballot *pb.Ballot) []proto.Message {
	return []proto.Message{
		&pb.PostOpeningRequest{Opening: with(opening, func(o *pb.Opening) { o.Epoch = epoch })},
		&pb.PostBallotRequest{Ballot: with(ballot, func(b *pb.Ballot) { b.Epoch = epoch })},
		&pb.GetBriefsRequest{Epoch: epoch}, &pb.GetProgressRequest{Epoch: epoch},
		&pb.PostClaimRequest{Claim: with(claim, func(c *pb.Claim) { c.Epoch = epoch })},
		&pb.PostGoodbyeRequest{Goodbye: r.member.Goodbye(&pb.Goodbye{Epoch: epoch})},
	}
}

// ofForgedNotes sends them until the server begins to check.
func (r refusals) ofForgedNotes(claim *pb.Claim) {
	forged := &pb.PostNoteRequest{Claim: with(claim, func(c *pb.Claim) { c.Score++ })}
	r.c.Until("a forged note is refused", func() bool {
		_, err := r.c.Client.PostNote(r.t.Context(), forged)
		return pb.ReasonOf(err) == pb.Reason_REASON_BAD_SIGNATURE
	})
	r.seen[refusalCase{"PostNote", "BAD_SIGNATURE"}] = true
}

func (r refusals) inWork() *pb.Claim {
	e := r.c.Epoch()
	claim := r.member.Claim(e).GetClaim()
	changed := func(change func(*pb.Claim)) proto.Message { return &pb.PostClaimRequest{Claim: with(claim, change)} }
	get(r.c.Client.PostClaim(r.t.Context(), &pb.PostClaimRequest{Claim: claim}))
	r.expect("MALFORMED", changed(func(c *pb.Claim) { c.Root = nil }), new(pb.PostGoodbyeRequest), new(pb.PostNoteRequest))
	r.ofForgedNotes(claim)
	pause := func(h *keepertest.Host, until uint64) *pb.PostGoodbyeRequest {
		return &pb.PostGoodbyeRequest{Goodbye: h.Goodbye(&pb.Goodbye{Epoch: 1, PauseUntil: until})}
	}
	get(r.c.Client.PostGoodbye(r.t.Context(), pause(r.member, 1)))
	r.expect("LIMIT", pause(r.member, 2))
	r.expect("NOT_FOUND", pause(r.stranger, 1))
	r.expect("DRIFTED", changed(func(c *pb.Claim) { c.Challenge = nil }))
	r.expect("LIMIT", changed(func(c *pb.Claim) { c.Score-- }))
	r.expect("CONFLICT", changed(func(c *pb.Claim) { c.Root[0]++ }))
	r.expect("UNFUNDED", r.stranger.Claim(e))
	r.expect("NOT_FOUND", changed(func(c *pb.Claim) { c.Class = "gpu" }),
		&pb.PostGoodbyeRequest{Goodbye: r.member.Goodbye(&pb.Goodbye{Epoch: 1, Moves: true, To: "gpu"})})
	r.expect("WRONG_KEY", changed(func(c *pb.Claim) { c.Signer = r.stranger.Public() }),
		&pb.PostGoodbyeRequest{Goodbye: &pb.Goodbye{Epoch: 1, Host: r.member.Public(), Signer: r.stranger.Public()}})
	r.expect("BAD_SIGNATURE", changed(func(c *pb.Claim) { c.Score++ }),
		&pb.PostGoodbyeRequest{Goodbye: &pb.Goodbye{Epoch: 1, Host: r.member.Public()}})

	name, early := r.member.Name, &pb.Ballot{Epoch: 1, Round: 1, Votes: make([]byte, vote.Size), BriefsHash: make([]byte, 32)}
	r.expect("NOT_SEALED", &pb.GetEpochRequest{Epoch: farAhead}, &pb.GetVerdictRequest{Host: name},
		&pb.GetHostRequest{Host: name}, &pb.GetCommitteeRequest{Host: name}, new(pb.ListHostsRequest),
		r.member.Opening(e), new(pb.GetBriefsRequest),
		&pb.PostBallotRequest{Ballot: r.member.Signer.Ballot(early)})
	r.expect("TOO_EARLY", &pb.StreamFactsRequest{Cursor: farAhead}, &pb.ExportRequest{Epoch: 1}, new(pb.ExportRequest))
	r.expect("TOO_EARLY", &pb.ProveWeightRequest{Host: name}, new(pb.ListWeightsRequest), &pb.SumLinesRequest{FirstEpoch: 1, LastEpoch: 1})
	r.check(refusalCase{"results.csv", "TOO_EARLY"}, r.send(http.MethodGet, "/v1/epochs/1/results.csv", "", nil))
	return claim
}

func (r refusals) afterSeal(claim *pb.Claim) (*pb.Opening, *pb.Ballot) {
	e := r.c.RunTo(1, pb.Phase_PHASE_VALIDATION)
	get(r.c.Client.PostClaim(r.t.Context(), &pb.PostClaimRequest{Claim: claim}))
	r.expect("TOO_LATE", &pb.PostClaimRequest{Claim: r.member.Signer.Claim(with(claim, func(c *pb.Claim) { c.Score++ }))})
	nobody := r.stranger.Name
	r.expect("NOT_FOUND", r.stranger.Opening(e),
		&pb.GetAccountRequest{Host: nobody}, &pb.GetAccountsRequest{Hosts: []string{nobody}},
		&pb.GetVerdictRequest{Host: nobody}, &pb.GetHostRequest{Host: nobody}, &pb.GetCommitteeRequest{Host: nobody},
		&pb.ListHostsRequest{Claims: []uint32{farAhead}}, &pb.ListStatementRequest{Host: nobody},
		&pb.ProveLinesRequest{Epoch: 1, Host: r.stranger.Public(), Lines: []uint32{0}},
		&pb.GetFeedRequest{From: &pb.FeedPlace{Epoch: farAhead}}, &pb.ListFiguresRequest{Epochs: []uint64{farAhead}},
		&pb.GetProofRequest{Facts: []uint64{farAhead}}, &pb.GetPrefixRequest{Size: 1, TreeSize: farAhead})

	opening := r.member.Opening(e).GetOpening()
	changed := func(change func(*pb.Opening)) proto.Message {
		return &pb.PostOpeningRequest{Opening: with(opening, change)}
	}
	r.expect("MALFORMED", changed(func(o *pb.Opening) { o.Outputs = nil }))
	r.expect("DRIFTED", changed(func(o *pb.Opening) { o.SealId[0]++ }))
	r.expect("CONFLICT", changed(func(o *pb.Opening) { o.Score++ }))
	r.expect("BAD_SIGNATURE", changed(func(o *pb.Opening) { o.Signature[0]++ }))
	r.expect("WRONG_KEY", changed(func(o *pb.Opening) { o.Signer = r.stranger.Public() }))
	r.expect("BAD_PROOF", changed(func(o *pb.Opening) { o.Outputs[0]++ }))
	r.c.Open(e, r.member)
	ballot := r.member.Ballot(e).GetBallot()
	r.ofVotes(ballot)
	r.expect("TOO_EARLY", r.inEpoch(farAhead, claim, opening, ballot)...)
	return opening, ballot
}

func (r refusals) ofVotes(ballot *pb.Ballot) {
	const tooMany = protocol.MaxVotes + 1
	key, stranger := r.member.Public(), r.stranger.Public()
	changed := func(change func(*pb.Ballot)) proto.Message {
		return &pb.PostBallotRequest{Ballot: with(ballot, change)}
	}
	r.expect("MALFORMED", changed(func(b *pb.Ballot) { b.Round = 3 }), changed(func(b *pb.Ballot) { b.Votes = b.Votes[1:] }),
		&pb.GetBriefsRequest{Round: 3, Validator: key},
		&pb.GetBriefsRequest{Round: 1, Validator: key, Claims: []uint32{farAhead}})
	r.expect("WRONG_KEY", changed(func(b *pb.Ballot) { b.Signer = stranger }))
	r.expect("OUTDATED", changed(func(b *pb.Ballot) { b.Checks = []uint32{1} }))
	r.expect("LIMIT", changed(func(b *pb.Ballot) { b.Votes = make([]byte, tooMany*vote.Size) }),
		&pb.GetBriefsRequest{Claims: make([]uint32, tooMany)})
	r.expect("NOT_FOUND", changed(func(b *pb.Ballot) { b.Validator = stranger }),
		&pb.GetBriefsRequest{Round: 1, Validator: stranger})
	r.expect("DRIFTED", changed(func(b *pb.Ballot) { b.Seat.Weight++ }), changed(func(b *pb.Ballot) { b.SealId[0]++ }),
		changed(func(b *pb.Ballot) { b.BriefsHash[0]++ }))
	r.expect("BAD_SIGNATURE", changed(func(b *pb.Ballot) { b.Signature[0]++ }))
}

func (r refusals) afterSettlement(claim *pb.Claim, opening *pb.Opening, ballot *pb.Ballot) {
	r.c.RunTo(4, pb.Phase_PHASE_WORK)
	r.expect("TOO_LATE", r.inEpoch(1, claim, opening, ballot)...)
	r.expect("TOO_LATE", &pb.ListAccountsRequest{PageToken: fmt.Sprintf("%x-1-1", r.member.Public())})
	r.expect("MALFORMED", &pb.ListWeightsRequest{Index: 1}, &pb.SumLinesRequest{FirstEpoch: 1, LastEpoch: farAhead})
	r.expect("NOT_FOUND", &pb.ProveWeightRequest{Host: r.stranger.Name})
	export := &pb.ExportRequest{Epoch: 1}
	r.c.Until("the first openings are pruned", func() bool { return r.call(connectJSON, export).failure().Code != "" })
	r.expect("NOT_FOUND", export)
	r.expect("CONFLICT", &pb.ExportRequest{Epoch: 1, WithoutOpenings: true, Skip: farAhead},
		&pb.ExportRequest{Epoch: 1, WithoutOpenings: true, Skip: 2, SkippedDigest: []byte("another")})
}

func (r refusals) ofAnyCall() {
	lookUp := pathOf(new(pb.GetEpochRequest))
	post := func(path, body string) reply { return r.send(http.MethodPost, path, plainJSON, []byte(body)) }
	r.check(refusalCase{anyCall, "LIMIT"}, post(lookUp, "{}"+strings.Repeat(" ", 1<<13)))
	r.check(refusalCase{anyCall, "NOT_FOUND"}, post(lookUp+"?network=00", "{}"))
	for _, body := range []string{"", "{", `{"epok": 1}`} {
		answer := post(lookUp, body)
		if failure := answer.failure(); failure.Code != "invalid_argument" || failure.refusal() != nil {
			r.t.Errorf("the body %q got %s, want invalid_argument with no refusal", body, answer.body)
		}
	}
	r.ofAFullPool()
	r.c.Stop(2)
	r.c.Stop(3)
	r.c.Until("the last keeper has no quorum", func() bool { return !r.c.Status(1).GetReady() })
	r.check(refusalCase{anyCall, "UNAVAILABLE"}, post(lookUp, "{}"))
}

// ofAFullPool opens streams of facts until the keeper has no room for another.
func (r refusals) ofAFullPool() {
	path := pathOf(new(pb.StreamFactsRequest))
	for flags := byte(0); flags != endOfStream; {
		stream := r.open(http.MethodPost, path, connectJSON, frame([]byte("{}")))
		defer stream.Body.Close()
		var err error
		flags, _, err = readFrame(stream.Body)
		get(0, err)
	}
	// A full pool refuses a request before its form is looked at, so this gets the answer of a plain call.
	answer := r.send(http.MethodPost, path, plainJSON, frame([]byte("{}")))
	r.check(refusalCase{anyCall, "OVERLOADED"}, answer)
	if answer.header.Get("Retry-After") == "" || answer.failure().refusal().GetRetryAfterMs() <= 0 {
		r.t.Errorf("%s with the headers %v does not say how long to wait", answer.body, answer.header)
	}
}
