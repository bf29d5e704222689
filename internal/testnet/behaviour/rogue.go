package behaviour

import (
	"context"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/internal/host"
	"kestrelgrid.example/assay/internal/testnet/history"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// mischiefBacklog is more than two epochs' mischief. What does not fit is dropped.
const mischiefBacklog = 8

// rogue is an honest host's line that also sends votes which must not count.
//
// It holds back one vote in each epoch. The late and badly signed ballots
// carry that one, since a repeated vote would be turned down in any case.
type rogue struct {
	Line
	player   Player
	mischief chan func(context.Context)

	mu    sync.Mutex
	epoch *pb.Epoch
	seat  *pb.Seat
	held  *protocol.Vote
	// briefs has the hash of the latest brief that it checked under each claim index.
	briefs map[uint32]protocol.BriefHash
	// last is the ballot that set off the latest mischief.
	last *pb.Ballot
}

func newRogue(p Player) *rogue {
	return &rogue{
		Line: p.Line, player: p, briefs: map[uint32]protocol.BriefHash{},
		mischief: make(chan func(context.Context), mischiefBacklog),
	}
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

// withholding votes honestly on every claim but the first.
func (r *rogue) withholding(epoch uint64) voteFunc {
	chosen := false
	return func(_ context.Context, brief *protocol.Brief, check func() (uint64, error)) (uint64, error) {
		choice, err := check()
		r.mu.Lock()
		defer r.mu.Unlock()
		r.briefs[brief.Claim()] = brief.Hash()
		if err != nil || chosen || r.epoch.GetNumber() != epoch {
			return choice, err
		}
		chosen, r.held = true, new(brief.Vote(choice))
		return 0, host.ErrAbstain
	}
}

// Watch sends the vote that was held back once the record says that it is too late.
func (r *rogue) Watch(ctx context.Context, request *pb.WatchRequest) (*pb.WatchResponse, error) {
	response, err := r.Line.Watch(ctx, request)
	r.mu.Lock()
	defer r.mu.Unlock()
	now := response.GetEpoch()
	if now.GetRevision() <= r.epoch.GetRevision() {
		return response, err
	}
	if r.held != nil && (now.GetNumber() > r.epoch.GetNumber() || now.GetPhase() > pb.Phase_PHASE_VALIDATION) {
		// Listed twice, so that it cannot be taken for a retry of a timely ballot.
		late := r.player.Signer.Ballot(r.ballot(protocol.FirstRound, *r.held, *r.held))
		r.held = nil
		r.later(func(ctx context.Context) { r.post(ctx, late, history.Flaw_FLAW_LATE) })
	}
	r.epoch, r.seat = now, response.GetStanding().GetSeat()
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
	claim := b.GetClaims()[i]
	stray := r.strays(b, protocol.Vote{Claim: claim, Choice: b.GetChoices()[i], Brief: r.briefs[uint32(claim)]})
	forged, epoch := r.forgeries(b), r.epoch
	r.last = b
	r.later(func(ctx context.Context) {
		for _, ballot := range stray {
			r.post(ctx, ballot, history.Flaw_FLAW_STRAY)
		}
		for _, ballot := range forged {
			r.post(ctx, ballot, history.Flaw_FLAW_FORGED)
		}
		r.intrude(ctx, epoch, b)
	})
	return response, err
}

// strays returns a counted ballot again, its vote repeated and contradicted, and the last round's ballot.
func (r *rogue) strays(counted *pb.Ballot, v protocol.Vote) []*pb.Ballot {
	opposite := protocol.Vote{Claim: v.Claim, Choice: protocol.ChoiceValid, Brief: v.Brief}
	if v.Choice == protocol.ChoiceValid {
		opposite.Choice = protocol.Accuse(0)
	}
	ballots := []*pb.Ballot{
		counted,
		r.player.Signer.Ballot(r.ballot(counted.GetRound(), v, v)),
		r.player.Signer.Ballot(r.ballot(counted.GetRound(), opposite)),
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

// intrude votes on a claim whose committee the host is not in.
func (r *rogue) intrude(ctx context.Context, epoch *pb.Epoch, counted *pb.Ballot) {
	seat := committee.Seat{Offset: counted.GetSeat().GetOffset(), Weight: counted.GetSeat().GetWeight()}
	var claim uint32
	for _, duty := range protocol.NewDraw(epoch.GetSeal(), epoch.GetParams(), counted.GetRound()).Duties(seat) {
		if duty.Claim == claim {
			claim++
		}
	}
	b := proto.CloneOf(counted)
	protocol.SetVotes(b, protocol.Vote{Claim: uint64(claim)})
	// With the right brief, nothing but the committee stands in the vote's way.
	briefs, _ := r.GetBriefs(ctx, &pb.GetBriefsRequest{
		Epoch: b.GetEpoch(), Round: b.GetRound(), Validator: b.GetValidator(), Claims: []uint32{claim}, WaitMs: 1000,
	})
	if len(briefs.GetBriefs()) == protocol.BriefSize {
		protocol.SetVotes(b, (*protocol.Brief)(briefs.GetBriefs()).Vote(protocol.ChoiceValid))
	}
	r.post(ctx, r.player.Signer.Ballot(b), history.Flaw_FLAW_STRAY)
}

// ballot returns an unsigned ballot for the epoch last seen.
func (r *rogue) ballot(round uint32, votes ...protocol.Vote) *pb.Ballot {
	b := &pb.Ballot{
		Epoch: r.epoch.GetNumber(), Round: round, SealId: r.epoch.GetSeal().GetId(),
		Validator: r.player.Signer.Public(), Seat: r.seat,
	}
	return protocol.SetVotes(b, votes...)
}

func (r *rogue) post(ctx context.Context, b *pb.Ballot, flaw history.Flaw) {
	_, _ = r.PostFlawed(ctx, b, flaw) // the line records the answer, and the checkers judge it
}
