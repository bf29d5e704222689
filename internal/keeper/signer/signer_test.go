package signer

import (
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/wire/bulletins"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Keeper 3 takes a post while keeper 2 is down, so only keeper 1 can give the second signature.
func TestAKeeperThatIsBeingReplacedStillSecondsAPost(t *testing.T) {
	ledgertest.Since(t, protocol.Version7)
	for name, isReplaced := range map[string]bool{"keeper 1 stays": false, "keeper 1 waits to be replaced": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				n := ledgertest.New(t, ledgertest.Config{Keepers: 3, Weights: []uint64{1000}})
				if isReplaced {
					next := ledgertest.Roster(2, 4)
					next.Keepers, next.Commits = next.GetKeepers()[1:], next.GetCommits()[1:]
					if err := n.Order(&pb.Order{Id: "replace", Roster: next}).Err; err != nil {
						t.Fatal(err)
					}
				}
				n.RunWhile(func() bool { return n.View().Phase() != pb.Phase_PHASE_WORK })
				posts := []*pb.Command{n.Hosts[0].ClaimCommand(n.Hosts[0].Work(1000, 1000))}
				results := []ledger.Result{n.Post(posts[0])}
				if err := results[0].Err; err != nil {
					t.Fatal(err)
				}
				board := &bulletins.Board{Network: n.Operator.Network, Roster: n.View().Roster}
				entry := &pb.Entry{Index: n.View().Index(), Stamp: n.Now, Batch: &pb.Batch{Keeper: 3, Commands: posts}}
				signAs := func(id uint64) *Signer {
					s := New(Config{ID: id, Key: ledgertest.Keeper(board.Network, id), Board: board, View: n.View})
					if err := s.sign(applied{entry, results, n.View()}); err != nil {
						t.Fatal(err)
					}
					return s
				}
				signAs(1)
				askedAt := time.Now()
				acknowledgement := signAs(3).Prove(t.Context(), posts, results)[0]
				if waited := time.Since(askedAt); waited > 0 {
					t.Errorf("the answer waited %v", waited)
				}
				if len(acknowledgement.GetBulletin().GetSignatures()) != 2 {
					t.Errorf("the acknowledgement is %v", acknowledgement)
				}
			})
		})
	}
}

func TestABallotsLeafIsTheOneThatItsHostComputes(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{256}})
	h := n.Hosts[0]
	h.Claim(256, 256)
	n.Seal()
	h.Open()
	s, ballot := New(Config{Key: ledgertest.Keeper(n.Operator.Network, 1)}), h.BallotCommand(h.Draft(protocol.FirstRound, n.Honest))
	for _, try := range []string{"first", "repeated"} {
		result := n.Post(ballot)
		leaf, has := s.leafOf(ballot, result)
		if !has || leaf != [32]byte(protocol.AcceptedHash(n.Operator.Network, ballot, result.Receipt)) {
			t.Errorf("the %s ballot has the leaf %x and the result %+v", try, leaf, result)
		}
	}
}
