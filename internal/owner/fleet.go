package owner

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/assay/client"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// lookUpsAtOnce is how many machines are asked about at once.
const lookUpsAtOnce = 32

// Fleet drafts an order about no one machine. The caller gives it its parts.
func (d Drafter) Fleet() *pb.OwnerOrder { return d.about(nil) }

// Owner returns the account from which orders are drafted.
func (d Drafter) Owner() *pb.Account { return d.owner }

// Client returns the one that reads the record.
func (d Drafter) Client() *client.Client { return d.client }

// Who returns the owner's name or key, as it was given.
func (d Drafter) Who() string { return d.who }

// Settings returns the record as orders are drafted from it.
func (d Drafter) Settings() *pb.GetSettingsResponse { return d.now }

// Deposit returns what the owner and its machines hold, apart from its earnings.
func (d Drafter) Deposit(ctx context.Context) (uint64, error) {
	now, machines, err := Machines(ctx, d.client, d.owner)
	held := now.GetBalance() + Sum(machines...).Held
	return held - min(held, now.GetEarnings()), err
}

// A Change gives a machine an allowance, a new key or both.
type Change struct {
	// Machine is a name or a key.
	Machine   string
	Allowance *uint64
	NewKey    *NewKey
}

// Apply drafts one order that makes all the changes.
func (d Drafter) Apply(ctx context.Context, changes []Change) (*pb.OwnerOrder, error) {
	order := d.Fleet()
	order.Changes = make([]*pb.MachineChange, len(changes))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(lookUpsAtOnce)
	for i, c := range changes {
		group.Go(func() (err error) {
			order.Changes[i], err = d.change(ctx, c)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	slices.SortFunc(order.Changes, func(a, b *pb.MachineChange) int { return bytes.Compare(a.GetMachine(), b.GetMachine()) })
	for i := 1; i < len(changes); i++ {
		if key := order.GetChanges()[i].GetMachine(); bytes.Equal(key, order.GetChanges()[i-1].GetMachine()) {
			return nil, fmt.Errorf("machine %x is given twice", key)
		}
	}
	return order, nil
}

func (d Drafter) change(ctx context.Context, c Change) (*pb.MachineChange, error) {
	key, err := d.keyOf(ctx, c.Machine)
	switch {
	case err != nil:
		return nil, err
	case c.NewKey == nil:
		return &pb.MachineChange{Machine: key, Allowance: c.Allowance}, nil
	case !bytes.Equal(c.NewKey.Machine, key):
		return nil, fmt.Errorf("the new key was made for another machine than %q: for %x", c.Machine, c.NewKey.Machine)
	}
	return &pb.MachineChange{Machine: key, Allowance: c.Allowance, NewSigner: c.NewKey.Signer}, nil
}

// ErrOtherTokens means that a token is not in force and others are. So it has ended already, or its key is mistyped.
var ErrOtherTokens = errors.New("`assay owner show` lists those that are")

// Revoke drafts the order that ends a token, which is given by its key in hex.
func (d Drafter) Revoke(token string) (*pb.OwnerOrder, error) {
	key, isKey := protocol.ParseKey(token)
	if !isKey {
		return nil, fmt.Errorf("%.80q is not a token's key, which `assay owner show` lists", token)
	}
	hasKey := func(t *pb.Token) bool { return slices.Equal(t.GetKey(), key[:]) }
	if inForce := d.owner.GetTokens(); len(inForce) > 0 && !slices.ContainsFunc(inForce, hasKey) {
		return nil, fmt.Errorf("no token with the key %x is in force; %w", key, ErrOtherTokens)
	}
	order := d.Fleet()
	order.Token = &pb.Token{Key: key[:]}
	return order, nil
}

// DescribeToken says what a token allows.
func DescribeToken(t *pb.Token) string {
	return fmt.Sprintf("enrol %d machines with an allowance of %d each, until %s",
		t.GetMachines(), t.GetAllowance(), time.UnixMilli(int64(t.GetUntil())).UTC().Format(time.RFC3339))
}

func describeFleetOrder(order *pb.OwnerOrder, paidAt string) string {
	var text strings.Builder
	fmt.Fprintf(&text, "This is order %d.\n", order.GetNonce())
	if order.GetAddress() != "" {
		fmt.Fprintf(&text, "It has all payouts go to %q, at once.\n", paidAt)
	}
	if order.Withdrawal != nil {
		fmt.Fprintf(&text, "It asks to withdraw %d, beside the earnings.\n", order.GetWithdrawal())
	}
	if t := order.GetToken(); t.GetMachines() > 0 {
		fmt.Fprintf(&text, "It lets token %x %s.\n", t.GetKey(), DescribeToken(t))
	} else if t != nil {
		fmt.Fprintf(&text, "It revokes token %x.\n", t.GetKey())
	}
	for _, c := range order.GetChanges() {
		if len(c.GetNewSigner()) > 0 {
			fmt.Fprintf(&text, "It has key %x sign for machine %x.\n", c.GetNewSigner(), c.GetMachine())
		}
		if c.Allowance != nil {
			fmt.Fprintf(&text, "It sets the allowance of machine %x to %d.\n", c.GetMachine(), c.GetAllowance())
		}
	}
	return text.String()
}
