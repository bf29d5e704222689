package comet

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"

	"kestrelgrid.example/assay/internal/support/canon"
	"kestrelgrid.example/assay/protocol"
)

// A transaction is a format byte, a keeper's ID, that keeper's signature and a
// payload. A new layout takes a new format byte.
const (
	formatBatch   = 1 // the payload is a pb.Batch
	formatBarrier = 2 // the payload is a nonce

	signatureAt = 1 + 8
	payloadAt   = signatureAt + ed25519.SignatureSize
)

// tx is a transaction of a known format. Its signature may be wrong.
type tx []byte

func newTx(signer protocol.Signer, format byte, keeper uint64, payload []byte) tx {
	t := append(make(tx, payloadAt, payloadAt+len(payload)), payload...)
	t[0] = format
	binary.BigEndian.PutUint64(t[1:], keeper)
	copy(t[signatureAt:], ed25519.Sign(signer.Key, t.hash(signer.Network)))
	return t
}

func parseTx(data []byte) (tx, error) {
	if len(data) <= payloadAt {
		return nil, errors.New("the transaction has no payload")
	}
	if data[0] != formatBatch && data[0] != formatBarrier {
		return nil, fmt.Errorf("the transaction has the unknown format %d", data[0])
	}
	return data, nil
}

func (t tx) format() byte      { return t[0] }
func (t tx) keeper() uint64    { return binary.BigEndian.Uint64(t[1:]) }
func (t tx) signature() []byte { return t[signatureAt:payloadAt] }
func (t tx) payload() []byte   { return t[payloadAt:] }

// hash returns what the keeper signs. The payload is hashed apart to save a copy.
func (t tx) hash(network []byte) []byte {
	payload := sha256.Sum256(t.payload())
	return canon.New("cometbft transaction").Bytes(network).Bytes(t[:signatureAt]).Bytes(payload[:]).Sum()
}
