package beacon

import (
	"crypto/ecdh"
	"testing"
)

func TestASendersKeyOfSmallOrderIsRefused(t *testing.T) {
	key, err := ecdh.X25519().GenerateKey(nil)
	if err != nil {
		t.Fatal(err)
	}
	for _, first := range []byte{0, 1} {
		point, err := ecdh.X25519().NewPublicKey(append([]byte{first}, make([]byte, exchangeKeySize-1)...))
		if err != nil {
			t.Fatal(err)
		}
		if _, err := (fastExchanger{key, [exchangeKeySize]byte(key.Bytes())}).ECDH(point); err == nil {
			t.Errorf("point %d was accepted", first)
		}
	}
}
