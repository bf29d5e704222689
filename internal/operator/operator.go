// Package operator does the work of the market's operator: it founds a
// network, gives orders, and changes the keepers.
package operator

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/weights"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// lookups is how many names are looked up at once.
const lookups = 256

// Operator acts on a running network with the operator's key.
type Operator struct {
	Client *client.Client
	Signer protocol.Signer
}

func (o Operator) sign(hash []byte) []byte { return ed25519.Sign(o.Signer.Key, hash) }

func (o Operator) settings(ctx context.Context) (*pb.GetSettingsResponse, error) {
	return o.Client.GetSettings(ctx, new(pb.GetSettingsRequest))
}

// give signs an order and has it carried out. One with no ID gets a random one.
func (o Operator) give(ctx context.Context, now *pb.GetSettingsResponse, order *pb.Order) (repeated bool, err error) {
	order.Epoch = now.GetEpoch().GetNumber()
	if order.GetId() == "" {
		order.Id = rand.Text()
	}
	answer, err := o.Client.PostOrder(ctx, &pb.PostOrderRequest{Order: o.Signer.Order(order)})
	return answer.GetRepeated(), err
}

// ChangeParams edits the settings that the next epoch has so far, so that two
// changes in one epoch add up. It returns the settings after the order.
func (o Operator) ChangeParams(ctx context.Context, edit func(*pb.Params) error) (*pb.GetSettingsResponse, error) {
	now, err := o.settings(ctx)
	if err != nil {
		return nil, err
	}
	params := proto.CloneOf(now.GetNextParams())
	if err := edit(params); err != nil {
		return nil, err
	}
	if _, err := o.give(ctx, now, &pb.Order{Params: params}); err != nil {
		return nil, err
	}
	return o.settings(ctx)
}

// Hold keeps an epoch and later ones from beginning, and returns the first
// that is held. Epoch 0 stands for the first that has not begun.
func (o Operator) Hold(ctx context.Context, epoch uint64) (uint64, error) {
	now, err := o.settings(ctx)
	if err != nil {
		return 0, err
	}
	if epoch == 0 {
		epoch = firstNotBegun(now.GetEpoch())
	} else if epoch < firstNotBegun(now.GetEpoch()) {
		return 0, fmt.Errorf("epoch %d has begun; the first that can be held is %d", epoch, firstNotBegun(now.GetEpoch()))
	}
	if _, err := o.give(ctx, now, &pb.Order{HoldEpoch: &epoch}); err != nil {
		return 0, err
	}
	// The epoch may have begun while the order was on its way.
	now, err = o.settings(ctx)
	return max(epoch, firstNotBegun(now.GetEpoch())), err
}

func firstNotBegun(open *pb.Epoch) uint64 {
	if open.GetPhase() == pb.Phase_PHASE_WAITING {
		return open.GetNumber()
	}
	return open.GetNumber() + 1
}

// Release lifts any hold.
func (o Operator) Release(ctx context.Context) error {
	now, err := o.settings(ctx)
	if err == nil {
		_, err = o.give(ctx, now, &pb.Order{HoldEpoch: new(uint64)})
	}
	return err
}

// Transferred counts the rows of a call to Transfer.
type Transferred struct {
	Done int `json:"done"`
	// Repeated rows had been carried out under the same ID before.
	Repeated int `json:"repeated"`
}

// Transfer credits the amounts, or debits them. The same rows under the same
// ID are carried out once. Each protocol.MaxTransfers of them are one order,
// which is carried out whole or not at all.
func (o Operator) Transfer(ctx context.Context, id string, rows []weights.Amount, debit bool) (count Transferred, err error) {
	if err := protocol.CheckName(id); err != nil {
		return count, fmt.Errorf("the ID: %w", err)
	}
	now, err := o.settings(ctx)
	if err != nil {
		return count, err
	}
	transfers, err := o.resolve(ctx, rows, debit)
	if err != nil {
		return count, err
	}
	for part := range slices.Chunk(transfers, protocol.MaxTransfers) {
		order, before := &pb.Order{Id: id, Transfers: part}, count.Done+count.Repeated
		if before > 0 {
			order.Id = fmt.Sprintf("%s from row %d", id, before+1)
		}
		repeated, err := o.give(ctx, now, order)
		switch {
		case err != nil && before > 0:
			return count, fmt.Errorf("the first %d rows are carried out, and the same ID will skip them; the next part: %w", before, err)
		case err != nil:
			return count, err
		case repeated:
			count.Repeated += len(part)
		default:
			count.Done += len(part)
		}
	}
	return count, nil
}

// resolve finds the key of each host that is given by name alone.
func (o Operator) resolve(ctx context.Context, rows []weights.Amount, debit bool) ([]*pb.Transfer, error) {
	transfers := make([]*pb.Transfer, len(rows))
	var keyless []*pb.Transfer
	for i, row := range rows {
		transfers[i] = &pb.Transfer{Host: row.Key, Name: row.Name, Credit: row.Amount}
		if debit {
			transfers[i].Credit, transfers[i].Debit = 0, row.Amount
		}
		if row.Key == nil {
			keyless = append(keyless, transfers[i])
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(lookups)
	for some := range slices.Chunk(keyless, protocol.MaxAccounts) {
		group.Go(func() error { return o.findKeys(ctx, some) })
	}
	return transfers, group.Wait()
}

func (o Operator) findKeys(ctx context.Context, transfers []*pb.Transfer) error {
	ask := new(pb.GetAccountsRequest)
	for _, t := range transfers {
		ask.Hosts = append(ask.Hosts, t.GetName())
	}
	answer, err := o.Client.GetAccounts(ctx, ask)
	if err != nil {
		return err
	}
	if len(answer.GetAccounts()) != len(transfers) {
		return fmt.Errorf("a keeper gave %d accounts for %d names", len(answer.GetAccounts()), len(transfers))
	}
	for i, account := range answer.GetAccounts() {
		transfers[i].Host = account.GetKey()
	}
	return nil
}
