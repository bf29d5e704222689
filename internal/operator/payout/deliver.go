package payout

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"kestrelgrid.example/assay/internal/operator"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/protocol/address"
)

// deliver has the bank send what it lacks of a payout, and holds its reports against the debit. It fails only if the folder does.
func (r *run) deliver(ctx context.Context, p *payout) error {
	asked, began := p.taken(), time.Now()
	isLastLook := r.isWatched(p.heading) && !r.isRecent(p.heading)
	if !r.isWatched(p.heading) {
		asked = p.those((*payment).isOpen)
	}
	if len(asked) == 0 {
		return nil
	}
	before := snapshot(p)
	var err error
	for some := range slices.Chunk(asked, protocol.MaxTransfers) { // only a script's payout has more
		err = errors.Join(err, r.deliverSome(ctx, p, some))
	}
	if err != nil {
		r.unfinished("the payout %q is not checked against the bank: %w", p.ID, err)
	}
	for _, m := range p.payments {
		if m.Doubt != "" {
			r.unfinished("%s: the bank %s", describe(p, m), m.Doubt)
		} else if m.State == debited {
			r.unfinished("%s is debited, and the bank has not taken it", describe(p, m))
		}
	}
	if isLastLook && err == nil {
		p.LastLook = began
	} else if slices.Equal(before, snapshot(p)) {
		return nil
	}
	return r.folder.save(p)
}

func (r *run) deliverSome(ctx context.Context, p *payout, payments []*payment) error {
	unknown, err := r.hear(ctx, p, payments)
	if err != nil {
		return err
	}
	unknown, err = r.addressed(ctx, unknown)
	if err != nil || len(unknown) == 0 {
		return err
	}
	refusal := r.Bank.send(ctx, r.folder, unknown)
	unknown, err = r.hear(ctx, p, unknown)
	if len(unknown) > 0 {
		return refusal
	}
	return err
}

func snapshot(p *payout) (payments []payment) {
	for _, m := range p.payments {
		payments = append(payments, *m)
	}
	return payments
}

func describe(p *payout, m *payment) string {
	return fmt.Sprintf("payment %s of %q, %d to %s", m.ID, p.ID, m.Amount, m.Account)
}

// hear asks the bank about some payments, and notes what it says. It returns those that are to be sent.
func (r *run) hear(ctx context.Context, p *payout, payments []*payment) (unknown []*payment, _ error) {
	words, err := r.Bank.report(ctx, r.folder, payments)
	if err != nil {
		return nil, err
	}
	mustKnow := r.isRecent(p.heading)
	for _, m := range payments {
		w, isKnown := words[m.ID]
		switch {
		case isKnown:
			r.believe(p, m, w)
		case m.State == sent && mustKnow:
			r.missSent(ctx, p, m)
		case m.Doubt != "" || m.State == sent || m.State == bounced || m.State == returned:
		default:
			m.State = debited
			unknown = append(unknown, m)
		}
	}
	return unknown, nil
}

// addressed finds the addresses that payments from a script's files or from the record lack, and returns those that can be sent.
// One whose tag is no longer in force cannot, so it goes back to its account.
func (r *run) addressed(ctx context.Context, payments []*payment) (sendable []*payment, _ error) {
	inForce := sync.OnceValues(func() (map[signedBy]string, error) { return r.readAddresses(ctx) })
	for _, m := range payments {
		if m.Address == "" && !address.IsTag(m.Signed) {
			m.Address = m.Signed
		} else if m.Address == "" {
			texts, err := inForce()
			if err != nil {
				return nil, err
			}
			m.Address = texts[signedBy{m.Account, m.Signed}]
		}
		if m.Address == "" && m.Signed != "" {
			m.State = bounced
		} else {
			sendable = append(sendable, m)
		}
	}
	return sendable, nil
}

// signedBy is an account's address, as the record knows it.
type signedBy struct {
	account key
	signed  string
}

func (r *run) readAddresses(ctx context.Context) (map[signedBy]string, error) {
	ring, err := operator.OpenRing(ctx, r.Payer.Client, r.Payer.Key().Private)
	if err != nil {
		return nil, fmt.Errorf("the payments key: %w", err)
	}
	listed, err := r.Payer.Client.AllAccounts(ctx, &pb.ListAccountsRequest{WithAddress: true})
	if err != nil {
		return nil, err
	}
	byKey, texts := operator.ReadAddresses(ring, listed.GetAccounts()), map[signedBy]string{}
	for _, a := range listed.GetAccounts() {
		texts[signedBy{key(a.GetKey()), a.GetPayee().GetAddress()}] = byKey[string(a.GetKey())]
	}
	return texts, nil
}

// believe moves a payment on by the bank's word, unless that does not fit the debit or an earlier word.
func (r *run) believe(p *payout, m *payment, w word) {
	m.Doubt = doubt(m, w)
	if m.Doubt != "" || m.State == w.state || m.State == returned {
		return
	}
	m.State, p.LastNews = w.state, time.Now()
	if m.State == sent {
		r.Sent.add(m)
	}
}

func doubt(m *payment, w word) string {
	switch {
	case w.amount != m.Amount:
		return fmt.Sprintf("reports %d for it", w.amount)
	case w.sendings > 1:
		return fmt.Sprintf("reports that it was sent %d times", w.sendings)
	case (m.State == bounced || m.State == returned || w.cameBack) && w.state != bounced:
		return fmt.Sprintf("reports it as %s, though it was returned", w.state)
	case m.State == sent && w.state == pending:
		return "reports it as pending, though it was sent"
	}
	return ""
}

// missSent is for a sent payment that the bank does not report. It is never sent again, as a bank that has forgotten its ID would pay twice.
func (r *run) missSent(ctx context.Context, p *payout, m *payment) {
	if p.Number == 0 && r.scriptReturned(ctx, p, m) {
		m.State = returned
		return
	}
	r.unfinished("%s was sent, and the bank no longer reports it: have its program say sent or returned, or give a shorter --watch", describe(p, m))
}
