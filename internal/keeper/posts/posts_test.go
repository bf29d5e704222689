package posts

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/court"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/serve"
	"kestrelgrid.example/assay/internal/serve/admit"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/wasm/wasmtest"
)

// instantCore applies each command as it is submitted.
type instantCore struct {
	*ledgertest.Net
	submitted atomic.Int64
	refused   int
}

func (*instantCore) InBucket(uint64) bool { return false }

func (*instantCore) LoggedBallot(uint64, [32]byte) (court.LoggedBallot, error) { return nil, nil }

func (*instantCore) Queued() func() { return func() {} }

func (c *instantCore) Refused() { c.refused++ }

func (c *instantCore) SubmitInSteps(command ledger.Verified, _ func(), done func(ledger.Result)) {
	c.submitted.Add(1)
	done(c.Log(command.Command())[0])
}

func TestACopyIsNotLoggedIfItsPostWasAppliedWhileItWasVerified(t *testing.T) {
	core := &instantCore{Net: ledgertest.New(t, ledgertest.Config{Weights: []uint64{1}})}
	s, h, before := New(Config{Network: core.Network, Core: core}), core.Hosts[0], core.View()
	command := h.ClaimCommand(h.Work(256, 256))
	verified, err := s.Core.View().Verifier().Verify(command)
	if err != nil {
		t.Fatal(err)
	}
	first, second := s.newPost(before, command), s.newPost(before, command)
	s.preview(first, before)
	s.preview(second, before)
	s.submit(first, verified, before, nil, func() {})
	s.submit(second, verified, before, nil, func() {})
	if core.submitted.Load() != 1 || !first.result.Changes || second.result.Changes {
		t.Errorf("%d were submitted, with the results %+v and %+v", core.submitted.Load(), first.result, second.result)
	}
}

// heldCore applies nothing, so all that is submitted stays under way.
type heldCore struct{ instantCore }

func (c *heldCore) SubmitInSteps(ledger.Verified, func(), func(ledger.Result)) { c.submitted.Add(1) }

func TestAKeyMayHaveManySmallOrdersUnderWayButFewCopiesOrLargeOnes(t *testing.T) {
	const posted = smallOrdersPerKey + 1
	for name, c := range map[string]struct{ ids, rows, want int }{
		"distinct small orders": {ids: posted, rows: 1, want: smallOrdersPerKey},
		"copies of one":         {ids: 1, rows: 1, want: postsPerKey},
		"distinct large orders": {ids: posted, rows: smallOrderBytes / len(protocol.Key{}), want: postsPerKey},
	} {
		core := &heldCore{instantCore{Net: ledgertest.New(t, ledgertest.Config{Weights: []uint64{1}})}}
		s, view := New(Config{Network: core.Network, Core: core}), core.View()
		rows := slices.Repeat([]*pb.Transfer{{Host: core.Hosts[0].Public(), Credit: 1}}, c.rows)
		refused := 0
		for i := range posted {
			order := core.Operator.Order(&pb.Order{Id: fmt.Sprint("credit-", i%c.ids), Epoch: 1, SeenIndex: view.Index(), Transfers: rows})
			p := s.newPost(view, &pb.Command{Kind: &pb.Command_Order{Order: order}})
			s.preview(p, view)
			s.submit(p, ledger.Verified{}, view, nil, func() {})
			if pb.ReasonOf(p.result.Err) == pb.Reason_REASON_OVERLOADED {
				refused++
			}
		}
		if submitted := int(core.submitted.Load()); submitted != c.want || refused != posted-c.want {
			t.Errorf("of %d %s, %d are under way and %d were refused", posted, name, submitted, refused)
		}
	}
}

func TestAPostIsQueuedByItsKindAndByWhoSignsIt(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{1, 0}})
	s, known, newcomer := New(Config{Network: n.Network}), n.Hosts[0], n.Hosts[1]
	owner := n.NewOwner("acme", 1)
	for name, c := range map[string]struct {
		command *pb.Command
		want    admit.Class
	}{
		"a known host's claim":                {known.ClaimCommand(known.Work(256, 0)), admit.Known},
		"its ballot":                          {known.BallotCommand(new(pb.Ballot)), admit.Ballot},
		"a newcomer's claim":                  {newcomer.ClaimCommand(newcomer.Work(256, 0)), admit.Newcomer},
		"its ballot, in vain":                 {newcomer.BallotCommand(new(pb.Ballot)), admit.Newcomer},
		"an order":                            {&pb.Command{Kind: &pb.Command_Order{Order: new(pb.Order)}}, admit.Known},
		"an owner's order about a known host": {owner.Command(owner.Adoption(known, 0)), admit.Known},
		"one about a newcomer":                {owner.Command(owner.Adoption(newcomer, 0)), admit.Newcomer},
	} {
		if _, class := s.Classify(n.View(), c.command); class != c.want {
			t.Errorf("%s has class %d, not %d", name, class, c.want)
		}
	}
}

func TestOnlyAKnownHostsPostIsRefusedForWaitingTooLong(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{1, 0}})
	core := &instantCore{Net: n}
	s, all := New(Config{Network: n.Network, Core: core}), &group{done: make(chan struct{})}
	all.left.Store(int64(len(n.Hosts)))
	var tickets []*admit.Ticket[*post]
	for _, h := range n.Hosts {
		p := s.newPost(n.View(), h.ClaimCommand(h.Work(256, 0)))
		p.group = all
		tickets = append(tickets, s.queue.Push(p, 1, p.class, admit.Source{}))
	}
	// The second time, the known host's post is no longer in the queue, as if a worker had taken it.
	for range 2 {
		s.refuseUntaken(tickets)
		known, newcomer := tickets[0].Item.result.Err, tickets[1].Item.result.Err
		if pb.ReasonOf(known) != pb.Reason_REASON_OVERLOADED || newcomer != nil || s.Waiting() != 1 || all.left.Load() != 1 || core.refused != 1 {
			t.Errorf("the posts got %v and %v, and %d are unfinished", known, newcomer, all.left.Load())
		}
	}
}

func TestHeartbeatsWaitForAPostUntilItIsSubmittedOrTurnedAway(t *testing.T) {
	core := &instantCore{Net: ledgertest.New(t, ledgertest.Config{Weights: []uint64{1}})}
	s, h := New(Config{Network: core.Network, Core: core, Submitted: func() {}}), core.Hosts[0]
	var submittedOnLeaving []int
	for _, command := range []*pb.Command{new(pb.Command), h.ClaimCommand(h.Work(256, 256))} {
		p := s.newPost(core.View(), command)
		p.group = &group{done: make(chan struct{})}
		p.left = func() { submittedOnLeaving = append(submittedOnLeaving, int(core.submitted.Load())) }
		s.take([]*admit.Ticket[*post]{{Item: p}})
	}
	if !slices.Equal(submittedOnLeaving, []int{0, 1}) {
		t.Errorf("junk and a claim left the queue with %v submitted", submittedOnLeaving)
	}
}

func TestOfRepeatsOnlyALoggedBallotNeedsNoQuorumRead(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{1}})
	h := n.Hosts[0]
	h.Claim(256, 256)
	claim := &post{command: h.ClaimCommand(h.Work(256, 256))}
	new(Intake).preview(claim, n.View())
	n.Seal()
	h.Open()
	cast := h.BallotOf(protocol.FirstRound, h.Votes(protocol.FirstRound, n.Honest)[0])
	first := h.Cast(cast).Receipt
	ballot := &post{command: &pb.Command{Kind: &pb.Command_Ballot{Ballot: cast}}}
	new(Intake).preview(ballot, n.View())
	if !claim.stale || ballot.stale || first == nil || !proto.Equal(ballot.result.Receipt, first) {
		t.Errorf("the claim's repeat is %+v, and the ballot's %+v", claim, ballot)
	}
}

func TestACopyOfASealedClaimIsNotTooLateUnderRules5(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{1}, Rules: protocol.Version5})
	s, h := New(Config{Network: n.Network, Core: &instantCore{Net: n}}), n.Hosts[0]
	raise, sealed := h.ClaimCommand(h.Work(257, 257)), h.ClaimCommand(h.Work(256, 256))
	n.Post(sealed)
	n.Seal()
	for command, want := range map[*pb.Command]pb.Reason{sealed: pb.Reason_REASON_UNSPECIFIED, raise: pb.Reason_REASON_TOO_LATE} {
		if err := s.answer(t.Context(), &post{command: command, result: n.Post(command)}).Err; pb.ReasonOf(err) != want {
			t.Errorf("a score of %d gives %v", command.GetClaim().GetScore(), err)
		}
	}
}

// A credit that is logged first would have the rules carry such an order out.
func TestAnOrderThatIsLoggedToBeRefusedHasItsModuleChecked(t *testing.T) {
	core := &instantCore{Net: ledgertest.New(t, ledgertest.Config{Weights: []uint64{1}})}
	s, module, params := New(Config{Network: core.Network, Core: core, Submitted: func() {}}), wasmtest.ImportsFiles(), protocol.DefaultParams()
	params.Puzzle = puzzle.ModuleKind(module)
	order := core.Operator.Order(&pb.Order{
		Id: "short", Epoch: 1, SeenIndex: core.View().Index(), Params: params, Module: module,
		Transfers: []*pb.Transfer{{Host: core.Hosts[0].Public(), Debit: 1 << 60}},
	})
	go s.queue.Work(t.Context(), verifyBatch, s.take)
	p := s.newPost(core.View(), &pb.Command{Kind: &pb.Command_Order{Order: order}})
	p.group = &group{done: make(chan struct{})}
	p.group.left.Store(1)
	s.queue.Push(p, 1, p.class, serve.SourceOf(t.Context()))
	<-p.group.done
	if core.submitted.Load() > 0 || pb.ReasonOf(p.result.Err) != pb.Reason_REASON_MALFORMED {
		t.Errorf("%d were submitted, with the result %v", core.submitted.Load(), p.result.Err)
	}
}

func TestOnlyAHostsKeyInForceRepeatsItsSealedClaim(t *testing.T) {
	ledgertest.EachRules(t, protocol.Version5, func(t *testing.T, rules uint32) {
		core := &instantCore{Net: ledgertest.New(t, ledgertest.Config{Weights: []uint64{1}, Rules: rules})}
		s, h := New(Config{Network: core.Network, Core: core}), core.Hosts[0]
		own := h.ClaimCommand(h.Work(256, 256))
		core.Log(own)
		core.Seal()
		others := proto.CloneOf(own)
		others.GetClaim().Signer = core.NewHost("another").Public()
		for command, want := range map[*pb.Command]pb.Reason{own: pb.Reason_REASON_UNSPECIFIED, others: pb.Reason_REASON_WRONG_KEY} {
			p := &post{command: command}
			s.preview(p, core.View())
			if got := s.answer(t.Context(), p); pb.ReasonOf(got.Err) != want {
				t.Errorf("got %+v, want %v", got, want)
			}
		}
	})
}
