package bulletins

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/support/merkle"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

var network = []byte("network")

func keyOf(keeper uint64) protocol.Signer {
	return protocol.Signer{Network: network, Key: ed25519.NewKeyFromSeed(append(make([]byte, ed25519.SeedSize-1), byte(keeper)))}
}

func checkerOf(keepers ...uint64) Checker {
	roster := &pb.Roster{Generation: 2}
	for _, id := range keepers {
		roster.Keepers = append(roster.Keepers, &pb.Keeper{Id: id, Key: keyOf(id).Public()})
	}
	return Checker{network, roster}
}

var six = checkerOf(1, 2, 3, 4, 5, 6)

func newsOf(revision uint64) []byte {
	encoded, _ := proto.Marshal(&pb.News{Epoch: &pb.Epoch{Revision: revision}})
	return encoded
}

func bulletinOf(index uint64, news []byte) *pb.Bulletin {
	hash := sha256.Sum256(news)
	return &pb.Bulletin{Index: index, Stamp: 1000, Generation: 2, NewsHash: hash[:]}
}

func signedBy(b *pb.Bulletin, keepers ...uint64) *pb.Bulletin {
	b = proto.CloneOf(b)
	for _, id := range keepers {
		b.Signatures = append(b.Signatures, &pb.KeeperSignature{Keeper: id, Signature: keyOf(id).Sign(protocol.BulletinHash(network, b))})
	}
	return b
}

func changed[M proto.Message](m M, change func(M)) M {
	m = proto.CloneOf(m)
	change(m)
	return m
}

func TestABulletinNeedsTwoKeepersOfTheRoster(t *testing.T) {
	b := bulletinOf(7, newsOf(7))
	sound := signedBy(b, 2, 5)
	if err := six.Bulletin(sound); err != nil {
		t.Fatal(err)
	}
	for name, forged := range map[string]*pb.Bulletin{
		"none":                  nil,
		"one keeper":            signedBy(b, 2),
		"one keeper twice":      signedBy(b, 2, 2),
		"a removed keeper":      signedBy(b, 2, 9),
		"a later roster":        signedBy(changed(b, func(b *pb.Bulletin) { b.Generation++ }), 2, 5),
		"in another's name":     changed(signedBy(b, 2, 2), func(b *pb.Bulletin) { b.Signatures[1].Keeper = 3 }),
		"another index":         changed(sound, func(b *pb.Bulletin) { b.Index++ }),
		"another stamp":         changed(sound, func(b *pb.Bulletin) { b.Stamp++ }),
		"an earlier generation": changed(sound, func(b *pb.Bulletin) { b.Generation-- }),
		"other news":            changed(sound, func(b *pb.Bulletin) { b.NewsHash[0]++ }),
		"other posts":           changed(sound, func(b *pb.Bulletin) { b.PostsRoot = b.GetNewsHash() }),
	} {
		if six.Bulletin(forged) == nil {
			t.Errorf("%s passes", name)
		}
	}
	if (Checker{[]byte("another"), six.Roster}).Bulletin(sound) == nil {
		t.Error("it passes in another network")
	}
}

func TestAnAcknowledgementIsForOnePostAndItsFates(t *testing.T) {
	ballot := &pb.Command{Kind: &pb.Command_Ballot{Ballot: &pb.Ballot{Epoch: 1, Votes: make([]byte, 12)}}}
	receipt := &pb.Receipt{Index: 7, Stamp: 1000, Fates: []pb.Fate{pb.Fate_FATE_LATE}}
	tree := merkle.New([]merkle.Hash{{}, {}, merkle.Hash(protocol.AcceptedHash(network, ballot, receipt))})
	b, root := bulletinOf(7, nil), tree.Root()
	b.PostsRoot = root[:]
	sound := &pb.Acknowledgement{Bulletin: signedBy(b, 1, 2), Position: 2, Path: tree.Path(2)}
	if err := six.Acknowledgement(ballot, receipt, sound); err != nil {
		t.Fatal(err)
	}
	for name, err := range map[string]error{
		"another ballot": six.Acknowledgement(changed(ballot, func(c *pb.Command) { c.GetBallot().Epoch++ }), receipt, sound),
		"other fates":    six.Acknowledgement(ballot, changed(receipt, func(r *pb.Receipt) { r.Fates[0] = pb.Fate_FATE_COUNTED }), sound),
		"another entry":  six.Acknowledgement(ballot, changed(receipt, func(r *pb.Receipt) { r.Index++ }), sound),
		"one keeper":     six.Acknowledgement(ballot, receipt, changed(sound, func(a *pb.Acknowledgement) { a.Bulletin = signedBy(b, 1) })),
		"a cut path":     six.Acknowledgement(ballot, receipt, changed(sound, func(a *pb.Acknowledgement) { a.Path = a.GetPath()[1:] })),
		"nothing":        six.Acknowledgement(ballot, receipt, new(pb.Acknowledgement)),
	} {
		if err == nil {
			t.Errorf("%s passes", name)
		}
	}
}

func newBoard() *Board {
	return &Board{Network: network, Roster: func() *pb.Roster { return six.Roster }}
}

// send gives a board one keeper's bulletins of some entries, each of which is a revision.
func send(board *Board, keeper, first, last uint64) {
	var all []*pb.Bulletin
	for index := first; index <= last; index++ {
		all = append(all, signedBy(bulletinOf(index, newsOf(index)), keeper))
	}
	board.Add(keeper, all, newsOf(last))
}

func TestABoardHasTheNewestThatTwoKeepersHaveSigned(t *testing.T) {
	board := newBoard()
	for _, step := range []struct{ keeper, first, last, want uint64 }{{1, 1, 12, 0}, {2, 1, 10, 10}, {3, 1, 5, 10}, {2, 11, 20, 12}, {1, 1, 3, 12}, {3, 6, 30, 20}} {
		revised, before := board.OnRevision.Wait(), board.Latest()
		send(board, step.keeper, step.first, step.last)
		latest := board.Latest()
		if latest == nil && step.want == 0 {
			continue
		}
		if err := six.Bulletin(latest.Bulletin); err != nil || latest.News.GetEpoch().GetRevision() != step.want {
			t.Fatalf("after %+v it has {%v}: %v", step, latest.Bulletin, err)
		}
		if woken := isClosed(revised); woken != (latest != before) {
			t.Errorf("after %+v, streams are woken: %v", step, woken)
		}
	}
}

func isClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

func TestAFaultyKeeperNeitherSpoilsNorHoldsUpABoard(t *testing.T) {
	const liar = 6
	truth := bulletinOf(10, newsOf(10))
	for name, lie := range map[string]func(*Board){
		"far ahead":         func(b *Board) { send(b, liar, 1<<40, 1<<40+2*Kept) },
		"other news":        func(b *Board) { b.Add(liar, []*pb.Bulletin{signedBy(bulletinOf(10, newsOf(99)), liar)}, newsOf(99)) },
		"news of another":   func(b *Board) { b.Add(liar, []*pb.Bulletin{signedBy(truth, liar)}, newsOf(99)) },
		"a false signature": func(b *Board) { b.Add(liar, []*pb.Bulletin{signedBy(truth, 9)}, newsOf(10)) },
		"no signature":      func(b *Board) { b.Add(liar, []*pb.Bulletin{truth}, newsOf(10)) },
		"another's":         func(b *Board) { b.Add(liar, []*pb.Bulletin{signedBy(truth, 1)}, newsOf(10)) },
	} {
		board := newBoard()
		lie(board)
		send(board, 1, 1, 10)
		lie(board)
		send(board, 2, 1, 10)
		lie(board)
		latest, awaited := board.Latest(), board.Await(t.Context(), truth, time.Hour)
		if latest.News.GetEpoch().GetRevision() != 10 || six.Bulletin(latest.Bulletin) != nil || six.Bulletin(awaited) != nil {
			t.Errorf("with %s, it has {%v} and {%v}", name, latest.Bulletin, awaited)
		}
	}
}

func TestTheWaitForASecondSignatureEnds(t *testing.T) {
	board := newBoard()
	send(board, 1, 1, 10)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if got := board.Await(ctx, bulletinOf(10, newsOf(10)), time.Hour); got != nil {
		t.Errorf("got {%v}", got)
	}
}

func TestTheWaitForASecondSignatureLastsWhileAKeeperCatchesUp(t *testing.T) {
	const patience = time.Second
	for name, c := range map[string]struct {
		keeper, from, to uint64
		comes            bool
	}{"another catches up": {2, 1, 10, true}, "another gets stuck": {2, 1, 5, false}, "only the first goes on": {1, 11, 30, false}} {
		synctest.Test(t, func(t *testing.T) {
			board, start := newBoard(), time.Now()
			send(board, 1, 1, 10)
			var sending sync.WaitGroup
			defer sending.Wait()
			sending.Go(func() {
				for index := c.from; index <= c.to; index++ {
					time.Sleep(patience / 2)
					send(board, c.keeper, index, index)
				}
			})
			got := board.Await(t.Context(), bulletinOf(10, newsOf(10)), patience)
			if (got != nil) != c.comes || time.Since(start) > 5*patience {
				t.Errorf("if %s, it has {%v} after %v", name, got, time.Since(start))
			}
		})
	}
}

func TestOneKeeperAndAServerCannotMoveThePresent(t *testing.T) {
	const now, revision, took = 50_000, 40, 300 * time.Millisecond
	nonce := make([]byte, NonceSize)
	root := merkle.Hash(protocol.NonceHash(nonce))
	reading := func(keeper uint64, change func(*pb.ClockReading)) *pb.ClockReading {
		r := &pb.ClockReading{Keeper: keeper, Now: now, Revision: revision, Generation: 2}
		change(r)
		r.Signature = keyOf(keeper).Sign(protocol.ClockHash(network, root[:], r))
		return r
	}
	sound := func(keepers ...uint64) (readings []*pb.ClockReading) {
		for _, id := range keepers {
			readings = append(readings, reading(id, func(*pb.ClockReading) {}))
		}
		return readings
	}
	check := func(nonce []byte, readings ...*pb.ClockReading) (Present, error) {
		return six.Clocks(nonce, &pb.ReadClocksResponse{Readings: readings}, took)
	}
	for _, lie := range []func(*pb.ClockReading){
		func(r *pb.ClockReading) { r.Now, r.Revision = 1<<50, 1<<50 },
		func(r *pb.ClockReading) { r.Now, r.Revision = 1, 1 },
	} {
		if got, err := check(nonce, append(sound(1, 2, 3), reading(4, lie))...); err != nil || got != (Present{now, revision}) {
			t.Errorf("got %+v, %v", got, err)
		}
	}
	aged := sound(1, 2, 3, 4)
	for _, r := range aged {
		r.AgeMs = 1 << 30
	}
	if got, _ := check(nonce, aged...); got.Now != now+took.Milliseconds() {
		t.Errorf("a false age makes the time %d", got.Now)
	}
	later := reading(4, func(r *pb.ClockReading) { r.Generation++ })
	for name, readings := range map[string][]*pb.ClockReading{
		"half": sound(1, 2, 3), "one twice": sound(1, 2, 3, 3), "removed keys": sound(1, 2, 8, 9), "a hidden roster": append(sound(1, 2, 3), later),
	} {
		if _, err := check(nonce, readings...); err == nil {
			t.Errorf("%s passes", name)
		}
	}
	if _, err := check(append(make([]byte, NonceSize-1), 1), sound(1, 2, 3, 4)...); err == nil {
		t.Error("old readings pass for a new nonce")
	}
}
