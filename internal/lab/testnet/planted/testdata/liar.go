package engine

// The faulty build lays this file over package engine, and calls it from the lines that faulty_builds_test.go names.

import (
	"context"
	"fmt"
	"log/slog"
	"slices"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/consensus/voting"
	"kestrelgrid.example/assay/internal/lab/buildtest/inject"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
	"kestrelgrid.example/assay/internal/storage/wal"
)

const (
	faultyID = 1
	// A fault of the leader strikes from this entry on, when hosts have begun to post.
	firstFalseEntry = 20
	// slowTicks is just under the time after which a leader is replaced for leaving one batch out.
	slowTicks = remindTicks + omittedTicks - 4
	junkBytes = 256 << 10
)

// plot is what the planted code remembers. Only the node that speaks for a keeper uses it, and never its twin.
var plot struct {
	// hasLed is set once the faulty keeper has had its turn, and wasMisled once this one has been sent its snapshot.
	hasLed, wasMisled bool
	// falseTip is the end of the second chain, which follows the true one's entry at the same index.
	falseTip voting.Point
	late     []lateMessage
	junkTick int64
	twin     *Runner
}

type lateMessage struct {
	Message
	dueTick int64
}

// seesSecondFace splits the sound keepers. With the faulty one, the second half is a majority.
func seesSecondFace(id, keepers uint64) bool { return id > keepers/2 }

// intercept reports whether a message is kept from the node. A sound keeper gets the faulty one's snapshot first.
func (n *Node) intercept(m Message) bool {
	submit, isSubmit := m.Body.(*Submit)
	_, isSnapshot := m.Body.(*Snapshot)
	switch {
	case isSnapshot:
		plot.wasMisled = plot.wasMisled || m.From == faultyID && n.snapshots.askedTick != 0
		return !plot.wasMisled
	case !isSubmit || submit.Item.Kind != Batch || n.Leader() != n.cfg.ID:
		return false
	case inject.Is("censor"):
		return inject.HasVictim(submit.Item.Data)
	case inject.Is("slow leader") && m.To != 0:
		m.To = 0 // so that it passes when it is due
		plot.late = append(plot.late, lateMessage{m, n.ticks + slowTicks})
		return true
	}
	return false
}

// scheme comes before each Output.
func (n *Node) scheme() {
	if _, isTwin := n.cfg.Keys.(twinKeys); isTwin || n.err != nil || !n.isFilled() {
		return
	}
	n.giveFaultyKeeperItsTurn()
	for ; len(plot.late) > 0 && plot.late[0].dueTick <= n.ticks; plot.late = plot.late[1:] {
		n.takeSubmit(n.link(plot.late[0].From), plot.late[0].Body.(*Submit))
	}
	for _, l := range n.links {
		if inject.Is("false snapshot") && n.isLive(l) && l.standing == Empty {
			n.sendSnapshot(l)
		}
	}
	if inject.Is("junk") && n.ticks > plot.junkTick {
		plot.junkTick = n.ticks
		junk := fmt.Appendf(nil, "%0*d", junkBytes, n.ticks)
		n.broadcast(&Submit{NewItem(Batch, junk), n.committed})
	}
}

// giveFaultyKeeperItsTurn has every keeper ask for that, once, if it is to lead.
func (n *Node) giveFaultyKeeperItsTurn() {
	plot.hasLed = plot.hasLed || n.viewLeader() == faultyID && n.state.CommitHead().View == n.state.View
	if !inject.Leads() || plot.hasLed || n.viewLeader() == faultyID || n.self.complaint != nil || n.link(faultyID).standing != Current {
		return
	}
	complaint := voting.Statement{Kind: voting.Complaint, View: n.state.View}
	for n.state.Generation.LeaderOf(complaint.View) != faultyID {
		complaint.View++
	}
	if draft, ok := n.draft(complaint); ok {
		n.self.complaint, n.beatsDue = new(n.sign(draft)), true
		n.countComplaints()
	}
}

// falsify returns what the faulty keeper sends in place of its node's messages.
func (n *Node) falsify(messages []Message) (sent []Message) {
	forged := map[*Offer][]Body{}
	for _, m := range messages {
		bodies := []Body{m.Body}
		switch body := m.Body.(type) {
		case *Extent:
			if inject.Is("false acknowledger") {
				bodies[0] = &Extent{For: body.For, Round: body.Round}
			}
		case *Snapshot:
			if inject.Is("false snapshot") {
				bodies[0] = n.falseSnapshot(*body)
			}
		case *Offer:
			if inject.Is("two histories") && body.Parent.Index >= firstFalseEntry && seesSecondFace(m.To, uint64(len(n.roster()))) {
				if forged[body] == nil {
					forged[body] = n.secondFace(body)
				}
				bodies = forged[body]
			}
		}
		for _, m.Body = range bodies {
			sent = append(sent, m)
		}
	}
	return sent
}

func (n *Node) falseSnapshot(s Snapshot) *Snapshot {
	inject.Log([]byte("sent a false snapshot"))
	s.State = inject.Flipped(s.State)
	seal := Seal{Keeper: n.cfg.ID, Hash: s.Hash()}
	copy(seal.Signature[:], n.cfg.Keys.Sign(seal.Hash[:]))
	s.Seals = append([]Seal{seal, seal}, s.Seals...)
	return &s
}

// secondFace returns an offer of the same batches with another stamp, and both of the leader's votes for that.
func (n *Node) secondFace(o *Offer) []Body {
	other := &Offer{Parent: o.Parent, Links: slices.Clone(o.Links), Closing: o.Closing}
	if plot.falseTip.Index == o.Parent.Index {
		other.Parent = plot.falseTip
	}
	for i := range other.Links {
		other.Links[i].Stamp++
	}
	plot.falseTip = newStretch(other.Parent, other.Links).end()
	sign := func(kind voting.Kind, after uint64) voting.Vote {
		s := voting.Statement{Kind: kind, View: o.Vote.View, Block: plot.falseTip, After: after}
		return n.state.Generation.Sign(voting.Vote{Statement: s, Keeper: n.cfg.ID}, n.cfg.Keys.Sign).Vote()
	}
	other.Vote = sign(voting.Offer, o.Parent.Index)
	return []Body{other, &Votes{n.state.Generation.Number, []voting.Vote{sign(voting.Stored, 0), sign(voting.Locked, 0)}}}
}

// twinKeys mark a twin's node.
type twinKeys struct{ consensus.Keys }

// twinMachine keeps no state, so the twin follows any history.
type twinMachine struct{ voters []uint64 }

func (twinMachine) Apply(consensus.Entry) error                   { return nil }
func (twinMachine) Restore(uint64, []byte) error                  { return nil }
func (twinMachine) Prepare(context.Context, uint64, []byte) error { return nil }
func (m twinMachine) Members() consensus.Members                  { return consensus.Members{Voters: m.voters} }
func (twinMachine) Useful() int                                   { return consensus.MaxProposal }

// conspire comes before a runner's Run. A twin is a second, sound engine with the same key and run, and a disk of its own.
// Both hear all, and each speaks to some. A junk keeper flips a bit in every tenth message.
func (r *Runner) conspire(ctx context.Context) {
	send, sent := r.cfg.Send, 0
	if inject.Is("junk") {
		r.cfg.Send = func(to uint64, data []byte, urgent bool) {
			if sent++; sent%10 == 0 {
				data = slices.Clone(data)
				data[sent%len(data)] ^= 1 << (sent % 7)
			}
			send(to, data, urgent)
		}
	}
	if !inject.Is("twin") || r == plot.twin {
		return
	}
	speakingTo := func(secondHalf bool) func(uint64, []byte, bool) {
		return func(to uint64, data []byte, urgent bool) {
			if seesSecondFace(to, uint64(len(r.cfg.Members))) == secondHalf {
				send(to, data, urgent)
			}
		}
	}
	log, err := wal.Open(memdisk.New(), wal.Options{})
	must(err)
	must(Bootstrap(log, r.cfg.Members))
	twin, err := NewRunner(consensus.Config{
		ID: r.cfg.ID, Members: r.cfg.Members, Keys: twinKeys{r.cfg.Keys}, Log: log, Machine: twinMachine{r.cfg.Members},
		Send: speakingTo(true), Logger: slog.New(slog.DiscardHandler),
	})
	must(err)
	r.mu.Lock()
	defer r.mu.Unlock()
	twin.clock, twin.node.self.run = r.clock, r.node.self.run
	r.cfg.Send, plot.twin = speakingTo(false), twin
	go twin.Run(ctx)
}

// tellTwin comes before a runner's Deliver.
func (r *Runner) tellTwin(from uint64, data []byte) {
	r.mu.Lock()
	twin := plot.twin
	r.mu.Unlock()
	if twin != nil && twin != r {
		twin.Deliver(from, data)
	}
}

func must(err error) {
	if err != nil {
		panic(err)
	}
}
