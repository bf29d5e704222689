package proof_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"golang.org/x/mod/sumdb/tlog"

	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/proof"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// history is a keeper whose tree has the leaves "a" and "b", or only one leaf of its choice.
type history struct {
	network *pb.Network
	id      uint64
	only    string
	refuses bool
}

var leafA, leafB = tlog.RecordHash([]byte("a")), tlog.RecordHash([]byte("b"))

func (h history) GetHead(context.Context, *pb.GetHeadRequest) (*pb.GetHeadResponse, error) {
	tree := tlog.Tree{N: 2, Hash: tlog.NodeHash(leafA, leafB)}
	if h.only != "" {
		tree = tlog.Tree{N: 1, Hash: tlog.RecordHash([]byte(h.only))}
	}
	key := ledgertest.Key([]string{"keeper-1", "keeper-2"}[h.id-1])
	head, err := proof.SignHead(proof.Text(protocol.NetworkID(h.network), tree), h.id, key)
	return &pb.GetHeadResponse{Head: head}, err
}

func (h history) GetPrefix(context.Context, *pb.GetPrefixRequest) (*pb.GetPrefixResponse, error) {
	if h.refuses {
		return nil, pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "not now")
	}
	return &pb.GetPrefixResponse{Prefix: &pb.Prefix{Hash: leafA[:], Path: [][]byte{leafB[:]}}}, nil
}

func TestOneHistoryTakesAProofOfEveryHeadSeen(t *testing.T) {
	_, network := load(t)
	larger, refuser := history{id: 1}, history{id: 1, refuses: true}
	behind, forked := history{id: 2, only: "a"}, history{id: 2, only: "z"}
	for name, c := range map[string]struct {
		checks        []history
		joined, split bool
	}{
		"the larger is not asked again":     {checks: []history{larger, forked}},
		"the larger refuses its proof":      {checks: []history{larger, forked, refuser}},
		"the larger refuses from the start": {checks: []history{forked, refuser, forked}},
		"the larger shows the fork":         {checks: []history{larger, forked, larger}, split: true},
		"the larger proves the smaller":     {checks: []history{larger, behind, larger, behind}, joined: true},
		"the larger proves it in the end":   {checks: []history{behind, refuser, larger}, joined: true},
	} {
		w := proof.NewWatcher(network)
		var err error
		for _, h := range c.checks {
			h.network = network
			_, err = w.Check(t.Context(), network.GetKeepers()[h.id-1], h)
		}
		if _, split := errors.AsType[*proof.Fork](err); w.OneHistory() != c.joined || split != c.split {
			t.Errorf("%s: one history is %t, and the last check gives %v", name, w.OneHistory(), err)
		}
	}
}

type silent struct{ history }

func (silent) GetHead(context.Context, *pb.GetHeadRequest) (*pb.GetHeadResponse, error) {
	return nil, pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "the relay cannot reach that keeper")
}

func TestASilentKeeperIsNamed(t *testing.T) {
	_, network := load(t)
	if _, err := proof.NewWatcher(network).Check(t.Context(), &pb.Keeper{Id: 2}, silent{}); !strings.Contains(fmt.Sprint(err), "keeper 2") {
		t.Errorf("got %v", err)
	}
}
