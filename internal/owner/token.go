package owner

import (
	"context"
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"fmt"
	"strings"

	"kestrelgrid.example/assay/client"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// A Token is the secret with which new hosts make themselves an owner's machines.
type Token struct {
	Owner  []byte
	Secret ed25519.PrivateKey
}

const tokenFormat = "token:%x:%x\n"

// Key returns the public key by which the record knows the token.
func (t Token) Key() []byte { return t.Secret.Public().(ed25519.PublicKey) }

// Text returns the content of a token's file.
func (t Token) Text() []byte { return fmt.Appendf(nil, tokenFormat, t.Owner, t.Secret.Seed()) }

// ParseToken reads what Text wrote.
func ParseToken(text []byte) (Token, error) {
	var owner, seed []byte
	_, err := fmt.Sscanf(strings.TrimSpace(string(text))+"\n", tokenFormat, &owner, &seed)
	if err != nil || len(owner) != ed25519.PublicKeySize || len(seed) != ed25519.SeedSize {
		return Token{}, errors.New("that is not a token: copy the file that `assay owner token` wrote")
	}
	return Token{owner, ed25519.NewKeyFromSeed(seed)}, nil
}

// Enrol makes a host a machine of the token's owner. A name is optional, and goes after the owner's. It is safe to repeat.
func (t Token) Enrol(ctx context.Context, c *client.Client, host protocol.Signer, name string) error {
	d, err := NewDrafter(ctx, c, hex.EncodeToString(t.Owner))
	if err != nil {
		return err
	}
	open := d.now.GetEpoch()
	enrolment := &pb.Enrolment{Epoch: open.GetNumber(), Owner: t.Owner, Name: machineName(d.owner, name)}
	if protocol.RulesOf(open) >= protocol.Version6 {
		enrolment.SeenIndex = d.now.GetIndex()
	}
	_, err = c.PostEnrolment(ctx, &pb.PostEnrolmentRequest{Enrolment: host.Enrolment(enrolment, t.Secret)})
	if pb.ReasonOf(err) == pb.Reason_REASON_TOO_EARLY {
		return pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "%v", err) // that answer is not final
	}
	return err
}

// machineName puts an owner's name and a slash before a name, unless that is empty or has them already.
func machineName(owner *pb.Account, name string) string {
	if name == "" {
		return ""
	}
	prefix := owner.GetName() + "/"
	return prefix + strings.TrimPrefix(name, prefix)
}
