package keeper

import (
	"context"
	"fmt"
	"runtime/debug"
	"slices"

	"connectrpc.com/connect"

	"kestrelgrid.example/assay/internal/replica"
	api "kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
)

// answeredWhileLagging are the calls that need nothing of the ledger, and serve to look after a keeper.
var answeredWhileLagging = []string{
	api.RecordServiceGetStatusProcedure, api.AdminServiceVouchProcedure,
	api.OperatorServiceGetCertificateProcedure, api.OperatorServiceRenewProcedure,
}

// watchProgress takes the keeper out of service while it lags. It may still hear the leader,
// and would otherwise keep its hosts waiting on an old state until they had missed the seal.
func (k *Keeper) watchProgress(ctx context.Context) error {
	for pause(ctx, replica.TickInterval, nil) {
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

// refuseWhileLagging sends callers to another keeper while this one lags, also those whose calls are under way.
func (k *Keeper) refuseWhileLagging(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		if slices.Contains(answeredWhileLagging, request.Spec().Procedure) {
			return next(ctx, request)
		}
		return unlessLagging(k, func() (connect.AnyResponse, error) { return next(ctx, request) })
	}
}

// unlessLagging returns what work gives, or a refusal as soon as the keeper lags.
// Work runs on a goroutine of its own, because a wait for the ledger's lock or for
// a hung disk cannot be cancelled. It may outlive the call, so it must share
// nothing that the caller goes on to use.
func unlessLagging[T any](k *Keeper, work func() (T, error)) (none T, _ error) {
	keepingUp := k.keepingUp.current()
	if keepingUp.Err() != nil {
		return none, k.unavailable()
	}
	var answer T
	var err error
	done := make(chan struct{})
	go func() {
		defer close(done)
		defer func() {
			if cause := recover(); cause != nil {
				err = fmt.Errorf("a call panicked: %v\n%s", cause, debug.Stack())
			}
		}()
		answer, err = work()
	}()
	select {
	case <-done:
		return answer, err
	case <-keepingUp.Done():
		return none, k.unavailable()
	}
}
