package mend

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"kestrelgrid.example/assay/internal/consensus/peer"
	"kestrelgrid.example/assay/internal/consensus/pki"
	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/support/panics"
)

// A question asks another keeper for its word on a file, which takes it time in proportion to the file.
type question struct {
	path string
	// atOnce is how many a keeper works on for one asker.
	atOnce int64
	// An asker waits for leastPatience, and patienceAByte more for each byte of the file.
	patienceAByte time.Duration
}

var (
	// A sum takes about 1 ns a byte, or as long as the disk does.
	ofSum = question{path: "/archive-sum/", atOnce: 2, patienceAByte: time.Microsecond}
	// A fingerprint unpacks every entry. That takes about 120 ns a byte, and as much memory as the file has bytes.
	ofFingerprint = question{path: "/archive-fingerprint/", atOnce: 1, patienceAByte: 4 * time.Microsecond}
)

const (
	// leastPatience keeps a keeper that answers drop by drop from holding up a refill.
	leastPatience = 20 * time.Second
	// workingEvery is how often a keeper says that it still works on an answer, since a silent request is ended.
	workingEvery = 5 * time.Second
)

func (m *Mender) ask(ctx context.Context, keeper uint64, q question, f archive.File, size int64) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, leastPatience+time.Duration(size)*q.patienceAByte)
	defer cancel()
	answer := new(wrapperspb.BytesValue)
	err := peer.Get(ctx, m.Peers(), keeper, q.path+f.Name(), answer)
	if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		return "", ctx.Err()
	}
	return string(answer.GetValue()), err
}

// answering returns the handler of a question. Its work ends with the request.
func (m *Mender) answering(q question, work func(context.Context, archive.File) ([]byte, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		f, ok := archive.ParseName(r.PathValue("name"))
		if !ok {
			http.Error(w, "not the name of an archive file", http.StatusBadRequest)
			return
		}
		turn := turnsIn(&m.askers, asking{q.path, askerOf(r)}, q.atOnce)
		answerSlowly(r.Context(), w, func() ([]byte, error) {
			if err := turn.Acquire(r.Context(), 1); err != nil {
				return nil, err
			}
			defer turn.Release(1)
			return work(r.Context(), f)
		})
	}
}

// asking names one keeper's questions of one kind. Each keeper has its own turns, so that a faulty one holds up no other.
type asking struct {
	path  string
	asker uint64
}

func askerOf(r *http.Request) (id uint64) {
	if r.TLS != nil {
		id, _ = pki.PeerID(*r.TLS) // the peer port has admitted it
	}
	return id
}

func turnsIn(turns *sync.Map, key any, atOnce int64) *semaphore.Weighted {
	stored, _ := turns.LoadOrStore(key, semaphore.NewWeighted(atOnce))
	return stored.(*semaphore.Weighted)
}

// answerSlowly sends an empty value now and then until work has the true one. A reader keeps the last.
func answerSlowly(ctx context.Context, w http.ResponseWriter, work func() ([]byte, error)) {
	var value []byte
	failure := make(chan error, 1)
	go func() {
		var err error
		value, err = panics.CatchValue(work)
		failure <- err
	}()
	tag := protowire.AppendTag(nil, 1, protowire.BytesType)
	for begun := false; ; begun = true {
		select {
		case err := <-failure:
			if err != nil && begun {
				_, _ = w.Write(tag) // it is too late for a status, and a tag with no value does not decode
				return
			}
			answer := wrapperspb.Bytes(value)
			peer.Answer(w, answer, err) // guard: serve-fingerprint
			return
		case <-time.After(workingEvery):
			_, _ = w.Write(protowire.AppendBytes(tag, nil)) // a failure ends ctx
			_ = http.NewResponseController(w).Flush()
		case <-ctx.Done():
			return
		}
	}
}

func (m *Mender) sumOf(ctx context.Context, f archive.File) ([]byte, error) {
	sum, err := m.Archive.Sum(ctx, f)
	return sum[:], err
}

func (m *Mender) fingerprintOf(ctx context.Context, f archive.File) (fingerprint []byte, _ error) {
	if moved := m.Shelf.Fingerprint(f); moved != nil {
		return moved, nil
	}
	err := m.Archive.CheckUntil(ctx, f, func(table *archive.Table) (err error) {
		fingerprint, err = m.Core.Store().Fingerprint(f, table)
		return err
	})
	return fingerprint, err
}
