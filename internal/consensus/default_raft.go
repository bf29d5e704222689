//go:build !votes

package consensus

// SignsVotes has new networks and empty disks run package engine, which one lying keeper cannot fork, in place of Raft.
// It is off until a stored network can be handed over, and the fault tests of Raft are ported.
// The build tag "votes" turns it on, to run any test on that engine. See journal/signed-votes.md.
const SignsVotes = false
