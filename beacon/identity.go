package beacon

import (
	"bytes"
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/hpke"
	"errors"

	"github.com/cloudflare/circl/dh/x25519"
	circl "github.com/cloudflare/circl/hpke"

	"kestrelgrid.example/assay/internal/support/canon"
)

const (
	exchangeKeySize = 32
	// PublicIdentitySize is the size in bytes of [Identity.Public].
	PublicIdentitySize = ed25519.PublicKeySize + exchangeKeySize
)

// Identity is a keeper's secret for ceremonies: 32 random bytes that never
// leave its machine. Together with a ceremony's deals it yields the keeper's
// share, so it needs the same care as the share.
type Identity [32]byte

// Public returns what other keepers need to check this keeper's deals and to
// encrypt to it: an Ed25519 key, then an X25519 key.
func (id Identity) Public() []byte {
	public := []byte(id.signingKey().Public().(ed25519.PublicKey))
	return append(public, id.exchangeKey().PublicKey().Bytes()...)
}

// String hides the secret, so that an identity is safe in a log.
func (Identity) String() string { return "secret identity" }

func (id Identity) signingKey() ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(canon.New("identity-sign").Bytes(id[:]).Sum())
}

func (id Identity) exchangeKey() hpke.PrivateKey {
	secret, err := ecdh.X25519().NewPrivateKey(canon.New("identity-exchange").Bytes(id[:]).Sum())
	if err != nil {
		panic(err) // any 32 bytes are an X25519 private key
	}
	key, err := hpke.NewDHKEMPrivateKey(fastExchanger{secret, x25519.Key(secret.Bytes())})
	if err != nil {
		panic(err) // HPKE knows that curve
	}
	return key
}

// fastExchanger is an X25519 key whose agreements take a third less time than the standard library's.
type fastExchanger struct {
	*ecdh.PrivateKey
	secret x25519.Key
}

func (e fastExchanger) ECDH(remote *ecdh.PublicKey) ([]byte, error) {
	var shared x25519.Key
	usable := x25519.Shared(&shared, &e.secret, (*x25519.Key)(remote.Bytes()))
	if !usable {
		return nil, errors.New("the sender's key is a point of small order")
	}
	return shared[:], nil
}

func (id Identity) decrypt(info, ciphertext []byte) ([]byte, error) {
	return id.Decrypter(info)(ciphertext)
}

// encryptTo encrypts to the holder of a public identity.
func encryptTo(public, info, plaintext []byte) ([]byte, error) {
	key, err := hpke.DHKEM(ecdh.X25519()).NewPublicKey(public[ed25519.PublicKeySize:])
	if err != nil {
		return nil, err
	}
	return hpke.Seal(key, hpke.HKDFSHA256(), hpke.AES128GCM(), info, plaintext)
}

// encryptBySeed is encryptTo with a given secret in the place of randomness, which the standard library does not offer.
func encryptBySeed(public, info, seed, plaintext []byte) ([]byte, error) {
	const kem = circl.KEM_X25519_HKDF_SHA256
	key, err := kem.Scheme().UnmarshalBinaryPublicKey(public[ed25519.PublicKeySize:])
	if err != nil {
		return nil, err
	}
	sender, err := circl.NewSuite(kem, circl.KDF_HKDF_SHA256, circl.AEAD_AES128GCM).NewSender(key, info)
	if err != nil {
		return nil, err
	}
	encapsulated, sealer, err := sender.Setup(bytes.NewReader(seed))
	if err != nil {
		return nil, err
	}
	ciphertext, err := sealer.Seal(plaintext, nil)
	return append(encapsulated, ciphertext...), err
}

// signedBy reports whether the holder of a public identity signed message.
func signedBy(public, message, signature []byte) bool {
	return ed25519.Verify(public[:ed25519.PublicKeySize], message, signature)
}
