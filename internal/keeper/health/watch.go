package health

import (
	"context"
	"time"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/keeper/core"
	"kestrelgrid.example/assay/internal/support/wake"
	"kestrelgrid.example/assay/protocol"
)

// leaderGrace is how long requests go on waiting once the leader is lost. Most
// elections end sooner, and then no host has to move or to send anything twice.
const leaderGrace = time.Second

// shortestRetry and longestRetry bound how long clients are told to wait while the keeper is out of service.
const (
	shortestRetry = 50 * time.Millisecond
	longestRetry  = time.Second
)

// WatchLeader puts the keeper in service once a quorum read shows that it has
// caught up, and takes it out when it has had no leader for leaderGrace, or
// hears too few keepers to elect one. It calls onChange whenever the leader may have changed.
func (m *Monitor) WatchLeader(ctx context.Context, onChange func()) error {
	defer m.inService.end()
	var lastReady time.Duration
	for {
		changed, moment := m.replica.LeaderChanged(), m.Moment()
		onChange()
		if moment.Ready() {
			lastReady = moment.Now
		}
		tooFew := !moment.Ready() && len(moment.Live) < protocol.Majority(len(moment.Members))
		switch serving := m.inService.active(); {
		case !serving && moment.Ready() && !moment.Lagging && m.keepingUp.active():
			m.enterService(ctx)
		case serving && (moment.Now-lastReady > leaderGrace || tooFew):
			m.inService.end()
			m.log.Warn("out of service", "waiting", m.waiting(moment.Status))
		}
		if !wake.Tick(ctx, core.MaxPause, changed) {
			return nil
		}
	}
}

func (m *Monitor) enterService(ctx context.Context) {
	if err := m.replica.Barrier(ctx); err != nil {
		m.log.Debug("not in service yet", "reason", err)
		return
	}
	m.inService.begin()
	m.log.Info("serving", "leader", m.replica.Status().Leader)
}

// WatchLag takes the keeper out of service while it lags. It may still hear the leader,
// and would otherwise keep its hosts waiting on an old state until they had missed the seal.
func (m *Monitor) WatchLag(ctx context.Context) error {
	for wake.Tick(ctx, consensus.TickInterval, nil) {
		status := m.replica.Status()
		switch {
		case status.Lagging:
			if m.inService.active() {
				m.log.Warn("out of service", "waiting", status.Waiting)
			}
			m.keepingUp.end()
			m.inService.end()
		case !m.keepingUp.active():
			m.keepingUp.begin()
		}
	}
	return nil
}
