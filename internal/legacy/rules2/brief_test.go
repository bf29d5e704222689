package rules2

import (
	"bytes"
	"encoding/json"
	"testing"

	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vectors"
)

func TestABriefMatchesItsVector(t *testing.T) {
	var v struct {
		Note, Network, Hashes json.RawMessage
		Brief                 struct {
			Claim, Check               uint32
			Score                      uint64
			Host, Outputs, Brief, Hash vectors.Hex
			BriefsHash                 vectors.Hex `json:"briefs_hash"`
		}
	}
	if err := vectors.Load("protocol.json", &v); err != nil {
		t.Fatal(err)
	}
	want := v.Brief
	hash := hashBrief(want.Claim, protocol.Key(want.Host), want.Score, want.Outputs)
	if hash != BriefHash(want.Hash) || hash.Check() != want.Check {
		t.Errorf("brief hash %x with check %d", hash, hash.Check())
	}
	briefs := []BriefHash{hash, {}}
	if got := briefsHash(len(briefs), func(vote int) BriefHash { return briefs[vote] }); !bytes.Equal(got, want.BriefsHash) {
		t.Errorf("briefs hash %x", got)
	}
}
