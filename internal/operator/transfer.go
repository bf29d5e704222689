package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/operator/csvfile"
	"kestrelgrid.example/assay/internal/support/shallow"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Transferred counts the rows of a call to Transfer.
type Transferred struct {
	Done int `json:"done"`
	// Repeated rows had been carried out under the same ID before the call began.
	Repeated int `json:"repeated"`
	// Resent counts the rows among Done that one keeper says it got twice: from a retry, or from another run at the same time.
	Resent int `json:"resent,omitempty"`
	// Short rows were left out, now or before, since the free balance did not cover them. They count from 1.
	Short []int `json:"short"`
	// Carried has the other rows, with their keys.
	Carried []csvfile.Amount `json:"-"`
	// Given has the keys and amounts of all rows, as they were ordered.
	Given []csvfile.Amount `json:"-"`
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
	// DebitDue is DebitCovered for a payout's file, whose rows come in the next file if they are left out.
	// It also leaves out a part that the key's limit does not cover, so that it holds up no other.
	DebitDue
)

// A part is the order for up to protocol.MaxTransfers rows.
type part struct {
	order *pb.Order
	// now is the record as the order was made. It has what was carried out under the order's ID, if anything.
	now *pb.GetSettingsResponse
	// mayWait is set if its rows are left out when they are over the key's limit.
	mayWait bool
	// numbers has the place of each of the order's rows in the file. They count from 1. It is empty if the order only takes its ID.
	numbers []int
}

// Transfer credits the amounts, or debits them. The same rows under the same ID are carried out once, and the same ones
// are left out. Others in place of those that were carried out are refused before any moves.
// Each protocol.MaxTransfers of them are one order, which is atomic.
func (o Operator) Transfer(ctx context.Context, id string, rows []csvfile.Amount, direction Direction) (Transferred, error) {
	o.withholds = !o.Cautious
	parts, err := o.makeParts(ctx, id, rows, direction)
	if err != nil {
		return Transferred{}, err
	}
	if o.Key().Private != nil {
		o.Cautious = false // the file has just been judged whole, and one part must not be doubted for what another has moved
	}
	return o.giveParts(ctx, parts, rows)
}

func (o Operator) makeParts(ctx context.Context, id string, rows []csvfile.Amount, direction Direction) (parts []part, _ error) {
	if err := protocol.CheckName(id); err != nil {
		return nil, fmt.Errorf("the ID: %w", err)
	}
	rows, err := o.withOldNames(ctx, rows)
	if err != nil {
		return nil, err
	}
	payees := o.payeesOnce(ctx)
	var refusal error
	for some := range slices.Chunk(rows, protocol.MaxTransfers) {
		before := len(parts) * protocol.MaxTransfers
		order := o.orderOf(some, len(rows)-before, direction)
		p := part{order: order, mayWait: direction == DebitDue, numbers: rowNumbers(before, len(some))}
		if err := o.lookUpPrivately(ctx, &p, payees, seriesID{given: id, before: before}, direction); err != nil {
			return nil, err
		}
		parts = append(parts, p)
		if p.now.GetOrder() != nil {
			continue
		}
		overtaken, err := o.findHosts(ctx, p, before == 0)
		if overtaken {
			return o.makeParts(ctx, id, rows, direction)
		}
		if refusal = err; refusal != nil {
			break
		}
	}
	if refusal == nil {
		refusal = o.judgeWhole(ctx, parts)
	}
	if isOwnRefusal(refusal) {
		// An earlier run may have had no such cause. Only its first part that is not carried out can be on its way.
		if cameFirst, unknown := o.voidTries(ctx, parts[countDone(parts)]); unknown != nil {
			return nil, unknown
		} else if cameFirst {
			return o.makeParts(ctx, id, rows, direction)
		}
	}
	if done := countDone(parts); refusal != nil && done > 0 {
		return nil, errAfter(done, refusal)
	}
	return parts, refusal
}

// judgeWhole judges the parts that are not carried out as one order, before any moves. A slip may be too small to show in each.
func (o Operator) judgeWhole(ctx context.Context, parts []part) error {
	first := countDone(parts)
	if first == len(parts) {
		return nil
	}
	whole, now := shallow.Copy(parts[first].order), shallow.Copy(parts[first].now)
	whole.Transfers, whole.ListHash, now.OtherOrders = nil, parts[0].order.GetListHash(), nil
	for _, p := range parts[first:] {
		if p.now.GetOrder() == nil {
			whole.Transfers = append(whole.Transfers, p.order.GetTransfers()...)
			now.OtherOrders = append(now.OtherOrders, p.now.GetOtherOrders()...)
		}
	}
	return o.judge(ctx, now, whole)
}

// lookUpPrivately is lookUpPart for a part that, as an earlier try may have, withholds the addresses which it would publish.
func (o Operator) lookUpPrivately(ctx context.Context, p *part, payees payees, id seriesID, direction Direction) error {
	refusal := o.lookUpPart(ctx, p, id, direction)
	isNew := refusal == nil && p.now.GetOrder() == nil
	if !differs(refusal) && (!isNew || !o.withholds) {
		return refusal
	}
	transfers, err := o.withheld(ctx, payees, p.now.GetEpoch(), p.order.GetTransfers())
	if transfers == nil || err != nil {
		return cmp.Or(refusal, err)
	}
	p.order.Transfers = transfers
	return o.lookUpPart(ctx, p, id, direction)
}

// orderOf returns the order for the next rows of a file that has so many left.
func (o Operator) orderOf(rows []csvfile.Amount, left int, direction Direction) *pb.Order {
	order := &pb.Order{
		Transfers: transfersOf(rows, direction), ListHash: csvfile.ListHash(left),
		SkipShort: direction >= DebitCovered, Earnings: rows[0].Earnings, Deposit: rows[0].Deposit,
		// Keepers of version 4 check machines' names only if they are asked to.
		NamesMachines: direction == Credit,
	}
	if o.Salt != nil {
		order.ListHash = o.Salt
	}
	return order
}

func rowNumbers(before, count int) (numbers []int) {
	for i := range count {
		numbers = append(numbers, before+i+1)
	}
	return numbers
}

// lookUpPart is lookUp for a part. To the rules a debit of 0 names an account, so it drops those for a key that may not,
// and in a repeat of such a key's order.
func (o Operator) lookUpPart(ctx context.Context, p *part, id seriesID, direction Direction) (err error) {
	var debits []*pb.Transfer
	var numbers []int
	for i, t := range p.order.GetTransfers() {
		if t.GetDebit() > 0 {
			debits, numbers = append(debits, t), append(numbers, p.numbers[i])
		}
	}
	p.now, err = o.lookUp(ctx, p.order, id, direction)
	mayNotName := err == nil && p.now.GetOrder() == nil && o.checkRights(p.now, pb.Right_RIGHT_NAME) != nil
	unmatched := differs(err) || p.now.GetOrder() == nil && len(p.now.GetOtherOrders()) > 0
	if len(debits) == 0 && direction >= DebitCovered {
		// An order needs a row, and the ID must be taken. This key can have no funds, so the row is left out.
		debits = []*pb.Transfer{{Host: make([]byte, len(protocol.Key{})), Debit: 1}}
	}
	if len(debits) > 0 && len(numbers) < len(p.numbers) && (mayNotName || unmatched) {
		p.order.Transfers, p.numbers = debits, numbers
		p.now, err = o.lookUp(ctx, p.order, id, direction)
	}
	return err
}

// countDone returns how many of the first parts are carried out.
func countDone(parts []part) int {
	if next := slices.IndexFunc(parts, func(p part) bool { return p.now.GetOrder() == nil }); next >= 0 {
		return next
	}
	return len(parts)
}

// isOwnRefusal reports whether an order was refused before any keeper saw it, for a cause that can come and go.
func isOwnRefusal(err error) bool {
	reason := pb.ReasonOf(err)
	return reason == pb.Reason_REASON_NOT_FOUND || reason == pb.Reason_REASON_WRONG_KEY || errors.Is(err, ErrNeedsForce)
}

// voidTries makes a refusal final that no keeper has seen, by having one refuse an order under the ID.
// It reports whether an earlier try was carried out first.
func (o Operator) voidTries(ctx context.Context, p part) (cameFirst bool, _ error) {
	if o.Key().Private == nil {
		return false, nil // nobody should have to sign for a refusal
	}
	now, err := o.settings(ctx)
	if err != nil {
		return false, err
	}
	o.Cautious = false
	_, err = o.give(ctx, now, impossibleOrder(p.order.GetId(), o.grant(now), o.Client.Network().GetOperatorKey()))
	if !slices.Contains([]pb.Reason{pb.Reason_REASON_UNFUNDED, pb.Reason_REASON_LIMIT, pb.Reason_REASON_CONFLICT}, pb.ReasonOf(err)) {
		return false, err
	}
	return o.isOvertaken(ctx, p)
}

// impossibleAmount fits no balance.
const impossibleAmount = math.MaxUint64

// impossibleOrder returns one that no balance allows, of a kind that a grant does. Only a usable key can be credited.
func impossibleOrder(id string, grant *pb.Grant, usableKey []byte) *pb.Order {
	if grant == nil || slices.Contains(grant.GetRights(), pb.Right_RIGHT_DEBIT) {
		return &pb.Order{Id: id, Transfers: []*pb.Transfer{{Host: make([]byte, len(protocol.Key{})), Debit: impossibleAmount}}}
	}
	earnings := !slices.Contains(grant.GetRights(), pb.Right_RIGHT_DEPOSIT)
	return &pb.Order{Id: id, Transfers: []*pb.Transfer{{Host: usableKey, Credit: impossibleAmount}}, Earnings: earnings}
}

func (o Operator) giveParts(ctx context.Context, parts []part, given []csvfile.Amount) (Transferred, error) {
	count := Transferred{Short: []int{}}
	for i, p := range parts {
		answer, err := o.give(ctx, p.now, p.order)
		if pb.ReasonOf(err) == pb.Reason_REASON_LIMIT && p.mayWait && p.order.GetSkipShort() {
			answer, err = o.leaveForLater(ctx, p.order)
		}
		switch {
		case err != nil && i > 0:
			return count, errAfter(i, err)
		case err != nil:
			return count, err
		}
		// Two keepers have said whether the part is new. The answer's word on that is one keeper's.
		switch rows := count.add(p.order.GetTransfers(), p.numbers, answer, given); {
		case p.now.GetOrder() != nil:
			count.Repeated += rows
		case answer.GetRepeated():
			count.Done += rows
			count.Resent += rows
		default:
			count.Done += rows
		}
	}
	return count, nil
}

// ErrPartlyDone means that a file's first parts are carried out, and a later one may not be.
var ErrPartlyDone = errors.New("rows are carried out, and the same ID will skip them")

func errAfter(parts int, err error) error {
	return fmt.Errorf("the first %d %w; the next part: %w", parts*protocol.MaxTransfers, ErrPartlyDone, err)
}

// leaveForLater ends a part that is over its key's limit with all its rows left out, so that its file gets a receipt.
func (o Operator) leaveForLater(ctx context.Context, refused *pb.Order) (*pb.PostOrderResponse, error) {
	now, err := o.settings(ctx)
	if err != nil {
		return nil, err
	}
	order := proto.CloneOf(refused)
	order.Signature, order.SkipShort = nil, false
	for i := range order.GetTransfers() {
		order.LeaveOut = append(order.LeaveOut, uint32(i))
	}
	answer, err := o.give(ctx, now, order)
	if pb.ReasonOf(err) == pb.Reason_REASON_CONFLICT {
		return o.send(ctx, now, refused) // another run may have come first, and this tells which rows it took
	}
	return answer, err
}

func transfersOf(rows []csvfile.Amount, direction Direction) []*pb.Transfer {
	transfers := make([]*pb.Transfer, len(rows))
	for i, row := range rows {
		transfers[i] = &pb.Transfer{Host: row.Key, Name: row.Name, Debit: row.Amount, Address: row.Address}
		if direction == Credit {
			transfers[i] = &pb.Transfer{Host: row.Key, Name: row.Name, Credit: row.Amount}
		}
	}
	return transfers
}

// Outcome returns the rows of an order that was carried out, and which were left out.
func Outcome(order *pb.Order, answer *pb.PostOrderResponse) (rows []csvfile.Amount, count Transferred) {
	for _, t := range order.GetTransfers() {
		row := amountOf(t)
		row.Earnings = order.GetEarnings()
		rows = append(rows, row)
	}
	count.add(order.GetTransfers(), rowNumbers(0, len(rows)), answer, rows)
	return rows, count
}

func amountOf(t *pb.Transfer) csvfile.Amount {
	return csvfile.Amount{Name: t.GetName(), Key: t.GetHost(), Amount: t.GetCredit() + t.GetDebit(), Address: t.GetAddress()}
}

// add lists the rows of the next order, which have some numbers among the given ones. It returns how many were carried out.
func (t *Transferred) add(part []*pb.Transfer, numbers []int, answer *pb.PostOrderResponse, given []csvfile.Amount) (rows int) {
	for i, row := range part[:len(numbers)] {
		t.Given = append(t.Given, csvfile.Amount{Key: row.GetHost(), Amount: amountOf(row).Amount})
		if _, short := slices.BinarySearch(answer.GetShort(), uint32(i)); short {
			t.Short = append(t.Short, numbers[i])
			continue
		}
		carried := amountOf(row)
		if isWithheld(row) { // this record must not show the address, but the row was paid there
			carried.Address = given[numbers[i]-1].Address
		}
		t.Carried = append(t.Carried, carried)
		rows++
	}
	return rows
}

// idSuffix finds the numbers that csvfile.SpareID has added to an ID.
var idSuffix = regexp.MustCompile(`(?: from row ([0-9]+))?(?: \(debit ([0-9]+)\))?$`)

// IsPartOf reports whether an order's ID is id, or that of a later part of the file that was given under id, or a spare of either.
func IsPartOf(orderID, id string) bool {
	numbers := idSuffix.FindStringSubmatch(strings.TrimPrefix(orderID, id))
	row, _ := strconv.Atoi(numbers[1])
	taken, _ := strconv.Atoi(numbers[2])
	before := max(row-1, 0)
	return before%protocol.MaxTransfers == 0 && orderID == csvfile.SpareID(id, before, taken)
}
