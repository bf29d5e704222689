package core

import (
	"bytes"
	"slices"
	"sync"

	"kestrelgrid.example/assay/internal/keeper/notes"
	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// A keeper logs its posts, then its notes, and only then the heartbeat that reaches seal_at. So the snapshot
// is frozen after the notes of a majority, however long the log takes.

// hostsARound is how many hosts' notes a keeper has on their way to the log at once. That is about a megabyte.
const hostsARound = 8 * protocol.MaxNotes

// round is some hosts, and the seal_at for which their notes are logged.
type round struct {
	hosts  []protocol.Key
	sealAt int64
}

// noting is how far a keeper has come with the notes for one seal_at.
type noting struct {
	holder notes.Holder

	mu sync.Mutex
	// due is the epoch as it stood when Step asked for its notes, or nil.
	due *pb.Epoch
	// listed is set once rounds has been made for due. The first is under way while flying is above 0.
	listed bool
	rounds []round
	flying int
	// givenUp is set if a command of that round may not be in the log.
	givenUp bool
	// ended counts all the rounds that have ended.
	ended int
}

// HoldNotes takes notes that arrived at a record time, and returns how many signatures it has checked.
func (c *Core) HoldNotes(now int64, claims []*pb.Claim) (checked int) {
	return c.noting.holder.Add(c.View(), now, claims)
}

// HostsWithNotes returns how many hosts' notes this keeper holds for the coming seal.
func (c *Core) HostsWithNotes() int {
	hosts, _ := c.noting.holder.Count(c.View().Summary())
	return hosts
}

// awaitNotes reports whether a heartbeat must wait for this keeper's notes, and how many rounds of them have ended. It has them logged if so.
func (c *Core) awaitNotes(b *beat, view *ledger.View) (waits bool, rounds int) {
	e, n := view.Summary(), &c.noting
	if e.GetPhase() != pb.Phase_PHASE_WORK || b.until < e.GetSealAt() || !c.isHeard(view) {
		return false, 0
	}
	if stored := c.config.StoredNotes; len(stored) > 0 && stored[0].GetEpoch() <= e.GetNumber() {
		n.holder.Restore(view, stored)
		c.config.StoredNotes = nil
	}
	hosts, complete := n.holder.Count(e)
	if hosts == 0 || !complete {
		return !complete, 0
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if !isSameSeal(n.due, e) {
		n.due, n.listed, n.rounds, n.flying = e, false, nil, 0
		c.config.NotesWait()
	}
	return !n.listed || len(n.rounds) > 0, n.ended
}

func isSameSeal(a, b *pb.Epoch) bool {
	return a.GetSealAt() == b.GetSealAt() && bytes.Equal(a.GetChallenge(), b.GetChallenge())
}

// LogNotes checks and queues the next notes that are due, if the last are in the log. Call it after Config.NotesWait, and Step after it.
func (c *Core) LogNotes() {
	for {
		view := c.View()
		due, next, ready := c.noting.nextRound(view, c.config.ID)
		if !ready {
			return
		}
		commands := c.notesCommands(view, next.sealAt, c.noting.holder.Best(view, next.sealAt, next.hosts))
		if !c.noting.begin(due, len(commands)) {
			return
		}
		for _, command := range commands {
			c.outbox.add(command, func(result ledger.Result) {
				c.noting.land(due, isLogged(result))
				c.config.NotesWait()
			})
		}
	}
}

// nextRound returns the next round, unless none is due or one is under way.
func (n *noting) nextRound(view *ledger.View, keeper uint64) (due *pb.Epoch, next round, ready bool) {
	n.mu.Lock()
	due, listed := n.due, n.listed
	n.mu.Unlock()
	if view.Phase() != pb.Phase_PHASE_WORK || !isSameSeal(due, view.Summary()) {
		return nil, round{}, false
	}
	var rounds []round
	if !listed {
		rounds = planRounds(n.holder.Hosts(), view, keeper) // this takes too long for the lock, which Step needs
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.due == due && !listed {
		n.rounds, n.listed = rounds, true
	}
	if n.due != due || n.flying > 0 || len(n.rounds) == 0 {
		return nil, round{}, false
	}
	return due, n.rounds[0], true
}

// planRounds passes over the hosts once for each note that a keeper may log, so a lower one is logged only if the higher has not counted.
// Each keeper starts at its own part of the list, and leaves out what two others have logged. Of six, each then logs about a third.
func planRounds(hosts []protocol.Key, view *ledger.View, keeper uint64) (rounds []round) {
	e, keepers := view.Summary(), view.Roster().GetKeepers()
	place := max(slices.IndexFunc(keepers, func(k *pb.Keeper) bool { return k.GetId() == keeper }), 0)
	first := len(hosts) * place / len(keepers)
	hosts = slices.Concat(hosts[first:], hosts[:first])
	passes := slices.Repeat([]int64{e.GetSealAt()}, protocol.NotesAKeeper)
	// A note is paced by the seal_at that it is logged for, and hosts may hear too late that an outage has moved that.
	if usual := e.GetWorkAt() + e.GetParams().GetWorkMs(); usual < e.GetSealAt() && view.TakesNotes() {
		passes = slices.Insert(passes, 0, usual)
	}
	for _, sealAt := range passes {
		for part := range slices.Chunk(hosts, hostsARound) {
			rounds = append(rounds, round{part, sealAt})
		}
	}
	return rounds
}

// begin notes that a round's commands are queued, and reports whether they are still due.
func (n *noting) begin(due *pb.Epoch, commands int) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.due != due {
		return false
	}
	n.flying, n.givenUp = commands, false
	n.endRoundIfLanded()
	return true
}

func (n *noting) land(due *pb.Epoch, logged bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.due != due {
		return
	}
	n.flying--
	n.givenUp = n.givenUp || !logged
	n.endRoundIfLanded()
}

func (n *noting) endRoundIfLanded() {
	if n.flying == 0 && !n.givenUp {
		n.rounds = n.rounds[1:]
		n.ended++
	}
}

// notesCommands returns the commands that log some notes. Under earlier rules those are plain claims, which count if the log is quick.
func (c *Core) notesCommands(view *ledger.View, sealAt int64, claims []*pb.Claim) (commands []*pb.Command) {
	if !view.TakesNotes() {
		for _, claim := range claims {
			commands = append(commands, &pb.Command{Kind: &pb.Command_Claim{Claim: claim}})
		}
		return commands
	}
	for part := range slices.Chunk(claims, protocol.MaxNotes) {
		logged := protocol.NewNotes(c.config.ID, view.Summary(), part)
		logged.SealAt = sealAt
		commands = append(commands, &pb.Command{Kind: &pb.Command_Notes{Notes: logged}})
	}
	return commands
}
