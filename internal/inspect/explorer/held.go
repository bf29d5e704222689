package explorer

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"kestrelgrid.example/assay/client"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// A page that finds no quorum is read again from the held record: what the explorer has read before, and what one keeper can add.
// What that shows has happened, but what it lacks may have happened too.

// held returns the explorer that makes pages from the held record.
func (x *Explorer) held() *Explorer {
	return &Explorer{record: &record{reads: x.record.reads, held: true}}
}

// readPage reads a page from a quorum, or else from the held record.
func (x *Explorer) readPage(r *http.Request, read pageReader) page {
	ctx, cancel := context.WithTimeout(r.Context(), pageTimeout)
	defer cancel()
	p, err := read(x, ctx, r)
	if err == nil {
		return p
	}
	cause := x.record.blame(err)
	if !lacksQuorum(cause) {
		return problem(cause)
	}
	ctx, cancel = context.WithTimeout(r.Context(), heldTimeout)
	defer cancel()
	p, err = read(x.held(), ctx, r)
	if err != nil {
		// Even "not found" would be an absence that no quorum has confirmed.
		return problem(cause)
	}
	p.held, p.Live = true, true
	return p
}

// statusOf returns the status of a page that needs a quorum to say where all of an epoch's claims stand.
func (r *record) statusOf(e *pb.Epoch) int {
	if r.held && !isSettled(e) {
		return http.StatusServiceUnavailable
	}
	return http.StatusOK
}

// hold makes a head that of the held record. A lone keeper may be behind what pages have shown, so the open epoch never goes back.
func (r *record) hold(h head) {
	known := r.heldHead.Load().open
	if own := h.status.GetEpoch(); compareProgress(own, known) > 0 {
		known = own
	}
	if h.open == nil {
		h.open = known
	}
	if h.open != nil {
		h.err = nil
	}
	r.heldHead.Store(&h)
}

// openEpochs returns the open epoch as the lone keeper has it, and as each witness that answers does. It returns none if no keeper is the lone one.
func (r *record) openEpochs(ctx context.Context, lone *pb.Epoch) []*pb.Epoch {
	s := r.source.Load()
	if s.lone == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	theirs := make([]*pb.Epoch, len(s.witnesses))
	var asking sync.WaitGroup
	for i, witness := range s.witnesses {
		asking.Go(func() {
			status, _ := r.client.Via(witness).GetStatus(ctx, new(pb.GetStatusRequest)) // one that fails has no word
			theirs[i] = status.GetEpoch()
		})
	}
	asking.Wait()
	return append([]*pb.Epoch{lone}, slices.DeleteFunc(theirs, func(e *pb.Epoch) bool { return e == nil })...)
}

// backed returns the furthest open epoch that two keepers have alike, if any, and the highest number that two have reached.
// One keeper's word counts only if no other answers.
func backed(words []*pb.Epoch) (open *pb.Epoch, reached uint64) {
	switch len(words) {
	case 0:
		return nil, 0
	case 1:
		return words[0], words[0].GetNumber()
	}
	slices.SortFunc(words, func(a, b *pb.Epoch) int { return compareProgress(b, a) })
	reached = words[1].GetNumber()
	for i, e := range words {
		if slices.ContainsFunc(words[i+1:], func(other *pb.Epoch) bool { return proto.Equal(e, other) }) {
			return e, reached
		}
	}
	return nil, reached
}

func compareProgress(a, b *pb.Epoch) int {
	return cmp.Or(
		cmp.Compare(a.GetNumber(), b.GetNumber()),
		cmp.Compare(a.GetPhase(), b.GetPhase()),
		cmp.Compare(progressOf(a).outcomes, progressOf(b).outcomes),
		cmp.Compare(progressOf(a).accepted, progressOf(b).accepted),
		cmp.Compare(a.GetCounts().GetSlotsVoted(), b.GetCounts().GetSlotsVoted()),
	)
}

// question identifies a request.
type question struct {
	kind protoreflect.FullName
	body string
	// settled keeps an answer about an open epoch from being given once that has settled.
	settled uint64
}

// callAndKeep is call for an answer that a page shows. The held record gives the last such answer again.
func callAndKeep[Q, A proto.Message](
	ctx context.Context, r *record, method func(*client.Client, context.Context, Q) (A, error), request Q,
) (none A, _ error) {
	body, err := proto.MarshalOptions{Deterministic: true}.Marshal(request)
	if err != nil {
		return none, err
	}
	asked := question{proto.MessageName(request), string(body), r.settled.Load()}
	if answer, kept := r.answers.Get(asked); kept && r.held {
		return answer.(A), nil
	}
	answer, err := call(ctx, r, method, request)
	if err == nil {
		r.answers.Add(asked, answer)
	}
	return answer, err
}
