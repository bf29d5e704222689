package history_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/lab/history"
	"kestrelgrid.example/assay/internal/lab/history/historytest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestAnOpenEndedRunHasEveryEpochInWhichAPostWasConfirmed(t *testing.T) {
	const confirmedIn = historytest.Epochs + 2
	file := historytest.Files(t)[0]
	file.Events[0].GetStart().Terms = &history.Terms{OpenEnded: true}
	for epoch, refusal := range map[uint64]error{confirmedIn: nil, confirmedIn + 1: os.ErrDeadlineExceeded} {
		request := &pb.PostClaimRequest{Claim: &pb.Claim{Epoch: epoch, Host: historytest.Key(7), Score: 9}}
		call, err := history.NewCall(client.Attempt{Request: request, Response: new(pb.PostClaimResponse), Err: refusal})
		if err != nil {
			t.Fatal(err)
		}
		file.Events = append(file.Events, call)
	}
	h, err := history.Merge([]history.File{file})
	if err != nil {
		t.Fatal(err)
	}
	claims := h.Epochs[len(h.Epochs)-1].Claims
	if len(h.Epochs) != confirmedIn || len(claims) != 1 || claims[0].GetHost() != 7 || claims[0].GetClaimed().GetScore() != 9 {
		t.Errorf("the last of %d epochs has the claims %v", len(h.Epochs), claims)
	}
}

func TestAScriptAddsEventsAsJSON(t *testing.T) {
	dir := t.TempDir()
	historytest.Save(t, dir, historytest.Files(t))
	load := func(text string) (*history.History, error) {
		if err := os.WriteFile(filepath.Join(dir, "faults.jsonl"), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		return history.Load(dir)
	}
	const fault = `{"at_us": 5, "took_us": 2, "fault": {"no_quorum": true}}` + "\n"
	h, err := load(fault + `{"breach": {"promise": "progress"}}`)
	if err != nil {
		t.Fatal(err)
	}
	if len(h.Faults) != 1 || h.Faults[0].EndUs() != 7 || len(h.Breaches) != 1 {
		t.Errorf("got the faults %v and the breaches %v", h.Faults, h.Breaches)
	}
	if _, err := load(fault + `{"falut": {}}`); err == nil || !strings.Contains(err.Error(), "faults.jsonl: line 2") {
		t.Errorf("a misspelt event gave %v", err)
	}
}
