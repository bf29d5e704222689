package engine

import (
	"bytes"
	"slices"

	"kestrelgrid.example/assay/internal/consensus/voting"
)

// A keeper pulls what it lacks. It starts from a certified block, and asks for the links back to its own chain, and then for
// their items. Each is checked against a hash that it already trusts, so any keeper may answer, and none can mislead it.

const (
	maxAskedItems  = 1024
	maxAnswerLinks = 16 << 10
	// linkBytes is about what a link takes in a message.
	linkBytes = 64
	// An answer takes no further item once it has answerBytes.
	answerBytes = 4 << 20
	// maxAhead asks may follow the open one. They fill 3 Gbit/s at a round trip of 80 ms.
	maxAhead = 7
	// maxFetchedBytes is well over the most that is uncommitted.
	maxFetchedBytes = 8 * windowBytes
	// graceTicks is how long an item that is missing may still be on its way from its keeper.
	graceTicks = 2
	// answerTicks is how long an answer may take to start coming.
	answerTicks = second / 2
	// Each keeper is served up to servedBytes in a tick, or servedBurst at once.
	servedBytes, servedBurst = 16 << 20, 64 << 20
)

// path is the part of a certified block's chain that a node has traced and does not hold.
type path struct {
	head voting.Head
	stretch
}

func newPath(head voting.Head) *path { return &path{head, stretch{parent: head.Point}} }

func (p *path) prepend(s stretch) { p.stretch = stretch{s.parent, slices.Concat(s.steps, p.steps)} }

// trace is how far a path has been followed back.
type trace int

const (
	untraced trace = iota
	traced         // its parent is in the chain, and no earlier than the last committed entry
	diverges       // it leaves the committed chain
)

type fetching struct {
	// commit leads to the block that proof commits, base to the view's base, and floor to the floor's root. Each may be nil.
	commit, base, floor *path
	proof               voting.Certificate
	// items have come outside the pool, and are not in the chain yet.
	items map[voting.Digest]Item
	bytes int64

	// ask is the one that is awaited, of source and since askedTick. It is open until it is answered or given up.
	ask       Ask
	open      bool
	source    uint64
	askedTick int64
	// ahead were sent after it to the same keeper. There may be so many as have been answered promptly in a row, so a thin link gets none.
	ahead  []Ask
	prompt int
	// asks counts all that were sent.
	asks uint64
	// pick is drawn anew at each failure.
	failures failures
	pick     uint64
	// eager is set when the next ask need not wait for a tick.
	eager bool
	// missing is the first item that was lacking at the last tick, as it has been since missingTick.
	missing     voting.Digest
	missingTick int64
	// committedTick is when the committed chain last grew, or had no need to.
	committedTick int64
}

func (f *fetching) keep(item Item) {
	if f.items == nil || f.bytes > maxFetchedBytes {
		f.items, f.bytes = map[voting.Digest]Item{}, 0
	}
	f.release(item.digest)
	f.items[item.digest] = item
	f.bytes += item.cost()
}

func (f *fetching) release(digest voting.Digest) {
	if item, found := f.items[digest]; found {
		f.bytes -= item.cost()
		delete(f.items, digest)
	}
}

// findItem looks in the pool, in the log, among the fetched items and in the waiting offers.
func (n *Node) findItem(digest voting.Digest) (Item, bool) {
	if p := n.pool.byHash[digest]; p != nil {
		return p.Item, true
	}
	if index := n.chain.where[digest]; index != 0 {
		return Item{n.chain.at(index).Kind, n.dataAt(index), digest}, true
	}
	if item, found := n.fetching.items[digest]; found {
		return item, true
	}
	for _, o := range n.view.waiting {
		if o.closing.Kind == Closing && o.closing.digest == digest {
			return o.closing, true
		}
	}
	return Item{}, false
}

// isAtHand reports whether the node has a link's item, and it is as the link says.
func (n *Node) isAtHand(l Link) bool {
	if m := n.chain.at(n.chain.where[l.Item]); m != nil && m.Item == l.Item && m.point.Index > n.chain.base() {
		return m.Kind == l.Kind && m.Size == l.Size
	}
	item, found := n.findItem(l.Item)
	return found && item.Link(l.Stamp, l.EndsBlock) == l
}

// countAtHand counts the steps before the first whose item is missing, or must wait for a vouch.
func (n *Node) countAtHand(s stretch) int {
	if i := slices.IndexFunc(s.steps, func(st step) bool { return !n.isAtHand(st.Link) || n.closesBlindly(st.Link) }); i >= 0 {
		return i
	}
	return len(s.steps)
}

// trace follows a path back through the waiting offers, and drops the part of it that the chain holds.
func (n *Node) trace(p *path) trace {
	for p.parent.Index > n.committed && !n.chain.holds(p.parent) {
		i := slices.IndexFunc(n.view.waiting, func(o *offer) bool { return o.end() == p.parent })
		if i < 0 {
			return untraced
		}
		p.prepend(n.view.waiting[i].stretch)
	}
	if p.parent.Index < n.committed {
		p.stretch = p.skip(int(min(n.committed-p.parent.Index, uint64(len(p.steps)))))
	}
	if p.parent.Index >= n.chain.base() && !n.chain.holds(p.parent) { // guard: path-meets-chain
		return diverges
	}
	p.stretch = n.chain.trim(p.stretch)
	return traced
}

// catchUp commits as far towards the latest commit as the entries are at hand.
func (n *Node) catchUp() {
	f := &n.fetching
	for n.err == nil && n.held != n.state.CommitHead() {
		if f.commit == nil {
			f.commit, f.proof = newPath(n.state.CommitHead()), n.state.Commit
		}
		p := f.commit
		switch n.trace(p) {
		case untraced:
			return
		case diverges:
			n.haltOnFork(n.state.Generation, f.proof)
			return
		}
		if count := n.countAtHand(p.stretch); count > 0 && n.unwrittenBytes <= maxUnwrittenBytes {
			n.store(p.first(count))
			p.stretch = p.skip(count)
		}
		if len(p.steps) == 0 {
			n.held, n.heldBy, f.commit = p.head, f.proof, nil
		}
		n.commitThrough(p.parent.Index)
		if f.commit != nil {
			return
		}
	}
}

// commitThrough takes an index up to which the chain is known to be committed.
func (n *Node) commitThrough(index uint64) {
	if n.err != nil || index <= n.committed {
		return
	}
	for ; n.committed < index; n.committed++ {
		m := n.chain.at(n.committed + 1)
		n.pool.drop(m.Item)
		n.patience.committedBytes += m.cost()
		n.noteRejoin(m.Link)
		n.noteLacking(m)
	}
	n.pool.sweep()
	n.pool.changed = true // large items may have waited for this
	n.fetching.committedTick, n.view.committedTick = n.ticks, n.ticks
	if n.chain.at(index).Kind == Closing {
		n.closeGeneration()
	}
}

// isFetchingWell reports whether the committed chain has lately grown, or had no need to.
func (n *Node) isFetchingWell() bool { return n.ticks-n.fetching.committedTick <= second }

// nextAsk returns what the node lacks most beside some items, if anything, and the size of that.
func (n *Node) nextAsk(asked map[voting.Digest]bool) (ask Ask, size uint64, lacks bool) {
	if p := n.fetching.floor; p != nil && n.trace(p) == untraced {
		return Ask{After: n.committed, Through: p.parent}, 0, true
	}
	var stretches []stretch
	for _, p := range []*path{n.fetching.commit, n.fetching.base} {
		if p == nil {
			continue
		}
		if n.trace(p) == untraced {
			return Ask{After: n.committed, Through: p.parent}, 0, true
		}
		stretches = append(stretches, p.stretch)
		break
	}
	for _, o := range n.upcoming() {
		stretches = append(stretches, o.stretch)
	}
	var span uint64
	for _, s := range stretches {
		for _, st := range s.steps {
			if size >= answerBytes || span > maxFetchedBytes/2 || len(ask.Items) == maxAskedItems {
				return ask, size, len(ask.Items) > 0
			}
			span += st.Size
			if !asked[st.Item] && !n.isAtHand(st.Link) {
				ask.Items, size = append(ask.Items, st.Item), size+st.Size
			}
		}
	}
	return ask, size, len(ask.Items) > 0
}

func (n *Node) tickFetching() {
	f := &n.fetching
	if f.commit == nil {
		f.committedTick = n.ticks
	}
	if f.open && n.waitsForAnswer(n.link(f.source)) {
		return
	}
	if f.open {
		n.failAsk()
	}
	ask, size, lacks := n.nextAsk(nil)
	if !lacks {
		f.failures, f.source, f.prompt = failures{}, n.viewLeader(), 0
		if f.commit == nil && f.base == nil && len(n.view.waiting) == 0 {
			f.items, f.bytes = nil, 0
		}
		return
	}
	if len(ask.Items) > 0 {
		if ask.Items[0] != f.missing {
			f.missing, f.missingTick = ask.Items[0], n.ticks
		}
		// A small item waits behind no long message, and a liar can always seem to be sending one.
		waited, busy := n.ticks-f.missingTick, size > maxUrgentItemBytes && n.isReceiving()
		wouldQueue := f.commit == nil && f.source == n.viewLeader() && n.isArriving(n.link(f.source))
		if waited < graceTicks-1 || busy && waited < second || wouldQueue && waited < pauseTicks/2 {
			return
		}
	}
	n.sendAsk(ask)
}

// waitsForAnswer reports whether the open ask stays with its source, and notes a source that is slow.
func (n *Node) waitsForAnswer(source *link) bool {
	f := &n.fetching
	if n.isPassedOver(source) {
		return false
	}
	waits := n.waitsFor(source, f.askedTick, answerTicks, pauseTicks, f.failures)
	if n.ticks-f.askedTick >= answerTicks {
		source.slowUntil = n.ticks + deposedTicks
	}
	return waits
}

// isPassedOver reports whether a keeper that has been slow to answer is not to be asked, or waited for, until the others have been tried.
// That holds for what is committed, since a majority has it. A faulty leader could otherwise keep one follower behind for good.
func (n *Node) isPassedOver(l *link) bool {
	f := &n.fetching
	isPrompt := func(other *link) bool { return n.ticks >= other.slowUntil }
	if f.commit == nil || isPrompt(l) || f.failures.count >= len(n.links) { // guard: slow-source-is-last
		return false
	}
	return n.firstFrom(0, func(other *link) bool { return n.isSource(other) && isPrompt(other) }) != nil
}

func (n *Node) isSource(l *link) bool { return n.isRecent(l) && l.beat.Committed > 0 }

// failures are the asks since one was answered in full. The first of them was sent at sinceTick.
type failures struct {
	count     int
	sinceTick int64
}

func (f *failures) add(askedTick int64) {
	if f.count == 0 {
		f.sinceTick = askedTick
	}
	f.count++
}

// waitsFor reports whether an answer may still come. One that is arriving gets arrivingTicks, or as long as has been lost already.
// So a thin link gets its time in the end, and a keeper that drips bytes at most doubles an outage.
func (n *Node) waitsFor(source *link, askedTick, ticks, arrivingTicks int64, failed failures) bool {
	if failed.count > 0 {
		arrivingTicks = max(arrivingTicks, askedTick-failed.sinceTick)
	}
	waited := n.ticks - askedTick
	return waited < ticks<<min(failed.count/len(n.links), maxSilentDoublings) || n.isArriving(source) && waited < arrivingTicks
}

// askAgainIfEager keeps a node that is catching up from waiting for ticks.
func (n *Node) askAgainIfEager() {
	f := &n.fetching
	if !f.eager {
		return
	}
	f.eager = false
	if f.commit == nil && f.base == nil && f.floor == nil {
		return
	}
	if !f.open {
		if ask, _, lacks := n.nextAsk(nil); lacks {
			n.sendAsk(ask)
		}
	}
	n.askAhead()
}

// askAhead keeps the source's link full while the node fetches a backlog that is committed.
func (n *Node) askAhead() {
	f := &n.fetching
	for f.open && f.commit != nil && len(f.ahead) < min(f.prompt, maxAhead) {
		asked := map[voting.Digest]bool{}
		for _, ask := range append([]Ask{f.ask}, f.ahead...) {
			for _, digest := range ask.Items {
				asked[digest] = true
			}
		}
		ask, size, _ := n.nextAsk(asked)
		if size < answerBytes && len(ask.Items) < maxAskedItems {
			return // the last few may still be on their way from their keepers
		}
		f.ahead = append(f.ahead, n.numberAndSend(n.link(f.source), ask))
	}
}

func (n *Node) numberAndSend(to *link, ask Ask) Ask {
	n.fetching.asks++
	ask.Number = n.fetching.asks
	n.send(to, &ask)
	return ask
}

func (n *Node) sendAsk(ask Ask) {
	f := &n.fetching
	source := n.firstFrom(f.source, func(l *link) bool { return n.isSource(l) && !n.isPassedOver(l) })
	if source == nil {
		return
	}
	f.ask, f.ahead = n.numberAndSend(source, ask), nil
	f.open, f.source, f.askedTick = true, source.id, n.ticks
}

// firstFrom returns the first other keeper that fits, from an ID onwards and round again, or nil.
func (n *Node) firstFrom(id uint64, fits func(*link) bool) (first *link) {
	for _, l := range n.links {
		if l != n.self && fits(l) && (first == nil || first.id < id && l.id >= id) {
			first = l
		}
	}
	return first
}

func (n *Node) failAsk() {
	f := &n.fetching
	f.open, f.pick, f.prompt = false, n.rand.Uint64(), 0
	f.failures.add(f.askedTick)
	f.source++ // guard: ask-another
}

// takeItems keeps those that are wanted, and reports whether the sender has given all that it could.
func (f *fetching) takeItems(items []Item, wanted []voting.Digest) (full bool) {
	got, size := 0, 0
	for _, item := range items {
		if slices.Contains(wanted[got:], item.digest) {
			f.keep(Item{item.Kind, bytes.Clone(item.Data), item.digest})
			got, size = got+1, size+len(item.Data)
		}
	}
	return got > 0 && (got == len(wanted) || size >= answerBytes)
}

// takeLinks extends the paths that an answer's links lead to, and reports whether the sender has given all that it could.
func (f *fetching) takeLinks(m *Answer) (full bool) {
	if end := f.ask.Through.Index; m.Parent.Index >= end || end-m.Parent.Index != uint64(len(m.Links)) {
		return false
	}
	s := newStretch(m.Parent, m.Links)
	for _, p := range []*path{f.commit, f.base, f.floor} {
		if p != nil && p.parent == s.end() { // guard: links-lead-to-certificate
			p.prepend(s)
			f.takeItems(m.Items, []voting.Digest{m.Links[len(m.Links)-1].Item})
		}
	}
	return s.end() == f.ask.Through && (m.Parent.Index <= f.ask.After || len(m.Links) == maxAnswerLinks)
}

func (n *Node) takeAnswer(from *link, m *Answer) {
	f := &n.fetching
	if i := slices.IndexFunc(f.ahead, func(a Ask) bool { return a.Number == m.Number }); i >= 0 && from.id == f.source {
		f.takeItems(m.Items, f.ahead[i].Items) // it has overtaken the open one
		f.ahead = slices.Delete(f.ahead, i, i+1)
		return
	}
	full := f.takeLinks(m) || f.takeItems(m.Items, f.ask.Items)
	switch {
	case !f.open || from.id != f.source || m.Number != f.ask.Number:
	case full:
		n.finishAsk()
	default:
		n.failAsk()
	}
}

// finishAsk follows an answer in full. The next ask that is ahead is awaited from now on.
func (n *Node) finishAsk() {
	f := &n.fetching
	f.prompt++
	if n.ticks-f.askedTick > second {
		f.prompt = 0
	}
	f.open, f.failures, f.eager = len(f.ahead) > 0, failures{}, true
	if f.open {
		f.ask, f.ahead, f.askedTick = f.ahead[0], f.ahead[1:], n.ticks
	}
}

func (n *Node) mayServe(to *link, size int) bool {
	return to.served.take(n.ticks*servedBytes, servedBurst, int64(size))
}

func (n *Node) takeAsk(from *link, m *Ask) {
	if m.Snapshot {
		n.sendSnapshot(from)
		return
	}
	answer := &Answer{Number: m.Number}
	if !n.mayServe(from, answerBytes/64) {
		return
	}
	size := 0
	for _, digest := range m.Items {
		item, found := n.findItem(digest)
		if size >= answerBytes || found && !n.mayServe(from, len(item.Data)) {
			break
		}
		if found {
			answer.Items, size = append(answer.Items, item), size+len(item.Data)
		}
	}
	end := m.Through.Index
	after := max(m.After, n.chain.base(), end-min(end, maxAnswerLinks))
	if m.After < end && n.chain.holds(m.Through) && n.mayServe(from, int(end-after)*linkBytes) {
		answer.Parent = n.chain.at(after).point
		for index := after + 1; index <= end; index++ {
			answer.Links = append(answer.Links, n.chain.at(index).Link)
		}
		if last := n.chain.at(end); last.Kind == Closing && after < end { // no pool has it, so this saves a round trip
			answer.Items = append(answer.Items, Item{Closing, n.dataAt(end), last.Item})
		}
	}
	n.send(from, answer)
}
