package keeper

import (
	"context"
	"errors"
	"fmt"
	"runtime/debug"
	"slices"

	"kestrelgrid.example/assay/internal/consensus/replica"
	"kestrelgrid.example/assay/internal/storage/disk"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	api "kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
)

// answeredWhileLagging are the calls that need nothing of the ledger, and serve to look after a keeper.
var answeredWhileLagging = []string{
	api.RecordServiceGetStatusProcedure, api.AdminServiceVouchProcedure,
	api.OperatorServiceGetCertificateProcedure, api.OperatorServiceRenewProcedure,
}

var errHalting = pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "this keeper is halting")

// guard runs every call of a client. It sends the client to another keeper while this one lags or halts.
func (k *Keeper) guard(procedure string, call func() error) error {
	if !k.keepingUp.active() && !slices.Contains(answeredWhileLagging, procedure) {
		return k.unavailable()
	}
	return k.haltIfCorrupt(call())
}

// haltIfCorrupt passes on the error of a read, and halts the keeper if it is damage
// on disk. Once the ledger has failed, no read can be trusted.
func (k *Keeper) haltIfCorrupt(err error) error {
	if _, corrupt := errors.AsType[*disk.CorruptError](err); corrupt {
		select {
		case k.halts <- err:
		default:
		}
		return errHalting
	}
	if k.core.Broken() {
		return errHalting
	}
	return err
}

// watchProgress takes the keeper out of service while it lags. It may still hear the leader,
// and would otherwise keep its hosts waiting on an old state until they had missed the seal.
func (k *Keeper) watchProgress(ctx context.Context) error {
	for pause(ctx, replica.TickInterval, nil) {
		k.putKnownHostsFirst()
		status := k.replica.Status()
		switch {
		case status.Lagging:
			if k.presence.active() {
				k.log.Warn("out of service", "waiting", status.Waiting)
			}
			k.keepingUp.end()
			k.presence.end()
		case !k.keepingUp.active():
			k.keepingUp.begin()
		}
	}
	return nil
}

// untilLagging returns a context that also ends once the keeper lags, for waits that a hung disk would prolong.
func (k *Keeper) untilLagging(ctx context.Context) (_ context.Context, release func()) {
	ctx, cancel := context.WithCancel(ctx)
	stop := context.AfterFunc(k.keepingUp.current(), cancel)
	return ctx, func() {
		stop()
		cancel()
	}
}

// unlessLagging returns what read gives, or a refusal as soon as the keeper lags. A read of a hung disk cannot be
// cancelled, so it runs on a goroutine of its own. It may outlive the call, and must change nothing that the caller uses.
func unlessLagging[T any](k *Keeper, read func() (T, error)) (none T, _ error) {
	var answer T
	var err error
	done := make(chan struct{})
	go func() {
		defer close(done)
		defer func() {
			if cause := recover(); cause != nil {
				err = fmt.Errorf("a read panicked: %v\n%s", cause, debug.Stack())
			}
		}()
		answer, err = read()
	}()
	select {
	case <-done:
		return answer, err
	case <-k.keepingUp.current().Done():
		return none, k.unavailable()
	}
}
