package uplink

import (
	"bufio"
	"io"
	"net/http"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"

	"kestrelgrid.example/assay/internal/keeper/core"
	"kestrelgrid.example/assay/internal/keeper/latest"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// notedPeer is the record of one keeper, and the other keeper to which it passes notes.
type notedPeer struct {
	*ledgertest.Net
	mu      sync.Mutex
	scores  []uint64
	longest time.Duration
}

func (*notedPeer) Position() core.Position { return core.Position{} }

func (p *notedPeer) RoundTrip(r *http.Request) (*http.Response, error) {
	began := time.Now()
	for body := bufio.NewReader(r.Body); ; {
		batch := new(pb.PassNotesRequest)
		err := protodelim.UnmarshalFrom(body, batch)
		p.mu.Lock()
		p.longest = max(p.longest, time.Since(began))
		for _, claim := range batch.GetClaims() {
			p.scores = append(p.scores, claim.GetScore())
		}
		p.mu.Unlock()
		if err != nil {
			return nil, io.ErrUnexpectedEOF
		}
	}
}

func TestAKeeperPassesOnTheLastQuartersNotesThatCouldCountInShortRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tune := func(p *pb.Params) { p.WorkMs, p.PeriodMs = 600_000, 1_800_000 }
		n := &notedPeer{Net: ledgertest.New(t, ledgertest.Config{Keepers: 2, Weights: []uint64{1000}, Tune: tune})}
		h, stranger := n.Hosts[0], n.NewHost("stranger")
		h.Claim(256, 256)
		seal := time.Now().Add(time.Hour)
		s := &Service{Config: Config{
			ID: 1, Latest: latest.New(1, n), Peers: &http.Client{Transport: n}, View: n.View,
			Now:       func() int64 { return n.View().Summary().GetSealAt() - time.Until(seal).Milliseconds() },
			HoldNotes: func(int64, []*pb.Claim) int { return 0 },
		}}
		s.sieve.Keeper = 1
		for i, marginMs := range []time.Duration{151_000, 76_000, 40_000, 20_001, 1300, 100} {
			time.Sleep(time.Until(seal.Add(-marginMs * time.Millisecond)))
			note := h.Note(uint64(300 + i))
			s.SpreadNotes([]*pb.Claim{note, note, stranger.Note(999)})
		}
		time.Sleep(time.Second)
		n.mu.Lock()
		defer n.mu.Unlock()
		// A link between keepers ends a request that has had no answer for twice that.
		if !slices.Equal(n.scores, []uint64{301, 302, 303, 304, 305}) || n.longest > notesSpan {
			t.Errorf("it passed on %v, in requests of up to %v", n.scores, n.longest)
		}
	})
}
