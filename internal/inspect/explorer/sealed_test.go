package explorer

import (
	"context"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestAnEpochIsGoneThroughAgainOnlyWhenItHasChanged(t *testing.T) {
	t.Parallel()
	s := newSite(t, keepertest.Options{})
	study := func(e *pb.Epoch) (got *sealed) {
		s.Until("there is a census", func() bool {
			s.must(nil, s.x.record.study(t.Context(), e, func(now *sealed) { got = now }))
			return got.census != nil && got.census.final == isSettled(e)
		})
		return got
	}
	e := s.Seal(s.Hosts...)
	before := study(e)
	s.Open(e, s.Hosts...)
	s.Vote(e, s.Hosts...)
	s.RunTo(2, pb.Phase_PHASE_WORK)
	settled, err := s.x.record.settledEpoch(t.Context(), 1)
	s.must(settled, err)

	const accepted = 1 // its place among the filters
	after := study(settled)
	if was, is := len(before.lists()[accepted]), len(after.lists()[accepted]); was != 0 || is != len(s.Hosts) {
		t.Errorf("%d claims were accepted at the seal, and %d at the end", was, is)
	}
	if study(settled) != after {
		t.Error("a settled epoch was gone through twice")
	}
}

func TestAPageThatRunsOutOfTimeForVerdictsDoesNotBlameTheQuorum(t *testing.T) {
	t.Parallel()
	s := newSite(t, keepertest.Options{})
	e := s.Seal(s.Hosts...)
	e.Counts.Passed = 1 // a verdict that never comes
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	_, err := s.x.record.facts(ctx, e)
	if p := problem(err); p.Title != "Too busy" || !p.Live {
		t.Errorf("the page is %+v", p)
	}
}
