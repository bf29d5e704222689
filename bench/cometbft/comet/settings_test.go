package comet

import (
	"testing"
	"time"
)

func TestChangesOverlayTheTunedSettings(t *testing.T) {
	s, err := NewSettings([]string{"consensus.timeout_commit=70ms"})
	if err != nil {
		t.Fatal(err)
	}
	if s.Consensus.TimeoutCommit != 70*time.Millisecond || s.TxIndex.Indexer != "null" {
		t.Errorf("got timeout_commit %v and indexer %q", s.Consensus.TimeoutCommit, s.TxIndex.Indexer)
	}
}

func TestBadSettingsAreRefused(t *testing.T) {
	for _, change := range []string{"consensus.timeout_comit=1s", "consensus.timeout_commit=-1s", "mempool.size", "app.block_bytes=0"} {
		if _, err := NewSettings([]string{change}); err == nil {
			t.Errorf("%s was accepted", change)
		}
	}
}
