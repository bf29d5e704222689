package envelope

import (
	"hash/maphash"
	"sync/atomic"

	"kestrelgrid.example/assay/protocol"
)

// keptSignatures is more batches than the relays have under way.
const keptSignatures = 1024

type signature struct{ key, hash, bytes string }

// validSignatures has those that were lately checked. One signs the answers to many hosts, and a process may run thousands.
// It has no lock, behind which those would wait for seconds in a process that is short of cores.
var validSignatures [keptSignatures]atomic.Pointer[signature]

var placesSeed = maphash.MakeSeed()

// IsSigned reports whether a keeper's key has signed a hash.
func IsSigned(key, hash, bytes []byte) bool {
	s := signature{string(key), string(hash), string(bytes)}
	place := &validSignatures[maphash.Bytes(placesSeed, bytes)%keptSignatures]
	if kept := place.Load(); kept != nil && *kept == s {
		return true
	}
	if protocol.CheckKeeperSignature(key, hash, bytes) != nil {
		return false
	}
	place.Store(&s)
	return true
}
