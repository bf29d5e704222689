package client

import (
	"context"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// BriefSource says who is not to answer one [HostSession.GetBriefs], and learns who has.
type BriefSource struct {
	// Avoid has keepers that are asked only if no other answers. The last of them is the first to be asked after all.
	Avoid []uint64
	// Keeper has answered. It is 0 if only a relay has, or the network has no other keeper to ask.
	Keeper uint64
}

type briefSourceKey struct{}

// WithBriefSource returns a context for one call of GetBriefs.
func WithBriefSource(ctx context.Context, source *BriefSource) context.Context {
	return context.WithValue(ctx, briefSourceKey{}, source)
}

// GetBriefs returns one keeper's word, which is enough to vote on, since a ballot that rests on false briefs is refused.
// Before the caller gives up a duty it must ask another keeper, by [WithBriefSource].
func (s *HostSession) GetBriefs(ctx context.Context, r *pb.GetBriefsRequest) (answer *pb.GetBriefsResponse, err error) {
	source, _ := ctx.Value(briefSourceKey{}).(*BriefSource)
	ask := asking((*Client).GetBriefs, r)
	if source == nil || s.isAlone() {
		return s.briefsFromAny(ctx, r)
	}
	for avoided := min(len(source.Avoid), len(s.witnesses())-1); avoided > 0; avoided-- {
		others, done := s.byPathWithNews(source.Avoid[:avoided])
		answer, source.Keeper, err = whoAnswers(ctx, others, ask)
		if done(); err == nil {
			return answer, nil
		}
	}
	answer, source.Keeper, err = whoAnswers(ctx, s.Client, func(ctx context.Context, _ *Client) (*pb.GetBriefsResponse, error) {
		return s.briefsFromAny(ctx, r)
	})
	return answer, err
}

// byPathWithNews is without, but keeps to the home if the second path lacks the newest revision. It may be frozen, and is replaced only after a beat.
func (s *HostSession) byPathWithNews(keepers []uint64) (_ *Client, done func()) {
	paths, _ := s.paths()
	newest, _ := s.news.latest()
	if len(paths) > 1 && s.news.lacks(paths[1], newest.News.GetEpoch().GetRevision()) {
		return s.besideHome(keepers)
	}
	return s.without(keepers)
}

// briefsFromAny takes any keeper's answer, and two keepers' refusal.
func (s *HostSession) briefsFromAny(ctx context.Context, r *pb.GetBriefsRequest) (*pb.GetBriefsResponse, error) {
	return confirmUnless(ctx, s.Client, asking((*Client).GetBriefs, r), need{held: heldFor(r.GetWaitMs())}, anyAnswer[*pb.GetBriefsResponse]())
}
