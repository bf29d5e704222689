package run

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"kestrelgrid.example/assay/internal/lab/testnet/fault"
	"kestrelgrid.example/assay/internal/lab/testnet/monitor"
	"kestrelgrid.example/assay/internal/lab/testnet/scenario"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// rollOut takes a network from an earlier release to this one in epoch 1, back in epoch 2, and forth again in epoch 3.
// It then activates the new rules. Each epoch is held until the step before it is done.
func (r *runner) rollOut(ctx context.Context) error {
	for i, binary := range []string{r.Binary, r.Scenario.UpgradeFrom, r.Binary} {
		if err := r.rollEpoch(ctx, uint64(i+1), binary); err != nil {
			return fmt.Errorf("roll %s through epoch %d: %w", binary, i+1, err)
		}
	}
	if err := r.awaitReadyKeepers(ctx); err != nil {
		return err
	}
	if err := r.Activate(ctx, r.client); err != nil {
		return err
	}
	r.say("ordered rules %d from epoch %d", protocol.Version, scenario.RolloutEpochs)
	if err := r.Release(ctx, r.client); err != nil {
		return err
	}
	if err := r.awaitPhase(ctx, scenario.RolloutEpochs, pb.Phase_PHASE_WAITING); err != nil {
		return err
	}
	if open := r.monitor.View().Open; protocol.RulesOf(open) != protocol.Version {
		return fmt.Errorf("epoch %d still runs under rules %d", open.GetNumber(), protocol.RulesOf(open))
	}
	return nil
}

// rollEpoch moves the hosts to a program before an epoch, as their owners would. The servers follow
// under load, one at a time: half from the start of the work, and half from the seal.
func (r *runner) rollEpoch(ctx context.Context, epoch uint64, binary string) error {
	if err := r.rollFrom(ctx, epoch, pb.Phase_PHASE_WAITING, binary, r.hosts); err != nil {
		return err
	}
	if err := r.ReleaseOne(ctx, r.client, epoch); err != nil {
		return err
	}
	keepers, relays := len(r.keepers)/2, len(r.relays)/2
	if err := r.rollFrom(ctx, epoch, pb.Phase_PHASE_WORK, binary, slices.Concat(r.relays[:relays], r.keepers[:keepers])); err != nil {
		return err
	}
	return r.rollFrom(ctx, epoch, pb.Phase_PHASE_SEALED, binary, slices.Concat(r.relays[relays:], r.keepers[keepers:]))
}

func (r *runner) rollFrom(ctx context.Context, epoch uint64, phase pb.Phase, binary string, members []*fault.Member) error {
	if err := r.awaitPhase(ctx, epoch, phase); err != nil {
		return err
	}
	for _, m := range members {
		if err := r.roll(ctx, m, binary); err != nil {
			return err
		}
		r.say("%s runs %s", m.Name, binary)
	}
	return nil
}

// roll restarts a member on another program, and waits until it serves.
func (r *runner) roll(ctx context.Context, m *fault.Member, binary string) error {
	r.binaries.Store(m.Name, binary)
	stop(ctx, []*fault.Member{m})
	lastStart := r.monitor.View().Keepers[m.Keeper].GetStartId()
	if err := m.Restart(); err != nil {
		return err
	}
	if m.Keeper == 0 {
		_ = m.Ready(ctx) // a fault may kill it meanwhile, and any other end fails the run
		return context.Cause(ctx)
	}
	return r.monitor.Await(ctx, func(view monitor.View) bool {
		status := view.Keepers[m.Keeper]
		return status.GetReady() && !bytes.Equal(status.GetStartId(), lastStart)
	})
}

func (r *runner) awaitPhase(ctx context.Context, epoch uint64, phase pb.Phase) error {
	return r.monitor.Await(ctx, func(view monitor.View) bool {
		return view.Open.GetNumber() > epoch || view.Open.GetNumber() == epoch && view.Open.GetPhase() >= phase
	})
}

func (r *runner) awaitReadyKeepers(ctx context.Context) error {
	return r.monitor.Await(ctx, func(monitor.View) bool {
		now, err := r.client.GetSettings(ctx, new(pb.GetSettingsRequest))
		return err == nil && len(now.GetReadyKeepers()) == len(r.keepers)
	})
}
