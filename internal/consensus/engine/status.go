package engine

import (
	"fmt"
	"slices"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/consensus/pace"
	"kestrelgrid.example/assay/internal/consensus/voting"
)

// stalledTicks is the wait for a commit past which the record counts as stalled.
const stalledTicks = 5 * second

// Leader returns the keeper whose view has begun, or zero while this one reaches no quorum or is no member.
// It need not hear the leader itself: the others pass its batches on, and a read asks no leader.
func (n *Node) Leader() uint64 {
	if !n.state.Begun || !n.isMember(n.cfg.ID) || !n.reachesQuorum() || n.viewLeader() == n.cfg.ID && n.view.ledFrom == 0 {
		return 0
	}
	return n.viewLeader()
}

// Standing returns how far this keeper's disk is trusted.
func (n *Node) Standing() Standing { return n.self.standing }

// State returns what the keeper remembers of its votes. Its lists must not be modified.
func (n *Node) State() voting.State { return n.state }

func (n *Node) isRecovering() bool {
	return n.self.standing < Current || n.applying.applied < n.closings.caughtUpAt
}

// Status describes the record as this node sees it.
func (n *Node) Status() consensus.Status {
	s := consensus.Status{
		ID: n.cfg.ID, Leader: n.Leader(), Term: n.term(), Commit: n.committed, Applied: n.applying.applied,
		Members: n.latestGeneration().Roster, Recovering: n.isRecovering(), Lagging: n.lag() != "", Disk: n.disk, PleadedAt: n.pleadedAt(),
		OverRation: n.isOverRation(), ThinLinks: n.isThin,
	}
	if !n.isFilled() {
		s.Members = slices.Sorted(slices.Values(n.cfg.Members))
	}
	for _, l := range n.links {
		votes := slices.Contains(s.Members, l.id)
		note := func(list *[]uint64, holds bool) {
			if holds {
				*list = append(*list, l.id)
			}
		}
		note(&s.Joining, !votes && n.isMember(l.id))
		note(&s.Live, votes && n.isLive(l))
		note(&s.Working, votes && n.isLive(l) && l.standing == Current && n.pace.KeepsUp(l.id))
		note(&s.Faulty, votes && l.signedTwoHistories)
		note(&s.Deposed, votes && n.ticks < l.deposedUntil)
	}
	s.Waiting = n.waiting(s)
	return s
}

func (n *Node) tickPace() {
	facts := pace.Facts{
		Current: n.self.standing == Current, Member: n.isMember(n.cfg.ID), Idle: n.applying.applied >= n.committed,
		Leader: n.Leader(), Voters: n.roster(), LacksTime: n.lacksTime(), NoProofs: n.cfg.ProofsStalled != nil && n.cfg.ProofsStalled(),
	}
	facts.Behind = n.applying.applied < max(n.committed, n.state.CommitHead().Index) // guard: ahead-is-proven
	_, facts.MonoMs = n.cfg.Clock()
	for _, id := range n.roster() {
		if l := n.link(id); l != n.self && n.isLive(l) {
			facts.Live = append(facts.Live, id)
			if l.standing == Current {
				facts.Ready = append(facts.Ready, id)
			}
		}
	}
	n.halt(n.pace.Tick(facts))
	if n.ticks%pace.ProbeTicks == 0 {
		for _, l := range n.peers() {
			n.send(l, &Probe{})
		}
	}
}

// lacksTime reports whether this keeper has caught up and has only its own clock to go by.
func (n *Node) lacksTime() bool { return n.self.standing == Current && !n.time.Known() }

// lag says why this keeper lags, if it does. It must not give a host a wrong time even once, so that part does not wait for a tick.
func (n *Node) lag() string {
	if n.lacksTime() {
		return pace.LagNoTime
	}
	return n.pace.Lag()
}

func (n *Node) waiting(s consensus.Status) string {
	switch {
	case n.succeeds() && !n.floor.isSet():
		return n.waitingToSucceed()
	case s.Lagging:
		return n.lag()
	case n.closings.needsVouch && n.self.standing == Restarted && !n.isBelowFloor():
		return "this keeper is to keep the record alone, and its disk is from before that; unless it is an old copy, vouch for it"
	case s.Recovering && n.snapshots.failure != nil:
		return fmt.Sprintf("this keeper cannot copy the history that it lacks: %v", n.snapshots.failure)
	case n.isBelowFloor() && n.disk.Index > 0:
		return n.waitingForFloor()
	case !n.isFilled():
		return "this keeper's disk is empty, and it waits for the others to fill it"
	case s.Leader == n.cfg.ID && !n.time.Agreed():
		return "the leader lacks a majority of fresh clock readings that agree"
	case s.Leader != 0 && n.ticks-n.patience.unsettled.tick > stalledTicks:
		return "the leader's entries are not reaching a majority of disks"
	case s.Leader != 0 && s.Recovering:
		return fmt.Sprintf("this keeper is catching up under keeper %d, and has applied entry %d", s.Leader, s.Applied)
	case s.Leader != 0 && slices.ContainsFunc(n.pool.items, n.isOwnAndOverdue): // guard: complaint-is-no-outage
		return fmt.Sprintf("the leader, keeper %d, leaves this keeper's proposals out", s.Leader)
	case s.Leader != 0:
		return n.pace.Trouble()
	case !n.isMember(n.cfg.ID):
		return fmt.Sprintf("this keeper is not one of the members %v", s.Members)
	case n.hearsQuorum() && len(s.Members) > 1:
		return "the keepers are electing a leader"
	case len(n.leftOnRaft()) > 0:
		return fmt.Sprintf("keepers %v have yet to change from Raft to signed votes", n.leftOnRaft())
	case n.ticks <= liveTicks:
		return "this keeper has just started, and is looking for the others"
	}
	return n.missingQuorum(s)
}

func (n *Node) missingQuorum(s consensus.Status) string {
	g := n.state.Generation
	disks := n.count(s.Live, func(l *link) bool { return l.standing > Empty })
	text := fmt.Sprintf("the record needs %d keepers that have caught up, or %d that have a disk; %d with a disk are here", g.Majority(), g.ColdQuorum(), disks)
	if absent := slices.DeleteFunc(slices.Clone(s.Members), func(id uint64) bool { return slices.Contains(s.Live, id) }); len(absent) > 0 {
		text += fmt.Sprintf(", and keepers %v are not heard from", absent)
	}
	if disks >= g.Majority() {
		text += "; too few of those disks are vouched for"
	}
	return text
}
