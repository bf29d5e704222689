package keeper

import (
	"cmp"
	"context"
	"errors"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/keeper/admit"
	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// nodeService serves hosts and the operator.
type nodeService struct{ *Keeper }

func (s nodeService) PostClaim(ctx context.Context, r *pb.PostClaimRequest) (*pb.PostClaimResponse, error) {
	_, err := s.post(ctx, r.GetClaim().GetHost(), &pb.Command{Kind: &pb.Command_Claim{Claim: r.GetClaim()}})
	return new(pb.PostClaimResponse), err
}

func (s nodeService) PostOpening(ctx context.Context, r *pb.PostOpeningRequest) (*pb.PostOpeningResponse, error) {
	_, err := s.post(ctx, r.GetOpening().GetHost(), &pb.Command{Kind: &pb.Command_Opening{Opening: r.GetOpening()}})
	return new(pb.PostOpeningResponse), err
}

func (s nodeService) PostGoodbye(ctx context.Context, r *pb.PostGoodbyeRequest) (*pb.PostGoodbyeResponse, error) {
	_, err := s.post(ctx, r.GetGoodbye().GetHost(), &pb.Command{Kind: &pb.Command_Goodbye{Goodbye: r.GetGoodbye()}})
	return new(pb.PostGoodbyeResponse), err
}

func (s nodeService) PostOrder(ctx context.Context, r *pb.PostOrderRequest) (*pb.PostOrderResponse, error) {
	result, err := s.post(ctx, s.config.Network.GetOperatorKey(), &pb.Command{Kind: &pb.Command_Order{Order: r.GetOrder()}})
	return &pb.PostOrderResponse{Repeated: !result.Changes}, err
}

func (s nodeService) PostBallot(ctx context.Context, r *pb.PostBallotRequest) (*pb.PostBallotResponse, error) {
	result, err := s.post(ctx, r.GetBallot().GetValidator(), &pb.Command{Kind: &pb.Command_Ballot{Ballot: r.GetBallot()}})
	if err != nil {
		return nil, err
	}
	return &pb.PostBallotResponse{Receipt: s.signer.Receipt(s.ID(), result.Receipt)}, nil
}

// post is one command on its way from a client to the log.
type post struct {
	command *pb.Command
	// signer is the key that the command names. Its length is right once Preview has passed it.
	signer []byte
	source admit.Source
	class  admit.Class
	size   int64
}

// post returns what became of a command. Every answer rests on entries that a
// majority has made durable: either the command's own, or a quorum read.
func (k *Keeper) post(ctx context.Context, signer []byte, command *pb.Command) (ledger.Result, error) {
	p := &post{command: command, signer: signer, source: visitOf(ctx).source, size: int64(proto.Size(command))}
	for {
		if result, err := k.attempt(ctx, p); !errors.Is(err, errOvertaken) {
			return result, err
		}
	}
}

// errOvertaken means that a post ceased to count while it waited its turn,
// as all copies of one do when the first is applied.
var errOvertaken = errors.New("the post was overtaken")

func (k *Keeper) attempt(ctx context.Context, p *post) (ledger.Result, error) {
	preview, err := k.preview(ctx, p)
	if err = cmp.Or(err, preview.Err); err != nil {
		return preview, err
	}
	if p.class == admit.Newcomer {
		hold, err := visitOf(ctx).take(k.limits.newcomers, p.size)
		if err != nil {
			return preview, err
		}
		defer hold.Release()
		if err := k.yield(ctx, p); err != nil {
			return preview, err
		}
	}
	verified, err := k.verify(ctx, p)
	if err != nil || !preview.Changes {
		return preview, err
	}
	result, err := k.commit(ctx, p, verified)
	return result, cmp.Or(err, result.Err)
}

// preview turns away what cannot count before it costs a signature check or a
// log entry, and sets the post's class.
func (k *Keeper) preview(ctx context.Context, p *post) (result ledger.Result, err error) {
	look := func(l *ledger.Ledger) {
		if result = l.Preview(p.command); result.Err == nil {
			p.class = classOf(l, p)
		}
	}
	if err := k.readLedger(ctx, look); err != nil {
		return result, err
	}
	if result.Changes || pb.ReasonOf(result.Err) == pb.Reason_REASON_MALFORMED {
		return result, nil
	}
	if err := k.barrier(ctx); err != nil {
		return result, err
	}
	err = k.readLedger(ctx, look)
	return result, err
}

func classOf(l *ledger.Ledger, p *post) admit.Class {
	if p.command.GetBallot() != nil || p.command.GetOrder() != nil {
		return admit.Known
	}
	account := l.Standing(p.signer).GetAccount()
	if account.GetWeight() > 0 || account.GetWeightedEpoch() > 0 && l.Open().Number()-account.GetWeightedEpoch() < protocol.RecentEpochs {
		return admit.Known
	}
	return admit.Newcomer
}

func (k *Keeper) verify(ctx context.Context, p *post) (ledger.Verified, error) {
	if err := k.limits.verifiers.Enter(ctx, p.class, p.source, 1); err != nil {
		return ledger.Verified{}, err
	}
	defer k.limits.verifiers.Leave(1)
	return ledger.Verify(k.config.Network, p.command)
}

// commit proposes a command and waits until it is applied. Its room in the
// window and its key's quota stay taken until then, even if the client leaves.
func (k *Keeper) commit(ctx context.Context, p *post, verified ledger.Verified) (ledger.Result, error) {
	if k.presence.current().Err() != nil {
		return ledger.Result{}, k.unavailable()
	}
	who := poster{key: protocol.Key(p.signer), ballot: p.command.GetBallot() != nil}
	window, quota := k.limits.bulk, int64(postsPerKey)
	if who.ballot {
		window, quota = k.limits.ballots, ballotsPerKey
	}
	if !k.limits.underWay.Take(who, quota) {
		return ledger.Result{}, errKeyBusy
	}
	if err := window.Enter(ctx, p.class, p.source, p.size); err != nil {
		k.limits.underWay.Return(who)
		return ledger.Result{}, err
	}
	size := p.size // so that the command itself need not be kept
	release := func() {
		window.Leave(size)
		k.limits.underWay.Return(who)
	}
	var changes bool
	if err := k.readLedger(ctx, func(l *ledger.Ledger) { changes = l.Preview(p.command).Changes }); !changes {
		release()
		return ledger.Result{}, cmp.Or(err, errOvertaken)
	}
	var result ledger.Result
	applied := make(chan struct{})
	k.core.Submit(verified, func(r ledger.Result) {
		release()
		result = r
		close(applied)
	})
	k.events.toPropose.send()
	if _, err := k.await(ctx, applied, nil); err != nil {
		return ledger.Result{}, err
	}
	return result, nil
}
