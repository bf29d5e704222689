package mend

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strconv"

	"google.golang.org/protobuf/types/known/wrapperspb"

	"kestrelgrid.example/assay/internal/consensus/peer"
	"kestrelgrid.example/assay/internal/keeper/epochs"
	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/storage/bucket"
	"kestrelgrid.example/assay/internal/support/bounded"
)

const (
	hintsPath, damagePath = "/archive-hints/", "/archive-damaged/"
	// maxHintsBytes is as much as an export's checkpoint may have.
	maxHintsBytes = 256 << 20
)

// Register serves what other keepers' Menders ask for. It checks no identity, so it belongs on the peer port.
func (m *Mender) Register(mux *http.ServeMux) {
	mux.Handle(archive.Route, m.Archive.Handler()) // guard: serve-archive
	mux.HandleFunc("GET "+ofSum.path+"{name}", m.answering(ofSum, m.sumOf))
	mux.HandleFunc("GET "+ofFingerprint.path+"{name}", m.answering(ofFingerprint, m.fingerprintOf))
	mux.HandleFunc("GET "+damagePath+"{name}", m.serveDamage)
	mux.HandleFunc("GET "+hintsPath+"{epoch}", m.serveHints)
	mux.HandleFunc("GET "+wholePath+"{epoch}", m.serveWhole)
	mux.HandleFunc("GET "+digestsPath+"{epoch}", m.serveDigests)
}

func (m *Mender) source(keeper uint64) archive.Source {
	if keeper == ownBucket {
		return m.Shelf.Source
	}
	return archive.HTTPSource(m.Peers(), peer.URL(keeper, ""))
}

// serveDamage says whether this keeper's own copy of a file is damaged. The keeper that fetched it cannot tell that from a bad transfer.
func (m *Mender) serveDamage(w http.ResponseWriter, r *http.Request) {
	f, ok := archive.ParseName(r.PathValue("name"))
	if !ok {
		http.Error(w, "not the name of an archive file", http.StatusBadRequest)
		return
	}
	fault := m.Archive.CheckUntil(r.Context(), f, (*archive.Table).VerifyChecksums)
	peer.Answer(w, wrapperspb.Bool(!errors.Is(fault, bucket.ErrFailed) && m.Report(fault)), nil)
}

// admitsDamage reports whether a keeper says that its copy of a file is damaged. It then has none to give.
func (m *Mender) admitsDamage(ctx context.Context, keeper uint64, f archive.File) bool {
	ctx, cancel := context.WithTimeout(ctx, leastPatience)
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
