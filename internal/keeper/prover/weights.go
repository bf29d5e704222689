package prover

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"net/http"
	"slices"
	"strconv"

	"kestrelgrid.example/assay/beacon"
	"kestrelgrid.example/assay/internal/consensus/peer"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/proof/weights"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// WeightsPeerPath is where the peer port must serve WeightsPeerHandler.
const WeightsPeerPath = "/cosign-weights/1"

// Weights is a keeper's own copy of the heads of weights.
type Weights interface {
	// Head returns that of a settled epoch. A quorum confirms that an epoch is not settled.
	Head(ctx context.Context, epoch uint64) (*pb.WeightsHead, error)
	// SettledAfter waits until a later epoch than the given one is settled, and returns the last that is. Once ctx has ended it returns 0.
	SettledAfter(ctx context.Context, epoch uint64) uint64
}

// SignSettlements has a majority sign the weights that each settlement leaves, until ctx ends.
// So a proof needs no other keeper. What this misses is signed when a client first asks for it.
func (p *Prover) SignSettlements(ctx context.Context) error {
	for epoch := p.Weights.SettledAfter(ctx, 0); epoch > 0; epoch = p.Weights.SettledAfter(ctx, epoch) {
		head, err := p.Weights.Head(ctx, epoch)
		if err == nil {
			_, err = p.weightsSignature(ctx, &pb.SignedWeights{Head: head})
		}
		if err != nil {
			p.Logger.Debug("the weights are not signed yet", "epoch", epoch, "reason", err)
		}
	}
	return nil
}

// SignWeights gives a head of this keeper's own the signature of a majority.
func (p *Prover) SignWeights(ctx context.Context, table *pb.SignedWeights) (err error) {
	table.Signature = p.signatures.get(table.GetHead().GetEpoch(), weights.Message(p.network, table))
	if table.GetSignature() != nil {
		return nil
	}
	done, err := p.takeTurn(ctx)
	if err != nil {
		return err
	}
	defer done()
	table.Signature, err = p.weightsSignature(ctx, table)
	return err
}

// weightsSignature gathers the signature unless it is kept. That serves many requests, so it does not end with the one that began it.
func (p *Prover) weightsSignature(ctx context.Context, table *pb.SignedWeights) ([]byte, error) {
	epoch, message := table.GetHead().GetEpoch(), weights.Message(p.network, table)
	gathered := p.signing.DoChan(string(message), func() (any, error) {
		if kept := p.signatures.get(epoch, message); kept != nil {
			return kept, nil
		}
		signature, err := p.signWithPeers(context.Background(), message, fmt.Sprint(WeightsPeerPath, "?epoch=", epoch))
		if err == nil {
			p.signatures.put(epoch, message, signature)
		}
		return signature, err
	})
	select {
	case result := <-gathered:
		if result.Err != nil {
			return nil, pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "no majority of keepers signed the weights: %v", result.Err)
		}
		return result.Val.([]byte), nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// WeightsPeerHandler signs this keeper's own head of an epoch's weights.
// It is told only the epoch, so no keeper can lead it to sign a weight that it does not hold.
func (p *Prover) WeightsPeerHandler(w http.ResponseWriter, r *http.Request) {
	epoch, err := strconv.ParseUint(r.FormValue("epoch"), 10, 64)
	if err != nil || epoch == 0 {
		http.Error(w, "epoch must be a number from 1", http.StatusBadRequest)
		return
	}
	var cosignature *pb.Cosignature
	head, err := p.Weights.Head(r.Context(), epoch)
	if err == nil {
		cosignature, err = p.cosignMessage(weights.Message(p.network, &pb.SignedWeights{Head: head}))
	}
	peer.Answer(w, cosignature, err)
}

// The file of signatures has a slot for each epoch: the signature, and a checksum that also covers what was signed.
const (
	// signaturesFile carries the format's version in its name.
	signaturesFile = "weights-1"
	slotBytes      = beacon.SignatureSize + 4
)

// signatures is never synced, and its failures do not count: a majority gives the same signature again.
type signatures struct{ file disk.File }

// get returns nil unless the signature of this very message is kept.
func (s signatures) get(epoch uint64, message []byte) []byte {
	slot := make([]byte, slotBytes)
	n, _ := s.file.ReadAt(slot, int64(epoch)*slotBytes)
	signature := slot[:beacon.SignatureSize]
	if n < slotBytes || !bytes.Equal(slot, encodeSlot(message, signature)) {
		return nil
	}
	return signature
}

func (s signatures) put(epoch uint64, message, signature []byte) {
	_, _ = s.file.WriteAt(encodeSlot(message, signature), int64(epoch)*slotBytes)
}

func encodeSlot(message, signature []byte) []byte {
	return binary.BigEndian.AppendUint32(slices.Clone(signature), disk.Checksum(slices.Concat(message, signature)))
}
