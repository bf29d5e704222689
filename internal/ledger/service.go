package ledger

import (
	"maps"
	"slices"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// KeptSpans is how many of a keeper's latest spans of service the record holds.
const KeptSpans = 8

// span is the time after since, up to and including until.
type span struct{ since, until int64 }

// service holds, by keeper, the spans in which its heartbeats say that it served hosts in the open epoch.
// Each keeper's are in order, and do not touch. The last is empty if it has reported beyond its service. It is replaced, never changed.
type service map[uint64][]span

// heard returns how far a keeper has reported. It did not serve in the time before that which its spans leave out.
func (s service) heard(keeper uint64) int64 {
	if spans := s[keeper]; len(spans) > 0 {
		return spans[len(spans)-1].until
	}
	return 0
}

// vouches reports whether a keeper has said that it served in the millisecond that ends at a stamp.
func (s service) vouches(keeper uint64, stamp int64) bool {
	return slices.ContainsFunc(s[keeper], func(p span) bool { return p.since < stamp && stamp <= p.until })
}

// with returns a copy that also holds a keeper's newest span.
func (s service) with(keeper uint64, newest span) service {
	spans := slices.DeleteFunc(slices.Clone(s[keeper]), func(p span) bool { return p.since == p.until })
	if last := len(spans) - 1; last >= 0 && spans[last].until == newest.since {
		spans[last].until = newest.until
	} else {
		spans = append(spans, newest)
	}
	more := service{}
	maps.Copy(more, s)
	more[keeper] = spans[max(len(spans)-KeptSpans, 0):]
	return more
}

// served judges the millisecond that ends at a stamp. A majority must have reported that far, and half of those must vouch
// for it. So one keeper can neither make up an outage nor, among five, hide one, and none that is down is waited for.
func (s service) served(keepers []*pb.Keeper, stamp int64) bool {
	reported, vouching := 0, 0
	for _, k := range keepers {
		if s.heard(k.GetId()) >= stamp {
			reported++
		}
		if s.vouches(k.GetId(), stamp) {
			vouching++
		}
	}
	return reported >= protocol.Majority(len(keepers)) && 2*vouching >= reported // guard: served
}

// runs returns the unbroken runs of served time after a stamp, in order.
func (s service) runs(keepers []*pb.Keeper, after int64) (runs []span) {
	edges := []int64{after}
	for _, k := range keepers {
		for _, p := range s[k.GetId()] {
			edges = append(edges, max(p.since, after), max(p.until, after))
		}
	}
	slices.Sort(edges)
	edges = slices.Compact(edges)
	for i, until := range edges[1:] {
		switch since, last := edges[i], len(runs)-1; {
		case !s.served(keepers, until):
		case last >= 0 && runs[last].until == since:
			runs[last].until = until
		default:
			runs = append(runs, span{since, until})
		}
	}
	return runs
}

// hear takes in a batch's heartbeats, and moves the epoch's clock as far as they allow.
func (l *Ledger) hear(batch *pb.Batch, results []Result) {
	keeper, counted := batch.GetKeeper(), false
	for i, command := range batch.GetCommands() {
		h := command.GetHeartbeat()
		if h == nil || l.phase() == pb.Phase_PHASE_WAITING || !l.isKeeper(keeper) {
			continue
		}
		if l.phase() == pb.Phase_PHASE_WORK {
			l.noteTold(keeper, h.GetTold())
			l.noteDelay(keeper, h.GetHadChallengeAt())
		}
		heard := l.service.heard(keeper)
		news := span{max(h.GetSince(), heard), min(h.GetUntil(), l.now)}
		if news.since <= news.until && news.until > heard {
			l.service = l.service.with(keeper, news)
			results[i].Changes, counted = true, true
		}
	}
	if !counted {
		return
	}
	for _, run := range l.service.runs(l.roster.GetKeepers(), l.summary.GetServedUntil()) {
		l.serve(run)
	}
}

// Heard returns the time after which the open epoch lacks a keeper's word on its service.
func (v *View) Heard(keeper uint64) int64 { return max(v.service.heard(keeper), v.clock.startedAt) }
