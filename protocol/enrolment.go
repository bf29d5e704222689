package protocol

import (
	"crypto/ed25519"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// MaxTokens is the most tokens that an owner has at once.
const MaxTokens = 16

// EnrolmentHash returns what a host and a token both sign to make the host a machine.
func EnrolmentHash(network []byte, e *pb.Enrolment) []byte {
	return MessageHash("enrolment", network, e)
}

// Enrolment signs e as its host, and with a token's secret key.
func (s Signer) Enrolment(e *pb.Enrolment, secret ed25519.PrivateKey) *pb.Enrolment {
	token := Signer{Key: secret}
	e.Host, e.Token = s.Public(), token.Public()
	hash := EnrolmentHash(s.Network, e)
	e.Signature, e.TokenSignature = s.Sign(hash), token.Sign(hash)
	return e
}
