package recordsim

import (
	"slices"

	"kestrelgrid.example/assay/internal/consensus/consensustest"
	"kestrelgrid.example/assay/internal/consensus/engine"
	"kestrelgrid.example/assay/internal/consensus/voting"
)

func (l *liar) sign(g *generation, s voting.Statement) voting.Vote {
	return g.Sign(voting.Vote{Statement: s, Keeper: l.id}, consensustest.Keys(l.id).Sign).Vote()
}

// complete adds the liar's signature to the sound keepers' votes, if it is one of the roster.
func (l *liar) complete(g *generation, s voting.Statement, votes []voting.Vote) []voting.Vote {
	if !g.Has(l.id) {
		return votes
	}
	return append([]voting.Vote{l.sign(g, s)}, votes...)
}

// certify makes the certificate that the witness knows to be possible.
func (l *liar) certify(g *generation, kind voting.Kind, head voting.Head) voting.Certificate {
	if head.View == 0 {
		return nil
	}
	s := voting.Statement{Kind: kind, View: head.View, Block: head.Point}
	return l.complete(g, s, l.quorum(g, g.votes[s]))
}

// anyLock returns a head that is certified in a view before the given one, or the root.
func (l *liar) anyLock(g *generation, before uint64) voting.Head {
	heads := []voting.Head{{Point: g.Root}}
	for _, head := range g.stored {
		if head.View < before {
			heads = append(heads, head)
		}
	}
	return recent(l.world, heads)
}

// falsifyBeat takes a copy of a twin's beat, and fits it to the state of the keeper that it is for.
func (l *liar) falsifyBeat(to uint64, b engine.Beat) *engine.Beat {
	k := l.keeper(to)
	if k == nil || k.process == nil || l.generationOf(k) == nil {
		return &b
	}
	g, s := l.generationOf(k), k.State()
	if l.does(withholdsVotes, to) {
		b.Votes, b.LockProof, b.CommitProof = nil, nil, nil
	}
	if l.does(hidesClock, to) {
		b.Time.EchoMs = -1
	}
	b.Resigns = b.Resigns && l.habits[campaigns] == 0
	if l.does(signsEverything, to) {
		l.agree(&b, g, s)
	}
	if l.does(campaigns, to) {
		l.campaign(&b, g, s)
	}
	if !s.Begun || l.chance(0.2) {
		l.open(to, &b, g, s)
	}
	if l.does(showsProofs, to) {
		b.Generation, b.LockProof = g.Number, l.certify(g, voting.Stored, l.anyLock(g, s.View+1))
		if len(g.locked) > 0 {
			b.CommitProof = l.certify(g, voting.Locked, recent(l.world, g.locked))
		}
	}
	if l.does(counterfeits, to) {
		b.Generation, b.LockProof, b.CommitProof = g.Number, l.counterfeit(g, voting.Stored, s), l.counterfeit(g, voting.Locked, s)
	}
	if l.chance(0.5) && l.does(misreports, to) {
		l.misreport(&b)
	}
	l.tellStory(to, &b)
	return &b
}

// agree backs whatever the keeper holds. Its leave shows any lock at all, whose blocks may be gone.
func (l *liar) agree(b *engine.Beat, g *generation, s voting.State) {
	b.Generation, b.View = g.Number, s.View
	if s.Begun {
		b.Votes = []voting.Vote{
			l.sign(g, voting.Statement{Kind: voting.Stored, View: s.View, Block: s.Tip}),
			l.sign(g, voting.Statement{Kind: voting.Locked, View: s.View, Block: s.LockHead().Point}),
		}
		return
	}
	lock := pick(l.world, voting.Head{Point: g.Root}, l.anyLock(g, s.View))
	b.Votes = []voting.Vote{l.sign(g, voting.Statement{Kind: voting.Leave, View: s.View, Block: lock.Point, LockView: lock.View})}
	b.LockProof = l.certify(g, voting.Stored, lock)
}

// campaign complains for the liar's next turn, and passes on a sound keeper's latest complaint as if it still stood.
func (l *liar) campaign(b *engine.Beat, g *generation, s voting.State) {
	view := s.View + 1
	for g.Has(l.id) && g.LeaderOf(view) != l.id {
		view++
	}
	if g.LeaderOf(s.View) == l.id && l.chance(0.9) {
		return
	}
	own := l.sign(g, voting.Statement{Kind: voting.Complaint, View: view})
	b.Votes = slices.DeleteFunc(slices.Clone(b.Votes), func(v voting.Vote) bool { return v.Kind == voting.Complaint })
	b.Generation, b.Votes, b.Warrant = g.Number, append(b.Votes, own), []voting.Vote{own, own}
	for _, v := range slices.Backward(g.all) {
		if v.Kind == voting.Complaint {
			b.Warrant[1] = v
			return
		}
	}
}

// open begins the liar's view on any base. It shows the leaves that allow that base, or else any.
func (l *liar) open(to uint64, b *engine.Beat, g *generation, s voting.State) {
	if g.LeaderOf(s.View) != l.id || !l.does(opensFreely, to) {
		return
	}
	base, view := l.anyLock(g, s.View), s.View
	if view > voting.FirstView+1 && l.chance(0.2) {
		view = voting.FirstView + 1 + l.rand.Uint64N(view-voting.FirstView-1)
	}
	leaves := l.quorum(g, g.leavesBelow(view, base, true))
	if leaves == nil {
		leaves = l.quorum(g, g.leaves[view])
	}
	b.Generation, b.View, b.BaseProof = g.Number, s.View, l.certify(g, voting.Stored, base)
	b.Leaves = l.complete(g, voting.Statement{Kind: voting.Leave, View: view, Block: g.Root}, leaves)
}

// counterfeit returns a certificate for a keeper's tip that is wrong in one way, unless the tip happens to deserve it.
func (l *liar) counterfeit(g *generation, kind voting.Kind, s voting.State) voting.Certificate {
	about := voting.Statement{Kind: kind, View: s.View, Block: s.Tip}
	own := l.sign(g, about)
	votes := voting.Certificate{own}
	add := func(candidates []voting.Vote) {
		for _, v := range slices.Backward(candidates) {
			if !slices.ContainsFunc(votes, func(held voting.Vote) bool { return held.Keeper == v.Keeper }) {
				votes = append(votes, v)
			}
		}
	}
	switch pick(l.world, "repeated", "unsigned", "mixed", "first round", "earlier generation", "all there are") {
	case "repeated":
		votes = slices.Repeat(votes, len(g.Roster))
	case "unsigned":
		for _, id := range g.Roster {
			add([]voting.Vote{{Statement: about, Keeper: id, Signature: own.Signature}})
		}
	case "mixed":
		add(g.all)
	case "first round":
		return l.certify(g, voting.Stored, l.anyLock(g, s.View+1))
	case "earlier generation":
		if earlier := g.previous; earlier != nil && len(earlier.locked) > 0 {
			return l.certify(earlier, voting.Locked, recent(l.world, earlier.locked))
		}
	default:
		add(g.votes[about])
	}
	return votes
}

func (l *liar) misreport(b *engine.Beat) {
	const far = 1 << 30
	pick(l.world,
		func() { b.Shared.Hash[0]++ },
		func() { b.Base, b.Committed = far, far },
		func() { b.Committed, b.Offered, b.Lock, b.Commit = 0, 0, voting.Head{}, voting.Head{} },
		func() { b.Generation += far },
		func() { b.Runs = pick(l.world, nil, append(slices.Clone(b.Runs), l.rand.Uint64())) },
		func() { b.Seal = l.seal(l.falseSnapshot(&engine.Snapshot{})) },
		func() {
			b.Time.WallMs, b.Time.RecordMs, b.Time.CeilingMs = b.Time.WallMs+far, b.Time.RecordMs+far, b.Time.CeilingMs+far
		},
		func() { b.Time.WallMs, b.Time.RecordMs = b.Time.WallMs-far, b.Time.RecordMs-far },
		func() {
			b.Time.Count.Ms, b.Time.Count.Ahead = b.Time.Count.Ms+pick[int64](l.world, 5*second, far), true
		},
		func() { b.Pace.Applied, b.Pace.WriteTicks = far, pick[int64](l.world, far, far*far) },
		func() { b.Pace.Lagging, b.Pace.CutOff, b.Pace.Receives = true, true, false },
	)()
}

// misanswer returns a false copy of a twin's answer.
func (l *liar) misanswer(body engine.Body) engine.Body {
	switch body := body.(type) {
	case *engine.Extent:
		e := *body
		e.Lock = pick(l.world, voting.Head{}, voting.Head{View: e.Lock.View + 1})
		return &e
	case *engine.Snapshot:
		s := l.falseSnapshot(body)
		s.Seals = append([]engine.Seal{l.seal(s), l.seal(s)}, body.Seals...)
		return s
	case *engine.Answer:
		a := *body
		a.Items, a.Links = []engine.Item{engine.NewItem(engine.Batch, []byte(l.newLie()))}, slices.Clone(a.Links)
		if len(a.Links) > 0 {
			a.Links[0].Stamp++
		}
		return &a
	}
	return body
}

func (l *liar) falseSnapshot(model *engine.Snapshot) *engine.Snapshot {
	s := *model
	s.State = []byte("made up")
	return &s
}

func (l *liar) seal(s *engine.Snapshot) engine.Seal {
	seal := engine.Seal{Keeper: l.id, Hash: s.Hash()}
	copy(seal.Signature[:], consensustest.Keys(l.id).Sign(seal.Hash[:]))
	return seal
}

// offerFreely offers blocks that follow one keeper's tip, whether or not the liar leads.
func (l *liar) offerFreely(k *keeper, g *generation, s voting.State) {
	stamp := max(l.trueMs(), l.stampAt(s.Tip))
	switch {
	case l.does(offersFlaws, k.id):
		l.offerFlaw(g, s, stamp)
	case l.does(holdsTimeBack, k.id):
		l.offer(g, s.View, s.Tip, everyone, l.stampAt(s.Tip), l.newBatch())
	case l.does(offersTwoChains, k.id):
		side := l.habits[offersTwoChains] & l.anySet()
		for _, audience := range []set{side, ^side, everyone} {
			if l.chance(0.1) {
				l.offer(g, s.View, s.Tip, audience, l.stampAt(s.Tip), closing(g.Roster, l.id))
			} else {
				l.offer(g, s.View, s.Tip, audience, stamp, l.newBatch())
			}
		}
	}
}

func (l *liar) offerFlaw(g *generation, s voting.State, stamp int64) {
	const day = 24 * hour
	last := l.stampAt(s.Tip)
	offer := func(stamp int64, items ...engine.Item) voting.Point {
		return l.offer(g, s.View, s.Tip, everyone, stamp, items...)
	}
	pick(l.world,
		func() { offer(stamp+day, l.newBatch()) },
		func() { offer(stamp+l.rand.Int64N(liarAheadMs), l.newBatch()) },
		func() { offer(last-1, l.newBatch()) },
		func() { offer(last, closing([]uint64{l.id}, l.id)) },
		func() { offer(last+day, closing(g.Roster, l.id)) },
		func() { offer(stamp, closing([]uint64{l.id}, l.id), l.newBatch()) },
		func() { l.offer(g, s.View, offer(last, closing(g.Roster, l.id)), everyone, stamp, l.newBatch()) },
		func() { l.offer(g, s.View, s.CommitHead().Point, everyone, stamp, l.newBatch()) },
		func() { l.offer(g, max(s.View-1, voting.FirstView), s.Tip, everyone, stamp, l.newBatch()) },
	)()
}

func closing(roster []uint64, leader uint64) engine.Item {
	return engine.NewItem(engine.Closing, engine.EncodeClosing(roster, leader))
}

// newBatch is a post that a host has just given the liar.
func (l *liar) newBatch() engine.Item { return engine.NewItem(engine.Batch, []byte(l.newItem(l.id))) }

func (l *liar) stampAt(p voting.Point) int64 {
	if b := l.witness.blocks[p]; b != nil {
		return b.last().Stamp
	}
	return 0
}

// offer sends some keepers a block and its items, and returns the block's end.
func (l *liar) offer(g *generation, view uint64, parent voting.Point, audience set, stamp int64, items ...engine.Item) voting.Point {
	o, end := &engine.Offer{Parent: parent}, parent
	for i, item := range items {
		o.Links = append(o.Links, item.Link(stamp, i == len(items)-1))
		end = o.Links[i].After(end)
		if item.Kind == engine.Closing {
			o.Closing = item.Data
		}
	}
	o.Vote = l.sign(g, voting.Statement{Kind: voting.Offer, View: view, Block: end, After: parent.Index})
	l.witness.blocks[end] = &block{parent, o.Links}
	for _, k := range l.keepers {
		if !audience.has(k.id) {
			continue
		}
		for _, item := range items {
			l.tell(k.id, &engine.Submit{Item: item})
		}
		l.tell(k.id, o)
	}
	return end
}
