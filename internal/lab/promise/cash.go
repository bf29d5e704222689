package promise

import (
	"cmp"
	"slices"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// purse is what the logs have shown so far of a host, or of an owner with its machines.
type purse struct {
	credits []credit
	// earned has its rewards, asked the sum of its withdrawals, and paid that of its payouts.
	earned, asked, paid uint64
	closed              bool
	// addresses has the earliest time at which each may be paid.
	addresses map[string]int64
}

type credit struct {
	amount   uint64
	clearsAt int64
}

// cashier follows the logs of a run, in turn.
type cashier struct {
	*run
	result  *Result
	delayMs int64
	purses  map[string]*purse
	owners  map[string]string
	// seen has the signatures and IDs that have been read, and places what each token may still enrol.
	seen   map[string]bool
	places map[string]int
}

// cashWaits checks that no payout comes before its address and its funds have waited, or exceeds what was earned and asked for,
// and that no token enrols too many. It gives an instruction in the log the benefit of the doubt, though it may have been refused.
func cashWaits(r *run, result *Result) {
	c := &cashier{run: r, result: result, purses: map[string]*purse{}, owners: map[string]string{}, seen: map[string]bool{}, places: map[string]int{}}
	for _, rec := range r.records {
		if rec.log == nil {
			return
		}
		c.readEpoch(rec)
	}
}

func (c *cashier) purseOf(key []byte) *purse {
	holder := cmp.Or(c.owners[string(key)], string(key))
	if c.purses[holder] == nil {
		c.purses[holder] = &purse{addresses: map[string]int64{}}
	}
	return c.purses[holder]
}

func (c *cashier) isNew(name string) bool {
	was := c.seen[name]
	c.seen[name] = true
	return !was
}

func (c *cashier) readEpoch(rec *record) {
	for _, a := range rec.log.After.GetAccounts() {
		c.owners[string(a.GetKey())] = string(a.GetOwner())
	}
	if rec.Number == 1 {
		first, _ := holdings(rec.log.Before)
		for key, amount := range first {
			c.credit([]byte(key), amount, 0)
		}
		for _, a := range rec.log.Before.GetAccounts() {
			for _, token := range a.GetTokens() {
				c.places[string(token.GetKey())] = int(token.GetMachines())
			}
		}
	}
	carriedOut := map[protocol.OrderKey]*pb.PastOrder{}
	for _, past := range rec.log.After.GetOrders() {
		carriedOut[protocol.KeyOfPastOrder(past)] = past
	}
	for entry, command := range rec.log.Commands() {
		if i := command.GetInstruction(); i != nil && c.isNew(string(i.GetSignature())) {
			c.purseOf(i.GetHost()).wish(i.GetAddress(), entry.GetStamp()+c.delayMs, i.GetWithdrawal(), i.GetClose())
		}
		if o := command.GetOwnerOrder(); o != nil && c.isNew(string(o.GetSignature())) {
			c.purseOf(o.GetOwner()).wish(o.GetAddress(), entry.GetStamp(), o.GetWithdrawal(), false)
			c.places[string(o.GetToken().GetKey())] += int(o.GetToken().GetMachines())
		}
		if past := pastOf(command, carriedOut); past != nil && c.isNew(past.GetId()+string(past.GetContentHash())) {
			c.readOrder(command.GetOrder(), past.GetShort(), entry.GetStamp())
		}
	}
	for _, e := range rec.enrolments() {
		c.places[string(e.GetToken())]--
		c.result.expect(c.places[string(e.GetToken())] >= 0, "epoch %d: token %.4x has enrolled too many", rec.Number, e.GetToken())
	}
	for _, row := range c.imports(rec) {
		c.credit(row.GetHost(), row.GetBalance(), 0)
	}
	for key, h := range rec.hosts {
		c.purseOf([]byte(key)).earned += h.GetPayout().GetReward()
	}
}

// pastOf returns the order that was carried out with a command's ID and content, or nil.
func pastOf(command *pb.Command, carriedOut map[protocol.OrderKey]*pb.PastOrder) *pb.PastOrder {
	if command.GetOrder() == nil {
		return nil
	}
	return carriedOut[protocol.KeyOfOrder(command.GetOrder())]
}

func (p *purse) wish(address string, from int64, withdrawal uint64, closes bool) {
	p.addresses[address] = cmp.Or(p.addresses[address], from)
	p.asked += withdrawal
	p.closed = p.closed || closes
}

func (c *cashier) credit(key []byte, amount uint64, clearsAt int64) {
	p := c.purseOf(key)
	p.credits = append(p.credits, credit{amount, clearsAt})
}

// setDelay also lets every wait end after the new delay.
func (c *cashier) setDelay(delayMs, now int64) {
	c.delayMs = delayMs
	for _, p := range c.purses {
		for i, credit := range p.credits {
			p.credits[i].clearsAt = min(credit.clearsAt, now+delayMs)
		}
		for address, from := range p.addresses {
			p.addresses[address] = min(from, now+delayMs)
		}
	}
}

func (c *cashier) readOrder(o *pb.Order, short []uint32, now int64) {
	if o.GetPayoutDelayMs() > 0 {
		c.setDelay(int64(o.GetPayoutDelayMs()), now)
	}
	for i, t := range o.GetTransfers() {
		if slices.Contains(short, uint32(i)) {
			continue
		}
		c.credit(t.GetHost(), t.GetCredit(), now+c.delayMs)
		if t.GetAddress() != "" {
			c.judgePayout(o.GetId(), t, now)
		}
	}
}

func (c *cashier) judgePayout(id string, t *pb.Transfer, now int64) {
	p := c.purseOf(t.GetHost())
	p.paid += t.GetDebit()
	cleared := p.earned
	for _, credit := range p.credits {
		if credit.clearsAt <= now {
			cleared += credit.amount
		}
	}
	from, signed := p.addresses[t.GetAddress()]
	c.result.expect(signed && from <= now, "order %s pays %q, which has not been signed or has not waited", id, t.GetAddress())
	c.result.expect(p.paid <= cleared, "order %s brings the payouts of %s to %d, and only %d has cleared", id, c.label(t.GetHost()), p.paid, cleared)
	c.result.expect(p.closed || p.paid <= p.earned+p.asked,
		"order %s brings the payouts of %s to %d, and it has earned or asked for %d", id, c.label(t.GetHost()), p.paid, p.earned+p.asked)
}

// enrolments returns one for each machine that an epoch has gained by a token.
func (rec *record) enrolments() (counted []*pb.Enrolment) {
	logged := map[string]*pb.Enrolment{}
	for _, command := range rec.log.Commands() {
		if e := command.GetEnrolment(); e != nil {
			logged[string(e.GetHost())] = e
		}
	}
	for _, a := range rec.log.Before.GetAccounts() {
		delete(logged, string(a.GetKey()))
	}
	for _, a := range rec.log.After.GetAccounts() {
		if e := logged[string(a.GetKey())]; e != nil && a.GetOwner() != nil {
			counted = append(counted, e)
		}
	}
	return counted
}

// addFleetFees adds those of an epoch's enrolments, and of each order that has made an owner by giving it a token.
func (rec *record) addFleetFees(due map[cause]int64) {
	fee := int64(rec.summary.GetParams().GetFee())
	for _, e := range rec.enrolments() {
		due[cause{host: string(e.GetOwner()), other: string(e.GetHost()), kind: pb.LineKind_LINE_KIND_FEE}] = -fee
	}
	if lastNonce(rec.log.Before) > 0 || lastNonce(rec.log.After) == 0 {
		return
	}
	for _, command := range rec.log.Commands() {
		if o := command.GetOwnerOrder(); o.GetToken() != nil {
			due[cause{host: string(o.GetOwner()), kind: pb.LineKind_LINE_KIND_FEE}] = -fee
		}
	}
}
