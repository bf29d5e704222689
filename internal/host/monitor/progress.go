package monitor

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"sync/atomic"
	"time"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/host"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Record looks up how a host fared. *client.Client implements it.
type Record interface {
	GetHost(context.Context, *pb.GetHostRequest) (*pb.GetHostResponse, error)
	ListHistory(context.Context, *pb.ListHistoryRequest) (*pb.ListHistoryResponse, error)
}

const (
	// glance is how often the host's status is read.
	glance = 500 * time.Millisecond
	// earlierAPage is how many epochs of its history are read at a glance.
	earlierAPage = 25
)

// Progress logs, until ctx ends, each phase, the progress of work and checks,
// when a restart is safe, and the outcome and payout of each epoch. The host's
// key is given in hex.
func (m *Monitor) Progress(ctx context.Context, record Record, key string, log *slog.Logger) {
	p := progress{record: record, key: key, log: log, burnt: &m.burnt}
	ticker := time.NewTicker(glance)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			p.show(ctx, m.host.Status())
			m.unclaimed.Store(p.unclaimed)
		}
	}
}

type progress struct {
	record Record
	key    string
	log    *slog.Logger
	burnt  *atomic.Uint64

	last   host.Status
	nextAt time.Time
	// told is the last epoch whose outcome has been logged.
	told uint64
	// unread is the first epoch whose settlement has not been read, or 0 before any epoch is known.
	unread uint64
	// unclaimed is as in Monitor.
	unclaimed uint64
	// earlier is the next page of its history from before the start, if one is needed. searching is set after the first.
	earlier   string
	searching bool
}

func (p *progress) show(ctx context.Context, s host.Status) {
	last, e := p.last, s.Epoch
	if e == nil || s.Outdated {
		return
	}
	p.last = s
	if last.Gone {
		p.unread = e.GetNumber() // a key that has left has nothing to settle
	}
	p.readSettlements(ctx, e.GetNumber())
	if rests(last) || rests(s) {
		p.unclaimed = 0
	}
	log := p.log.With("epoch", e.GetNumber())
	showLeaving(log, last, s)
	showAddress(log, last, s)
	showShadow(log, last.Epoch, e)
	if s.Gone {
		return
	}
	moved := e.GetNumber() != last.Epoch.GetNumber() || e.GetPhase() != last.Epoch.GetPhase()
	if moved || time.Now().After(p.nextAt) {
		p.nextAt = time.Now().Add(max(time.Duration(e.GetParams().GetWorkMs())*time.Millisecond/20, 2*time.Second))
		showPhase(log, s, moved)
		if s.Opened && p.told < e.GetNumber() {
			_ = p.lookUp(ctx, e.GetNumber()) // the settlement is read again in any case
		}
	}
	switch {
	case s.RestartCost == last.RestartCost && last.Epoch != nil:
	case s.RestartCost == "":
		log.Info("a restart is safe until the next work phase", "earliest_in", s.NextWork.Round(time.Second))
	default:
		log.Info("a restart would resume, at a cost", "cost", s.RestartCost)
	}
}

// rests reports whether a host is not expected to claim in the open epoch.
func rests(s host.Status) bool {
	absence := s.Account.GetAbsence()
	return s.Leaving || max(absence.GetLeasedUntil(), absence.GetPausedUntil()) >= max(s.Epoch.GetNumber(), 1)
}

// readSettlements reads each settlement once, and some from before the host's start: a bond can
// burn while the host is down or cut off. One that cannot be read now is left for the next glance.
func (p *progress) readSettlements(ctx context.Context, open uint64) {
	if p.unread == 0 {
		p.unread = open
		if open > 1 {
			p.earlier = fmt.Sprint(open - 1)
		}
	}
	if p.earlier != "" {
		p.readEarlier(ctx)
	}
	for p.unread < open {
		if answered := p.lookUp(ctx, p.unread); !answered {
			return
		}
		p.unclaimed++
		if p.told >= p.unread {
			p.unclaimed = 0
		}
		p.unread++
	}
}

// readEarlier reads one page of the history from before the start. It goes back to the last accepted claim or burn.
func (p *progress) readEarlier(ctx context.Context) {
	// As a rule the first record is the one that is sought.
	ask := &pb.ListHistoryRequest{Host: p.key, PageSize: 1, PageToken: p.earlier}
	if p.searching {
		ask.PageSize = earlierAPage
	}
	page, err := p.record.ListHistory(ctx, ask)
	if err != nil {
		p.log.Debug("cannot look up earlier settlements", "why", err)
	}
	if client.Retryable(err) {
		return
	}
	p.earlier = page.GetNextPageToken()
	for _, record := range page.GetHosts() {
		burnt := record.GetPayout().GetBurnt() > 0
		if burnt || !p.searching {
			p.tell(record.GetEpoch(), record)
		}
		if burnt || protocol.Accepted(protocol.FinalFact(record.GetClaim()).GetOutcome()) {
			p.earlier = ""
			return
		}
	}
	p.searching = true
}

func showLeaving(log *slog.Logger, last, s host.Status) {
	switch {
	case s.Gone && !last.Gone:
		log.Info("the key has left, and the host can be stopped", "balance", s.Account.GetBalance(),
			"to_return", "assay host join")
	case s.Leaving && !last.Leaving:
		log.Info("leaving: no new claim is made, and the key is free when this epoch settles")
	case last.Leaving && !s.Leaving:
		log.Info("taking part again")
	}
}

// showShadow says in each epoch of a shadow that it pays nothing, and once that it has ended.
func showShadow(log *slog.Logger, last, e *pb.Epoch) {
	switch {
	case e.GetNumber() == last.GetNumber():
	case e.GetParams().GetShadow():
		log.Info("the network is in shadow: scores and weights count, but nothing is paid or staked")
	case last.GetParams().GetShadow():
		log.Info("the network has gone live: claims are now staked and paid")
	}
}

// showAddress warns of a new payout address in every epoch for which it waits, since a thief may have signed it.
func showAddress(log *slog.Logger, last, s host.Status) {
	was, is := last.Account.GetPayee(), s.Account.GetPayee()
	isNews := is.GetNextAddress() != was.GetNextAddress() || s.Epoch.GetNumber() != last.Epoch.GetNumber()
	if is.GetNextAddress() != "" && isNews {
		log.Warn("a new payout address waits", "address", is.GetNextAddress(),
			"for", (time.Duration(is.GetNextWaitMs()) * time.Millisecond).Round(time.Second),
			"advice", "`assay host address` reads it. If it is not yours, the key is stolen: run `assay host close`.")
	}
	if is.GetAddress() != was.GetAddress() && is.GetAddress() != "" {
		log.Info("payouts go to this address", "address", is.GetAddress())
	}
}

func showPhase(log *slog.Logger, s host.Status, moved bool) {
	switch phase := s.Epoch.GetPhase(); {
	case protocol.MayBeginAnyMoment(s.Epoch) && moved:
		log.Info("waiting: the work may begin at any moment")
	case phase == pb.Phase_PHASE_WAITING && moved && s.Left > 0:
		log.Info("waiting", "phase", word(phase.String()), "due_in", s.Left.Round(time.Second))
	case phase == pb.Phase_PHASE_WORK && (!s.Leaving || s.Score > 0):
		log.Info("working", "units", s.Units, "claimed", s.Score, "seal_in", s.Left.Round(time.Second))
	case phase == pb.Phase_PHASE_VALIDATION && (moved || s.RestartCost != ""):
		log.Info("checking", "done", s.Voted, "duties", s.Duties, "deadline_in", s.Left.Round(time.Second))
	case moved:
		log.Info("waiting", "phase", word(phase.String()))
	}
}

// lookUp logs what the record says of the host's part in an epoch.
func (p *progress) lookUp(ctx context.Context, epoch uint64) (answered bool) {
	response, err := p.record.GetHost(ctx, &pb.GetHostRequest{Epoch: epoch, Host: p.key})
	if err != nil {
		p.log.Debug("cannot look up the outcome", "epoch", epoch, "why", err)
		return !client.Retryable(err)
	}
	p.tell(epoch, response.GetHost())
	return true
}

func (p *progress) tell(epoch uint64, record *pb.HostRecord) {
	log := p.log.With("epoch", epoch)
	final, payout := protocol.FinalFact(record.GetClaim()), record.GetPayout()
	if final != nil && p.told < epoch {
		p.told = epoch
		if outcome := word(final.GetOutcome().String()); protocol.Accepted(final.GetOutcome()) {
			log.Info("the claim is accepted", "outcome", outcome, "score", final.GetScore())
		} else {
			log.Error("the claim is not accepted", "outcome", outcome, "basis", word(final.GetBasis().String()),
				"advice", "`assay explain` shows why. Look for earlier warnings of this epoch.")
		}
	}
	if payout != nil && epoch < p.last.Epoch.GetNumber() {
		p.burnt.Add(payout.GetBurnt())
		showPayout(log, payout)
	}
}

func showPayout(log *slog.Logger, payout *pb.Payout) {
	log.Info("settled", "earned", payout.GetEarned(), "reward", payout.GetReward(), "fee", payout.GetFee(),
		"pace", payout.GetPace(), "old_weight", payout.GetWeight(), "weight", payout.GetNextWeight(),
		"slots_done", payout.GetSlotsDone(), "slots_owed", payout.GetSlotsOwed(), "balance", payout.GetBalance())
	if payout.GetBackPay() > 0 {
		log.Info("the upgrade paid what was unpaid", "amount", payout.GetBackPay())
	}
	if payout.GetBurnt() > 0 {
		log.Error("the bond is burnt", "amount", payout.GetBurnt(), "offence", word(payout.GetOffence().String()),
			"advice", "`assay explain` shows the evidence. Either the key is stolen, or this machine computes wrongly.")
	}
}

// word turns the name of an enum value, such as PHASE_WORK, into a plain word.
func word(name string) string {
	_, rest, _ := strings.Cut(name, "_")
	return strings.ToLower(rest)
}
