//go:build votes

package consensus

// SignsVotes is described in default_raft.go.
const SignsVotes = true
