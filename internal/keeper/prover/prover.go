// Package prover serves a keeper's proofs. It only reads facts that are
// already committed, so it adds nothing to the log and nothing to applying it.
// Keepers sign a head of facts together only when a proof needs a newer one, and that of the weights after each settlement.
package prover

import (
	"context"
	"crypto/ed25519"
	"errors"
	"log/slog"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/mod/sumdb/tlog"
	"golang.org/x/sync/singleflight"

	"kestrelgrid.example/assay/internal/serve/admit"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/support/wake"
	"kestrelgrid.example/assay/proof"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const (
	// stride is the most blocks that are hashed at one go, which is some tens of milliseconds.
	stride = 64
	// growPause is how often Run looks for new facts.
	growPause = time.Second
	// restFactor is how much longer the prover rests after a client's request
	// than it worked on it. So all clients together get 5% of one core.
	restFactor = 19
	// longestTurn bounds a request's work and rest together. Work takes a few
	// milliseconds, so a request that takes longer is waiting, and costs no core.
	longestTurn = 500 * time.Millisecond
)

// Record is a keeper's own copy of the record.
type Record interface {
	// Count returns how many facts it holds.
	Count() uint64
	// Facts returns from 1 to limit facts, the first of which has the given seq.
	Facts(from uint64, limit int) ([]*pb.Fact, error)
	Roster() *pb.Roster
	// CatchUp returns once Count includes every fact that was made before the call.
	CatchUp(context.Context) error
}

// Config is what a Prover needs.
type Config struct {
	Network *pb.Network
	ID      uint64
	Key     ed25519.PrivateKey
	// SignShare returns this keeper's partial signature under a roster.
	SignShare func(roster *pb.Roster, message []byte) ([]byte, error)
	Record    Record
	// Lines returns this keeper's copy of the lines that a well-formed request names.
	Lines   func(context.Context, *pb.ProveLinesRequest) ([]*pb.Line, error)
	Feed    ReadFeed
	Weights Weights
	// Dir holds two files, which may be deleted while the keeper is stopped.
	Dir disk.FS
	// Peers reaches other keepers' PeerHandler by peer.URL.
	Peers *http.Client
	// Source says whose request a context belongs to, so that clients take turns.
	Source func(context.Context) admit.Source
	Logger *slog.Logger
}

// Prover is one keeper's ProofService. It is safe for concurrent use.
type Prover struct {
	Config
	network []byte
	tree    *tree
	turns   *admit.Gate
	// signatures has those of the heads of weights. signing gathers each only once at a time.
	signatures signatures
	signing    singleflight.Group

	// own and agreed are the last heads that this keeper alone, and a majority, signed.
	own, agreed atomic.Pointer[proof.Head]
	gathering   singleflight.Group
	// gatheredAt belongs to the one call in gathering.
	gatheredAt time.Time
}

// New returns a prover, which the caller must Close.
func New(config Config) (*Prover, error) {
	network := protocol.NetworkID(config.Network)
	tree, err := openTree(config.Dir, network, config.Record)
	if err != nil {
		return nil, err
	}
	file, err := editOrCreate(config.Dir, signaturesFile)
	if err != nil {
		return nil, errors.Join(err, tree.file.Close())
	}
	return &Prover{Config: config, network: network, tree: tree, turns: admit.NewGate(1), signatures: signatures{file}}, nil
}

// Close releases the prover's files.
func (p *Prover) Close() error { return errors.Join(p.tree.file.Close(), p.signatures.file.Close()) }

// Run keeps the tree up with the record until ctx ends, so that no request has
// a long history to hash. Its failures stop proofs, and nothing else.
func (p *Prover) Run(ctx context.Context) error {
	for failing := false; ctx.Err() == nil; {
		covered, err := p.tree.grow(int64(p.Record.Count()), stride)
		if err != nil && !failing {
			p.Logger.Warn("could not extend the tree of facts", "reason", err)
		}
		failing = err != nil
		if covered || failing {
			wake.Sleep(ctx, growPause, nil)
		}
	}
	return nil
}

// inTurn does a client's work on the tree of the first size facts.
func (p *Prover) inTurn(ctx context.Context, size int64, work func(tlog.HashReader) error) error {
	done, err := p.takeTurn(ctx)
	if err != nil {
		return err
	}
	defer done()
	return p.read(size, work)
}

// takeTurn waits for a client's turn. The next one's comes once the prover has rested after done.
func (p *Prover) takeTurn(ctx context.Context) (done func(), _ error) {
	if err := p.turns.Enter(ctx, p.Source(ctx)); err != nil {
		return nil, err
	}
	start := time.Now()
	turnEnd := time.AfterFunc(longestTurn, func() { p.turns.Leave() })
	return func() {
		if took := time.Since(start); turnEnd.Stop() {
			turnEnd.Reset(min(restFactor*took, longestTurn-took))
		}
	}, nil
}

func (p *Prover) read(size int64, work func(tlog.HashReader) error) error {
	err := p.tree.read(size, work)
	if errors.Is(err, errBehind) || isDamage(err) {
		return pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "%v", err)
	}
	return err
}

// sign returns the head of the first size facts under this keeper's own key.
func (p *Prover) sign(size int64, hashes tlog.HashReader) (*proof.Head, error) {
	if last := p.own.Load(); last != nil && last.N == size {
		return last, nil
	}
	hash, err := tlog.TreeHash(size, hashes)
	if err != nil {
		return nil, err
	}
	head := &proof.Head{Tree: tlog.Tree{N: size, Hash: hash}}
	if head.Note, err = proof.SignHead(proof.Text(p.network, head.Tree), p.ID, p.Key); err != nil {
		return nil, err
	}
	p.own.Store(head)
	return head, nil
}
