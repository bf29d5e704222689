package mend

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strconv"
	"time"

	"google.golang.org/protobuf/types/known/wrapperspb"

	"kestrelgrid.example/assay/internal/consensus/peer"
	"kestrelgrid.example/assay/internal/keeper/epochs"
	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/storage/bucket"
	"kestrelgrid.example/assay/internal/support/bounded"
)

const (
	fingerprintPath, hintsPath = "/archive-fingerprint/", "/archive-hints/"
	damagePath                 = "/archive-damaged/"
	// maxHintsBytes is as much as an export's checkpoint may have.
	maxHintsBytes = 256 << 20
	// fingerprintPatience keeps a keeper that answers drop by drop from holding up a refill.
	fingerprintPatience = 20 * time.Second
)

// Register serves what other keepers' Menders ask for. It checks no identity, so it belongs on the peer port.
func (m *Mender) Register(mux *http.ServeMux) {
	mux.Handle(archive.Route, m.Archive.Handler()) // guard: serve-archive
	mux.HandleFunc("GET "+fingerprintPath+"{name}", m.serveFingerprint)
	mux.HandleFunc("GET "+damagePath+"{name}", m.serveDamage)
	mux.HandleFunc("GET "+hintsPath+"{epoch}", m.serveHints)
	mux.HandleFunc("GET "+digestsPath+"{epoch}", m.serveDigests)
}

func (m *Mender) source(keeper uint64) archive.Source {
	if keeper == ownBucket {
		return m.Shelf.Source
	}
	return archive.HTTPSource(m.Peers(), peer.URL(keeper, ""))
}

func (m *Mender) serveFingerprint(w http.ResponseWriter, r *http.Request) {
	f, ok := archive.ParseName(r.PathValue("name"))
	if !ok {
		http.Error(w, "not the name of an archive file", http.StatusBadRequest)
		return
	}
	fingerprint, err := m.fingerprintOf(f)
	answer := wrapperspb.Bytes(fingerprint)
	peer.Answer(w, answer, err) // guard: serve-fingerprint
}

func (m *Mender) fingerprintOf(f archive.File) ([]byte, error) {
	if moved := m.Shelf.Fingerprint(f); moved != nil {
		return moved, nil
	}
	return m.Core.Store().FingerprintOfOwn(f)
}

func (m *Mender) askFingerprint(ctx context.Context, keeper uint64, f archive.File) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, fingerprintPatience)
	defer cancel()
	answer := new(wrapperspb.BytesValue)
	err := peer.Get(ctx, m.Peers(), keeper, fingerprintPath+f.Name(), answer)
	return answer.GetValue(), err
}

// serveDamage says whether this keeper's own copy of a file is damaged. The keeper that fetched it cannot tell that from a bad transfer.
func (m *Mender) serveDamage(w http.ResponseWriter, r *http.Request) {
	f, ok := archive.ParseName(r.PathValue("name"))
	if !ok {
		http.Error(w, "not the name of an archive file", http.StatusBadRequest)
		return
	}
	fault := m.Archive.Verify(f)
	peer.Answer(w, wrapperspb.Bool(!errors.Is(fault, bucket.ErrFailed) && m.Report(fault)), nil)
}

// admitsDamage reports whether a keeper says that its copy of a file is damaged. It then has none to give.
func (m *Mender) admitsDamage(ctx context.Context, keeper uint64, f archive.File) bool {
	ctx, cancel := context.WithTimeout(ctx, fingerprintPatience)
	defer cancel()
	answer := new(wrapperspb.BoolValue)
	return peer.Get(ctx, m.Peers(), keeper, damagePath+f.Name(), answer) == nil && answer.GetValue()
}

func (m *Mender) serveHints(w http.ResponseWriter, r *http.Request) {
	number, err := strconv.ParseUint(r.PathValue("epoch"), 10, 64)
	if err != nil {
		http.Error(w, "not the number of an epoch", http.StatusBadRequest)
		return
	}
	hints, err := m.Core.Store().Hints(number)
	peer.Answer(w, hints, err)
}

func (m *Mender) askHints(ctx context.Context, keeper, number uint64) (*epochs.Hints, error) {
	if _, live := m.Others(); keeper == ownBucket && len(live) > 0 {
		keeper = live[rand.N(len(live))]
	}
	hints := new(epochs.Hints)
	return hints, peer.GetUpTo(ctx, m.Peers(), keeper, fmt.Sprint(hintsPath, number), hints, maxHintsBytes, bounded.Checkpoint)
}
