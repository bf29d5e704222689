package uplink

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/keeper/polls"
	"kestrelgrid.example/assay/internal/keeper/posts"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/serve"
	"kestrelgrid.example/assay/internal/serve/admit"
	"kestrelgrid.example/assay/internal/support/bounded"
	"kestrelgrid.example/assay/internal/support/panics"
	"kestrelgrid.example/assay/internal/wire/envelope"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	api "kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
	"kestrelgrid.example/assay/protocol"
)

const (
	// revisionWait bounds how long a batch waits for this keeper to have what its relay has seen on another.
	revisionWait = time.Second
	// questionWork is what a client is charged for unsealing one question, and signing its answer.
	questionWork = 100 * time.Microsecond
	// partBytes is the size at which the answers to polls are sent without waiting for the rest.
	partBytes = 256 << 10
)

func (s *Service) Forward(ctx context.Context, r *pb.ForwardRequest, stream *connect.ServerStream[pb.ForwardResponse]) error {
	if count := len(r.GetQuestions()); count > envelope.MaxBatch {
		return pb.Refuse(pb.Reason_REASON_LIMIT, "a batch may have %d questions, not %d", envelope.MaxBatch, count)
	}
	if _, err := s.Health.ViewInService(); err != nil && !slices.ContainsFunc(r.GetQuestions(), needsService) {
		return s.answerOutOfService(ctx, r, stream.Send)
	}
	if err := s.recognize(ctx, r.GetToken()); err != nil {
		return err
	}
	if err := s.Health.AwaitRevision(ctx, max(r.GetRevision(), 1)-1, revisionWait); err != nil {
		return err
	}
	return s.answerAll(ctx, r.GetQuestions(), stream.Send)
}

func needsService(q *pb.Question) bool {
	kind, err := envelope.KindOf(q)
	return err != nil || !kind.IsLookUp()
}

// answerOutOfService answers look-ups as it would a client's own, each of which says for itself whether it needs a quorum.
// They are public, so it does no harm if this keeper has missed the relay's removal.
func (s *Service) answerOutOfService(ctx context.Context, r *pb.ForwardRequest, send func(*pb.ForwardResponse) error) error {
	if err := s.CheckListed(ctx, r.GetToken()); err != nil {
		return err
	}
	b := &batch{Service: s, questions: r.GetQuestions(), send: send}
	var group errgroup.Group
	for i := range b.questions {
		group.Go(func() error { return panics.Catch(func() error { return b.lookUp(ctx, i) }) })
	}
	return group.Wait()
}

// Ask takes an opening from a client that does not trust what lies between it and this keeper, or a question for another keeper.
func (s *Service) Ask(ctx context.Context, r *pb.AskRequest) (*pb.AskResponse, error) {
	q := r.GetQuestion()
	switch kind, err := envelope.KindOf(q); {
	case kind == envelope.Opening:
		return s.answerOne(ctx, q)
	case err == nil && q.GetKeeper() != 0 && q.GetKeeper() != s.ID:
		return s.carry(ctx, q)
	}
	return nil, pb.Refuse(pb.Reason_REASON_MALFORMED, "a keeper takes only an opening as a question, or one for another keeper; make other calls directly")
}

func (s *Service) answerOne(ctx context.Context, q *pb.Question) (*pb.AskResponse, error) {
	if err := serve.Spend(ctx, questionWork); err != nil {
		return nil, err
	}
	reply := new(pb.AskResponse)
	err := s.answerAll(ctx, []*pb.Question{q}, func(part *pb.ForwardResponse) error {
		reply.Answer, reply.Attestation = part.GetItems()[0].GetAnswer(), part.GetAttestation()
		return nil
	})
	return reply, err
}

// batch is some questions that are being answered.
type batch struct {
	*Service
	view      *ledger.View
	questions []*pb.Question

	sending  sync.Mutex
	send     func(*pb.ForwardResponse) error
	answered int
}

// part gathers the answers that get one signature.
type part struct {
	items []*pb.ForwardResponse_Item
	// size is that of the answers, in bytes.
	size int
	// watched is set if an answer needs the open epoch.
	watched bool
	// retry is why a question was left out. Its relay asks again, so that its host need not.
	retry error
}

func (p *part) add(question int, response proto.Message, err error, knownKey []byte) {
	switch pb.ReasonOf(err) {
	case pb.Reason_REASON_UNSPECIFIED, pb.Reason_REASON_UNAVAILABLE, pb.Reason_REASON_OVERLOADED:
		if err != nil && !errors.Is(err, posts.ErrNotBackedUp) {
			p.retry = err
			return
		}
	}
	answer := envelope.NewAnswer(response, err)
	p.items = append(p.items, &pb.ForwardResponse_Item{Question: uint32(question), Answer: answer, KnownKey: knownKey})
	p.size += len(answer.GetContent())
}

// relayedPost is a question that is a post.
type relayedPost struct {
	question int
	command  *pb.Command
	signer   protocol.Key
}

// answerAll sends answers as they are ready: polls at once, each class of posts together, and look-ups one by one.
// So newcomers that are held back, or a slow look-up, delay nobody else.
func (s *Service) answerAll(ctx context.Context, questions []*pb.Question, send func(*pb.ForwardResponse) error) error {
	view, err := s.Health.ViewInService()
	if err != nil {
		return err
	}
	b := &batch{Service: s, view: view, questions: questions, send: send}
	var group errgroup.Group
	start := func(answer func() error) { group.Go(func() error { return panics.Catch(answer) }) }
	var atOnce part
	posts := map[admit.Class][]relayedPost{}
	var failure error
	for i, q := range questions {
		if atOnce.size >= partBytes {
			failure = b.finish(ctx, &atOnce)
			atOnce = part{}
		}
		if failure != nil {
			break // the relay asks the rest again
		}
		kind, err := envelope.KindOf(q)
		switch {
		case err != nil:
			atOnce.add(i, nil, err, nil)
		case kind != envelope.Poll && !kind.IsLookUp():
			command, err := b.commandOf(ctx, q)
			if errors.Is(err, errRecall) {
				start(func() error { return b.lookUp(ctx, i) })
				continue
			}
			if err != nil {
				atOnce.add(i, nil, err, nil)
				continue
			}
			signer, class := s.Posts.Classify(view, command)
			posts[class] = append(posts[class], relayedPost{i, command, signer})
		case kind.IsLookUp() || !b.poll(i, &atOnce):
			start(func() error { return b.lookUp(ctx, i) })
		}
	}
	for class, ofClass := range posts {
		start(func() error { return b.post(ctx, class, ofClass) })
	}
	err = b.finish(ctx, &atOnce)
	return cmp.Or(failure, err, group.Wait())
}

// finish signs a part and sends it.
func (b *batch) finish(ctx context.Context, p *part) error {
	if len(p.items) == 0 {
		return p.retry
	}
	release, err := serve.HoldPart(ctx, p.size)
	if err != nil {
		return err
	}
	defer release()
	attestation := &pb.Attestation{Keeper: b.ID, Now: b.Now()}
	if p.watched {
		attestation.Epoch, err = proto.Marshal(b.view.Summary())
		if err != nil {
			return err
		}
	}
	envelope.Attest(b.Signer, attestation, envelope.NewTree(b.questions, p.items))
	b.sending.Lock()
	defer b.sending.Unlock()
	b.answered += len(p.items)
	if b.answered == len(b.questions) {
		serve.ExpectEnd(ctx)
	}
	return cmp.Or(b.send(&pb.ForwardResponse{Items: p.items, Attestation: attestation}), p.retry)
}

// poll answers a question from the batch's view, and reports whether it could. The relay has done any waiting.
func (b *batch) poll(question int, into *part) bool {
	q := b.questions[question]
	if q.GetProcedure() == api.NodeServiceWatchProcedure {
		r := new(pb.WatchRequest)
		err := decodeRequest(q.GetRequest(), r)
		if err == nil && len(r.GetWitnessNonce()) > 0 {
			return false
		}
		into.add(question, b.Polls.Watched(b.view, r), cmp.Or(err, polls.CheckWatch(r), polls.CheckHostSuits(b.view, r)), nil)
		into.watched = true
		return true
	}
	// A refusal needs a quorum read, so it is left to a look-up.
	r := new(pb.GetBriefsRequest)
	if decodeRequest(q.GetRequest(), r) != nil || r.GetEpoch() != b.view.Number() || serve.CheckBriefs(r) != nil {
		return false
	}
	briefs, err := b.view.Briefs(r)
	if err == nil {
		into.add(question, briefs, nil, nil)
	}
	return err == nil
}

func (b *batch) lookUp(ctx context.Context, question int) error {
	q := b.questions[question]
	response, err := b.lookUps[q.GetProcedure()](ctx, q.GetRequest())
	alone := part{watched: q.GetProcedure() == api.NodeServiceWatchProcedure}
	alone.add(question, response, b.Health.HaltIfCorrupt(err), nil)
	return b.finish(ctx, &alone)
}

func (b *batch) post(ctx context.Context, class admit.Class, posts []relayedPost) error {
	commands := make([]*pb.Command, len(posts))
	for i, p := range posts {
		commands[i] = p.command
	}
	receivedAt := b.Now()
	results, err := b.Posts.PostAll(ctx, commands)
	if err != nil {
		return err
	}
	acknowledgements := b.Posts.Prove(ctx, commands, results)
	var answers part
	for i, result := range results {
		var knownKey []byte
		if result.Changes && class != admit.Newcomer {
			knownKey = posts[i].signer[:]
		}
		answers.add(posts[i].question, b.responseTo(commands[i], result, acknowledgements[i], receivedAt), result.Err, knownKey)
	}
	return b.finish(ctx, &answers)
}

// responseTo returns the response to a post, or nil if it is empty.
func (b *batch) responseTo(command *pb.Command, result ledger.Result, acknowledgement *pb.Acknowledgement, receivedAt int64) proto.Message {
	switch {
	case result.Err != nil:
		return nil
	case command.GetClaim() != nil:
		return &pb.PostClaimResponse{ReceivedAt: receivedAt, Acknowledgement: acknowledgement}
	case command.GetOpening() != nil:
		return &pb.PostOpeningResponse{Acknowledgement: acknowledgement}
	case command.GetBallot() != nil:
		return &pb.PostBallotResponse{Receipt: b.Signer.Receipt(b.ID, result.Receipt), Acknowledgement: acknowledgement}
	case command.GetOrder() != nil, command.GetOwnerOrder() != nil:
		return posts.OrderResponse(result)
	}
	return nil
}

var errRecall = errors.New("the question only names an order, so it is a look-up")

func (b *batch) commandOf(ctx context.Context, q *pb.Question) (*pb.Command, error) {
	switch q.GetProcedure() {
	case api.NodeServicePostClaimProcedure:
		r := new(pb.PostClaimRequest)
		err := decodeRequest(q.GetRequest(), r)
		return &pb.Command{Kind: &pb.Command_Claim{Claim: r.GetClaim()}}, err
	case api.NodeServicePostBallotProcedure:
		r := new(pb.PostBallotRequest)
		err := decodeRequest(q.GetRequest(), r)
		return &pb.Command{Kind: &pb.Command_Ballot{Ballot: r.GetBallot()}}, err
	case api.NodeServicePostGoodbyeProcedure:
		r := new(pb.PostGoodbyeRequest)
		err := decodeRequest(q.GetRequest(), r)
		return &pb.Command{Kind: &pb.Command_Goodbye{Goodbye: r.GetGoodbye()}}, err
	case api.NodeServicePostInstructionProcedure:
		r := new(pb.PostInstructionRequest)
		err := decodeRequest(q.GetRequest(), r)
		return &pb.Command{Kind: &pb.Command_Instruction{Instruction: r.GetInstruction()}}, err
	case api.NodeServicePostEnrolmentProcedure:
		r := new(pb.PostEnrolmentRequest)
		err := decodeRequest(q.GetRequest(), r)
		return &pb.Command{Kind: &pb.Command_Enrolment{Enrolment: r.GetEnrolment()}}, err
	case api.NodeServicePostOrderProcedure:
		if err := serve.HoldOrder(ctx, len(q.GetRequest())); err != nil {
			return nil, err
		}
		r := new(pb.PostOrderRequest)
		err := decodeRequest(q.GetRequest(), r)
		if err == nil && posts.IsRecall(r) {
			return nil, errRecall
		}
		return posts.OrderCommand(r), err
	}
	if q.GetKeeper() == 0 {
		return nil, envelope.ErrUnsealed
	}
	// This refusal must not be final: a relay could bring it about by passing the question to another keeper.
	if q.GetKeeper() != b.ID {
		return nil, pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "the opening is sealed to keeper %d, not to keeper %d", q.GetKeeper(), b.ID)
	}
	request, err := b.unseal(q.GetRequest())
	if err != nil {
		return nil, pb.Refuse(pb.Reason_REASON_MALFORMED, "the opening is not sealed to the identity that keeper %d has", b.ID)
	}
	r := new(pb.PostOpeningRequest)
	err = decodeRequest(request, r)
	return &pb.Command{Kind: &pb.Command_Opening{Opening: r.GetOpening()}}, err
}

// decodeRequest drops unknown fields, which no signature covers and which would otherwise let anyone pad the log.
func decodeRequest(data []byte, request proto.Message) error {
	if err := bounded.Post.UnmarshalKnown(data, request); err != nil {
		return pb.Refuse(pb.Reason_REASON_MALFORMED, "the request cannot be decoded: %v", err)
	}
	return nil
}
