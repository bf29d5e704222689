package payout

import "fmt"

// onRecord is what the record says of a payment.
type onRecord struct {
	// isDebited is set if the debit has the payment's row, and as many keepers and backups have it as a new debit needs.
	isDebited bool
	// isRecent is set if the debit is known to be younger than the watch, so that the bank must still know the ID if it ever had it.
	isRecent bool
	credit   credit
	// isSettled is set if the operator has said, to a run with any folder, that it needs nothing more.
	isSettled bool
}

// credit says what the record has under the ID of a payment's return.
type credit int

const (
	noCredit credit = iota
	// itsReturn gives the payment's amount back to its account. otherCredit is any other order.
	itsReturn
	otherCredit
)

// maySend is the one rule for sending money. bank is nil if the bank, asked just now, lacks the ID.
// The operator, who can read the bank's older books, may vouch that a payment was never made.
func maySend(record onRecord, bank *word, vouched bool) bool {
	if !record.isDebited || record.credit == itsReturn || bank != nil {
		return false
	}
	return vouched || record.isRecent && record.credit == noCredit && !record.isSettled
}

// facts are all that is known of one payment.
type facts struct {
	record onRecord
	bank   *word
	// file is what the folder remembers, which may be old.
	file payment
	// isScripts is set if an older script made the payment, and may have had its return credited under any ID.
	isScripts bool
	// isUnwatched is set if the bank was not asked for so long that it may have forgotten a return.
	isUnwatched bool
	// vouched and hasHeir are set if the operator gives --return-to, or a --send that no earlier run had, for it.
	vouched, hasHeir bool
}

// step is what a run does about a payment, beside noting its state.
type step int

const (
	rest step = iota
	send
	giveBack
	// name is for what neither the record nor the bank can settle, and dispute for a word of the bank's that cannot be true.
	// A dispute stands until the bank says otherwise.
	name
	dispute
)

// verdict is a payment's state, and its next step. why follows the words "the bank".
type verdict struct {
	state state
	step  step
	why   string
}

// judge says what is to become of a payment.
func judge(f facts) verdict {
	v := f.weigh()
	if v.why != "" && v.why == f.file.Settled {
		return verdict{state: v.state}
	}
	return v
}

func (f facts) weigh() verdict {
	was := f.file.State
	if why := f.contradiction(); why != "" {
		return verdict{was, dispute, why}
	}
	switch {
	case f.record.credit == itsReturn, f.record.credit == otherCredit && was == returned:
		return verdict{state: returned}
	case was == returned:
		return verdict{state: bounced, step: giveBack} // the record has lost the credit
	case f.bank != nil && f.bank.state != bounced:
		return verdict{state: f.bank.state}
	case f.bank != nil, was == bounced:
		return f.weighReturn()
	}
	v := f.weighSilence()
	if v.step == name && f.hasHeir && !f.record.isSettled { // the operator has found the return in the bank's older books
		return verdict{state: bounced, step: giveBack}
	}
	return v
}

// contradiction says how the bank's word differs from the record, or from an earlier word.
func (f facts) contradiction() string {
	w, was := f.bank, f.file.State
	switch {
	case w == nil:
		return f.file.Doubt
	case w.amount != f.file.Amount:
		return fmt.Sprintf("reports %d for it", w.amount)
	case w.sendings > 1:
		return fmt.Sprintf("reports that it was sent %d times", w.sendings)
	case w.state == bounced:
		return ""
	case w.cameBack || f.record.credit == itsReturn || was == bounced || was == returned:
		return fmt.Sprintf("reports it as %s, though it was returned", w.state)
	case f.record.credit == otherCredit:
		return fmt.Sprintf("reports it as %s, though the record has an order under its ID", w.state)
	case was == sent && w.state == pending:
		return "reports it as pending, though it was sent"
	}
	return ""
}

// weighReturn is for a payment that has come back, and whose return the record does not show.
func (f facts) weighReturn() verdict {
	mayBeCredited := f.record.credit == otherCredit || f.isScripts || f.file.Settled != "" || f.record.isSettled
	if mayBeCredited && !f.hasHeir {
		return verdict{bounced, name, "has returned it, and it may have been credited already: give --settled if so, or else --return-to"}
	}
	return verdict{state: bounced, step: giveBack}
}

const whyUnwatched = "no longer reports it, and was not asked for longer than --watch: see in its books whether it came back, and give --return-to if so, or else --settled"

// weighSilence is for a payment that the bank does not report, and that is not known to have come back.
func (f facts) weighSilence() verdict {
	const advice = ": see in its books whether it was paid, and give --settled if so, or else --send"
	switch was := f.file.State; {
	case f.file.Settled != "":
		return verdict{state: was}
	case was == sent && f.isUnwatched:
		return verdict{was, name, whyUnwatched}
	case was == sent && !f.record.isRecent:
		return verdict{state: was}
	case was == sent:
		return verdict{was, name, "has sent it, and no longer reports it: have its program say sent or returned, or give a shorter --watch"}
	case was == pending && !f.vouched:
		return verdict{was, name, "had it as pending, and no longer reports it" + advice}
	case maySend(f.record, f.bank, f.vouched):
		return verdict{state: debited, step: send}
	case f.record.isSettled:
		return verdict{was, name, "does not report it, and the record has a --settled for it that this folder lacks: give that again if it was paid by hand, or else --send"}
	case f.record.credit == otherCredit:
		return verdict{was, name, "does not report it, and the record has an order under its ID that may be its return" + advice}
	case !f.record.isRecent:
		return verdict{was, name, "does not report it, and may have forgotten it, as the debit may be older than --watch" + advice}
	default:
		return verdict{was, name, "does not report it, and the record has not confirmed its debit"}
	}
}
