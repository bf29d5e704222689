package uplink

import (
	"context"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/consensus/peer"
	"kestrelgrid.example/assay/internal/serve"
	"kestrelgrid.example/assay/internal/serve/admit"
	"kestrelgrid.example/assay/internal/support/wake"
	"kestrelgrid.example/assay/internal/wire/envelope"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// A keeper that reaches only its leader serves no client, but it has the log. So the one that serves has it sign
// hosts' standings, in batches. journal/witnessed-standings.md has the reasons.

// WitnessPath is where a keeper signs standings for another.
const WitnessPath = "/standings/1"

const (
	// A question waits witnessGap for others to share its signature, and the batch has witnessLimit for its answer.
	witnessGap, witnessLimit = 20 * time.Millisecond, 3 * time.Second
	// maxWitnessBytes bounds a batch's questions.
	maxWitnessBytes = 128 * envelope.MaxBatch
)

// witnessBatch is the questions that go to one keeper together. It has their replies once done is closed.
type witnessBatch struct {
	questions []*pb.Question
	done      chan struct{}
	replies   map[int]*pb.AskResponse
}

// witnessing has the batch that is being filled.
type witnessing struct {
	mu   sync.Mutex
	next *witnessBatch
}

// Witness returns another keeper's signed answer to a request, or nil if none gives one.
func (s *Service) Witness(ctx context.Context, r *pb.WatchRequest) (*pb.AskResponse, error) {
	q := envelope.WitnessQuestion(r)
	if !envelope.IsForWitness(q) {
		return nil, pb.Refuse(pb.Reason_REASON_MALFORMED, "witness_nonce has 16 bytes, and goes with a host")
	}
	if err := serve.Spend(ctx, questionWork); err != nil {
		return nil, err
	}
	batch, position := s.addForWitness(q)
	select {
	case <-batch.done:
		return batch.replies[position], nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (s *Service) addForWitness(q *pb.Question) (_ *witnessBatch, position int) {
	w := &s.witnessing
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.next == nil || len(w.next.questions) == envelope.MaxBatch {
		batch := &witnessBatch{done: make(chan struct{}), replies: map[int]*pb.AskResponse{}}
		w.next = batch
		time.AfterFunc(witnessGap, func() { s.haveWitnessed(batch) })
	}
	w.next.questions = append(w.next.questions, q)
	return w.next, len(w.next.questions) - 1
}

// haveWitnessed asks any keeper that it hears. It checks nothing: a host does, and asks again if that one has lied or failed.
func (s *Service) haveWitnessed(batch *witnessBatch) {
	defer close(batch.done)
	s.witnessing.mu.Lock()
	if s.witnessing.next == batch {
		s.witnessing.next = nil
	}
	s.witnessing.mu.Unlock()
	others := slices.DeleteFunc(slices.Clone(s.Health.Moment().Live), func(id uint64) bool { return id == s.ID })
	if len(others) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), witnessLimit)
	defer cancel()
	request, signed := &pb.ForwardRequest{Revision: s.Latest.State().Epoch.GetRevision(), Questions: batch.questions}, new(pb.ForwardResponse)
	err := peer.Post(ctx, s.Peers, others[rand.N(len(others))], WitnessPath, request, signed)
	items := signed.GetItems()
	isStray := func(item *pb.ForwardResponse_Item) bool { return int(item.GetQuestion()) >= len(batch.questions) }
	if err != nil || len(items) == 0 || len(items) > len(batch.questions) || slices.ContainsFunc(items, isStray) {
		return
	}
	tree := envelope.NewTree(batch.questions, items)
	for position, item := range items {
		batch.replies[int(item.GetQuestion())] = &pb.AskResponse{
			Answer: item.GetAnswer(), Attestation: signed.GetAttestation(), Position: uint32(position), Path: tree.Path(position),
		}
	}
}

// ServeWitness signs the standings that another keeper asks for.
func (s *Service) ServeWitness(w http.ResponseWriter, r *http.Request) {
	signed, err := s.signStandings(r)
	peer.Answer(w, signed, err)
}

func (s *Service) signStandings(r *http.Request) (*pb.ForwardResponse, error) {
	request := new(pb.ForwardRequest)
	if err := peer.ReadPosted(r, request, maxWitnessBytes); err != nil {
		return nil, err
	}
	questions := request.GetQuestions()
	isMalformed := func(q *pb.Question) bool { return !envelope.IsForWitness(q) }
	if len(questions) == 0 || len(questions) > envelope.MaxBatch || slices.ContainsFunc(questions, isMalformed) {
		return nil, pb.Refuse(pb.Reason_REASON_MALFORMED, "these are no questions for a witness")
	}
	if err := s.answering.Enter(r.Context(), admit.Source{}); err != nil {
		return nil, err
	}
	defer s.answering.Leave()
	s.awaitRevision(r.Context(), request.GetRevision())
	view, err := s.Health.ViewAsWitness()
	if err != nil {
		return nil, err
	}
	var answers part
	for i := 0; i < len(questions) && answers.size < peer.MaxAnswerBytes/2; i++ {
		answers.add(i, s.Polls.Standing(view, questions[i].GetRequest()), nil, nil)
	}
	epoch, err := proto.Marshal(view.Summary())
	attestation := &pb.Attestation{Keeper: s.ID, Now: s.Now(), Epoch: epoch}
	envelope.Attest(s.Signer, attestation, envelope.NewTree(questions, answers.items))
	return &pb.ForwardResponse{Items: answers.items, Attestation: attestation}, err
}

// awaitRevision waits briefly for this keeper to have what the asker has, whether it serves or not.
func (s *Service) awaitRevision(ctx context.Context, revision uint64) {
	for end := time.Now().Add(revisionWait); time.Now().Before(end); {
		revised := s.Latest.OnRevision.Wait()
		if s.Latest.State().Epoch.GetRevision() >= revision || !wake.Sleep(ctx, time.Until(end), revised) {
			return
		}
	}
}
