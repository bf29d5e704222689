package uplink

import (
	"context"
	"net/http"
	"slices"
	"time"

	"kestrelgrid.example/assay/internal/consensus/peer"
	"kestrelgrid.example/assay/internal/serve"
	"kestrelgrid.example/assay/internal/serve/admit"
	"kestrelgrid.example/assay/internal/wire/envelope"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// CarriedPath is where a keeper answers the questions that another carries for a client.
const CarriedPath = "/questions/1"

const (
	// A keeper carries maxCarried questions at a time, and answers as many.
	maxCarried = 8
	// carryWork is what a client is charged for the handshake between the two keepers.
	carryWork = 2 * time.Millisecond
	// maxCarriedBytes is the largest request, with the rest of its question.
	maxCarriedBytes = envelope.MaxRequest + 1<<10
)

var errNoAnswer = pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "this keeper gets no answer from that one")

// carry brings the signed answer of the keeper that a question names, for a client that cannot reach that one.
func (s *Service) carry(ctx context.Context, q *pb.Question) (*pb.AskResponse, error) {
	// A question to a keeper that hangs would keep its turn, here and at the client.
	if !slices.Contains(s.Health.Moment().Working, q.GetKeeper()) {
		return nil, errNoAnswer
	}
	if err := serve.Spend(ctx, carryWork); err != nil {
		return nil, err
	}
	if err := s.carrying.Enter(ctx, serve.SourceOf(ctx)); err != nil {
		return nil, err
	}
	defer s.carrying.Leave()
	if err := serve.HoldAnswer(ctx, peer.MaxAnswerBytes); err != nil {
		return nil, err
	}
	reply := new(pb.AskResponse)
	if err := peer.Post(ctx, s.Peers, q.GetKeeper(), CarriedPath, q, reply); err != nil {
		return nil, errNoAnswer
	}
	return reply, nil
}

// ServeCarried answers a question that another keeper carries.
func (s *Service) ServeCarried(w http.ResponseWriter, r *http.Request) {
	reply, err := s.answerCarried(r)
	peer.Answer(w, reply, err)
}

func (s *Service) answerCarried(r *http.Request) (*pb.AskResponse, error) {
	if err := s.answering.Enter(r.Context(), admit.Source{}); err != nil {
		return nil, err
	}
	defer s.answering.Leave()
	q := new(pb.Question)
	if err := peer.ReadPosted(r, q, maxCarriedBytes); err != nil {
		return nil, err
	}
	return s.answerOne(r.Context(), q)
}
