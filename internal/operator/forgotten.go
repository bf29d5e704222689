package operator

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/assay/client"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const (
	// statementReaders is how many statements are read at once.
	statementReaders = 8
	// accountEpochs bounds the accounts times the epochs whose lines are held at once by each.
	accountEpochs = 50_000
	// readingTries bounds how often a statement is read again after a settlement or a transfer.
	readingTries = 10
)

// Earners returns the hosts and owners that have earnings, in order of key. Those include any that
// rules 1 to 3 forgot. It reports whether there are such, as they cannot be debited before a recall.
func Earners(ctx context.Context, c *client.Client) (accounts []*pb.Account, recallIsDue bool, _ error) {
	lacking, err := forgottenEarnings(ctx, c, statementsRead{})
	if err != nil {
		return nil, false, err
	}
	for _, f := range lacking {
		f.account.Earnings += f.amount
		accounts = append(accounts, f.account)
	}
	listed, err := c.Accounts(ctx, &pb.ListAccountsRequest{WithEarnings: true})
	// What a machine has goes to its owner at the next settlement.
	accounts = append(accounts, slices.DeleteFunc(listed, func(a *pb.Account) bool { return len(a.GetOwner()) > 0 })...)
	byKey := func(a, b *pb.Account) int { return bytes.Compare(a.GetKey(), b.GetKey()) }
	slices.SortStableFunc(accounts, byKey)
	return slices.CompactFunc(accounts, func(a, b *pb.Account) bool { return byKey(a, b) == 0 }), len(lacking) > 0, err
}

// forgotten is what an account has earned by the statements, has not been debited, and lacks in its earnings.
type forgotten struct {
	account *pb.Account
	amount  uint64
	// machines are those whose earnings the amount includes.
	machines []*pb.Account
}

// statementsRead keeps each payee's settled epochs from one try of a recall to the next.
type statementsRead map[string]*settledSums

// settledSums are those of a payee with its machines, which make so many accounts, over the first epochs.
type settledSums struct {
	sums     earned
	accounts int
	epochs   uint64
}

func (r statementsRead) of(key string) *settledSums {
	if r[key] == nil {
		r[key] = new(settledSums)
	}
	return r[key]
}

// readUpTo adds the epochs before open. It begins again if the group has grown.
func (s *settledSums) readUpTo(ctx context.Context, c *client.Client, group []*pb.Account, open uint64) error {
	if s.accounts != len(group) {
		*s = settledSums{sums: earned{}, accounts: len(group)}
	}
	for s.epochs+1 < open {
		last := min(s.epochs+max(accountEpochs/uint64(len(group)), 1), open-1)
		if err := s.sums.read(ctx, c, group, s.epochs+1, last); err != nil {
			return err
		}
		s.epochs = last
	}
	return nil
}

// forgottenEarnings returns what rules 1 to 3 have left out of accounts' earnings, unless that has been recalled.
func forgottenEarnings(ctx context.Context, c *client.Client, read statementsRead) ([]forgotten, error) {
	open, due, err := recallIsDue(ctx, c)
	if !due {
		return nil, err
	}
	groups, err := payees(ctx, c, open-1)
	if err != nil {
		return nil, err
	}
	found := make([]forgotten, len(groups))
	readers, ctx := errgroup.WithContext(ctx)
	readers.SetLimit(statementReaders)
	for i, key := range groups {
		settled := read.of(key)
		readers.Go(func() (err error) {
			found[i], err = forgottenOf(ctx, c, key, open, settled)
			if pb.ReasonOf(err) == pb.Reason_REASON_NOT_FOUND && found[i].account == nil {
				return nil // the account has closed
			}
			return err
		})
	}
	if err := readers.Wait(); err != nil {
		return nil, err
	}
	// A host that was adopted meanwhile may have been read by itself, and then again with its owner.
	withOwner := map[string]bool{}
	for _, f := range found {
		for _, machine := range f.machines {
			withOwner[string(machine.GetKey())] = true
		}
	}
	return slices.DeleteFunc(found, func(f forgotten) bool { return f.amount == 0 || withOwner[string(f.account.GetKey())] }), nil
}

// payees returns the keys, in hex, to which the accounts at the end of an epoch are paid now: their own, or their owners'.
func payees(ctx context.Context, c *client.Client, epoch uint64) ([]string, error) {
	end, err := archiveOf{c}.ending(ctx, epoch)
	if err != nil {
		return nil, err
	}
	found := map[string]bool{}
	for _, then := range end.GetAccounts() {
		now, err := c.GetAccount(ctx, &pb.GetAccountRequest{Host: hex.EncodeToString(then.GetKey())})
		switch {
		case pb.ReasonOf(err) == pb.Reason_REASON_NOT_FOUND:
		case err != nil:
			return nil, err
		default:
			found[cmp.Or(hex.EncodeToString(now.GetAccount().GetOwner()), hex.EncodeToString(then.GetKey()))] = true
		}
	}
	return slices.Sorted(maps.Keys(found)), nil
}

// forgottenOf holds an account's earnings, with its machines', against their statements. Epochs before open have settled.
func forgottenOf(ctx context.Context, c *client.Client, key string, open uint64, settled *settledSums) (forgotten, error) {
	for range readingTries {
		group, err := withMachines(ctx, c, key)
		if err != nil {
			return forgotten{}, err
		}
		f := forgotten{account: group[0], machines: group[1:]}
		if len(f.account.GetOwner()) > 0 {
			return f, pb.Refuse(pb.Reason_REASON_CONFLICT, "host %s was adopted while its statement was read; try again", key)
		}
		if err := settled.readUpTo(ctx, c, group, open); err != nil {
			return f, err
		}
		lines, err := statementsOf(ctx, c, group, open, 0)
		if err != nil {
			return f, err
		}
		// The lines are those of these accounts only if nothing moved while they were read, or without what did.
		again, err := withMachines(ctx, c, key)
		if err != nil {
			return forgotten{}, err
		}
		if slices.EqualFunc(group, again, sameFunds) || dropLaterOrders(group, lines) {
			all := maps.Clone(settled.sums)
			all.add(slices.Concat(lines...), ownersOf(group))
			f.amount = all.beyond(group)
			return f, nil
		}
	}
	return forgotten{}, fmt.Errorf("settlements or transfers overtook %d readings of the statement of %s; "+
		"run `assay hold`, give no credit or debit, and try again once the epoch waits", readingTries, key)
}

// dropLaterOrders takes from an owner's statement the orders that it gave after the group was listed, so no owner needs to pause.
// Such orders move funds within the group, and only their fees leave it. So what the group held tells how many fees came later.
// It reports false if something else has moved funds since.
func dropLaterOrders(group []*pb.Account, statements [][]*pb.Line) bool {
	var later int64 // what has come into the group since it was listed
	for i, lines := range statements {
		if len(lines) > 0 {
			later += int64(lines[0].GetTotal()) - lines[0].GetAmount() - int64(protocol.Total(group[i]))
		}
		for _, line := range lines {
			later += fromOutside(line)
		}
	}
	own, listed := statements[0], int64(protocol.Total(group[0]))
	total := listed
	if len(own) > 0 {
		total = int64(own[len(own)-1].GetTotal())
	}
	for later != 0 || total != listed {
		if len(own) == 0 {
			return false
		}
		last := own[len(own)-1]
		if len(last.GetOther()) == 0 || last.GetAtSettlement() {
			return false
		}
		own, later, total = own[:len(own)-1], later-fromOutside(last), total-last.GetAmount()
	}
	statements[0] = own
	return true
}

// fromOutside returns a line's amount, unless that goes between an owner and its machine.
func fromOutside(line *pb.Line) int64 {
	if kind := line.GetKind(); kind == pb.LineKind_LINE_KIND_FUNDING || kind == pb.LineKind_LINE_KIND_SWEEP {
		return 0
	}
	return line.GetAmount()
}

func sameFunds(a, b *pb.Account) bool {
	return a.GetEarnings() == b.GetEarnings() && protocol.Total(a) == protocol.Total(b)
}

// withMachines returns an account, and then its machines, all as of one entry of the log.
func withMachines(ctx context.Context, c *client.Client, key string) ([]*pb.Account, error) {
	answer, err := c.GetAccount(ctx, &pb.GetAccountRequest{Host: key})
	group := []*pb.Account{answer.GetAccount()}
	if err != nil || group[0].GetNonce() == 0 {
		return group, err
	}
	listed, err := c.AllAccounts(ctx, &pb.ListAccountsRequest{Owner: key})
	return append([]*pb.Account{cmp.Or(listed.GetOwner(), group[0])}, listed.GetAccounts()...), err
}

// earned holds accounts' rewards, less fees, burns and debits. A line does not say whether its order moved
// earnings or the deposit. So no credit counts and every debit does, and no sum is ever too high.
type earned map[protocol.Key]share

type share struct {
	sum int64
	// fee is the last one. uncovered has the fees that no reward covered, which come out of any back pay: that is their epochs' reward.
	fee, uncovered int64
	// owner is set once a machine's sum has gone to its owner's.
	owner []byte
}

// read adds the lines of some epochs.
func (e earned) read(ctx context.Context, c *client.Client, group []*pb.Account, first, last uint64) error {
	lines, err := statementsOf(ctx, c, group, first, last)
	if err == nil {
		e.add(slices.Concat(lines...), ownersOf(group))
	}
	return err
}

// statementsOf returns each account's lines of some epochs, oldest first.
func statementsOf(ctx context.Context, c *client.Client, group []*pb.Account, first, last uint64) ([][]*pb.Line, error) {
	lines := make([][]*pb.Line, len(group))
	for i, a := range group {
		for line, err := range c.Statement(ctx, hex.EncodeToString(a.GetKey()), first, last) {
			if err != nil {
				return nil, err
			}
			lines[i] = append(lines[i], line)
		}
	}
	return lines, nil
}

// ownersOf returns the owner of each machine among some accounts.
func ownersOf(accounts []*pb.Account) map[protocol.Key][]byte {
	owners := map[protocol.Key][]byte{}
	for _, a := range accounts {
		if len(a.GetOwner()) > 0 {
			owners[protocol.Key(a.GetKey())] = a.GetOwner()
		}
	}
	return owners
}

// add takes each account's lines oldest first. A machine counts as adopted from the first line between it and its owner.
func (e earned) add(lines []*pb.Line, owners map[protocol.Key][]byte) {
	inTime := func(a, b *pb.Line) int {
		return cmp.Or(cmp.Compare(a.GetEpoch(), b.GetEpoch()), cmp.Compare(a.GetStamp(), b.GetStamp()))
	}
	slices.SortStableFunc(lines, inTime)
	var touched []protocol.Key
	for i, line := range lines {
		key := protocol.Key(line.GetHost())
		if other := line.GetOther(); other != nil && owners[protocol.Key(other)] != nil {
			machine := protocol.Key(other)
			e[key], e[machine] = share{sum: e[key].sum + e[machine].sum}, share{owner: line.GetHost()}
		}
		if owner := e[key].owner; owner != nil {
			key = protocol.Key(owner)
		}
		s, amount := e[key], line.GetAmount()
		switch line.GetKind() {
		case pb.LineKind_LINE_KIND_REWARD:
			s.sum += amount
		case pb.LineKind_LINE_KIND_BURN:
			s.sum, s.fee, s.uncovered = s.sum+amount, 0, 0 // an offence forfeits what is unpaid, so any back pay is for later epochs
		case pb.LineKind_LINE_KIND_FEE:
			s.sum, s.fee = s.sum+amount, -amount
		case pb.LineKind_LINE_KIND_BACK_PAY:
			s.sum, s.uncovered = s.sum+amount-min(s.uncovered, amount), 0
		case pb.LineKind_LINE_KIND_DEBIT:
			s.sum -= min(-amount, max(s.sum, 0)) // the rest is taken from the deposit
		default:
		}
		e[key], touched = s, append(touched, key)
		// What a settlement's rewards do not cover comes out of the deposit, and not out of later ones.
		if i+1 == len(lines) || inTime(line, lines[i+1]) != 0 {
			for _, key := range touched {
				if s := e[key]; s.sum < 0 {
					e[key] = share{uncovered: s.uncovered + min(-s.sum, s.fee)}
				}
			}
			touched = touched[:0]
		}
	}
}

// beyond returns by how much some accounts' sums exceed their earnings.
func (e earned) beyond(group []*pb.Account) uint64 {
	var sum int64
	for _, a := range group {
		sum += e[protocol.Key(a.GetKey())].sum
	}
	rest := uint64(max(sum, 0))
	for _, a := range group {
		rest -= min(rest, a.GetEarnings())
	}
	return rest
}
