package explorer

import (
	"context"
	"fmt"
	"net/http"
	"strconv"
	"time"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const (
	// maxSquares is the most claims that are drawn as a square each.
	maxSquares       = 600
	shownEscalations = 5
)

// epochView is the page of one epoch.
type epochView struct {
	Epoch *pb.Epoch
	// Status is a keeper's view, for the open epoch only.
	Status *pb.GetStatusResponse
	Steps  []step
	// Troubles is empty if all is well. Earlier are those of the epoch before, if its results are shown.
	Troubles, Earlier []trouble
	// Counting is set while it is not known how much weight has made no claim.
	Counting bool
	// Awaits is what comes next, in LeftMs if that is above 0.
	Awaits string
	LeftMs int64
	// Results are nil before the seal, except that the live page then has the epoch before.
	Results *results
}

// step is one phase on an epoch's track.
type step struct {
	Name    string
	Current bool
	// Percent is how much of it has passed.
	Percent float64
}

// results is what has come of a sealed epoch's claims.
type results struct {
	Epoch *pb.Epoch
	// Squares has one item a claim; with too many claims, Columns stands in.
	Squares []row
	Columns *chart
	Parts   []part
	Timing  *timing
	// Turnout is nil until there is a census. TurnoutAgeMs is 0 if that is final or recent.
	Turnout      *chart
	TurnoutAgeMs int64
	Escalations  table
	final        bool
	// absences needs a census too.
	absences []trouble
}

func (x *Explorer) live(ctx context.Context, _ *http.Request) (page, error) {
	h := x.record.head()
	if h.err != nil {
		return page{}, h.err
	}
	shown, err := x.record.lastSealed(ctx, h)
	if err != nil && pb.ReasonOf(err) != pb.Reason_REASON_NOT_SEALED {
		return page{}, err
	}
	p, err := x.epochPage(ctx, h.open, h, shown)
	p.Section = "Live"
	return p, err
}

func (x *Explorer) epoch(ctx context.Context, r *http.Request) (page, error) {
	e, h, err := x.askedEpoch(ctx, r)
	if err != nil {
		return page{}, err
	}
	return x.epochPage(ctx, e, h, e)
}

func (x *Explorer) askedEpoch(ctx context.Context, r *http.Request) (*pb.Epoch, head, error) {
	number, err := positive(r.PathValue("epoch"), "an epoch")
	if err != nil {
		return nil, head{}, err
	}
	return x.record.epoch(ctx, number)
}

func positive(text, what string) (uint64, error) {
	n, err := strconv.ParseUint(text, 10, 63)
	if err != nil || n == 0 {
		return 0, pb.Refuse(pb.Reason_REASON_MALFORMED, "%s is a number from 1, and %.40q is not", what, text)
	}
	return n, nil
}

// epochPage shows where one epoch stands, and the results of the same or another.
func (x *Explorer) epochPage(ctx context.Context, e *pb.Epoch, h head, shown *pb.Epoch) (page, error) {
	view := epochView{Epoch: e, Status: h.status, Steps: track(e, h.status.GetNow())}
	view.Awaits, view.LeftMs = awaited(e, h.status.GetNow())
	view.Troubles = keeperTroubles(h)
	if x.record.held {
		view.Awaits, view.LeftMs = "Waiting for a quorum", 0
		view.Troubles = append(view.Troubles, trouble{"Too few keepers answer.", "/keepers"})
	}
	view.Troubles = append(view.Troubles, epochTroubles(e)...)
	if shown.GetSeal() != nil {
		if shown.GetNumber() != e.GetNumber() {
			view.Earlier = epochTroubles(shown)
		}
		if err := x.record.study(ctx, shown, func(s *sealed) { view.Results = s.resultsAt(shown) }); err != nil {
			return page{}, err
		}
	}
	if e.GetSeal() != nil && !isSettled(e) {
		view.Troubles, view.Counting = append(view.Troubles, view.Results.absences...), view.Results.Turnout == nil
	}
	live := !isSettled(e) || !view.Results.final
	return page{template: "epoch", Title: fmt.Sprint("Epoch ", e.GetNumber()), Section: "Epochs", Data: view, Live: live, status: x.record.statusOf(e)}, nil
}

func track(e *pb.Epoch, now int64) []step {
	phase := func(name string, first, last pb.Phase, from, to int64) step {
		s := step{Name: name, Current: first <= e.GetPhase() && e.GetPhase() <= last}
		if e.GetPhase() > last {
			s.Percent = 100
		} else if s.Current && to > from {
			s.Percent = hundredths(min(max(share(now-from, to-from), 0), 100))
		}
		return s
	}
	return []step{
		phase("Work", pb.Phase_PHASE_WORK, pb.Phase_PHASE_SEALED, e.GetWorkAt(), e.GetSealAt()),
		phase("Validation", pb.Phase_PHASE_VALIDATION, pb.Phase_PHASE_VALIDATION, e.GetSeedAt(), e.GetDeadline()),
		phase("Escalation", pb.Phase_PHASE_ESCALATION, pb.Phase_PHASE_ESCALATION, e.GetDeadline(), e.GetSecondDeadline()),
	}
}

// awaited says what an open epoch waits for, and how long if that is known.
func awaited(e *pb.Epoch, now int64) (what string, leftMs int64) {
	until := func(stamp int64, before, after string) (string, int64) {
		if stamp > now {
			return before, stamp - now
		}
		return after, 0
	}
	switch e.GetPhase() {
	case pb.Phase_PHASE_WAITING:
		if protocol.KeptWaiting(e) {
			return "Held by the operator", 0
		}
		if protocol.MayBeginAnyMoment(e) {
			return "May begin at any moment", 0
		}
		return until(e.GetDueAt(), "until it begins", "About to begin")
	case pb.Phase_PHASE_CHALLENGE:
		return "Keepers are signing the challenge", 0
	case pb.Phase_PHASE_WORK:
		return until(e.GetSealAt(), "to the seal", "About to be sealed")
	case pb.Phase_PHASE_SEALED:
		return "Keepers are signing the seed", 0
	case pb.Phase_PHASE_VALIDATION:
		return until(e.GetDeadline(), "to the deadline", "Voting is about to close")
	case pb.Phase_PHASE_ESCALATION:
		return awaitedInEscalation(e, now)
	}
	return "", 0
}

func awaitedInEscalation(e *pb.Epoch, now int64) (what string, leftMs int64) {
	n := e.GetCounts()
	open := n.GetClaims() - n.GetPassed() - n.GetUpheld() - refused(n)
	switch {
	case n.GetCalled() > 0 && e.GetSecondDeadline() > now && open > 0:
		return "at most for second committees", e.GetSecondDeadline() - now
	case open > 0:
		return count(open, "claim") + " still to be opened or checked", 0
	}
	return "at most for late votes, as every claim is decided", max(e.GetSecondDeadline()-now, 1)
}

// resultsAt adds to the results what can change without a new fact or census.
func (s *sealed) resultsAt(e *pb.Epoch) *results {
	r := s.results()
	r.Epoch, r.Escalations.Epoch = e, e
	if s.census != nil {
		r.TurnoutAgeMs = s.census.ageMs()
	}
	return &r
}

func resultsOf(e *pb.Epoch, s *sealed) results {
	claims, hosts := s.claims, s.census
	r := results{Parts: tallyOf(claims).standing(), Timing: timingOf(s.facts)}
	if len(claims) > maxSquares {
		r.Columns = new(claimChart(claims))
	}
	for i := range claims {
		item := row{Standing: &claims[i]}
		if hosts != nil {
			item.Host = hosts.claimants[i]
		}
		if r.Columns == nil {
			r.Squares = append(r.Squares, item)
		}
		if hosts != nil && item.escalated() && len(r.Escalations.Rows) < shownEscalations {
			r.Escalations.Rows = append(r.Escalations.Rows, item)
		}
	}
	if hosts != nil && !hosts.partial {
		r.Turnout, r.final = new(turnoutChart(e, hosts.members)), hosts.final
		r.absences = absenceTroubles(e, hosts.members)
	}
	return r
}

// ageMs is how far behind a census may be, or 0 if that is not worth telling.
func (c *census) ageMs() int64 {
	if age := time.Since(c.takenAt); !c.final && !c.partial && age > 3*censusRest {
		return age.Round(time.Second).Milliseconds()
	}
	return 0
}

// epochs lists epochs, newest first.
func (x *Explorer) epochs(ctx context.Context, r *http.Request) (page, error) {
	h := x.record.head()
	place, next, err := x.askedTimeline(r, h)
	if err != nil {
		return page{}, err
	}
	view := struct {
		timeline
		Epochs []*pb.Epoch
	}{timeline: place}
	for ; next > 0 && len(view.Epochs) < epochsAPage; next-- {
		e := h.open
		if next != e.GetNumber() {
			e, err = x.record.settledEpoch(ctx, next)
		}
		if err != nil {
			return page{}, err
		}
		view.Epochs = append(view.Epochs, e)
	}
	if next > 0 {
		view.Older = fmt.Sprint("?from=", next)
	}
	return page{template: "epochs", Title: "Epochs", Section: "Epochs", Data: view, Live: view.From == 0}, nil
}
