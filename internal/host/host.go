// Package host is the honest node: it works, claims a score, opens its claim,
// and checks and votes on the claims that the draw gives it.
//
// The record is a host's journal. Outputs and votes are pure functions of what
// the record says, so a host that restarts asks where it stands and goes on,
// and can never sign two different votes. Only outputs are kept on disk,
// because they take a whole work phase to compute again.
package host

import (
	"context"
	"crypto/ed25519"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"

	"kestrelgrid.example/assay/client"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Host takes part in epochs under one key.
type Host struct {
	config   Config
	signer   protocol.Signer
	log      *slog.Logger
	counters Counters

	view atomic.Pointer[view]
	term atomic.Pointer[term]
	// twinEpoch is the last epoch in which another process used the key.
	twinEpoch atomic.Uint64

	// mu orders changes of view and term.
	mu      sync.Mutex
	life    context.Context
	running sync.WaitGroup
}

// New returns a host that is ready to run.
func New(config Config) *Host {
	if config.Pool == nil {
		config.Pool = NewPool(0)
	}
	h := &Host{config: config, signer: protocol.Signer{Network: config.Network, Key: config.Key}, log: config.Log}
	if h.log == nil {
		h.log = slog.New(slog.DiscardHandler)
	}
	h.view.Store(&view{superseded: make(chan struct{})})
	return h
}

// Run takes part in epochs until ctx ends, then saves its work and returns
// nil. It outlasts any outage. Only an incomplete Config is an error.
func (h *Host) Run(ctx context.Context) error {
	if c := h.config; len(c.Network) == 0 || len(c.Key) != ed25519.PrivateKeySize || c.API == nil || c.Plan == nil {
		return errors.New("a host needs a network, a key, an API and a plan")
	}
	h.life = ctx
	defer h.running.Wait()
	for pause := (backoff{}); ; {
		known := h.view.Load()
		err := h.watch(ctx, known.epoch.GetRevision(), known.pollMs())
		switch {
		case err == nil:
			pause = backoff{}
			if now := h.view.Load(); known.epoch.GetSeal() == nil && now.rest() > 0 {
				_ = client.Pause(ctx, now.rest(), nil) // the next watch notices the end of ctx
			}
		case pause.wait(ctx, h.log, "follow the record", err):
		default:
			return nil
		}
	}
}

// watch asks the record where the host stands, and acts on the answer.
func (h *Host) watch(ctx context.Context, afterRevision uint64, waitMs int64) error {
	response, err := h.config.API.Watch(ctx, &pb.WatchRequest{
		AfterRevision: afterRevision, WaitMs: waitMs, Host: h.signer.Public(), KnownGeneration: h.view.Load().generation,
		Rules: protocol.Version,
	})
	if err != nil {
		return err
	}
	if err := checkEpoch(h.config.Network, response.GetEpoch()); err != nil {
		return err
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	old := h.view.Load()
	if next := old.next(response); next != nil {
		h.view.Store(next)
		h.follow(next)
		close(old.superseded)
	}
	return ctx.Err()
}

// follow starts and stops the host's tasks to suit a new view.
func (h *Host) follow(v *view) {
	t := h.term.Load()
	if t == nil || !t.covers(v.epoch) {
		t = newTerm(h, v, t)
		h.term.Store(t)
	}
	t.follow(v)
}

// noticeTwin reports evidence that another process is using the host's key.
// Both compute the same outputs and votes, so neither is harmed by going on.
func (h *Host) noticeTwin(epoch uint64, evidence string) {
	if h.twinEpoch.Swap(epoch) != epoch {
		h.log.Error("this key is running elsewhere", "epoch", epoch, "evidence", evidence,
			"advice", "Two machines with one key earn as one. Stop the other, or give it its own key. If you run no other, the key is stolen: move to a new one.")
	}
}
