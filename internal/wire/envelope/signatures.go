package envelope

import (
	lru "github.com/hashicorp/golang-lru/v2"

	"kestrelgrid.example/assay/protocol"
)

// keptSignatures is more batches than the relays have under way.
const keptSignatures = 1024

type signature struct{ key, hash, bytes string }

// validSignatures has those that were lately checked. One signs the answers to many hosts, and a process may run thousands.
var validSignatures, _ = lru.New[signature, struct{}](keptSignatures)

func isSigned(key, hash, bytes []byte) bool {
	s := signature{string(key), string(hash), string(bytes)}
	if validSignatures.Contains(s) {
		return true
	}
	if protocol.CheckKeeperSignature(key, hash, bytes) != nil {
		return false
	}
	validSignatures.Add(s, struct{}{})
	return true
}
