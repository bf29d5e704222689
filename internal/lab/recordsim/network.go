package recordsim

import (
	"kestrelgrid.example/assay/internal/consensus/engine"
)

// network carries messages. Its zero value does so in a millisecond, and loses none.
type network struct {
	// delayMs is each path's, by sender and receiver, and deaf has those that each keeper does not hear.
	delayMs [maxKeepers + 1][maxKeepers + 1]int64
	deaf    [maxKeepers + 1]set
	weather
	// encodes is set if every message is encoded and decoded. That is slow, so most schedules leave it to forged ones.
	encodes bool
	// isThin is what keepers are told of their links.
	isThin bool
	// bindsLiar is set if partitions hold for the liar too. Otherwise it chooses whom to hear and tell.
	bindsLiar bool
	// divert, if set, takes messages out of the network.
	divert func(engine.Message) bool
}

// weather is what may befall any message.
type weather struct {
	jitterMs int64
	// These are chances. A message that strays comes once more, much later.
	loss, stray float64
	// jammed has the keepers to whom only urgent messages get.
	jammed set
}

const (
	longestStrayMs = 10 * second
	// One seed in thinSeeds has keepers take their links for thin ones.
	thinSeeds = 8
)

// partition lets keepers hear only those of their own side. Keepers that it does not list share one.
func (n *network) partition(sides ...set) {
	rest := everyone
	for _, side := range sides {
		rest &^= side
	}
	for _, side := range append(sides, rest) {
		for _, id := range side.ids() {
			n.deaf[id] = ^side
		}
	}
}

// emit takes a message from a node.
func (w *world) emit(from *keeper, m engine.Message) {
	if from.face != nil {
		w.liar.speak(from.face, m)
	} else {
		w.send(m)
	}
}

func (w *world) send(m engine.Message) {
	n := &w.net
	if m.To > maxKeepers || w.isCut(m) || n.divert != nil && n.divert(m) || w.chance(n.loss) || n.jammed.has(m.To) && !m.Urgent() {
		return
	}
	if n.encodes {
		decoded, err := engine.DecodeMessage(m.From, m.To, m.Encode())
		if err != nil {
			w.breaks(NoSoundKeeperHalts, "keeper %d cannot read a %T of keeper %d: %v", m.To, m.Body, m.From, err)
			return
		}
		m = decoded
	}
	delayMs := n.delayMs[m.From][m.To]
	if n.jitterMs > 0 {
		delayMs += w.rand.Int64N(n.jitterMs)
	}
	w.deliverAfter(delayMs, m)
	if w.chance(n.stray) {
		w.counts["fault: message repeated late"]++
		w.deliverAfter(w.rand.Int64N(longestStrayMs), m)
	}
}

func (w *world) isCut(m engine.Message) bool {
	return w.net.deaf[m.To].has(m.From) && (w.net.bindsLiar || !w.isLiar(m.From) && !w.isLiar(m.To))
}

func (w *world) deliverAfter(delayMs int64, m engine.Message) {
	w.after(max(delayMs, 1), func() {
		if w.isLiar(m.To) {
			w.liar.hear(m)
		} else if k := w.keeper(m.To); k != nil && !w.isCut(m) {
			w.deliver(k, m)
		}
	})
}

func (w *world) deliver(k *keeper, m engine.Message) {
	p := k.process
	w.give(k, p, func() { p.Step(m) })
}
