package health

import (
	"context"
	"errors"
	"slices"

	"kestrelgrid.example/assay/internal/storage/bucket"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/support/panics"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	api "kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
)

// answeredWhileLagging are the calls that need nothing of the ledger, and serve to look after a keeper.
var answeredWhileLagging = []string{
	api.RecordServiceGetStatusProcedure, api.AdminServiceVouchProcedure,
	api.OperatorServiceGetCertificateProcedure, api.OperatorServiceRenewProcedure,
}

var (
	errHalting   = pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "this keeper is halting")
	errRepairing = pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "this keeper's copy of that epoch is damaged, and it is looking for another")
	errCopying   = pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "this keeper is still copying older epochs, and lacks one that this call needs")
)

// Guard runs every call of a client. It sends the client to another keeper while this one lags or halts.
func (m *Monitor) Guard(procedure string, call func() error) error {
	if !m.keepingUp.active() && !slices.Contains(answeredWhileLagging, procedure) {
		return m.Unavailable()
	}
	return m.HaltIfCorrupt(call())
}

var errNoBucket = pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "this keeper cannot reach the bucket that has its old epochs")

// HaltIfCorrupt passes on the error of a read, unless it is damage on disk. That is repaired if it
// can be, and otherwise halts the keeper. Once the ledger has failed, no read can be trusted.
func (m *Monitor) HaltIfCorrupt(err error) error {
	if _, corrupt := errors.AsType[*disk.CorruptError](err); corrupt {
		if m.Storage != nil && m.Storage.Report(err) {
			return m.whyLacking()
		}
		m.Halt(err)
		return errHalting
	}
	if m.core.Broken() {
		return errHalting
	}
	if errors.Is(err, bucket.ErrFailed) {
		return errNoBucket
	}
	return err
}

// whyLacking explains a file of the archive that cannot be read.
func (m *Monitor) whyLacking() error {
	if m.Storage.OwesEpochs() > 0 {
		return errCopying
	}
	return errRepairing
}

// Halt ends the keeper, for the first reason that it is given.
func (m *Monitor) Halt(reason error) {
	select {
	case m.halts <- reason:
	default:
	}
}

// AwaitHalt returns the reason that Halt is given, or nil once ctx ends.
func (m *Monitor) AwaitHalt(ctx context.Context) error {
	select {
	case err := <-m.halts:
		return err
	case <-ctx.Done():
		return nil
	}
}

// UntilLagging returns a context that also ends once the keeper lags, for waits that a hung disk would prolong.
func (m *Monitor) UntilLagging(ctx context.Context) (_ context.Context, release func()) {
	ctx, cancel := context.WithCancel(ctx)
	stop := context.AfterFunc(m.keepingUp.current(), cancel)
	return ctx, func() {
		stop()
		cancel()
	}
}

// UnlessLagging returns what read gives, or a refusal as soon as the keeper lags. A read of a hung disk cannot be
// cancelled, so it runs on a goroutine of its own. It may outlive the call, and must change nothing that the caller uses.
func UnlessLagging[T any](m *Monitor, read func() (T, error)) (none T, _ error) {
	var answer T
	var err error
	done := make(chan struct{})
	go func() {
		defer close(done)
		answer, err = panics.CatchValue(read)
	}()
	select {
	case <-done:
		return answer, err
	case <-m.keepingUp.current().Done():
		return none, m.Unavailable()
	}
}
