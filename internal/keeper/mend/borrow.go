package mend

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"kestrelgrid.example/assay/internal/consensus/peer"
	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/support/wake"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Packing an epoch gives the same bytes on every keeper. So two keepers pack a large one, each with its
// trial of unpacking, and the rest copy the files if both name the same. journal/packed-once.md has the figures.

const (
	digestsPath = "/archive-digests/"
	// LeastSharedClaims is the size from which packing an epoch takes longer than fetching it.
	LeastSharedClaims = 2000
	// A keeper packs an epoch itself if it has no copy after packersPatience, and patienceAClaim more for each claim.
	packersPatience, patienceAClaim = 10 * time.Second, 500 * time.Microsecond
	askPackersEvery                 = 200 * time.Millisecond
)

// packedParts is in the order of copying, since the index completes an epoch.
var packedParts = [...]archive.Part{archive.Record, archive.Index}

// packedDigests has one for each of packedParts.
type packedDigests [len(packedParts)]archive.Digest

// packersOf returns the two keepers whose turn it is.
func packersOf(epoch uint64, keepers []*pb.Keeper) [2]uint64 {
	count := uint64(len(keepers))
	return [...]uint64{keepers[2*epoch%count].GetId(), keepers[(2*epoch+1)%count].GetId()}
}

// Borrow copies a settled epoch from its packers, unless this keeper is one of them. It must not run beside a Fill.
// If it returns without the epoch in the archive, the keeper must pack that itself.
func (m *Mender) Borrow(ctx context.Context, settled *pb.Epoch, keepers []*pb.Keeper) {
	number, claims := settled.GetNumber(), protocol.SealedClaims(settled.GetSeal())
	packers := packersOf(number, keepers)
	_, live := m.Others()
	bothLive := slices.Contains(live, packers[0]) && slices.Contains(live, packers[1]) && packers[0] != packers[1]
	if !bothLive || claims < m.LeastShared || protocol.RulesOf(settled) < protocol.Version7 || !m.Core.Store().MayBorrow(number) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, packersPatience+time.Duration(claims)*patienceAClaim)
	defer cancel()
	if err := m.copyPacked(ctx, number, packers); err != nil {
		m.Logger.Info("packing an epoch, since its packers gave no copy", "epoch", number, "packers", packers, "reason", err)
		return
	}
	m.Logger.Info("copied an epoch from its packers", "epoch", number, "packers", packers)
}

func (m *Mender) copyPacked(ctx context.Context, number uint64, packers [2]uint64) error {
	var named [len(packers)]packedDigests
	group, asking := errgroup.WithContext(ctx)
	for i, packer := range packers {
		group.Go(func() error { return m.awaitDigests(asking, packer, number, &named[i]) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if named[0] != named[1] {
		return errOneWord
	}
	// Under these rules the log holds no proofs that would go there.
	if err := m.Archive.WriteTable(archive.File{Epoch: number, Part: archive.Openings}, func(func(archive.Row, error) bool) {}); err != nil {
		return err
	}
	for i, part := range packedParts {
		if err := m.Archive.CopyExactly(ctx, m.source(packers[i]), archive.File{Epoch: number, Part: part}, named[0][i]); err != nil {
			return err
		}
	}
	return nil
}

// awaitDigests asks a packer until it has packed an epoch.
func (m *Mender) awaitDigests(ctx context.Context, packer, number uint64, into *packedDigests) error {
	for {
		answer := new(wrapperspb.BytesValue)
		if err := peer.Get(ctx, m.Peers(), packer, fmt.Sprint(digestsPath, number), answer); err != nil {
			return err
		}
		if len(answer.GetValue()) > 0 {
			return binary.Read(bytes.NewReader(answer.GetValue()), binary.BigEndian, into)
		}
		if !wake.Sleep(ctx, askPackersEvery, nil) {
			return errors.New("it is not packed in time")
		}
	}
}

// serveDigests gives an empty answer until the epoch is in the archive.
func (m *Mender) serveDigests(w http.ResponseWriter, r *http.Request) {
	number, err := strconv.ParseUint(r.PathValue("epoch"), 10, 64)
	if err != nil {
		http.Error(w, "not the number of an epoch", http.StatusBadRequest)
		return
	}
	encoded, err := m.encodedDigests(r.Context(), number)
	peer.Answer(w, wrapperspb.Bytes(encoded), err)
}

func (m *Mender) encodedDigests(ctx context.Context, number uint64) (_ []byte, err error) {
	if has, err := m.Archive.Has(number); !has || err != nil {
		return nil, err
	}
	var digests packedDigests
	for i, part := range packedParts {
		digests[i], err = m.Archive.Digest(ctx, archive.File{Epoch: number, Part: part})
		if err != nil {
			return nil, err
		}
	}
	return binary.Append(nil, binary.BigEndian, digests)
}
