package replica

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"

	"kestrelgrid.example/assay/internal/consensus"
)

// stalledMs is the wait for a commit past which the record counts as stalled.
const (
	stalledMs    = 5000
	stalledTicks = stalledMs * ticksASecond / 1000
)

// Leader returns the leader's ID, or zero if none is known.
func (n *Node) Leader() uint64 { return n.leader }

// Status describes the record as this node sees it.
func (n *Node) Status() consensus.Status {
	members := n.voters()
	if len(members) == 0 {
		members = n.cfg.Members
	}
	s := consensus.Status{
		ID: n.cfg.ID, Leader: n.leader, Term: n.hard.GetTerm(), Commit: n.untilEnd(n.hard.GetCommit()), Applied: n.untilEnd(n.applied),
		Members:    slices.Sorted(slices.Values(members)),
		Joining:    slices.Sorted(slices.Values(n.learners())),
		Faulty:     n.convicted(),
		Deposed:    n.deposed(),
		Recovering: n.self.standing < current,
		Lagging:    n.lag() != "",
		Disk:       n.disk,
		PleadedAt:  n.pleadedAt(),
	}
	s.Live = slices.DeleteFunc(slices.Clone(s.Members), func(id uint64) bool { return !n.live(n.link(id)) })
	s.Working = slices.DeleteFunc(slices.Clone(s.Live), func(id uint64) bool { return !n.keepsUp(n.link(id)) })
	s.Waiting = n.waiting(s)
	return s
}

func (n *Node) waiting(s consensus.Status) string {
	switch {
	case n.waitingToEnd() != "":
		return n.waitingToEnd()
	case s.Lagging:
		return n.lag()
	case n.leader == n.cfg.ID && !n.time.Agreed():
		return "the leader lacks a majority of fresh clock readings that agree"
	case n.lagMs() > stalledMs:
		return "the leader's entries are not reaching a majority of disks"
	case n.leader != raft.None && !s.Recovering:
		return n.waitingToServe()
	case n.leader != raft.None && n.snapshots.failure != nil:
		return fmt.Sprintf("this keeper cannot copy the history that it lacks: %v", n.snapshots.failure)
	case n.leader != raft.None:
		return fmt.Sprintf("this keeper is catching up under keeper %d, and has applied entry %d", n.leader, n.applied)
	case len(n.voters()) == 0:
		return "this keeper's disk is empty, and it waits for a leader to fill it"
	case !n.isMember(n.cfg.ID):
		return fmt.Sprintf("this keeper is not one of the members %v", s.Members)
	case n.quorumLive():
		return "the keepers are electing a leader"
	case n.ticks <= liveTicks:
		return "this keeper has just started, and is looking for the others"
	}
	return n.missingQuorum()
}

// waitingToServe explains why a keeper that has a leader and does not lag still cannot take posts.
func (n *Node) waitingToServe() string {
	switch {
	case n.reach.trouble != "":
		return n.reach.trouble
	case n.stuckFor(stuckTicks + stalledTicks):
		return "this keeper has stopped applying entries"
	case n.link(n.leader).progress.fruitless:
		return fmt.Sprintf("the leader, keeper %d, commits nothing", n.leader)
	}
	return ""
}

func (n *Node) missingQuorum() string {
	var absent []uint64
	disks := 0
	for _, id := range n.coldVoters() {
		switch l := n.link(id); {
		case !n.live(l):
			absent = append(absent, id)
		case l.standing > wiped:
			disks++
		}
	}
	text := fmt.Sprintf("the record needs %d keepers that have caught up, or %d that have a disk; %d with a disk are here",
		n.majority(), n.coldQuorum(), disks)
	if len(absent) > 0 {
		text += fmt.Sprintf(", and keepers %v are not heard from", absent)
	}
	if disks >= n.majority() {
		text += "; too few of those disks are vouched for"
	}
	return text
}
