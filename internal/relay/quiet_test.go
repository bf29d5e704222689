package relay

import (
	"context"
	"crypto/sha256"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/wire/bulletins"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// boardAt returns one on which a lone keeper has signed a revision.
func boardAt(revision uint64) *bulletins.Board {
	key := ledgertest.Keeper(nil, 1)
	board := &bulletins.Board{Roster: func() *pb.Roster { return &pb.Roster{Keepers: []*pb.Keeper{{Id: 1, Key: key.Public()}}} }}
	news, _ := proto.Marshal(&pb.News{Epoch: &pb.Epoch{Revision: revision}})
	hash := sha256.Sum256(news)
	b := &pb.Bulletin{Index: 1, NewsHash: hash[:]}
	b.Signatures = []*pb.KeeperSignature{{Keeper: 1, Signature: key.Sign(protocol.BulletinHash(nil, b))}}
	board.Add(1, []*pb.Bulletin{b}, news)
	return board
}

func TestARelayProbesSeldomOnlyWhileNoClientWouldGain(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*uplink, *state)
		seldom bool
	}{
		"all is quiet":          {func(*uplink, *state) {}, true},
		"a batch has just gone": {func(u *uplink, _ *state) { u.usedAt.Store(new(time.Now())) }, false},
		"a batch has no answer": {func(u *uplink, _ *state) { u.underWay.Add(1) }, false},
		"a probe is late":       {func(u *uplink, _ *state) { u.openProbeAt.Store(new(time.Now().Add(-time.Second))) }, false},
		"a keeper is not ready": {func(u *uplink, _ *state) { u.note(unready) }, false},
		"the feed is late":      {func(_ *uplink, s *state) { s.fedAt = time.Now().Add(-time.Second) }, false},
		"the feed lacks news":   {func(_ *uplink, s *state) { s.epoch.Revision-- }, false},
		"the revision is fresh": {func(_ *uplink, s *state) { s.revisedAt = time.Now() }, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			r, u := &Relay{signers: &bulletins.Signers{Board: boardAt(7)}}, new(uplink)
			fed := &state{epoch: &pb.Epoch{Revision: 7}, fedAt: time.Now().Add(time.Hour)}
			c.change(u, fed)
			r.keepers.Store(&[]*uplink{u})
			r.state.Store(fed)
			start := time.Now()
			r.awaitProbe(context.Background())
			if waited := time.Since(start); waited > quietProbeEvery || (waited > probeEvery) != c.seldom {
				t.Errorf("if %s, the next probe is after %v", name, waited)
			}
		})
	}
}
