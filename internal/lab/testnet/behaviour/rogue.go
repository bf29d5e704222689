package behaviour

import (
	"context"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/internal/host"
	"kestrelgrid.example/assay/internal/lab/history"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle/load"
	"kestrelgrid.example/assay/vote"
)

// mischiefBacklog is more than two epochs' mischief. What does not fit is dropped.
const mischiefBacklog = 8

// rogue is an honest host's line that also sends votes which must not count.
//
// It holds back its votes on one claim in each epoch. The late and badly signed
// ballots carry one of those, since a repeated vote would be turned down in any case.
type rogue struct {
	Line
	player   Player
	mischief chan func(context.Context)

	mu    sync.Mutex
	epoch *pb.Epoch
	seat  *pb.Seat
	// held is the vote that it holds back, and heldIn the last epoch in which it held one.
	held   *backedVote
	heldIn uint64
	// briefs has the latest brief that it was given in each round under each claim index.
	briefs [protocol.SecondRound + 1]map[uint32]vote.Brief
	// last is the ballot that set off the latest mischief.
	last *pb.Ballot
}

// backedVote is a vote with the brief that it rests on.
type backedVote struct {
	vote.Vote
	brief vote.Brief
}

func newRogue(p Player) *rogue {
	r := &rogue{Line: p.Line, player: p, mischief: make(chan func(context.Context), mischiefBacklog)}
	for round := range r.briefs {
		r.briefs[round] = map[uint32]vote.Brief{}
	}
	return r
}

func (r *rogue) run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case do := <-r.mischief:
			do(ctx)
		}
	}
}

func (r *rogue) later(do func(context.Context)) {
	select {
	case r.mischief <- do:
	default:
	}
}

// withhold lets the host vote honestly on every claim but an epoch's first.
func (r *rogue) withhold(ctx context.Context, sealed *pb.Epoch, check host.Check) (*vote.Outputs, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if check.Listed != vote.All() {
		r.briefs[protocol.SecondRound][check.Claim] = check.Brief
		return nil, nil
	}
	r.briefs[protocol.FirstRound][check.Claim] = check.Brief
	if epoch := sealed.GetNumber(); r.heldIn == epoch || r.epoch.GetNumber() != epoch || check.Finding != nil {
		return nil, nil
	}
	held, err := r.validVote(ctx, sealed, check)
	if err != nil {
		return nil, err
	}
	r.held, r.heldIn = held, sealed.GetNumber()
	return nil, errAbstain
}

// validVote returns the honest vote of the host's first slot on a claim's first committee.
func (r *rogue) validVote(ctx context.Context, sealed *pb.Epoch, check host.Check) (*backedVote, error) {
	work, err := load.Puzzle(ctx, sealed.GetParams(), r.Module)
	if err != nil {
		return nil, err
	}
	var outputs vote.Outputs
	err = vote.CheckerOf(work, r.player.Signer.Network, sealed).Run(ctx, []vote.Check{{Host: check.Host, Score: check.Score, Samples: check.Samples, Into: &outputs}})
	if err != nil {
		return nil, err
	}
	rules := vote.NewRound(sealed, protocol.FirstRound)
	places := r.places(rules)
	i := slices.IndexFunc(places, func(p committee.Place) bool { return p.Claim == check.Claim })
	if i < 0 { // the seat has changed since the check was drawn
		return nil, errAbstain
	}
	var tagger vote.Tagger
	tagger.Add(rules, new(rules.Key(r.player.Signer.Public())), places[i], check.Listed, &outputs)
	return &backedVote{vote.Vote{Place: places[i], Tag: tagger.Tags()[0]}, check.Brief}, nil
}

func (r *rogue) places(rules *vote.Round) []committee.Place {
	return rules.Places(committee.Seat{Offset: r.seat.GetOffset(), Weight: r.seat.GetWeight()}, nil)
}

// Watch sends the vote that was held back once the record says that it is too late.
func (r *rogue) Watch(ctx context.Context, request *pb.WatchRequest) (*pb.WatchResponse, error) {
	response, err := r.Line.Watch(ctx, request)
	r.mu.Lock()
	defer r.mu.Unlock()
	now := response.GetEpoch()
	if standing := response.GetStanding(); standing != nil {
		r.seat = standing.GetSeat()
	}
	if now.GetRevision() <= r.epoch.GetRevision() {
		return response, err
	}
	if r.held != nil && (now.GetNumber() > r.epoch.GetNumber() || now.GetPhase() > pb.Phase_PHASE_VALIDATION) {
		// With another tag, it cannot be taken for a retry of a timely ballot.
		r.held.Tag[0] ^= 1
		late := r.player.Signer.Ballot(r.ballot(protocol.FirstRound, *r.held))
		r.held = nil
		r.later(func(ctx context.Context) { r.post(ctx, late, history.Flaw_FLAW_LATE) })
	}
	r.epoch = now
	return response, err
}

// PostBallot follows the first ballot that counts in each round with wrong ones.
func (r *rogue) PostBallot(ctx context.Context, request *pb.PostBallotRequest) (*pb.PostBallotResponse, error) {
	response, err := r.Line.PostBallot(ctx, request)
	b, i := request.GetBallot(), slices.Index(response.GetReceipt().GetFates(), pb.Fate_FATE_COUNTED)
	r.mu.Lock()
	defer r.mu.Unlock()
	done := r.last.GetEpoch() == b.GetEpoch() && r.last.GetRound() >= b.GetRound()
	if i < 0 || done || b.GetEpoch() != r.epoch.GetNumber() || !r.player.Group.Active(b.GetEpoch()) {
		return response, err
	}
	b = proto.CloneOf(b)
	counted := vote.NewRound(r.epoch, b.GetRound()).At(b.GetVotes(), i)
	stray := r.strays(b, backedVote{counted, r.briefs[b.GetRound()][counted.Claim]})
	forged := r.forgeries(b)
	r.last = b
	r.later(func(ctx context.Context) {
		for _, ballot := range stray {
			r.post(ctx, ballot, history.Flaw_FLAW_STRAY)
		}
		for _, ballot := range forged {
			r.post(ctx, ballot, history.Flaw_FLAW_FORGED)
		}
	})
	return response, err
}

// strays returns a counted ballot again, its vote repeated and contradicted, a
// vote for a slot that is not the host's, and the last round's ballot.
func (r *rogue) strays(counted *pb.Ballot, v backedVote) []*pb.Ballot {
	sign := func(votes ...backedVote) *pb.Ballot {
		return r.player.Signer.Ballot(r.ballot(counted.GetRound(), votes...))
	}
	other := v
	other.Tag[0] ^= 1
	ballots := []*pb.Ballot{counted, sign(v), sign(v, v), sign(other)}
	// With the right brief, nothing but the committee stands in this vote's way.
	rules := vote.NewRound(r.epoch, counted.GetRound())
	own := r.places(rules)
	for other.Slot = 0; int(other.Slot) < rules.Size(); other.Slot++ {
		if !slices.Contains(own, other.Place) {
			ballots = append(ballots, sign(other))
			break
		}
	}
	if r.last != nil {
		ballots = append(ballots, r.last)
	}
	return ballots
}

// forgeries returns ballots signed for other votes, another round, another epoch and another network.
func (r *rogue) forgeries(counted *pb.Ballot) []*pb.Ballot {
	if r.held == nil {
		return nil
	}
	signer := r.player.Signer
	elsewhere := protocol.Signer{Network: counted.GetSealId(), Key: signer.Key}
	var ballots []*pb.Ballot
	for _, sign := range []func(*pb.Ballot) []byte{
		func(*pb.Ballot) []byte { return counted.GetSignature() },
		func(b *pb.Ballot) []byte { b.Round++; return signer.Ballot(b).GetSignature() },
		func(b *pb.Ballot) []byte { b.Epoch--; return signer.Ballot(b).GetSignature() },
		func(b *pb.Ballot) []byte { return elsewhere.Ballot(b).GetSignature() },
	} {
		b := r.ballot(protocol.FirstRound, *r.held)
		b.Signature = sign(proto.CloneOf(b))
		ballots = append(ballots, b)
	}
	return ballots
}

// ballot returns an unsigned ballot of votes on one claim, for the epoch last seen.
func (r *rogue) ballot(round uint32, votes ...backedVote) *pb.Ballot {
	b := &pb.Ballot{
		Epoch: r.epoch.GetNumber(), Round: round, SealId: r.epoch.GetSeal().GetId(),
		Validator: r.player.Signer.Public(), Seat: r.seat,
	}
	rules := vote.NewRound(r.epoch, round)
	for _, v := range votes {
		b.Votes = rules.Append(b.Votes, v.Vote)
	}
	b.BriefsHash = rules.BriefsHash(b.GetVotes(), func(uint32) vote.Brief { return votes[0].brief })
	return b
}

func (r *rogue) post(ctx context.Context, b *pb.Ballot, flaw history.Flaw) {
	_, _ = r.PostFlawed(ctx, b, flaw) // the line records the answer, and the checkers judge it
}
