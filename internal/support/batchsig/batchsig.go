// Package batchsig checks many Ed25519 signatures by one equation, with the curve's arithmetic done for eight
// points at once in AVX-512. No Go library does that. It handles no secrets, so its time may depend on its input.
// journal/signatures-eight-at-once.md has the reasons and the figures.
package batchsig

// Least is how many signatures it takes to beat a library's batch.
const Least = 4

// Signed is a message, with a signature and the key that is said to have made it.
type Signed = struct{ Key, Hash, Signature []byte }
