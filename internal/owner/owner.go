// Package owner does the work of one who has many machines: it adopts and funds them, and replaces their keys.
package owner

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/client"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// consentPrefix starts a consent's text, so that it never starts with a dash and is not taken for a key.
const consentPrefix = "consent:"

// FormatConsent returns a consent as one word. It holds no secret.
func FormatConsent(c *pb.Consent) (string, error) {
	data, err := proto.Marshal(c)
	return consentPrefix + base64.RawURLEncoding.EncodeToString(data), err
}

// ParseConsent reads what FormatConsent wrote.
func ParseConsent(text string) (*pb.Consent, error) {
	encoded, marked := strings.CutPrefix(strings.TrimSpace(text), consentPrefix)
	data, err := base64.RawURLEncoding.DecodeString(encoded)
	c := new(pb.Consent)
	if !marked || err != nil || proto.Unmarshal(data, c) != nil || protocol.CheckKey(c.GetHost()) != nil {
		return nil, errors.New("that is not a consent: copy the whole line that `assay host consent` prints on the machine")
	}
	return c, nil
}

// Account returns the account of a host or an owner, given by name or by key.
func Account(ctx context.Context, c *client.Client, who string) (*pb.Account, error) {
	answer, err := c.GetAccount(ctx, &pb.GetAccountRequest{Host: who})
	return answer.GetAccount(), err
}

// KeyOf returns the key of a name, or a key that is given in hex or base64, which need have no account.
func KeyOf(ctx context.Context, c *client.Client, who string) ([]byte, error) {
	// Only a keeper knows whether a key in base64 is also a name.
	account, err := Account(ctx, c, who)
	if key, ok := protocol.ParseKey(protocol.CanonicalHost(who)); ok && pb.ReasonOf(err) == pb.Reason_REASON_NOT_FOUND {
		return key[:], nil
	}
	return account.GetKey(), err
}

// Find returns the account of an owner, or of one that can become an owner.
func Find(ctx context.Context, c *client.Client, who string) (*pb.Account, error) {
	account, err := Account(ctx, c, who)
	switch {
	case pb.ReasonOf(err) == pb.Reason_REASON_NOT_FOUND:
		return nil, fmt.Errorf("owner %q has no account yet: the market's operator opens one by crediting the owner's public key", who)
	case len(account.GetOwner()) > 0:
		return nil, fmt.Errorf("%q is a machine, and its owner is %x", who, account.GetOwner())
	}
	return account, err
}

// Machines returns an owner's account afresh, and its machines' in order of name, all as of the same orders.
func Machines(ctx context.Context, c *client.Client, owner *pb.Account) (now *pb.Account, machines []*pb.Account, _ error) {
	all, err := c.AllAccounts(ctx, &pb.ListAccountsRequest{Owner: hex.EncodeToString(owner.GetKey())})
	machines = all.GetAccounts()
	slices.SortStableFunc(machines, func(a, b *pb.Account) int { return strings.Compare(a.GetName(), b.GetName()) })
	return cmp.Or(all.GetOwner(), owner), machines, err
}

// Sums are what some machines have together. Locked is the part of Held that is bonded or staked.
type Sums struct{ Weight, Held, Locked uint64 }

// Sum adds up machines' accounts.
func Sum(machines ...*pb.Account) (sums Sums) {
	for _, m := range machines {
		sums.Weight += m.GetWeight()
		sums.Held += protocol.Total(m)
		sums.Locked += m.GetBond() + m.GetStaked()
	}
	return sums
}
