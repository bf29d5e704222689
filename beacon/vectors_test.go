package beacon

import (
	"bytes"
	"testing"

	"kestrelgrid.example/assay/vectors"
)

type signatureVector struct {
	Name                    string
	Key, Message, Signature vectors.Hex
}

type ceremonyVector struct {
	Name           string
	Context        vectors.Hex
	OldCommits     []vectors.Hex `json:"old_commits"`
	InvalidDeals   []vectors.Hex `json:"invalid_deals"`
	Deals, Commits []vectors.Hex
	Keepers        []struct {
		ID                                             uint64
		Identity, Public, Share, Confirmation, Partial vectors.Hex
	}
}

func plain(list []vectors.Hex) (out [][]byte) {
	for _, item := range list {
		out = append(out, item)
	}
	return out
}

func wantBytes(t *testing.T, what string, got, want []byte) {
	t.Helper()
	if !bytes.Equal(got, want) {
		t.Errorf("%s is %x, want %x", what, got, want)
	}
}

func TestVectors(t *testing.T) {
	var v struct {
		signatureVector
		InvalidSignatures []signatureVector `json:"invalid_signatures"`
		Ceremonies        []ceremonyVector
	}
	noError(t, vectors.Load("beacon.json", &v))
	noError(t, Verify(v.Key, v.Message, v.Signature))
	for _, bad := range v.InvalidSignatures {
		if Verify(bad.Key, bad.Message, bad.Signature) == nil {
			t.Errorf("%s: accepted", bad.Name)
		}
	}
	for _, c := range v.Ceremonies {
		t.Run(c.Name, func(t *testing.T) { checkCeremonyVector(t, c, v.signatureVector) })
	}
}

func checkCeremonyVector(t *testing.T, v ceremonyVector, want signatureVector) {
	c := Ceremony{Context: v.Context, Keepers: make(map[uint64][]byte), Old: Group{Commits: plain(v.OldCommits)}}
	for _, k := range v.Keepers {
		c.Keepers[k.ID] = k.Public
	}
	for i, deal := range v.InvalidDeals {
		if _, err := c.Check(deal); err == nil {
			t.Errorf("invalid deal %d accepted", i)
		}
	}
	group, partials := Group{Commits: plain(v.Commits)}, make(map[uint64][]byte)
	for _, k := range v.Keepers {
		own, share, err := c.Finish(k.ID, Identity(k.Identity), plain(v.Deals))
		noError(t, err)
		stored, err := share.MarshalBinary()
		noError(t, err)
		wantBytes(t, "group hash", own.Hash(), group.Hash())
		wantBytes(t, "share", stored, k.Share)
		wantBytes(t, "confirmation", own.Confirm(share), k.Confirmation)
		wantBytes(t, "partial", share.Sign(want.Message), k.Partial)
		partials[k.ID] = k.Partial
	}
	signature, err := group.Combine(want.Message, partials)
	noError(t, err)
	wantBytes(t, "signature", signature, want.Signature)
}
