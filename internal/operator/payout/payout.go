// Package payout pays hosts and owners exactly once, through a market's own bank program.
//
// A payout is one debit on the record, and one payment at the bank for each of its rows. It has a file, which is
// written before the debit is ordered. Every later step can be repeated, since the record and the bank each know
// their IDs. Those two decide what is sent, by the rule in rule.go. A file may be old, so what it remembers can hold
// a payment back, and never makes one. journal/payouts-run.md and journal/payouts-rule.md have the reasons.
package payout

import (
	"encoding/hex"
	"fmt"
	"slices"
	"time"

	"kestrelgrid.example/assay/internal/operator/csvfile"
	"kestrelgrid.example/assay/protocol"
)

// state says how far a payment had come when its file was written.
type state string

const (
	// planned is not known to be debited, and short was left out of the debit.
	planned state = "planned"
	short   state = "short"
	// debited is not known to the bank, and pending is taken by it but not sent yet.
	debited state = "debited"
	pending state = "pending"
	sent    state = "sent"
	// bounced is refused or sent back by the bank, and returned is then credited to its account again.
	bounced  state = "bounced"
	returned state = "returned"
)

// payment is one row of a payout.
type payment struct {
	// ID is the bank's, and that of the credit which returns the payment.
	ID      string `json:"id"`
	Account key    `json:"account"`
	Amount  uint64 `json:"amount"`
	// Signed is the address as the record knows it, and Address what that stands for. A network with no payout delay has neither.
	Signed  string `json:"signed,omitempty"`
	Address string `json:"address,omitempty"`
	State   state  `json:"state"`
	// Doubt says how the bank's last word on it differed from the record or from an earlier word, if it did.
	Doubt string `json:"doubt,omitempty"`
	// Settled is the doubt that the operator has settled by hand, if any.
	Settled string `json:"settled,omitempty"`
	// Unwatched is set while it is named because the bank may have forgotten its return.
	Unwatched bool `json:"unwatched,omitempty"`
	// AfterReturn is set if the account's previous payment has come back.
	AfterReturn bool `json:"after_return,omitempty"`
	// ReturnedTo is the account that the operator has chosen for the return, if any.
	ReturnedTo string `json:"returned_to,omitempty"`
}

// key is an account's, which files have in hex.
type key protocol.Key

func (k key) String() string { return hex.EncodeToString(k[:]) }

func (k key) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

func (k *key) UnmarshalText(text []byte) error {
	parsed, isKey := protocol.ParseKey(string(text))
	if !isKey {
		return fmt.Errorf("%.80q is no key", text)
	}
	*k = key(parsed)
	return nil
}

// isOpen reports whether a later run has work to do for the payment.
func (m *payment) isOpen() bool {
	return m.Doubt != "" || m.Settled == "" && (m.Unwatched || m.State != short && m.State != sent && m.State != returned)
}

// heading is all of a payout but its payments. It is the first line of the file, so that a run need read no more of an old one.
type heading struct {
	Format int `json:"format"`
	// ID is the debit's.
	ID string `json:"id"`
	// Number counts from 1. A payout that was taken over from a script has none.
	Number uint64 `json:"number,omitempty"`
	// Salt is covered by the debit, and gives the payments' IDs. Format 1 has none.
	Salt salt `json:"salt,omitempty"`
	// Made is no later than any call that can have sent a payment, unless Undated is set. From format 2 on, all times are the record's.
	Made    time.Time `json:"made"`
	Undated bool      `json:"undated,omitempty"`
	// Rows is how many payments follow.
	Rows int `json:"rows"`
	// Debited is set once it is known which rows the debit took. Network is the last that is known to have that debit.
	Debited bool   `json:"debited"`
	Network string `json:"network,omitempty"`
	// Unreadable says why the record's debit under this ID gave no payments, until the operator has settled it.
	Unreadable string `json:"unreadable,omitempty"`
	// GuessedID is set if only the name of a script's file says what the debit's ID was.
	GuessedID bool `json:"guessed_id,omitempty"`
	// LastNews is when the bank last said something new of a payment, and LastLook when it was last asked about all.
	LastNews time.Time `json:"last_news,omitzero"`
	LastLook time.Time `json:"last_look,omitzero"`
	// Finished is set while no payment is open.
	Finished bool `json:"finished"`
	// Needed has the IDs of all payouts whose files later runs needed, when a run last ended with this as the newest. It is nil if none has.
	Needed []string `json:"needed,omitzero"`
}

type payout struct {
	heading
	payments []*payment
	// isNew is set if this run has planned it, and the record then took its debit for the first time.
	isNew bool
}

// numberedID is the ID of a payout's debit. Since the numbers have no gaps, the record shows whether a folder lacks the last ones.
func numberedID(number uint64) string { return fmt.Sprint(numberedPrefix, number) }

const numberedPrefix = "payouts run "

// newPayout takes what each row's address stands for, by key.
func newPayout(number uint64, s salt, rows []csvfile.Amount, addresses map[string]string, now time.Time) *payout {
	p := &payout{heading: heading{ID: numberedID(number), Number: number, Salt: s, Made: now, LastNews: now, LastLook: now}}
	for _, row := range rows {
		p.payments = append(p.payments, &payment{
			ID: s.paymentID(number, row), Account: key(row.Key), Amount: row.Amount,
			Signed: row.Address, Address: addresses[string(row.Key)], State: planned,
		})
	}
	return p
}

// those returns the payments that pass a test.
func (p *payout) those(pass func(*payment) bool) []*payment {
	return slices.DeleteFunc(slices.Clone(p.payments), func(m *payment) bool { return !pass(m) })
}

// in returns the payments that are in one of some states.
func (p *payout) in(states ...state) []*payment {
	return p.those(func(m *payment) bool { return slices.Contains(states, m.State) })
}

// taken returns the payments that the debit is known to have taken.
func (p *payout) taken() []*payment { return p.in(debited, pending, sent, bounced, returned) }

// rowsOf returns payments as the rows of a debit.
func rowsOf(payments []*payment) (rows []csvfile.Amount) {
	for _, m := range payments {
		rows = append(rows, csvfile.Amount{Key: m.Account[:], Amount: m.Amount, Address: m.Signed, Earnings: m.Signed == ""})
	}
	return rows
}

func describe(p *payout, m *payment) string {
	return fmt.Sprintf("payment %s of %q, %d to %s", m.ID, p.ID, m.Amount, m.Account)
}
