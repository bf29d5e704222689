package replica

import (
	"crypto/sha256"
	"errors"
	"slices"

	"go.etcd.io/raft/v3"

	"kestrelgrid.example/assay/internal/consensus"
)

// A roster does not show that its newcomer ever got a vote. So each keeper signs who votes whenever that changes, and
// the others store that, since the signer may be down when it is needed. A leader shows these attestations to a keeper
// that has missed the change, which believes any that is not the leader's own. See journal/bugs/90b-a-missed-removal.md.
//
// An attestation also shows how far the log is committed, so a keeper that catches up can tell a backlog from a leader's junk.

// attestBytes is how much of the log a keeper applies before it attests again.
const attestBytes = 1 << 20

// attestation is a keeper's signed word that it has applied an entry, and of who voted then.
type attestation struct {
	signed
	voters []uint64 // sorted
}

func votersHash(voters []uint64) digest { return sha256.Sum256(appendWords(nil, voters...)) }

func (n *Node) sortedVoters() []uint64 { return slices.Sorted(slices.Values(n.voters())) }

func (n *Node) lacksAttestation(of *link) bool {
	return !slices.Equal(of.attestedVoters, n.sortedVoters())
}

// attest signs this node's voters for some keepers.
func (n *Node) attest(to ...*link) {
	voters, index := n.sortedVoters(), max(n.attestedIndex, n.lastChange())
	for _, l := range to {
		if n.time.Heard(l.id) && len(voters) > 0 {
			own := n.sign(topicVoters, leadership{}, index, votersHash(voters))
			n.send(l.id, Message{kind: kindAttestation, attestation: &attestation{own, voters}})
		}
	}
}

// attestApplied tells all keepers how far this one has applied the log.
func (n *Node) attestApplied() {
	n.attestedIndex, n.unattestedBytes = n.applied, 0
	n.attest(n.links...)
}

func (n *Node) tickAttesting() {
	if n.unattestedBytes >= attestBytes {
		n.attestApplied()
	}
}

// showAttestations answers a beat with those that its sender needs.
func (n *Node) showAttestations(to *link, b beat) {
	if b.lacksAttestation {
		n.attest(to)
	}
	// There may be no leader until a keeper that has missed a change can count the newcomer.
	missedChange := b.report.commit.index < n.lastChange()
	shows := n.role == raft.StateLeader || n.leader == raft.None && missedChange
	for _, a := range n.attestations {
		if shows && a.index > b.report.commit.index && a.keeper != to.id {
			n.send(to.id, Message{kind: kindAttestation, attestation: a})
		}
	}
}

// takeAttestation keeps the latest of each signer.
func (n *Node) takeAttestation(from *link, a *attestation) {
	isSigned := func(a *attestation) bool { return n.verify(topicVoters, leadership{}, a.signed) }
	isHeld := slices.ContainsFunc(n.attestations, func(held *attestation) bool { return held.signed == a.signed })
	if !isHeld && !isSigned(a) {
		return
	}
	if a.keeper == from.id {
		from.attestedVoters = a.voters
	}
	sameSigner := func(held *attestation) bool { return held.keeper == a.keeper }
	// One from the disk may be damaged.
	isLater := func(held *attestation) bool { return sameSigner(held) && held.index > a.index && isSigned(held) }
	if !isHeld && !slices.ContainsFunc(n.attestations, isLater) {
		all := append(slices.DeleteFunc(n.attestations, sameSigner), a)
		n.attestations, n.out.Attested = all[max(len(all)-consensus.MaxMembers, 0):], true
	}
}

// isMajorityOf reports whether some keepers are most of a roster, counting only those that are known to have got a vote.
func (n *Node) isMajorityOf(roster []uint64, leader uint64, has func(id uint64) bool) bool {
	believed := slices.DeleteFunc(slices.Clone(n.attestations), func(a *attestation) bool {
		return a.keeper == leader || !n.isVoter(a.keeper) && !slices.Contains(roster, a.keeper)
	})
	isAttested := func(id uint64) bool {
		return slices.ContainsFunc(believed, func(a *attestation) bool { return slices.Contains(a.voters, id) })
	}
	counted := slices.DeleteFunc(slices.Clone(roster), func(id uint64) bool { return !has(id) || !n.isVoter(id) && !isAttested(id) })
	if 2*len(counted) <= len(roster) {
		return false
	}
	// The rest may have missed a promotion, and be a majority of the voters before it. It takes two of them to lead and to second.
	fewLag := func(voters []uint64) bool {
		return len(slices.DeleteFunc(slices.Clone(voters), func(id uint64) bool { return has(id) || !n.hasAttestedWithout(id, counted) })) < 2
	}
	// Keepers that have left attest no more, so later voters will do too.
	return fewLag(n.voters()) || slices.ContainsFunc(believed, func(a *attestation) bool { return a.index > n.applied && fewLag(a.voters) })
}

// hasAttestedWithout reports whether a keeper's last attestation lacks any of some voters. An earlier release gives none, and is not waited for.
func (n *Node) hasAttestedWithout(keeper uint64, voters []uint64) bool {
	return slices.ContainsFunc(n.attestations, func(a *attestation) bool {
		return a.keeper == keeper && len(union(a.voters, voters)) > len(a.voters)
	})
}

// isAttestedQuorum reports whether some keepers are most of the voters after a change that this one has missed.
func (n *Node) isAttestedQuorum(leader uint64, has func(id uint64) bool) bool {
	return slices.ContainsFunc(n.attestations, func(a *attestation) bool {
		return a.index > n.applied && a.keeper != leader && n.isVoter(a.keeper) && most(a.voters, has)
	})
}

// Attestations returns what the next run of this keeper needs as NodeConfig.Attestations.
func (n *Node) Attestations() (data []byte) {
	for _, a := range n.attestations {
		data = a.appendTo(data)
	}
	return data
}

// decodeAttestations stops at any damage. The other keepers give theirs again to each run.
func decodeAttestations(data []byte) (all []*attestation) {
	for {
		a, rest, err := cutAttestation(data)
		if err != nil {
			return all
		}
		all, data = append(all, a), rest
	}
}

func (a *attestation) appendTo(data []byte) []byte {
	return appendWords(append(a.signed.appendTo(data), byte(len(a.voters))), a.voters...)
}

func cutAttestation(data []byte) (a *attestation, rest []byte, err error) {
	if len(data) <= signedSize || len(data) <= signedSize+8*int(data[signedSize]) {
		return nil, nil, errors.New("an attestation is cut short")
	}
	a, rest = &attestation{signed: decodeSigned(data)}, data[signedSize+1:]
	for range data[signedSize] {
		a.voters, rest = append(a.voters, word(rest, 0)), rest[8:]
	}
	if a.hash != votersHash(a.voters) {
		return nil, nil, errors.New("an attestation lists other voters than it signs")
	}
	return a, rest, checkMembers(a.voters)
}
