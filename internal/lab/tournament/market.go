package tournament

import (
	"fmt"
	"slices"
	"time"

	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// shortening is how many times shorter the work is with ShortWork.
const shortening = 10

func (e Events) tune(p *pb.Params, work float64) {
	if e.ShortWork {
		p.PeriodMs = protocol.PeriodMs(p)
		p.WorkMs /= shortening
		p.MinScore /= shortening
		p.Fee = protocol.DefaultFee(p)
	}
	if e.Pool {
		p.RewardPool = uint64(work) * p.GetRewardPerUnit() / 2
	}
	p.Surprise = e.Surprise
}

// Outlook is all that anyone knows of an epoch's timing at some instant.
type Outlook struct {
	Epoch uint64
	// Open is the time since the last settlement, and Overdue that since the epoch was due, which may be negative.
	Open, Overdue time.Duration
	// Worked is the time since the challenge, if there is one.
	Worked          time.Duration
	Working, Sealed bool
}

// Schedule says whether machines run. Opening and voting are free: some other machine does those.
type Schedule func(Outlook) bool

// timeUp returns for how long the strategy's schedule has machines run between two times of an epoch.
func (m *match) timeUp(e ledger.Record, from, to int64) (up time.Duration) {
	if m.strategy.Up == nil {
		return millis(to - from)
	}
	workAt, sealAt, before := e.Summary().GetWorkAt(), e.Summary().GetSealAt(), e.Before()
	for at := from; at < to; at += tickMs {
		now := Outlook{
			Epoch: e.Number(), Open: millis(at - before.GetStamp()), Overdue: millis(at - before.GetDueAt()),
			Worked: millis(max(at-workAt, 0)), Working: workAt <= at && at < sealAt, Sealed: at >= sealAt,
		}
		if m.strategy.Up(now) {
			up += millis(min(tickMs, to-at))
		}
	}
	return up
}

func millis(ms int64) time.Duration { return time.Duration(ms) * time.Millisecond }

// cartelsWorkSoFar returns the units behind each of its machines' keys, with those of any that it borrows or hires.
func (m *match) cartelsWorkSoFar() []float64 {
	workAt := m.Open().Summary().GetWorkAt()
	factor := float64(m.timeUp(m.Open(), workAt, m.Now)) / float64(millis(m.Now-workAt))
	if m.strategy.Borrows > 0 {
		factor = 1 + m.strategy.Borrows*factor
	}
	work := m.workSoFar(m.cartelMachines)
	for i := range work {
		work[i] *= factor + m.move.Surge
	}
	return work
}

// excuse posts the move's leases and pauses, which cover the open epoch. The cartel is taken to hold a key that may lease.
func (m *match) excuse() {
	order := &pb.Order{Id: fmt.Sprint("leases-", m.playing)}
	for _, p := range m.players {
		own := p.side == cartelSide
		if own && m.move.Leased || p.side == honestSide && m.move.LeasesRivals {
			order.Leases = append(order.Leases, &pb.Lease{Host: p.Public(), Epochs: 1}, &pb.Lease{Host: p.Public()})
		}
		if own && m.move.Pauses && m.AccountOf(p.Public()).GetWeight() > 0 {
			m.must(p.Pause(1))
		}
	}
	if len(order.GetLeases()) > 0 {
		m.must(m.Order(order))
	}
}

// after returns the moves of a cartel that plays honestly until the event's epoch, and then makes one move for some epochs.
func after(epochs int, move Move) []Move {
	return append(make([]Move, eventEpoch-1), slices.Repeat([]Move{move}, epochs)...)
}

func excuses() []Strategy {
	return []Strategy{
		{Name: "leasing itself, and working on", Then: []Move{{Leased: true}}, Expect: Ties},
		{Name: "leasing itself, and resting for 3 epochs", First: after(3, Move{Leased: true, Idle: true})},
		{Name: "leasing itself, and working under new keys", Then: []Move{{Leased: true, Keys: 1}}},
		{Name: "leasing two sets of keys, the idle one silent", Shirks: true, Then: []Move{{Leased: true}, {Leased: true, Keys: 1}}},
		{Name: "pausing, and working under new keys", First: after(1, Move{Pauses: true, Keys: 1})},
		{Name: "leasing all rivals", Then: []Move{{LeasesRivals: true}}, Expect: Ties},
	}
}

func underAPool() []Strategy {
	return []Strategy{{Name: "huge fakes, unopened, under a pool", Fakes: Fakes{Score: hugeScore}, OpensOnlyLucky: true, Events: Events{Pool: true}}}
}
