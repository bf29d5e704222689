package owner

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"fmt"

	"kestrelgrid.example/assay/client"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/protocol/address"
)

// Drafter makes an owner's next order from the record. It needs no secret, so the order can be signed offline.
// Making the same draft again after its order was carried out gives one that changes nothing more.
type Drafter struct {
	client *client.Client
	who    string
	owner  *pb.Account
	now    *pb.GetSettingsResponse
}

// NewDrafter reads the account of an owner, given by name or by key.
func NewDrafter(ctx context.Context, c *client.Client, who string) (Drafter, error) {
	account, err := Find(ctx, c, who)
	if err != nil {
		return Drafter{}, err
	}
	now, err := c.GetSettings(ctx, new(pb.GetSettingsRequest))
	return Drafter{c, who, account, now}, err
}

// Recovery returns the owner's.
func (d Drafter) Recovery() *pb.Recovery { return d.owner.GetRecovery() }

func (d Drafter) about(machine []byte) *pb.OwnerOrder {
	return &pb.OwnerOrder{
		Owner: d.owner.GetKey(), Signer: d.owner.GetSigner(), Nonce: d.owner.GetNonce() + 1, Machine: machine,
		Epoch: d.now.GetEpoch().GetNumber(), SeenIndex: d.now.GetIndex(),
	}
}

// Void drafts an order that only uses up the nonce. It revokes a token that no command makes: one with the owner's own key.
func (d Drafter) Void() *pb.OwnerOrder {
	order := d.about(nil)
	order.Token = &pb.Token{Key: d.owner.GetKey()}
	return order
}

// keyOf is KeyOf, but also takes the name that Adopt was given, without the owner's before it. It refuses a text that fits two machines.
func (d Drafter) keyOf(ctx context.Context, machine string) ([]byte, error) {
	short, err := d.ownMachine(ctx, d.owner.GetName()+"/"+machine)
	if err != nil {
		return nil, err
	}
	if short == nil {
		return KeyOf(ctx, d.client, machine)
	}
	exact, err := d.ownMachine(ctx, machine)
	if exact != nil && !bytes.Equal(exact.GetKey(), short.GetKey()) {
		return nil, fmt.Errorf("%q fits two of this owner's machines: say %x for that one, or %q for the other", machine, exact.GetKey(), short.GetName())
	}
	return short.GetKey(), err
}

// ownMachine returns the account of a name or key, or nil if that is no machine of this owner.
func (d Drafter) ownMachine(ctx context.Context, who string) (*pb.Account, error) {
	account, err := Account(ctx, d.client, who)
	switch reason := pb.ReasonOf(err); {
	case err == nil && bytes.Equal(account.GetOwner(), d.owner.GetKey()):
		return account, nil
	case reason == pb.Reason_REASON_NOT_FOUND || reason == pb.Reason_REASON_MALFORMED:
		return nil, nil
	}
	return nil, err
}

// Adopt drafts the order that makes a host a machine, and funds it. A name is optional, and goes after the owner's.
func (d Drafter) Adopt(ctx context.Context, consent *pb.Consent, name string, allowance uint64) (*pb.OwnerOrder, error) {
	machine, err := Account(ctx, d.client, hex.EncodeToString(consent.GetHost()))
	if err != nil && pb.ReasonOf(err) != pb.Reason_REASON_NOT_FOUND {
		return nil, err
	}
	order := d.about(consent.GetHost())
	order.Allowance = &allowance
	if !bytes.Equal(machine.GetOwner(), d.owner.GetKey()) {
		order.Consent = consent
	} else if machine.GetAllowance() != allowance {
		return nil, fmt.Errorf("that machine is adopted already, with an allowance of %d: change that with `assay owner fund`", machine.GetAllowance())
	}
	order.Name = machineName(d.owner, name)
	return order, nil
}

// Fund drafts the order that sets a machine's allowance.
func (d Drafter) Fund(ctx context.Context, machine string, allowance uint64) (*pb.OwnerOrder, error) {
	key, err := d.keyOf(ctx, machine)
	if err != nil {
		return nil, err
	}
	order := d.about(key)
	order.Allowance = &allowance
	return order, nil
}

// ReplaceKey drafts the order that has another key sign for a machine.
func (d Drafter) ReplaceKey(ctx context.Context, machine string, next NewKey) (*pb.OwnerOrder, error) {
	change, err := d.change(ctx, Change{Machine: machine, NewKey: &next})
	if err != nil {
		return nil, err
	}
	order := d.about(change.GetMachine())
	order.NewSigner = change.GetNewSigner()
	return order, nil
}

// ErrInDoubt means that an order came too long after its nonce was used to be recognised.
var ErrInDoubt = errors.New("it may have been carried out, and cannot be any more: see `assay owner show` for what stands")

// Send has a signed order carried out, and returns the account of its machine afterwards, if it is about one.
func Send(ctx context.Context, c *client.Client, order *pb.OwnerOrder) (*pb.Account, error) {
	_, err := c.CarryOut(ctx, &pb.PostOrderRequest{OwnerOrder: order})
	if pb.ReasonOf(err) == pb.Reason_REASON_TOO_LATE {
		// Only one whose nonce is still free is known not to have been carried out.
		owner, unread := confirmedAccount(ctx, c, order.GetOwner())
		if unread != nil || owner.GetNonce() >= order.GetNonce() {
			return nil, fmt.Errorf("%w\n%w", err, ErrInDoubt)
		}
	}
	if len(order.GetMachine()) == 0 {
		return nil, err
	}
	if err == nil {
		return Account(ctx, c, hex.EncodeToString(order.GetMachine()))
	}
	if pb.ReasonOf(err) != pb.Reason_REASON_CONFLICT {
		return nil, err
	}
	// An interrupted try may have taken the nonce. So may a later order, which must stand, so this one is never drafted again.
	machine, unread := confirmedAccount(ctx, c, order.GetMachine())
	if unread != nil || !isAsOrdered(machine, order) {
		return nil, err
	}
	return machine, nil
}

// HasCounted reports whether an order that is refused now was carried out before. It was signed for the network with the given ID, which may be an earlier one.
func HasCounted(ctx context.Context, c *client.Client, network []byte, order *pb.OwnerOrder) (bool, error) {
	owner, err := confirmedAccount(ctx, c, order.GetOwner())
	if owner.GetNonce() > order.GetNonce() {
		return false, ErrInDoubt
	}
	return bytes.Equal(owner.GetLastOrder(), protocol.OwnerOrderHash(network, order)), err
}

func confirmedAccount(ctx context.Context, c *client.Client, key []byte) (*pb.Account, error) {
	answer, err := c.ConfirmAccount(ctx, &pb.GetAccountRequest{Host: hex.EncodeToString(key)})
	return answer.GetAccount(), err
}

func isAsOrdered(machine *pb.Account, order *pb.OwnerOrder) bool {
	return bytes.Equal(machine.GetOwner(), order.GetOwner()) &&
		(order.Allowance == nil || machine.GetAllowance() == order.GetAllowance() && holdsItsAllowance(machine)) &&
		(order.GetName() == "" || machine.GetName() == order.GetName()) &&
		(len(order.GetNewSigner()) == 0 || bytes.Equal(machine.GetSigner(), order.GetNewSigner()))
}

// holdsItsAllowance reports whether a machine has nothing to be topped up, and nothing free to be swept.
func holdsItsAllowance(machine *pb.Account) bool {
	total, allowance := protocol.Total(machine), machine.GetAllowance()
	return total == allowance || total > allowance && machine.GetBalance() == 0
}

// Describe says in sentences all that an order does, for whoever is about to sign it.
// It fails if the signer's key cannot read the order's address.
func Describe(order *pb.OwnerOrder, signer ed25519.PrivateKey) (string, error) {
	if order.GetRecovery() != nil {
		return describeStep(order), nil
	}
	if len(order.GetMachine()) > 0 {
		return describeMachineOrder(order), nil
	}
	paidAt, err := address.ReadOwn(signer, order.GetOwner(), order.GetAddress(), order.GetEncrypted())
	if err != nil {
		return "", fmt.Errorf("do not sign this order: %w", err)
	}
	return describeFleetOrder(order, paidAt), nil
}

func describeMachineOrder(order *pb.OwnerOrder) string {
	text := fmt.Sprintf("Order %d is about machine %x.\n", order.GetNonce(), order.GetMachine())
	if order.GetConsent() != nil {
		text += "It adopts the machine for good.\n"
	}
	if order.GetName() != "" {
		text += fmt.Sprintf("It names it %q.\n", order.GetName())
	}
	if len(order.GetNewSigner()) > 0 {
		text += fmt.Sprintf("It has key %x sign for it.\n", order.GetNewSigner())
	}
	if order.Allowance != nil {
		text += fmt.Sprintf("It sets its allowance to %d.\n", order.GetAllowance())
	}
	return text
}
