// Package replica is the replicated log of networks under rules 6 and earlier. It is frozen, and
// runs only until such a network is handed over to signed votes (end.go). It knows nothing of claims.
//
// It wraps etcd/raft and adds what Raft assumes away: a keeper may return
// with an old or empty disk (recovery.go), and its clock may be wrong
// (package recordtime). It also tells when a keeper that still answers gets nothing done
// (progress.go) or cannot reach the others (reach.go).
//
// One keeper may also be faulty in any way, so the others check what it sends: its shape (shape.go),
// its term (terms.go), a leader's election and commits (follow.go), entries (chain.go, appends.go),
// stamps (ceiling.go), volume (ration.go), reads (confirm.go) and snapshots (cosign.go). They take up each other's proposals that it
// leaves out (pleas.go), depose such a leader (depose.go), and halt if it has had two histories committed (forks.go).
//
// A [Node] holds all the logic and has no goroutine, clock or socket, so it
// runs unchanged in a simulation. A [Runner] drives one in a real process.
package replica
