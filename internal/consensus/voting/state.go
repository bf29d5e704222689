package voting

// State is all that a keeper must remember of its votes. Each method is one rule, and reports whether it
// changed the state. The keeper signs nothing but what Owed returns, and that only once the state is on its disk.
type State struct {
	Generation Generation
	// View only rises. Warrant holds the complaints that led to it, unless a commit did.
	View    uint64
	Warrant []Vote
	// Begun is set once the view has a base. Tip is then the last block taken in it.
	Begun bool
	Tip   Point
	// Lock is of either round, and Commit of the second.
	Lock, Commit Certificate
}

// Start returns the state in which a generation starts. Its first view needs no leaves, since nothing came before.
func Start(g Generation) State {
	return State{Generation: g, View: FirstView, Begun: true, Tip: g.Root}
}

// LockHead returns the rank of the lock.
func (s *State) LockHead() Head { return s.Generation.HeadOf(s.Lock) }

// CommitHead returns the rank of the latest commit that the keeper knows of.
func (s *State) CommitHead() Head { return s.Generation.HeadOf(s.Commit) }

// IsSettled reports whether the view has committed all that the keeper has taken in it.
func (s *State) IsSettled() bool { return s.Begun && !s.CommitHead().Below(Head{s.View, s.Tip}) }

func (s *State) isIn(view uint64) bool { return s.Begun && s.View == view }

// Leave ends the keeper's part in all views before a warranted one.
func (s *State) Leave(w Warranted) bool {
	if w.generation != s.Generation.Number || w.view <= s.View { // guard: views-rise
		return false
	}
	s.View, s.Warrant, s.Begun = w.view, w.complaints, false
	return true
}

// MayBegin reports whether Begin would take a base.
func (s *State) MayBegin(j Justified) bool {
	if s.Begun { // guard: one-base-a-view
		return false
	}
	return j.base.generation == s.Generation.Number && j.view == s.View && !j.base.head.Below(s.CommitHead())
}

// Begin starts the view on a base, whose chain the keeper must store in the same write.
// The base replaces even a higher lock, which would otherwise outlive its blocks.
func (s *State) Begin(j Justified) bool {
	if !s.MayBegin(j) {
		return false
	}
	s.Begun, s.Tip = true, j.base.head.Point
	s.Lock = j.base.votes // guard: base-replaces-lock
	return true
}

// MayStore reports whether Store would take a block that follows parent.
func (s *State) MayStore(view uint64, parent Point) bool {
	if !s.isIn(view) { // guard: store-in-view
		return false
	}
	return parent == s.Tip // guard: one-chain-a-view
}

// Store is the first round. The keeper must store the block in the same write.
func (s *State) Store(parent Point, block Head) bool {
	if !s.MayStore(block.View, parent) {
		return false
	}
	s.Tip = block.Point
	return true
}

// TakeLock is the second round. The keeper must hold the block.
func (s *State) TakeLock(c Certified) bool {
	if !s.isIn(c.head.View) { // guard: lock-in-view
		return false
	}
	if c.generation != s.Generation.Number || c.head.Index > s.Tip.Index {
		return false
	}
	if !s.LockHead().Below(c.head) { // guard: lock-rises
		return false
	}
	s.Lock = c.votes
	return true
}

// Learn takes a commit of any view, from anyone. It also serves as a lock, and as the base of its own view.
// The keeper need not hold the block, since a quorum does for good.
func (s *State) Learn(c Certified) bool {
	if c.generation != s.Generation.Number || !c.Commits() || !s.CommitHead().Below(c.head) {
		return false
	}
	s.Commit = c.votes
	if s.LockHead().Below(c.head) { // guard: commit-is-a-lock
		s.Lock = c.votes
	}
	switch {
	case c.head.View > s.View:
		s.View, s.Warrant, s.Begun, s.Tip = c.head.View, nil, true, c.head.Point
	case c.head.View == s.View && (!s.Begun || s.Tip.Index <= c.head.Index):
		s.Begun, s.Tip = true, c.head.Point
	}
	return true
}

// Owed returns the statements that the state stands behind, but for those that its certificates make needless.
func (s *State) Owed() []Statement {
	lock := s.LockHead()
	if !s.Begun {
		return []Statement{{Kind: Leave, View: s.View, Block: lock.Point, LockView: lock.View}} // guard: leave-shows-lock
	}
	var owed []Statement
	if lock.Below(Head{s.View, s.Tip}) {
		owed = append(owed, Statement{Kind: Stored, View: s.View, Block: s.Tip})
	}
	if lock.View == s.View && s.CommitHead().Below(lock) { // guard: locked-in-own-view
		owed = append(owed, Statement{Kind: Locked, View: s.View, Block: lock.Point})
	}
	return owed
}
