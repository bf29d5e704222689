package report

import (
	"kestrelgrid.example/assay/internal/lab/history"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// post names one post of one host. Its content is a claim's score or a ballot's hash.
type post struct {
	host    uint32
	content uint64
}

// waitLog joins the tries of each post into one wait, which includes the pauses between them.
type waitLog struct {
	settled
	beganUs, tookUs []int64
	// unanswered has the place in those of each post whose last try failed.
	unanswered map[post]int
}

// add takes in one try. Those of one post must come in order.
func (l *waitLog) add(p post, atUs, tookUs int64, refusal pb.Reason) {
	if !covers(l.run.Roles[p.host], l.events.Number) {
		return
	}
	i, retried := l.unanswered[p]
	if !retried {
		i = len(l.beganUs)
		l.beganUs, l.tookUs = append(l.beganUs, atUs), append(l.tookUs, 0)
	}
	l.tookUs[i] = atUs + tookUs - l.beganUs[i]
	if refusal == pb.Reason_REASON_UNAVAILABLE || refusal == pb.Reason_REASON_OVERLOADED {
		l.unanswered[p] = i
	} else {
		delete(l.unanswered, p)
	}
}

// postWaits sums up how long hosts waited for each kind of post.
func (s settled) postWaits() (claims, openings, ballots Spread) {
	ofEvents := func(events []*history.Event) Spread {
		log := waitLog{settled: s, unanswered: map[post]int{}}
		for _, e := range events {
			log.add(post{e.GetHost(), e.GetClaimed().GetScore()}, e.GetAtUs(), e.GetTookUs(), e.GetRefusal())
		}
		return spreadOf(log.tookUs, usPerMs)
	}
	log := waitLog{settled: s, unanswered: map[post]int{}}
	for _, b := range s.events.Ballots {
		if b.GetFlaw() == history.Flaw_FLAW_UNSPECIFIED && b.AtUs != 0 {
			log.add(post{b.Host, b.GetHash()}, b.AtUs, b.TookUs, b.Refusal)
		}
	}
	return ofEvents(s.events.Claims), ofEvents(s.events.Openings), spreadOf(log.tookUs, usPerMs)
}
