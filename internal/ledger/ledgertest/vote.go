package ledgertest

import (
	"bytes"
	"context"
	"slices"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

// sealed is what follows from the open epoch's seal.
type sealed struct {
	id     []byte
	rounds [2]*vote.Round
	// right holds the right outputs of the claims that have been checked.
	right map[uint32]*vote.Outputs
}

func (n *Net) fromSeal() *sealed {
	e := n.Open().Summary()
	if n.sealed == nil || !bytes.Equal(n.sealed.id, e.GetSeal().GetId()) {
		n.sealed = &sealed{
			id: e.GetSeal().GetId(), right: map[uint32]*vote.Outputs{},
			rounds: [2]*vote.Round{vote.NewRound(e, protocol.FirstRound), vote.NewRound(e, protocol.SecondRound)},
		}
	}
	return n.sealed
}

// Round returns a round of the open epoch, which must have its seed, or nil if it has no such round.
func (n *Net) Round(number uint32) *vote.Round { return n.fromSeal().rounds[number-1] }

// Voter gives the outputs from which a validator makes its tags on a claim. With nil
// it votes the zero tag. It abstains unless votes is set.
type Voter func(vote.Brief) (outputs *vote.Outputs, votes bool)

// Right returns the right outputs of all of a sealed claim's samples.
func (n *Net) Right(claim uint32) *vote.Outputs {
	s := n.fromSeal()
	if s.right[claim] == nil {
		b := n.Open().Brief(claim, protocol.FirstRound)
		s.right[claim] = new(vote.Outputs)
		e := n.Open().Summary()
		class := protocol.PartWith(e.GetSeal(), claim).Class
		checker := vote.CheckerOf(n.puzzle(class), n.Operator.Network, protocol.InClass(e, class))
		n.must(checker.Run(context.Background(), []vote.Check{{Host: b.Host, Score: b.Score, Samples: vote.All(), Into: s.right[claim]}}))
	}
	return s.right[claim]
}

// Honest is the voter that computes its samples, and votes the zero tag on a claim that it finds false.
func (n *Net) Honest(b vote.Brief) (*vote.Outputs, bool) {
	right := n.Right(b.Claim)
	if f := n.Open().Finding(b.Claim); f != nil && !bytes.Equal(right.At(int(f.GetSample())), f.GetOpenedOutput()) {
		return nil, true
	}
	return right, true
}

// Colluding is the voter to which claimants have handed what they opened. It abstains on unopened claims.
func (n *Net) Colluding(b vote.Brief) (*vote.Outputs, bool) {
	_, opened := n.Open().Opened(b.Claim)
	return opened, n.Open().Standing(b.Host[:]).GetOpened()
}

// Guessing is the voter that checks nothing.
func Guessing(vote.Brief) (*vote.Outputs, bool) { return &vote.Outputs{1}, true }

// Places returns the slots that the host holds in a round.
func (h *Host) Places(number uint32) []committee.Place {
	round, seat := h.net.Round(number), h.net.Open().Standing(h.Public()).GetSeat()
	if round == nil {
		return nil
	}
	return round.Places(committee.Seat{Offset: seat.GetOffset(), Weight: seat.GetWeight()}, nil)
}

// Votes returns a voter's votes on those of the host's slots for which a keeper would give it briefs.
func (h *Host) Votes(number uint32, voter Voter) (votes []vote.Vote) {
	places := h.Places(number)
	if len(places) == 0 {
		return nil
	}
	request := &pb.GetBriefsRequest{Round: number, Validator: h.Public()}
	for _, p := range places {
		request.Claims = append(request.Claims, p.Claim)
	}
	request.Claims = slices.Compact(request.GetClaims())
	answer, err := h.net.Open().Briefs(request)
	h.net.must(err)
	briefs, err := vote.ParseBriefs(answer.GetBriefs(), number)
	h.net.must(err)
	round := h.net.Round(number)
	for _, b := range briefs {
		outputs, ok := voter(b)
		for ; len(places) > 0 && places[0].Claim <= b.Claim; places = places[1:] {
			if p := places[0]; ok && p.Claim == b.Claim && !round.Checks(p.Slot, b.Listed).Empty() {
				votes = append(votes, h.VoteOn(number, p, outputs))
			}
		}
	}
	return votes
}

// VoteOn returns the host's vote on a slot, which it need not hold, from some outputs. With nil it has the zero tag.
func (h *Host) VoteOn(number uint32, p committee.Place, outputs *vote.Outputs) vote.Vote {
	if outputs == nil {
		return vote.Vote{Place: p}
	}
	round := h.net.Round(number)
	key := round.Key(h.Public())
	var tagger vote.Tagger
	tagger.Add(round, &key, p, h.net.briefOf(p.Claim, number).Listed, outputs)
	return vote.Vote{Place: p, Tag: tagger.Tags()[0]}
}

// briefOf returns an empty brief for a claim that does not exist.
func (n *Net) briefOf(claim, round uint32) vote.Brief {
	if claim >= protocol.SealedClaims(n.Open().Summary().GetSeal()) {
		return vote.Brief{Claim: claim}
	}
	return n.Open().Brief(claim, round)
}

// BallotOf returns the host's unsigned ballot with some votes, in the order given.
func (h *Host) BallotOf(number uint32, votes ...vote.Vote) *pb.Ballot {
	e, round := h.net.Open(), h.net.Round(number)
	b := &pb.Ballot{Epoch: e.Number(), Round: number, SealId: e.Summary().GetSeal().GetId(), Seat: e.Standing(h.Public()).GetSeat()}
	for _, v := range votes {
		b.Votes = round.Append(b.GetVotes(), v)
	}
	b.BriefsHash = round.BriefsHash(b.GetVotes(), func(claim uint32) vote.Brief { return h.net.briefOf(claim, number) })
	return b
}

// Draft returns an unsigned ballot on the host's slots that are open for its vote. It may be empty.
func (h *Host) Draft(round uint32, voter Voter) *pb.Ballot {
	return h.BallotOf(round, h.Votes(round, voter)...)
}

// Vote has each host vote on all its open slots, in as few ballots as it can, until the epoch settles.
func (n *Net) Vote(hosts []*Host, round uint32, voter Voter) {
	n.tb.Helper()
	for _, h := range hosts {
		if n.Open().Phase() < pb.Phase_PHASE_VALIDATION {
			return
		}
		for votes := range slices.Chunk(h.Votes(round, voter), protocol.MaxVotes) {
			n.must(h.Cast(h.BallotOf(round, votes...)).Err)
		}
	}
}

// Ruling returns a keeper's ruling on some samples of an opened claim.
func (n *Net) Ruling(claim uint32, keeper uint64, samples vote.Samples) *pb.Command {
	_, opened := n.Open().Opened(claim)
	ruling := vote.Rule(&pb.Ruling{Epoch: n.Open().Number(), Claim: claim, Keeper: keeper}, samples, n.Right(claim), opened)
	if n.OnRuling != nil {
		n.OnRuling(ruling)
	}
	return &pb.Command{Kind: &pb.Command_Ruling{Ruling: ruling}}
}

// Rule has the keepers run every sample that is not covered, and settle every dispute.
// As real ones do, they run the bonded samples first.
func (n *Net) Rule() {
	if e := n.Open().Summary(); vote.Bonded(e) == vote.Spot() || len(e.GetClasses()) > 0 {
		n.RuleOn(vote.Spot())
	}
	n.RuleOn(vote.All())
}

// RuleOn is Rule for some of the samples of each claim, such as vote.Spot.
func (n *Net) RuleOn(samples vote.Samples) {
	n.tb.Helper()
	for ruled := true; ruled; {
		ruled = false
		for place := range n.Open().Roster().GetKeepers() {
			if rulings := n.rulingsOf(place, samples); len(rulings) > 0 {
				n.Log(rulings...)
				ruled = true
			}
		}
	}
}

// rulingsOf returns what the keeper at a place in the roster has to say on disputes, and on some samples of its stripes.
func (n *Net) rulingsOf(place int, samples vote.Samples) (rulings []*pb.Command) {
	e := n.Open()
	keepers := e.Roster().GetKeepers()
	for claim := range protocol.SealedClaims(e.Summary().GetSeal()) {
		cover := e.Cover(claim, keepers[place].GetId())
		wanted := cover.Awaited
		if cover.Disputed.Empty() {
			wanted = cover.Uncovered.Within(samples).Within(vote.Stripe(claim, place, len(keepers)))
		}
		if !wanted.Empty() {
			rulings = append(rulings, n.Ruling(claim, keepers[place].GetId(), wanted))
		}
	}
	return rulings
}

// Call has two keepers put claims before their second committees, a moment after the last entry.
func (n *Net) Call(claims ...uint32) (result ledger.Result) {
	n.Now++
	keepers := n.Open().Roster().GetKeepers()
	for _, keeper := range keepers[:min(len(keepers), 2)] {
		if own := n.CallAs(keeper.GetId(), claims...); !result.Changes {
			result = own
		}
	}
	return result
}

// CallAs logs one keeper's call.
func (n *Net) CallAs(keeper uint64, claims ...uint32) ledger.Result {
	call := &pb.Call{Epoch: n.Open().Number(), Keeper: keeper, Claims: claims}
	return n.Log(&pb.Command{Kind: &pb.Command_Call{Call: call}})[0]
}
