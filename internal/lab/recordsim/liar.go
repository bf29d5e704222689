package recordsim

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"kestrelgrid.example/assay/internal/consensus/engine"
	"kestrelgrid.example/assay/internal/consensus/voting"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
)

// liar is a faulty keeper. It runs twins, which are real nodes that share its key and its run, and shows each keeper one of them.
// It changes and withholds what they send, and forges more (forge.go). It knows every keeper's state, but holds no other key.
type liar struct {
	*world
	id    uint64
	faces []*face
	// shows has the face that each keeper is shown.
	shows  [maxKeepers + 1]*face
	habits habits
	story  story
	// run is that of the twins.
	run uint64
	// said has some of its earlier messages.
	said []engine.Message
	// made counts the items that it has made up.
	made int
}

// face is one twin.
type face struct {
	twin   *keeper
	number int
	// hearsAll is unset if it hears only those to whom it is shown.
	hearsAll bool
}

// habit is one way of lying.
type habit string

const (
	signsEverything habit = "signs everything"
	campaigns       habit = "complains for its own turn"
	showsProofs     habit = "shows hidden certificates"
	opensFreely     habit = "begins views on any base"
	offersTwoChains habit = "offers two chains"
	offersFlaws     habit = "offers flawed blocks"
	holdsTimeBack   habit = "holds time back"
	counterfeits    habit = "counterfeits certificates"
	withholdsVotes  habit = "withholds votes"
	withholdsOffers habit = "withholds offers"
	withholdsData   habit = "withholds data"
	ignores         habit = "is silent"
	censors         habit = "censors"
	drips           habit = "drips bytes"
	replays         habit = "replays"
	flapsRuns       habit = "claims new runs"
	spamsRejoins    habit = "asks to rejoin"
	misreports      habit = "misreports in beats"
	hidesClock      habit = "hides its clock"
	misanswers      habit = "gives false answers"
	frames          habit = "frames others"
	garbles         habit = "flips bits"
	feignsHealth    habit = "lies about its health"
	feignsClock     habit = "lies about its clock"
	feignsHoldings  habit = "lies about what it holds"
	scatters        habit = "scatters large junk"
	jams            habit = "sends nothing large"
)

var allHabits = []habit{
	signsEverything, campaigns, showsProofs, opensFreely, offersTwoChains, offersFlaws, holdsTimeBack, counterfeits, withholdsVotes, withholdsOffers,
	withholdsData, ignores, censors, drips, replays, flapsRuns, spamsRejoins, misreports, hidesClock, misanswers, frames, garbles,
	feignsHealth, feignsClock, feignsHoldings, scatters, jams,
}

// habits has the victims of each.
type habits map[habit]set

func (h habits) String() string {
	var parts []string
	for _, name := range allHabits {
		if h[name] == everyone {
			parts = append(parts, string(name))
		} else if h[name] != 0 {
			parts = append(parts, fmt.Sprintf("%s to %v", name, h[name]&setOf(idsUpTo(largestRoster+1)...)))
		}
	}
	return strings.Join(parts, ", ")
}

func (w *world) newLiar(id uint64, twins int, disk *memdisk.Disk) {
	l := &liar{world: w, id: id, habits: habits{}}
	w.liar, l.story = l, l.newStory()
	for number := range twins {
		f := &face{number: number, hearsAll: true}
		f.twin = &keeper{id: id, face: f, disk: disk.Clone(), keys: memdisk.New()}
		l.faces = append(l.faces, f)
		l.wake(f)
	}
	l.straddle(everyone)
}

func (l *liar) wake(f *face) {
	l.start(f.twin)
	if p := f.twin.process; p != nil {
		_ = p.Vouch() // a twin on an empty disk is soon replaced
	}
}

// straddle shows one face to a side, and another to the rest.
func (l *liar) straddle(side set) {
	for id := range l.shows {
		l.shows[id] = l.faces[btoi(!side.has(uint64(id)))%len(l.faces)]
	}
	for _, f := range l.faces {
		f.hearsAll = side == everyone || l.chance(0.3)
	}
}

// serveBoth drops every habit that would hinder either side of a partition, and gives each a twin of its own.
func (l *liar) serveBoth(side set) {
	l.habits = habits{signsEverything: everyone, opensFreely: everyone, campaigns: pick(l.world, 0, everyone)}
	l.straddle(side)
	for _, f := range l.faces {
		f.hearsAll = len(l.faces) == 1
	}
}

func (l *liar) fallSilent() {
	l.habits = habits{ignores: everyone}
	for _, f := range l.faces {
		f.twin.process = nil
	}
}

// changeLies draws new habits. It may also start a twin afresh on a sound keeper's disk, where it fits in with that keeper's side.
func (w *world) changeLies() {
	l := w.liar
	share := pick(w, 0.05, 0.15, 0.35)
	l.habits, l.story = habits{}, l.newStory()
	for _, name := range allHabits {
		isBasic := name == signsEverything || name == campaigns || name == opensFreely
		if w.chance(share) || isBasic && w.chance(0.5) {
			l.habits[name] = w.anyVictims()
		}
	}
	w.tracef("keeper %d now lies: %v", l.id, l.habits)
	if w.chance(0.3) {
		l.straddle(pick(w, everyone, w.anySet()))
	}
	for _, f := range l.faces {
		if f.twin.process == nil || w.chance(0.15) {
			model := pick(w, w.keepers...)
			w.note("lie: twin takes another's disk", f.twin, model)
			w.replaceDisk(f.twin, model.disk.Clone())
			l.wake(f)
		}
	}
}

// anyVictims may be a single keeper, whose complaint moves nobody.
func (w *world) anyVictims() set {
	return pick(w, everyone, everyone, w.anySet(), w.anySet(), setOf(pick(w, w.keepers...).id))
}

// does reports whether the liar has a habit towards a keeper, and counts that.
func (l *liar) does(name habit, victim uint64) bool {
	if !l.habits[name].has(victim) {
		return false
	}
	l.counts[habitCounts[name]]++
	return true
}

var habitCounts = func() map[habit]string {
	names := map[habit]string{}
	for _, name := range allHabits {
		names[name] = "lie: " + string(name)
	}
	return names
}()

// hear takes a message to the liar.
func (l *liar) hear(m engine.Message) {
	switch body := m.Body.(type) {
	case *engine.Submit:
		if l.isCensored(body.Item) {
			return
		}
	case *engine.Votes:
		l.echo(m.From, body)
	case *engine.Holds:
		l.claimHoldings(m.From, body)
	}
	for _, f := range l.faces {
		if f.hearsAll || l.shows[m.From] == f {
			l.deliver(f.twin, m)
		}
	}
}

// isCensored goes by the item's end, which for a client's is its keeper's number, whoever passes it on.
func (l *liar) isCensored(item engine.Item) bool {
	return l.does(censors, uint64(item.Data[len(item.Data)-1]-'0')%maxKeepers)
}

// speak takes a message from a twin.
func (l *liar) speak(f *face, m engine.Message) {
	const mostSaid = 64
	l.run = m.Run
	if m.To > maxKeepers || l.shows[m.To] != f || l.does(ignores, m.To) || !m.Urgent() && l.does(jams, m.To) {
		return
	}
	m.Standing = engine.Current
	m.Body = l.falsify(m.To, m.Body)
	if m.Body == nil {
		return
	}
	if l.chance(0.05) {
		l.said = append(l.said[max(len(l.said)-mostSaid, 0):], m)
	}
	if l.habits[flapsRuns] != 0 && l.chance(0.1) && l.does(flapsRuns, m.To) {
		m.Run = l.rand.Uint64() | 1
	}
	if l.habits[garbles] != 0 && l.chance(0.1) && l.does(garbles, m.To) {
		data := m.Encode()
		data[l.rand.IntN(len(data))] ^= 1 << l.rand.IntN(8)
		l.sendBytes(m.To, data)
		return
	}
	l.send(m)
}

// falsify returns what to send in place of a twin's message, or nil.
func (l *liar) falsify(to uint64, body engine.Body) engine.Body {
	switch body := body.(type) {
	case *engine.Beat:
		return l.falsifyBeat(to, *body)
	case *engine.Votes:
		if l.does(withholdsVotes, to) {
			return nil
		}
	case *engine.Holds:
		if l.does(feignsHoldings, to) {
			return &engine.Holds{Items: l.story.holds(body.Items, nil)}
		}
	case *engine.Offer:
		if l.does(withholdsOffers, to) || l.habits[offersTwoChains]|l.habits[offersFlaws]|l.habits[holdsTimeBack] != 0 && l.isStormy {
			return nil
		}
	case *engine.Answer, *engine.Snapshot, *engine.Submit, *engine.Extent:
		if l.does(withholdsData, to) {
			return nil
		}
		if l.does(misanswers, to) {
			return l.misanswer(body)
		}
		if snapshot, is := body.(*engine.Snapshot); is {
			return l.past.withKeptSeals(snapshot)
		}
	}
	return body
}

// tell sends a forged message. It must pass the decoder, like any other.
func (l *liar) tell(to uint64, body engine.Body) {
	if l.run != 0 && !l.habits[ignores].has(to) {
		l.sendBytes(to, engine.Message{Run: l.run, Standing: engine.Current, Body: body}.Encode())
	}
}

func (l *liar) sendBytes(to uint64, data []byte) {
	if m, err := engine.DecodeMessage(l.id, to, data); err == nil {
		l.send(m)
	}
}

// scheme does what the liar does unasked.
func (l *liar) scheme() {
	keepers := l.running()
	for _, k := range keepers {
		if l.does(drips, k.id) {
			k.Arriving(l.id)
		}
	}
	if len(keepers) == 0 {
		return
	}
	k := pick(l.world, keepers...)
	g := l.generationOf(k)
	if g == nil {
		return
	}
	if len(l.said) > 0 && l.does(replays, k.id) {
		m := pick(l.world, l.said...)
		m.To = k.id
		l.send(m)
	}
	if len(g.all) > 0 && l.does(frames, k.id) {
		l.tell(k.id, l.frame(g))
	}
	if l.does(spamsRejoins, k.id) {
		l.tell(k.id, &engine.Submit{Item: engine.NewItem(engine.Rejoin, binary.BigEndian.AppendUint64(nil, l.rand.Uint64()))})
	}
	if l.habits[scatters] != 0 && l.chance(0.1) && l.does(scatters, k.id) {
		l.scatter()
	}
	if f := pick(l.world, l.faces...); l.chance(0.1) {
		l.propose(f.twin, l.newLie())
	}
	if s := k.State(); s.Begun && (g.LeaderOf(s.View) == l.id || l.chance(0.05)) {
		l.offerFreely(k, g, s)
	}
}

func (l *liar) newLie() string {
	l.made++
	return fmt.Sprint("lie ", l.made)
}

// frame pairs a sound keeper's vote with another of that kind, if it can with one for another block at that place.
func (l *liar) frame(g *generation) *engine.Proof {
	first := recent(l.world, g.all)
	proof := &engine.Proof{First: first, Second: first}
	proof.Second.Block.Hash[0]++
	for _, v := range slices.Backward(g.all) {
		if v.Keeper != first.Keeper || v.Kind != first.Kind || v == first {
			continue
		}
		if v.View == first.View && v.Block.Index == first.Block.Index && v.Block != first.Block {
			return &engine.Proof{First: first, Second: v}
		}
		if l.chance(0.2) {
			proof.Second = v
		}
	}
	return proof
}

// echo answers a keeper's votes with the same.
func (l *liar) echo(from uint64, m *engine.Votes) {
	k := l.keeper(from)
	if k == nil || k.process == nil || !l.does(signsEverything, from) {
		return
	}
	if g := l.generationOf(k); g != nil && g.Number == m.Generation {
		answer := &engine.Votes{Generation: g.Number}
		for _, v := range m.Votes {
			answer.Votes = append(answer.Votes, l.sign(g, v.Statement), l.sign(g, voting.Statement{Kind: voting.Locked, View: v.View, Block: v.Block}))
		}
		l.tell(from, answer)
	}
}
