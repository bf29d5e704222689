package prover

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"kestrelgrid.example/assay/beacon"
	"kestrelgrid.example/assay/internal/consensus/peer"
	"kestrelgrid.example/assay/internal/support/panics"
	"kestrelgrid.example/assay/proof"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// PeerPath is where the peer port must serve PeerHandler.
const PeerPath = "/cosign/1"

const (
	// gatherGap is the least time between two heads that this keeper has a
	// majority sign, however many clients ask.
	gatherGap     = 500 * time.Millisecond
	gatherTimeout = 5 * time.Second
)

// agreedHead returns a head of at least size facts that a majority has signed.
func (p *Prover) agreedHead(ctx context.Context, size int64) (*proof.Head, error) {
	// A gathering that is already under way may be for too few facts. The next is not.
	for range 2 {
		if head := p.agreed.Load(); head != nil && head.N >= size {
			return head, nil
		}
		select {
		case result := <-p.gathering.DoChan("", func() (any, error) { return nil, p.gather() }):
			if result.Err != nil {
				return nil, pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "no majority of keepers signed a head: %v", result.Err)
			}
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	if head := p.agreed.Load(); head.N >= size {
		return head, nil
	}
	return nil, pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "this keeper is catching up")
}

// gather has a majority sign this keeper's newest head. It serves many
// requests, so it does not end with the one that began it.
func (p *Prover) gather() error {
	time.Sleep(gatherGap - time.Since(p.gatheredAt))
	p.gatheredAt = time.Now()
	head, err := p.ownHead(int64(p.Record.Count()))
	if err != nil {
		return err
	}
	ask := func(ctx context.Context, k *pb.Keeper) (*pb.Cosignature, error) { return p.ask(ctx, k, head.Tree) }
	signature, notes, err := p.signTogether(context.Background(), proof.GroupMessage(proof.Text(p.network, head.Tree)), ask)
	if err != nil {
		return err
	}
	return p.agree(head.Tree, signature, notes)
}

// signTogether asks every keeper for its part of the group's signature of a message. It
// returns as soon as a majority's parts combine, with the heads that came with them.
func (p *Prover) signTogether(
	ctx context.Context, message []byte, ask func(context.Context, *pb.Keeper) (*pb.Cosignature, error),
) (signature []byte, notes []string, _ error) {
	ctx, cancel := context.WithTimeout(ctx, gatherTimeout)
	defer cancel()
	type answer struct {
		keeper uint64
		*pb.Cosignature
		err error
	}
	roster := p.Record.Roster()
	answers := make(chan answer, len(roster.GetKeepers()))
	for _, k := range roster.GetKeepers() {
		go func() {
			cosignature, err := panics.CatchValue(func() (*pb.Cosignature, error) { return ask(ctx, k) })
			answers <- answer{k.GetId(), cosignature, err}
		}()
	}
	partials := map[uint64][]byte{}
	var failures []error
	for range roster.GetKeepers() {
		a := <-answers
		if a.err != nil {
			failures = append(failures, fmt.Errorf("keeper %d: %w", a.keeper, a.err))
			continue
		}
		partials[a.keeper], notes = a.GetPartial(), append(notes, a.GetHead())
		if len(partials) < protocol.Majority(len(roster.GetKeepers())) {
			continue
		}
		signature, err := beacon.Group{Commits: roster.GetCommits()}.Combine(message, partials)
		if err == nil {
			return signature, notes, nil
		}
		failures = append(failures, err)
	}
	return nil, nil, errors.Join(failures...)
}

// signWithPeers is signTogether for a message that the other keepers work out for themselves from a path.
func (p *Prover) signWithPeers(ctx context.Context, message []byte, path string) ([]byte, error) {
	signature, _, err := p.signTogether(ctx, message, func(ctx context.Context, k *pb.Keeper) (*pb.Cosignature, error) {
		if k.GetId() == p.ID {
			return p.cosignMessage(message)
		}
		cosignature := new(pb.Cosignature)
		return cosignature, peer.Get(ctx, p.Peers, k.GetId(), path, cosignature)
	})
	return signature, err
}

func (p *Prover) cosignMessage(message []byte) (*pb.Cosignature, error) {
	partial, err := p.SignShare(p.Record.Roster(), message)
	return &pb.Cosignature{Partial: partial}, err
}

func (p *Prover) agree(tree tlog.Tree, signature []byte, notes []string) error {
	joined, err := proof.JoinHead(proof.Text(p.network, tree), p.Network.GetGroupKey(), signature, notes)
	if err == nil {
		p.agreed.Store(&proof.Head{Tree: tree, Note: joined})
	}
	return err
}

func (p *Prover) ownHead(size int64) (head *proof.Head, err error) {
	err = p.read(size, func(hashes tlog.HashReader) (err error) {
		head, err = p.sign(size, hashes)
		return err
	})
	return head, err
}

// ask returns a keeper's cosignature, if its own tree of that size is the same.
func (p *Prover) ask(ctx context.Context, keeper *pb.Keeper, tree tlog.Tree) (*pb.Cosignature, error) {
	if keeper.GetId() == p.ID {
		return p.cosign(ctx, tree.N)
	}
	cosignature := new(pb.Cosignature)
	if err := peer.Get(ctx, p.Peers, keeper.GetId(), fmt.Sprint(PeerPath, "?size=", tree.N), cosignature); err != nil {
		return nil, err
	}
	head, err := proof.OpenHead(p.Network, []*pb.Keeper{keeper}, cosignature.GetHead())
	if err == nil && head.Tree != tree {
		p.Logger.Error("another keeper holds different facts", "other", keeper.GetId(), "head", head.Note)
		err = fmt.Errorf("its first %d facts differ from this keeper's", tree.N)
	}
	return cosignature, err
}

// cosign signs this keeper's own tree of a size. It is never told a hash, so
// no other keeper can lead it to sign a history that it does not hold.
func (p *Prover) cosign(ctx context.Context, size int64) (*pb.Cosignature, error) {
	if err := p.needFact(ctx, uint64(size-1)); err != nil {
		return nil, err
	}
	head, err := p.ownHead(size)
	if err != nil {
		return nil, err
	}
	partial, err := p.SignShare(p.Record.Roster(), proof.GroupMessage(proof.Text(p.network, head.Tree)))
	return &pb.Cosignature{Head: head.Note, Partial: partial}, err
}

// PeerHandler answers other keepers' requests for a cosignature.
func (p *Prover) PeerHandler(w http.ResponseWriter, r *http.Request) {
	size, err := strconv.ParseInt(r.FormValue("size"), 10, 64)
	if err != nil || size < 1 {
		http.Error(w, "size must be a number from 1", http.StatusBadRequest)
		return
	}
	cosignature, err := p.cosign(r.Context(), size)
	peer.Answer(w, cosignature, err)
}
