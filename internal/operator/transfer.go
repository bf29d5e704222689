package operator

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/assay/internal/operator/weights"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// lookups is how many names are looked up at once.
const lookups = 256

// Transferred counts the rows of a call to Transfer.
type Transferred struct {
	Done int `json:"done"`
	// Repeated rows had been carried out under the same ID before.
	Repeated int `json:"repeated"`
	// Short rows were left out, now or before, since the free balance did not cover them. They count from 1.
	Short []int `json:"short"`
	// Carried has the other rows, with their keys.
	Carried []weights.Amount `json:"-"`
}

// Direction says what Transfer does with amounts.
type Direction int

const (
	// Credit adds them.
	Credit Direction = iota
	// Debit takes them, and is refused if a free balance does not cover one.
	Debit
	// DebitCovered takes those that the free balance covers, and leaves out the others.
	DebitCovered
)

// Transfer credits the amounts, or debits them. The same rows under the same ID are carried out once, and
// the same ones are left out. Each protocol.MaxTransfers of them are one order, which is atomic.
func (o Operator) Transfer(ctx context.Context, id string, rows []weights.Amount, direction Direction) (Transferred, error) {
	count := Transferred{Short: []int{}}
	if err := protocol.CheckName(id); err != nil {
		return count, fmt.Errorf("the ID: %w", err)
	}
	now, err := o.settings(ctx)
	if err != nil {
		return count, err
	}
	transfers, err := o.resolve(ctx, rows, direction != Credit)
	if err != nil {
		return count, err
	}
	for part := range slices.Chunk(transfers, protocol.MaxTransfers) {
		before := len(count.Carried) + len(count.Short)
		answer, err := o.give(ctx, now, &pb.Order{Id: partID(id, before), Transfers: part, SkipShort: direction == DebitCovered})
		switch {
		case err != nil && before > 0:
			return count, fmt.Errorf("the first %d rows are carried out, and the same ID will skip them; the next part: %w",
				before, err)
		case err != nil:
			return count, err
		}
		count.add(part, answer)
	}
	return count, nil
}

// add counts the rows of the next order.
func (t *Transferred) add(part []*pb.Transfer, answer *pb.PostOrderResponse) {
	for i, row := range part {
		if _, short := slices.BinarySearch(answer.GetShort(), uint32(i)); short {
			t.Short = append(t.Short, len(t.Carried)+len(t.Short)+1)
			continue
		}
		t.Carried = append(t.Carried, weights.Amount{Name: row.GetName(), Key: row.GetHost(), Amount: row.GetCredit() + row.GetDebit()})
		if answer.GetRepeated() {
			t.Repeated++
		} else {
			t.Done++
		}
	}
}

// partID returns the order ID of the part that follows the given number of rows.
// The record knows by these IDs what has been paid, so they must never change.
func partID(id string, before int) string {
	if before == 0 {
		return id
	}
	suffix := fmt.Sprintf(" from row %d", before+1)
	if len(id)+len(suffix) > protocol.MaxNameSize {
		return fmt.Sprintf("%x%s", sha256.Sum256([]byte(id)), suffix)
	}
	return id + suffix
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
		ask.Hosts = append(ask.Hosts, protocol.CanonicalHost(t.GetName()))
	}
	answer, err := o.Client.GetAccounts(ctx, ask)
	if err != nil {
		return err
	}
	if len(answer.GetAccounts()) != len(transfers) {
		return fmt.Errorf("a keeper gave %d accounts for %d names", len(answer.GetAccounts()), len(transfers))
	}
	for i, account := range answer.GetAccounts() {
		transfers[i].Host, transfers[i].Name = account.GetKey(), account.GetName()
	}
	return nil
}
