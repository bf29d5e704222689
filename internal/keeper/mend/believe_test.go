package mend

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/types/known/wrapperspb"

	"kestrelgrid.example/assay/internal/consensus/peer"
	"kestrelgrid.example/assay/internal/support/knownbug"
	"kestrelgrid.example/assay/internal/support/wake"
)

// fingerprinting is a way to sound keepers that need so long for a fingerprint.
type fingerprinting time.Duration

func (takes fingerprinting) RoundTrip(r *http.Request) (*http.Response, error) {
	wake.Sleep(r.Context(), time.Duration(takes), nil)
	if err := r.Context().Err(); err != nil {
		return nil, err
	}
	answer := httptest.NewRecorder()
	peer.Answer(answer, wrapperspb.Bytes([]byte("sound")), nil)
	return answer.Result(), nil
}

// A record that no second keeper has confirmed is replayed. A fingerprint takes 3 s with 10,000 hosts, and 30 s with 100,000.
func TestKnownIssueARefillReplaysEveryLargeEpoch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		confirm := func(takes time.Duration) error {
			m := New(Config{
				Peers:  func() *http.Client { return &http.Client{Transport: fingerprinting(takes)} },
				Others: func() (all, live []uint64) { return []uint64{1, 2, 3}, []uint64{1, 2, 3} },
			})
			return m.findSecond(t.Context(), new(donors), 1, firstRecord, "sound")
		}
		if err := confirm(3 * time.Second); err != nil {
			t.Fatal(err)
		}
		err := confirm(30 * time.Second)
		knownbug.Want(t, !errors.Is(err, errOneWord), "three sound keepers have the record: %v", err)
	})
}
