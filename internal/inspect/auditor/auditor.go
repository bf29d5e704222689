// Package auditor audits each epoch of a running network once it has settled, while the keepers still hold its proofs.
package auditor

import (
	"cmp"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"log/slog"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/inspect/audit"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/support/retry"
	"kestrelgrid.example/assay/internal/support/wake"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// What the auditor's folder holds.
const (
	progressFile = "audited.json"
	exportFile   = "export"
	// failedPrefix and an epoch's number name an export that has a discrepancy.
	failedPrefix = "failed-epoch-"
)

// The pause between two looks at the network doubles while there is nothing new.
const firstPause, longestPause = 100 * time.Millisecond, 30 * time.Second

// progress is the last epoch that was audited.
type progress struct {
	Network string `json:"network"`
	Epoch   uint64 `json:"epoch"`
	// After is the hash of the checkpoint that it ended with, or empty if it failed.
	After string `json:"after"`
	// First is the epoch with which the audit began. It is stored at the first look, so that no outage can move it.
	First uint64 `json:"first,omitempty"`
	// Unwatched is set if the audit has gone on without the bank's file.
	Unwatched bool `json:"unwatched,omitempty"`
	matching
}

// Auditor follows one network.
type Auditor struct {
	// Deposits, if it is set before Run, is the CSV file in which the bank must confirm each credit by a granted key.
	Deposits string

	client  *client.Client
	dir     disk.FS
	log     *slog.Logger
	metrics metrics
	last    progress
	overdue map[deposit]bool
	// lastTry is how the last try to audit ended, or nil before the first.
	lastTry atomic.Pointer[error]
	// bankTrouble is what was last wrong with the bank's file.
	bankTrouble string
}

// Open returns an auditor that goes on from where its folder says. The folder is the operating system's, and the caller has locked it.
func Open(c *client.Client, dir disk.FS, log *slog.Logger) (*Auditor, error) {
	a := &Auditor{client: c, dir: dir, log: log, metrics: newMetrics(dir)}
	text, err := disk.ReadFile(dir, progressFile)
	if err == nil && json.Unmarshal(text, &a.last) != nil {
		err = disk.Corrupt(dir, progressFile, "delete it, and the audit starts afresh")
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if network := hex.EncodeToString(protocol.NetworkID(c.Network())); a.last.Network != network {
		a.last = progress{Network: network, matching: a.last.matching}
	}
	a.metrics.audited.Set(float64(a.last.Epoch))
	return a, nil
}

// Run audits until ctx ends. It tries again after any error, and goes on past an epoch that fails.
func (a *Auditor) Run(ctx context.Context) {
	pauses := retry.Doubling(firstPause, longestPause)
	for ctx.Err() == nil {
		audited, err := a.auditNext(ctx)
		if err != nil && ctx.Err() == nil {
			a.log.Warn("cannot audit the next epoch", "reason", err)
		}
		a.noteTry(err)
		if audited {
			pauses.Reset()
		}
		wake.Sleep(ctx, pauses.NextBackOff(), nil)
	}
}

// auditNext reports whether there was an epoch to audit.
func (a *Auditor) auditNext(ctx context.Context) (audited bool, _ error) {
	now, err := a.client.Watch(ctx, new(pb.WatchRequest))
	if err != nil {
		return false, err
	}
	settled := max(now.GetEpoch().GetNumber(), 1) - 1
	a.metrics.settled.Set(float64(settled))
	a.metrics.timeOffset.Set(time.Until(time.UnixMilli(now.GetNow())).Seconds())
	a.matchDeposits(time.UnixMilli(now.GetNow()))
	if err := a.begin(ctx, settled); err != nil {
		return false, err
	}
	next := a.last
	next.Epoch, next.Unwatched = max(next.Epoch+1, next.First), a.Deposits == ""
	if settled < next.Epoch {
		return false, nil
	}
	var signed *signedCredits
	next.After, signed, err = a.auditAny(ctx, next.Epoch)
	if a.Deposits != "" {
		next.matching = a.last.after(signed)
	}
	if found, failed := errors.AsType[*audit.Discrepancy](err); failed {
		if trouble := a.keepEvidence(next.Epoch, found); trouble != nil || errors.Is(err, errOneServer) {
			return false, cmp.Or(trouble, err)
		}
		err = nil
	}
	if err == nil {
		err = a.advance(next)
	}
	return err == nil, err
}

// errOneServer goes with a discrepancy that may be one server's lie. That alerts, but the epoch is audited again.
var errOneServer = errors.New("no second server has given its export")

// auditAny audits an export, and if that fails, those of further servers. A false one must neither fail a sound epoch nor hide its credits.
// A failure is final once two servers' exports fail, or the only server's does.
func (a *Auditor) auditAny(ctx context.Context, number uint64) (after string, signed *signedCredits, err error) {
	after, signed, err = a.audit(ctx, a.client, number, false)
	pruned := pb.ReasonOf(err) == pb.Reason_REASON_NOT_FOUND
	if pruned {
		after, signed, err = a.audit(ctx, a.client, number, true)
	}
	if err == nil || client.Retryable(err) {
		return after, signed, err
	}
	var failures int
	servers := slices.Collect(a.client.EachServer())
	for _, server := range servers {
		hash, credits, failure := a.audit(ctx, server, number, pruned)
		if failure == nil {
			a.log.Warn("one server's export of an epoch was false or incomplete, and another's passes", "epoch", number, "reason", err)
			return hash, credits, nil
		}
		if _, isFalse := errors.AsType[*audit.Discrepancy](failure); isFalse {
			after, signed, err = hash, credits, failure
			failures++
		}
		if failures == min(2, len(servers)) {
			return after, signed, err
		}
	}
	if _, isFalse := errors.AsType[*audit.Discrepancy](err); isFalse {
		err = fmt.Errorf("%w, and %w", err, errOneServer)
	}
	return after, signed, err
}

// audit returns what check does for one export, and the credits in it.
func (a *Auditor) audit(ctx context.Context, source *client.Client, number uint64, pruned bool) (after string, _ *signedCredits, _ error) {
	signed := &signedCredits{network: a.client.Network(), files: maps.Collect(maps.All(a.last.Files))}
	export := source.Export
	if pruned {
		export = source.ExportWithoutOpenings
	}
	if err := a.save(export(ctx, number), signed); err != nil {
		return "", signed, err
	}
	after, err := a.check(ctx, number, pruned, signed)
	return after, signed, err
}

// check returns the hash of the checkpoint that the saved epoch ends with, if its results follow from its log, and any *audit.Discrepancy.
func (a *Auditor) check(ctx context.Context, number uint64, pruned bool, signed *signedCredits) (after string, _ error) {
	report, err := audit.Run(ctx, a.dir.Path(exportFile), audit.Options{Network: a.client.Network(), WithoutOpenings: pruned, OnOrder: signed.noteOrder})
	if err != nil {
		return "", err
	}
	if len(report.Epochs) == 0 {
		return "", report.Discrepancy
	}
	e := report.Epochs[0]
	if e.Number != number || a.last.After != "" && e.Before != a.last.After {
		return "", &audit.Discrepancy{Epoch: number, Detail: "it does not follow from the epoch that was audited before it"}
	}
	if e.Pruned {
		a.metrics.withoutProofs.Inc()
	}
	if report.Discrepancy != nil {
		return e.After, report.Discrepancy
	}
	a.log.Info("audited an epoch", "epoch", number, "claims", e.Counts.GetClaims(), "with_proofs", !e.Pruned)
	return e.After, a.dir.Remove(exportFile)
}

func (a *Auditor) save(export iter.Seq2[*pb.ExportResponse, error], signed *signedCredits) error {
	draft, err := disk.NewDraft(a.dir, exportFile)
	if err != nil {
		return err
	}
	defer draft.Discard()
	for item, err := range export {
		signed.noteCheckpoint(item)
		if err == nil {
			_, err = protodelim.MarshalTo(draft, item)
		}
		if err != nil {
			return err
		}
	}
	return draft.Commit(exportFile)
}

func (a *Auditor) keepEvidence(number uint64, found *audit.Discrepancy) error {
	name := fmt.Sprint(failedPrefix, number)
	a.log.Error("an epoch fails the audit", "epoch", number, "reason", found.Detail, "export", a.dir.Path(name))
	if err := a.dir.Rename(exportFile, name); err != nil {
		return err
	}
	return a.dir.Sync()
}

func (a *Auditor) advance(to progress) error {
	text, err := json.Marshal(to)
	if err != nil {
		return err
	}
	if err := disk.WriteFile(a.dir, progressFile, text); err != nil {
		return err
	}
	a.last = to
	a.metrics.audited.Set(float64(to.Epoch))
	return nil
}
