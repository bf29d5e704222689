package sim

import "time"

// network carries messages between keepers.
type network struct {
	delay time.Duration // one way
	// cut marks the directions, by sender and receiver, that lose everything.
	cut links[bool]
	// These hold when the last bulk message on each connection arrives, for the log and for proofs.
	bulkDue, proofsDue links[time.Duration]
	// clogged loses all bulk messages, while heartbeats and votes pass.
	clogged bool
	// jammedUntil is when that ends for one direction alone.
	jammedUntil links[time.Duration]
	slow        links[slowness]
	// Chances for each message. A straggler is held up for seconds, so it may
	// arrive after an election or a restart.
	loss, repeat, straggle float64
	flips                  flips
}

// slowness is a further delay in one direction.
type slowness struct{ delay, until time.Duration }

type links[T any] [maxKeepers + 1][maxKeepers + 1]T

func (p *process) send(m message) {
	w := p.w
	data, readable := p.flipInMessage(m.to, m.data)
	if readable {
		w.carry(p.id, m.to, m.urgent, &w.net.bulkDue, func() { w.deliver(p.id, m.to, data) })
	}
}

// carry calls deliver when a message arrives, if it does. Bulk messages keep the order of their connection.
func (w *world) carry(from, to uint64, urgent bool, connections *links[time.Duration], deliver func()) {
	net := &w.net
	jammed := net.clogged || w.now < net.jammedUntil[from][to]
	if net.cut[from][to] || jammed && !urgent || w.chance(net.loss) {
		return
	}
	delay := w.between(net.delay, net.delay*3/2)
	if slow := net.slow[from][to]; w.now < slow.until {
		delay += slow.delay
	}
	if w.chance(net.repeat) {
		w.after(delay+w.span(), deliver)
	}
	if w.chance(net.straggle) {
		delay += w.span()
	} else if !urgent {
		delay = max(delay, connections[from][to]-w.now)
		connections[from][to] = w.now + delay
	}
	w.after(delay, deliver)
}

func (w *world) deliver(from, to uint64, data []byte) {
	p := w.keepers[to-1].process
	if p == nil {
		return
	}
	step, err := p.node.decode(from, to, data)
	if err != nil {
		w.fail("halt", "keeper %d cannot decode keeper %d's message: %v", to, from, err)
		return
	}
	p.do(step)
}
