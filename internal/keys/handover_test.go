package keys

import (
	"encoding/pem"
	"testing"
)

func FuzzHandover(f *testing.F) {
	f.Add([]byte("\x08\x01\x12\x06\x08\x02\x12\x02\x08\x01\x22\x01\x01"))
	f.Fuzz(func(t *testing.T, data []byte) {
		if h, err := parseHandover(pem.EncodeToMemory(&pem.Block{Type: blockHandover, Bytes: data})); err == nil {
			if _, err := NewHandover(h.GetRoster(), h.GetOldCommits(), h.GetDeals()); err == nil {
				t.Error("deals that nobody signed make a group")
			}
		}
	})
}
