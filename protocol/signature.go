package protocol

import (
	"cmp"
	"crypto/ed25519"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/curve"
	cofactored "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"kestrelgrid.example/assay/internal/support/parallel"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// signatureRule allows no point of small order and no second encoding, and uses the
// cofactored equation, the only one on which single and batch verification agree.
var signatureRule = &cofactored.Options{Verify: &cofactored.VerifyOptions{}}

// CheckSignature refuses a signature that is not key's over hash.
func CheckSignature(key, hash, signature []byte) error {
	return CheckStoredSignature(Version, key, hash, signature)
}

// CheckStoredSignature is CheckSignature under the rules of a version.
func CheckStoredSignature(version uint32, key, hash, signature []byte) error {
	if len(key) != ed25519.PublicKeySize || !signs(version, key, hash, signature) {
		return pb.Refuse(pb.Reason_REASON_BAD_SIGNATURE, "the signature is not by key %.32x for this message and network", key)
	}
	return nil
}

func signs(version uint32, key, hash, signature []byte) bool {
	if version < Version2 {
		return ed25519.Verify(key, hash, signature)
	}
	return cofactored.VerifyWithOptions(key, hash, signature, signatureRule) // guard: verify-signature
}

// CheckKey refuses a key for which no signature is valid.
func CheckKey(key []byte) error {
	if usablePoint(key) == nil {
		return malformed("%.40x is not a usable Ed25519 public key; check it for a typing mistake", key)
	}
	return nil
}

// CheckKeys is CheckKey for many, on all cores. It returns the place of the first that is refused.
func CheckKeys(keys [][]byte) (place int, err error) {
	const keysAWorker = 256
	errs := make([]error, len(keys))
	parallel.Runs(len(keys), keysAWorker, func(from, to int) {
		for i := from; i < to; i++ {
			errs[i] = CheckKey(keys[i])
		}
	})
	return slices.IndexFunc(errs, func(err error) bool { return err != nil }), cmp.Or(errs...)
}

// usablePoint returns nil unless a key is the one encoding of a point that is not of small order.
func usablePoint(key []byte) *curve.EdwardsPoint {
	encoded, err := curve.NewCompressedEdwardsYFromBytes(key)
	if err != nil || !encoded.IsCanonicalVartime() {
		return nil
	}
	point, err := curve.NewEdwardsPoint().SetCompressedY(encoded)
	if err != nil || point.IsSmallOrder() {
		return nil
	}
	return point
}

// Signed is a hash, with a signature and the key that is said to have made it.
type Signed struct{ Key, Hash, Signature []byte }

// CheckSignatures returns what CheckSignature does for each message, in about half the time if there are many.
func CheckSignatures(messages []Signed) []error {
	const leastBatch = 2
	errs := make([]error, len(messages))
	if len(messages) >= leastBatch {
		batch := cofactored.NewBatchVerifierWithCapacity(len(messages)).ForceNoPublicKeyExpansion()
		for _, m := range messages {
			batch.AddWithOptions(m.Key, m.Hash, m.Signature, signatureRule)
		}
		if batch.VerifyBatchOnly(nil) {
			return errs
		}
	}
	for i, m := range messages {
		errs[i] = CheckSignature(m.Key, m.Hash, m.Signature)
	}
	return errs
}
