// Package consensustest helps to run a replicated log in tests and simulations.
package consensustest

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
)

// Keys stands in for the keys of the keeper with this ID. A signature only spells out who signed what, which costs no time.
type Keys uint64

// Sign takes a statement of up to 56 bytes.
func (k Keys) Sign(statement []byte) []byte {
	signature := make([]byte, ed25519.SignatureSize)
	binary.BigEndian.PutUint64(signature, uint64(k))
	copy(signature[8:], statement)
	return signature
}

// Verify reports whether a signature is what that keeper's Keys make.
func (Keys) Verify(keeper uint64, statement, signature []byte) bool {
	return bytes.Equal(signature, Keys(keeper).Sign(statement))
}
