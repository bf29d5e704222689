package address

import (
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/hpke"
	"fmt"

	"github.com/oasisprotocol/curve25519-voi/primitives/x25519"
)

// All is encrypted by HPKE (RFC 9180) in its base mode, with X25519, HKDF-SHA256 and AES-256-GCM.
// A recipient is an Ed25519 key, taken to X25519 by the map of RFC 7748, so nobody needs a second key.

// overhead is what encryption adds to a text: the sender's one-time key, and GCM's tag.
const overhead = 32 + 16

var kem = hpke.DHKEM(ecdh.X25519())

// encrypt returns a text that opens only with the same info.
func encrypt(recipient, info, plain []byte) ([]byte, error) {
	point, isPoint := x25519.EdPublicKeyToX25519(recipient)
	if !isPoint {
		return nil, fmt.Errorf("nothing can be encrypted to %x, which is no key", recipient)
	}
	public, err := kem.NewPublicKey(point)
	if err != nil {
		return nil, err
	}
	return hpke.Seal(public, hpke.HKDFSHA256(), hpke.AES256GCM(), info, plain)
}

// decrypter is a private key in the form that opens texts.
type decrypter struct{ key hpke.PrivateKey }

func newDecrypter(key ed25519.PrivateKey) decrypter {
	private, err := kem.NewPrivateKey(x25519.EdPrivateKeyToX25519([]byte(key)))
	if err != nil {
		panic(err) // any 32 bytes are an X25519 key
	}
	return decrypter{private}
}

func (d decrypter) decrypt(info, text []byte) ([]byte, error) {
	return hpke.Open(d.key, hpke.HKDFSHA256(), hpke.AES256GCM(), info, text)
}
