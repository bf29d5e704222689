package posts

import (
	"context"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/serve"
	"kestrelgrid.example/assay/internal/serve/admit"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func (s *Intake) PostClaim(ctx context.Context, r *pb.PostClaimRequest) (*pb.PostClaimResponse, error) { // guard: post-claim
	receivedAt := s.Now()
	result, acknowledgement := s.postAndProve(ctx, &pb.Command{Kind: &pb.Command_Claim{Claim: r.GetClaim()}})
	return &pb.PostClaimResponse{ReceivedAt: receivedAt, Acknowledgement: acknowledgement}, result.Err
}

func (s *Intake) PostOpening(ctx context.Context, r *pb.PostOpeningRequest) (*pb.PostOpeningResponse, error) { // guard: post-opening
	result, acknowledgement := s.postAndProve(ctx, &pb.Command{Kind: &pb.Command_Opening{Opening: r.GetOpening()}})
	return &pb.PostOpeningResponse{Acknowledgement: acknowledgement}, result.Err
}

func (s *Intake) PostGoodbye(ctx context.Context, r *pb.PostGoodbyeRequest) (*pb.PostGoodbyeResponse, error) {
	result := s.postOne(ctx, &pb.Command{Kind: &pb.Command_Goodbye{Goodbye: r.GetGoodbye()}})
	return new(pb.PostGoodbyeResponse), result.Err
}

func (s *Intake) PostBallot(ctx context.Context, r *pb.PostBallotRequest) (*pb.PostBallotResponse, error) { // guard: post-ballot
	result, acknowledgement := s.postAndProve(ctx, &pb.Command{Kind: &pb.Command_Ballot{Ballot: r.GetBallot()}})
	if result.Err != nil {
		return nil, result.Err
	}
	return &pb.PostBallotResponse{Receipt: s.Signer.Receipt(s.ID, result.Receipt), Acknowledgement: acknowledgement}, nil
}

func (s *Intake) postAndProve(ctx context.Context, command *pb.Command) (ledger.Result, *pb.Acknowledgement) {
	result := s.postOne(ctx, command)
	return result, s.Prove(ctx, []*pb.Command{command}, []ledger.Result{result})[0]
}

// post is one command on its way from a client to the log.
type post struct {
	// keeper is the one that took it.
	keeper  uint64
	command *pb.Command
	// signer is the key that the command names, and class that key's. Nothing proves either until it is verified.
	signer protocol.Key
	class  admit.Class
	// confirmed is set once a quorum read has followed its arrival. Until then, a preview that changes nothing may be stale.
	confirmed bool
	// left lets the heartbeats go on that wait behind it in the queue.
	left func()

	// A worker sets result, or else stale, and then counts the post off its group.
	result ledger.Result
	stale  bool
	group  *group
}

// group is some posts that one caller waits for.
type group struct {
	left atomic.Int64
	done chan struct{}
}

func (p *post) finish() {
	left := p.group.left.Add(-1)
	if left == 0 {
		close(p.group.done)
	}
}

func (s *Intake) postOne(ctx context.Context, command *pb.Command) ledger.Result {
	results, err := s.PostAll(ctx, []*pb.Command{command})
	if err != nil {
		return ledger.Result{Err: err}
	}
	return results[0]
}

// PostAll returns what became of each of some clients' commands, and needs no goroutine but the caller's.
// Every result rests on entries that a majority has made durable: the command's own, or a quorum read.
// After an error, some of the commands may count all the same.
func (s *Intake) PostAll(ctx context.Context, commands []*pb.Command) ([]ledger.Result, error) {
	view, err := s.viewOnceInTime(ctx, commands)
	if err != nil {
		return nil, err
	}
	posts := make([]*post, len(commands))
	for i, command := range commands {
		posts[i] = s.newPost(view, command)
	}
	if err := s.process(ctx, posts); err != nil {
		return nil, err
	}
	if err := s.confirmStale(ctx, posts); err != nil {
		return nil, err
	}
	s.withholdUnlessBackedUp(ctx, posts)
	results := make([]ledger.Result, len(posts))
	for i, p := range posts {
		results[i] = s.answer(ctx, p)
		// A repeat proves nothing of its sender: anyone can take an old order from an export.
		if p.result.Changes && p.class != admit.Newcomer {
			serve.Recognize(ctx, p.signer)
		}
	}
	return results, nil
}

// confirmStale processes again, after a quorum read, the posts that changed nothing on this keeper's copy.
func (s *Intake) confirmStale(ctx context.Context, posts []*post) error {
	var stale []*post
	for _, p := range posts {
		if p.stale {
			p.stale, p.confirmed = false, true
			stale = append(stale, p)
		}
	}
	if len(stale) == 0 {
		return nil
	}
	if err := s.Health.Barrier(ctx); err != nil {
		return err
	}
	return s.process(ctx, stale)
}

// process queues posts for the workers and waits for them all. If it fails, workers may still write to them.
func (s *Intake) process(ctx context.Context, posts []*post) error {
	s.holdHeartbeats(posts)
	return s.enqueue(ctx, posts)
}

// holdHeartbeats has later heartbeats wait until known hosts' posts have left the queue.
func (s *Intake) holdHeartbeats(posts []*post) {
	for _, p := range posts {
		if p.class != admit.Newcomer {
			p.left = s.Core.Queued()
		}
	}
}

// enqueue is process for posts that hold the heartbeats already.
func (s *Intake) enqueue(ctx context.Context, posts []*post) error {
	all, from := &group{done: make(chan struct{})}, serve.SourceOf(ctx)
	all.left.Store(int64(len(posts)))
	tickets := make([]*admit.Ticket[*post], 0, len(posts))
	for _, p := range posts {
		p.group = all
		ticket := s.queue.Push(p, int64(proto.Size(p.command)), p.class, from)
		if ticket != nil {
			tickets = append(tickets, ticket)
			continue
		}
		s.refuse(p)
	}
	if len(tickets) == 0 {
		return nil
	}
	done, err := s.Health.Await(ctx, all.done, time.After(longestQueued))
	if !done && err == nil {
		s.refuseUntaken(tickets)
		_, err = s.Health.Await(ctx, all.done, nil)
	}
	if err != nil {
		for _, ticket := range tickets {
			withdrawn := s.queue.Withdraw(ticket)
			if withdrawn {
				ticket.Item.left()
			}
		}
	}
	return err
}

// refuseUntaken refuses the posts that are still in the queue, except newcomers', which may be held there on purpose.
func (s *Intake) refuseUntaken(tickets []*admit.Ticket[*post]) {
	for _, ticket := range tickets {
		p := ticket.Item
		if p.class == admit.Newcomer {
			continue
		}
		withdrawn := s.queue.Withdraw(ticket)
		if withdrawn {
			s.refuse(p)
		}
	}
}

// refuse turns away a post for which the queue has no room.
func (s *Intake) refuse(p *post) {
	if p.class != admit.Newcomer {
		s.Core.Refused()
	}
	p.left()
	p.result.Err = errQueueFull
	p.finish()
}

func (s *Intake) newPost(view *ledger.View, command *pb.Command) *post {
	p := &post{command: command, keeper: s.ID, left: func() {}}
	signer, ok := s.signerOf(command)
	if !ok {
		// An empty command is refused.
		p.command = new(pb.Command)
	}
	copy(p.signer[:], signer)
	p.class = classOf(view, command, signer)
	return p
}

// Classify returns the key that a command names, and its place in the queue. Neither is proved until it is verified.
func (s *Intake) Classify(view *ledger.View, command *pb.Command) (protocol.Key, admit.Class) {
	p := s.newPost(view, command)
	return p.signer, p.class
}

// signerOf returns the key that a client's command names. Rulings, shares and calls have no signature, so only keepers may make them.
func (s *Intake) signerOf(command *pb.Command) (key []byte, ok bool) {
	switch kind := command.GetKind().(type) {
	case *pb.Command_Claim:
		return kind.Claim.GetHost(), true
	case *pb.Command_Opening:
		return kind.Opening.GetHost(), true
	case *pb.Command_Goodbye:
		return kind.Goodbye.GetHost(), true
	case *pb.Command_Instruction:
		return kind.Instruction.GetHost(), true
	case *pb.Command_Enrolment:
		return kind.Enrolment.GetHost(), true
	case *pb.Command_Ballot:
		return kind.Ballot.GetValidator(), true
	case *pb.Command_Order:
		return protocol.SigningKey(s.Network.GetOperatorKey(), kind.Order.GetSigner()), true
	case *pb.Command_OwnerOrder:
		return protocol.SigningKey(kind.OwnerOrder.GetOwner(), kind.OwnerOrder.GetSigner()), true
	}
	return nil, false
}

func classOf(view *ledger.View, command *pb.Command, signer []byte) admit.Class {
	switch {
	case command.GetBallot() != nil && hasWeight(view, signer):
		return admit.Ballot
	case command.GetOrder() != nil || view.Known(signer):
		return admit.Known
	case view.Known(command.GetOwnerOrder().GetMachine()):
		// Any funded key can become an owner, so an owner is known only by a machine that has worked.
		return admit.Known
	}
	return admit.Newcomer
}

func hasWeight(view *ledger.View, key []byte) bool {
	_, found := view.Table().Find(key)
	return found
}
