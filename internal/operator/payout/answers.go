package payout

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"kestrelgrid.example/assay/internal/support/canon"
)

// The operator's answers go on the record before they count, since a folder can be lost and a command line can be left in a timer.

// answers has the items of --send and --settled that no earlier run was given. Only those count.
type answers struct{ send, settled Choice }

func markID(kind string, texts ...string) string {
	id := canon.New(kind)
	for _, text := range texts {
		id = id.Text(text)
	}
	return fmt.Sprintf("payouts %s %x", kind, id.Sum()[:idBytes])
}

// settledID is that of the mark which keeps every folder from sending a payment.
func settledID(payment string) string { return markID("settled", plainID(payment)) }

func (r *run) takeAnswers(ctx context.Context) (err error) {
	if err := r.checkSettled(ctx); err != nil {
		return err
	}
	if r.answers.send, err = r.useUp(ctx, "--send", r.Send); err != nil {
		return err
	}
	if r.answers.settled, err = r.useUp(ctx, "--settled", r.Settled); err != nil {
		return err
	}
	// This run may not get as far as a payment that was paid by hand, and the next must not send it.
	byID := slices.DeleteFunc(slices.Clone(r.answers.settled), func(item string) bool { return !idForm.MatchString(plainID(item)) })
	return cmp.Or(askAll(byID, func(_ int, id string) error { return r.Payer.Mark(ctx, settledID(id)) })...)
}

// checkSettled refuses a new item of --settled that names nothing. After a slip of the hand, the payment that was meant would be sent.
func (r *run) checkSettled(ctx context.Context) error {
	unknown, err := r.unknownOf(r.Settled)
	if err != nil {
		return err
	}
	for _, item := range unknown {
		past, err := r.Payer.PastDebit(ctx, r.answerID("--settled", item))
		if err != nil {
			return err
		}
		if past == nil {
			return fmt.Errorf("--settled %.100q: %s has no such payment or payout, so this run has paid nothing", item, r.Dir)
		}
	}
	return nil
}

// unknownOf returns the items that are no numbers, and no ID that the folder has.
func (r *run) unknownOf(given Choice) (Choice, error) {
	unknown := slices.DeleteFunc(slices.Clone(given), func(item string) bool {
		_, _, isSpan := spanOf(strings.TrimPrefix(item, numberedPrefix))
		return isSpan
	})
	headings, err := r.folder.headings()
	for _, h := range slices.Backward(headings) {
		if len(unknown) == 0 {
			break
		}
		has := map[string]bool{}
		if p, err := r.folder.load(h); err == nil { // the run names a file that it needs, and cannot read
			for _, m := range p.payments {
				has[plainID(m.ID)] = true
			}
		}
		unknown = slices.DeleteFunc(unknown, func(item string) bool { return has[plainID(item)] || item == h.ID || slices.Contains(h.Needed, item) })
	}
	return unknown, err
}

// answerID is that of the mark which uses an item up, however a payment's ID is spelt in it.
func (r *run) answerID(flag, item string) string {
	if idForm.MatchString(plainID(item)) {
		item = plainID(item)
	}
	return markID("answer", flag, item, r.Anew)
}

// useUp returns the items of a flag that were not on the record, and now are.
func (r *run) useUp(ctx context.Context, flag string, given Choice) (fresh Choice, _ error) {
	isFresh := make([]bool, len(given))
	errs := askAll(given, func(i int, item string) error {
		id := r.answerID(flag, item)
		past, err := r.Payer.PastDebit(ctx, id)
		if err != nil || past != nil {
			return err
		}
		isFresh[i] = true
		return r.Payer.Mark(ctx, id)
	})
	if err := cmp.Or(errs...); err != nil {
		return nil, fmt.Errorf("%s is not on the record: %w", flag, err)
	}
	for i, item := range given {
		if isFresh[i] {
			fresh = append(fresh, item)
		} else {
			r.Notes = append(r.Notes, fmt.Sprintf("An earlier run was given %s %s, so that answers nothing now. "+
				"If you have just checked the bank's books again, add --anew with a word that you have not used.", flag, item))
		}
	}
	return fresh, nil
}

// markSettled puts on the record that some payments are settled. It takes that back from each for which it fails.
func (r *run) markSettled(ctx context.Context, payments []*payment) error {
	errs := askAll(payments, func(_ int, m *payment) error { return r.Payer.Mark(ctx, settledID(m.ID)) })
	for i, m := range payments {
		if errs[i] != nil {
			m.Settled = ""
		}
	}
	return cmp.Or(errs...)
}
