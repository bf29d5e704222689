package beacon

import (
	"crypto/hpke"
	"fmt"
)

// Encrypt returns a message that only the holder of a public identity can read.
// Each purpose must have an info of its own, so that no message can pass for another kind.
func Encrypt(public, info, plaintext []byte) ([]byte, error) {
	if len(public) != PublicIdentitySize {
		return nil, fmt.Errorf("a public identity has %d bytes, not %d", PublicIdentitySize, len(public))
	}
	return encryptTo(public, info, plaintext)
}

// Decrypter returns the inverse of Encrypt for one info. It derives the identity's key only once.
func (id Identity) Decrypter(info []byte) func(ciphertext []byte) ([]byte, error) {
	key := id.exchangeKey()
	return func(ciphertext []byte) ([]byte, error) {
		return hpke.Open(key, hpke.HKDFSHA256(), hpke.AES128GCM(), info, ciphertext)
	}
}
