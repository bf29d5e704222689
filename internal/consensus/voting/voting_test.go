package voting

import (
	"bytes"
	"crypto/sha512"
	"slices"
	"testing"
)

func signatureOf(keeper uint64, signed []byte) []byte {
	sum := sha512.Sum512(append(slices.Clone(signed), byte(keeper)))
	return sum[:]
}

func verify(keeper uint64, signed, signature []byte) bool {
	return bytes.Equal(signatureOf(keeper, signed), signature)
}

func generationOf(size uint64) Generation {
	g := Generation{Number: 3, Root: block(10, 0), Leader: 1}
	for id := range size {
		g.Roster = append(g.Roster, id+1)
	}
	return g
}

func block(index uint64, chain byte) Point { return Point{index, Digest{chain, byte(index)}} }

// signed gives a statement the votes of some keepers, which name a list of runs unless that is zero.
func (g Generation) signed(s Statement, runs byte, keepers ...uint64) (votes []Checked) {
	for _, id := range keepers {
		v := Vote{Statement: s, Keeper: id, Runs: Digest{runs}}
		votes = append(votes, g.Sign(v, func(signed []byte) []byte { return signatureOf(id, signed) }))
	}
	return votes
}

func (g Generation) certified(kind Kind, view uint64, p Point) Certified {
	s := Statement{Kind: kind, View: view, Block: p}
	c, _ := g.Gather(s, g.signed(s, 0, g.Roster...))
	return c
}

func (g Generation) warranted(view uint64) Warranted {
	w, _ := g.Warrant(g.signed(Statement{Kind: Complaint, View: view}, 0, 1, 2))
	return w
}

func (g Generation) leaves(view uint64, lock Head, keepers ...uint64) []Checked {
	return g.signed(Statement{Kind: Leave, View: view, Block: lock.Point, LockView: lock.View}, 0, keepers...)
}

func (g Generation) justified(view uint64, base Certified) Justified {
	j, _ := g.Justify(view, base, g.leaves(view, base.head, g.Roster...))
	return j
}

// Each keeper is absent, sure, or unsure under one of two lists. The naive twin counts.
func TestQuorumsMatchTheirDefinition(t *testing.T) {
	const absent, sure, ways = 0, 1, 4
	about := Statement{Kind: Stored, View: 1, Block: block(11, 0)}
	for size, mixes := uint64(1), ways; size <= 6; size, mixes = size+1, mixes*ways {
		g := generationOf(size)
		for mix := range mixes {
			var votes []Checked
			var counts [ways]uint64
			for id, rest := uint64(1), mix; id <= size; id, rest = id+1, rest/ways {
				counts[rest%ways]++
				if rest%ways != absent {
					votes = append(votes, g.signed(about, byte(rest%ways-sure), id, id)...)
				}
			}
			want := 2*counts[sure] > size || counts[sure]+max(counts[2], counts[3]) >= min(size/2+2, size)
			certified, got := g.Gather(about, votes)
			if got != want {
				t.Fatalf("%d keepers with the counts %v: a quorum is %v", size, counts, got)
			}
			if again, holds := g.Certify(certified.votes, verify); got && (!holds || again.head != about.Head()) {
				t.Fatalf("%d keepers with the counts %v: the certificate does not hold", size, counts)
			}
		}
	}
}

func TestEachFieldOfACertificateIsSigned(t *testing.T) {
	g := generationOf(6)
	for name, spoil := range map[string]func(*Generation, *Vote){
		"kind":       func(_ *Generation, v *Vote) { v.Kind = Locked },
		"view":       func(_ *Generation, v *Vote) { v.View++ },
		"index":      func(_ *Generation, v *Vote) { v.Block.Index++ },
		"hash":       func(_ *Generation, v *Vote) { v.Block.Hash[9]++ },
		"lock view":  func(_ *Generation, v *Vote) { v.LockView++ },
		"after":      func(_ *Generation, v *Vote) { v.After++ },
		"runs":       func(_ *Generation, v *Vote) { v.Runs = Digest{} },
		"keeper":     func(_ *Generation, v *Vote) { v.Keeper = v.Keeper%6 + 1 },
		"generation": func(g *Generation, _ *Vote) { g.Number++ },
		"root":       func(g *Generation, _ *Vote) { g.Root.Hash[9]++ },
		"roster":     func(g *Generation, _ *Vote) { g.Roster = []uint64{1, 2, 3, 4, 5, 7} },
	} {
		about := Statement{Kind: Stored, View: 1, Block: block(11, 0)}
		c, _ := g.Gather(about, g.signed(about, 1, 1, 2, 3, 4, 5))
		other := g
		for i := range c.votes {
			spoil(&other, &c.votes[i])
		}
		if _, holds := other.Certify(c.votes, verify); holds || len(c.votes) == 0 {
			t.Errorf("a certificate holds with another %s", name)
		}
	}
}

func TestAViewTakesTheSecondHighestComplaint(t *testing.T) {
	g := generationOf(6)
	complaint := func(keeper, view uint64) []Checked {
		return g.signed(Statement{Kind: Complaint, View: view}, 0, keeper)
	}
	if _, ok := g.Warrant(slices.Concat(complaint(1, 2), complaint(1, 3))); ok {
		t.Error("one keeper changes the view")
	}
	if w, _ := g.Warrant(slices.Concat(complaint(1, 2), complaint(2, 1<<60), complaint(3, 4))); w.view != 4 {
		t.Errorf("the view is %d", w.view)
	}
}

func TestABaseNeedsAQuorumWithNoHigherLock(t *testing.T) {
	g := generationOf(6)
	low, high := g.certified(Stored, 1, block(20, 0)), g.certified(Stored, 2, block(12, 1))
	leaves := slices.Concat(g.leaves(3, low.head, 1, 2, 3), g.leaves(3, high.head, 4), g.leaves(2, low.head, 5))
	if _, ok := g.Justify(3, low, leaves); ok {
		t.Error("a longer chain of an earlier view outranks a lock")
	}
	if _, ok := g.Justify(3, high, leaves); !ok {
		t.Error("the highest lock is no base")
	}
	if _, ok := g.Justify(2, high, g.leaves(2, low.head, 1, 2, 3, 4)); ok {
		t.Error("a view begins on a block of its own")
	}
}

func wantOwed(t *testing.T, s *State, want ...Statement) {
	t.Helper()
	if got := s.Owed(); !slices.Equal(got, want) {
		t.Fatalf("the keeper owes %+v, not %+v", got, want)
	}
}

func TestAKeeperVotesAlongOneChainAndOnlyInItsView(t *testing.T) {
	g := generationOf(6)
	s := Start(g)
	a, b := block(11, 0), block(12, 0)
	if !s.Store(g.Root, Head{1, a}) || s.Store(g.Root, Head{1, block(11, 1)}) || s.Store(a, Head{2, b}) || !s.Store(a, Head{1, b}) {
		t.Fatal("it does not store just one chain")
	}
	if !s.TakeLock(g.certified(Stored, 1, a)) || s.TakeLock(g.certified(Stored, 1, g.Root)) {
		t.Fatal("its lock does not just rise")
	}
	wantOwed(t, &s, Statement{Kind: Stored, View: 1, Block: b}, Statement{Kind: Locked, View: 1, Block: a})

	if !s.Leave(g.warranted(3)) || s.Leave(g.warranted(2)) {
		t.Fatal("its view does not just rise")
	}
	if s.TakeLock(g.certified(Stored, 1, b)) || s.Store(b, Head{1, block(13, 0)}) || s.Store(b, Head{3, block(13, 0)}) {
		t.Fatal("it votes between views")
	}
	wantOwed(t, &s, Statement{Kind: Leave, View: 3, Block: a, LockView: 1})

	root, _ := g.Certify(nil, verify)
	if !s.Begin(g.justified(3, root)) || s.LockHead() != root.head {
		t.Fatal("the base does not replace its higher lock")
	}
	if s.Begin(g.justified(3, g.certified(Stored, 1, a))) {
		t.Fatal("it takes a second base")
	}
	wantOwed(t, &s, Statement{Kind: Stored, View: 3, Block: g.Root})
}

func TestACommitIsALockAndABase(t *testing.T) {
	g := generationOf(6)
	s := Start(g)
	if s.Learn(g.certified(Stored, 4, block(15, 0))) {
		t.Fatal("one round commits")
	}
	s.Learn(g.certified(Locked, 4, block(15, 0)))
	wantOwed(t, &s)
	if !s.MayStore(4, block(15, 0)) {
		t.Error("it cannot go on from the commit")
	}
	s.Leave(g.warranted(5))
	wantOwed(t, &s, Statement{Kind: Leave, View: 5, Block: block(15, 0), LockView: 4})
	if s.Begin(g.justified(5, g.certified(Stored, 3, block(30, 1)))) {
		t.Error("it takes a base below its commit")
	}
}

func TestNothingCountsInAnotherGeneration(t *testing.T) {
	g := generationOf(6)
	next := g
	next.Number++
	s := Start(next)
	if s.Learn(g.certified(Locked, 1, block(11, 0))) || s.TakeLock(g.certified(Stored, 1, g.Root)) || s.Leave(g.warranted(2)) {
		t.Error("the state moves")
	}
}

func TestOnlySureVotesForTwoChainsContradict(t *testing.T) {
	g := generationOf(6)
	vote := func(kind Kind, runs byte, after uint64, p Point) Checked {
		return g.signed(Statement{Kind: kind, View: 1, After: after, Block: p}, runs, 1)[0]
	}
	for name, c := range map[string]struct {
		a, b Checked
		want bool
	}{
		"two blocks at one index": {vote(Stored, 0, 0, block(11, 0)), vote(Stored, 0, 0, block(11, 1)), true},
		"by an old disk":          {vote(Stored, 0, 0, block(11, 0)), vote(Stored, 1, 0, block(11, 1)), false},
		"the same twice":          {vote(Locked, 0, 0, block(11, 0)), vote(Locked, 0, 0, block(11, 0)), false},
		"offers that overlap":     {vote(Offer, 0, 10, block(13, 0)), vote(Offer, 0, 12, block(14, 1)), true},
		"offers in a row":         {vote(Offer, 0, 10, block(13, 0)), vote(Offer, 0, 13, block(14, 0)), false},
	} {
		if c.a.Contradicts(c.b) != c.want || c.b.Contradicts(c.a) != c.want {
			t.Errorf("%s: want %v", name, c.want)
		}
	}
}

func TestOneKeeperCannotFillATally(t *testing.T) {
	g := generationOf(6)
	var tally Tally
	for index := range uint64(2 * maxOpenVotes) {
		tally.Add(g.signed(Statement{Kind: Stored, View: 9, Block: block(100+index, 0)}, 0, 6)[0])
	}
	sound := g.signed(Statement{Kind: Stored, View: 1, Block: block(11, 0)}, 0, 1)[0]
	tally.Add(sound)
	if len(tally.votes) != maxOpenVotes+1 || !tally.Has(sound.vote) {
		t.Errorf("the tally has %d places", len(tally.votes))
	}
	s := Start(g)
	s.Leave(g.warranted(10))
	tally.Prune(&s)
	if len(tally.votes) != 0 || tally.open[6] != 0 {
		t.Error("votes of earlier views are kept")
	}
}
