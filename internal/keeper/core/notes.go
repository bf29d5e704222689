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

// A keeper has about twice its own share of the hosts' notes on their way to the log at once, so one round has each logged twice.
// A round has at least one megabyte, and at most four.
const leastNotesARound, mostNotesARound = 8 * protocol.MaxNotes, 32 * protocol.MaxNotes

// pass is the hosts that a keeper has yet to go over, and the seal_at for which their notes are logged.
type pass struct {
	hosts  []protocol.Key
	sealAt int64
}

// noting is how far a keeper has come with the notes for one seal_at.
type noting struct {
	holder notes.Holder

	mu sync.Mutex
	// due is the epoch as it stood when Step asked for its notes, or nil.
	due *pb.Epoch
	// listed is set once passes has been made for due. A round, of the first one's first hosts, is under way while flying is above 0.
	listed        bool
	passes        []pass
	hosts, flying int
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
		n.due, n.listed, n.passes, n.flying = e, false, nil, 0
		c.config.NotesWait()
	}
	return !n.listed || len(n.passes) > 0, n.ended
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
		claims, hosts := c.noting.fillRound(view, next)
		commands := c.notesCommands(view, next.sealAt, claims)
		if !c.noting.begin(due, hosts, len(commands)) {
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

// fillRound returns the notes of so many of a pass's first hosts. Each round waits for the log, so it goes by the notes that are wanted, and not by hosts.
func (n *noting) fillRound(view *ledger.View, p pass) (claims []*pb.Claim, hosts int) {
	holders, _ := n.holder.Count(view.Summary())
	keepers := len(view.Roster().GetKeepers())
	notesARound := min(max(protocol.KeepersForANote(keepers)*(holders/keepers+1), leastNotesARound), mostNotesARound)
	for hosts < len(p.hosts) && len(claims) < notesARound {
		end := min(hosts+max(notesARound-len(claims), protocol.MaxNotes), len(p.hosts))
		claims = append(claims, n.holder.Best(view, p.sealAt, p.hosts[hosts:end])...)
		hosts = end
	}
	return claims, hosts
}

// nextRound returns the pass that has the next pass, unless none is due or one is under way.
func (n *noting) nextRound(view *ledger.View, keeper uint64) (due *pb.Epoch, next pass, ready bool) {
	n.mu.Lock()
	due, listed := n.due, n.listed
	n.mu.Unlock()
	if view.Phase() != pb.Phase_PHASE_WORK || !isSameSeal(due, view.Summary()) {
		return nil, pass{}, false
	}
	var passes []pass
	if !listed {
		passes = planPasses(n.holder.Hosts(), view, keeper) // this takes too long for the lock, which Step needs
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.due == due && !listed {
		n.passes, n.listed = passes, true
	}
	if n.due != due || n.flying > 0 || len(n.passes) == 0 {
		return nil, pass{}, false
	}
	return due, n.passes[0], true
}

// planPasses goes over the hosts once for each note that a keeper may log, so a lower one is logged only if the higher has not counted.
// Each keeper starts at its own part of the list, and leaves out what two others have logged. Of six, each then logs about a third.
func planPasses(hosts []protocol.Key, view *ledger.View, keeper uint64) (passes []pass) {
	e, keepers := view.Summary(), view.Roster().GetKeepers()
	place := max(slices.IndexFunc(keepers, func(k *pb.Keeper) bool { return k.GetId() == keeper }), 0)
	first := len(hosts) * place / len(keepers)
	hosts = slices.Concat(hosts[first:], hosts[:first])
	passes = slices.Repeat([]pass{{hosts, e.GetSealAt()}}, protocol.NotesAKeeper)
	// A note is paced by the seal_at that it is logged for, and hosts may hear too late that an outage has moved that.
	if usual := e.GetWorkAt() + e.GetParams().GetWorkMs(); usual < e.GetSealAt() && view.TakesNotes() {
		passes = slices.Insert(passes, 0, pass{hosts, usual})
	}
	return passes
}

// begin notes that a round's commands are queued, and reports whether they are still due.
func (n *noting) begin(due *pb.Epoch, hosts, commands int) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.due != due {
		return false
	}
	n.hosts, n.flying, n.givenUp = hosts, commands, false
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
	if n.flying > 0 || n.givenUp {
		return
	}
	n.ended++
	n.passes[0].hosts = n.passes[0].hosts[n.hosts:]
	if len(n.passes[0].hosts) == 0 {
		n.passes = n.passes[1:]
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
