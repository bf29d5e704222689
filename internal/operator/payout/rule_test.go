package payout

import (
	"iter"
	"maps"
	"slices"
	"strings"
	"testing"
)

const amount = 100

// bankWords has each kind of report on a payment.
var bankWords = map[string]*word{
	"nothing":             nil,
	"pending":             {state: pending, amount: amount},
	"sent":                {state: sent, amount: amount, sendings: 1},
	"returned":            {state: bounced, amount: amount, cameBack: true},
	"sent, then returned": {state: bounced, amount: amount, sendings: 1, cameBack: true},
	"returned, then sent": {state: sent, amount: amount, sendings: 1, cameBack: true},
	"sent twice":          {state: sent, amount: amount, sendings: 2},
	"another amount":      {state: bounced, amount: amount - 1, cameBack: true},
}

// everyCase yields each state of the record, the bank and the folder, with each word of the operator's.
func everyCase() iter.Seq2[string, facts] {
	states, said := []state{debited, pending, sent, bounced, returned}, slices.Sorted(maps.Keys(bankWords))
	const credits, switches = 3, 9
	return func(yield func(string, facts) bool) {
		for left := range len(states) * len(said) * credits << switches {
			pick := func(of int) (digit int) {
				digit, left = left%of, left/of
				return digit
			}
			either := func() bool { return pick(2) == 1 }
			says := said[pick(len(said))]
			f := facts{
				record: onRecord{isDebited: either(), isRecent: either(), credit: credit(pick(credits)), isSettled: either()}, bank: bankWords[says],
				file:      payment{Amount: amount, State: states[pick(len(states))], Doubt: []string{"", "an old doubt"}[pick(2)], Settled: []string{"", "another"}[pick(2)]},
				isScripts: either(), isUnwatched: either(), vouched: either(), hasHeir: either(),
			}
			if !yield(says, f) {
				return
			}
		}
	}
}

// faultsOfSending says, for each promise about sending, whether a verdict breaks it.
func faultsOfSending(f facts, v verdict) map[string]bool {
	was := f.file.State
	isUntouched := was == debited && f.file.Doubt == "" && f.file.Settled == ""
	isUnpaid := f.record.isDebited && f.bank == nil && f.record.credit != itsReturn
	isSurelyUnpaid := isUnpaid && f.record.isRecent && f.record.credit == noCredit && !f.record.isSettled
	return map[string]bool{
		"no folder makes it send":        v.step == send && !isSurelyUnpaid && (!isUnpaid || !f.vouched),
		"what was paid once is not sent": v.step == send && (was == sent || was == returned || was == bounced || was == pending && !f.vouched),
		"what is surely unpaid is sent":  isSurelyUnpaid && isUntouched && v.step != send,
		"silence makes no payment sent":  f.bank == nil && v.state == sent && was != sent,
	}
}

func faultsOfReturns(f facts, v verdict) map[string]bool {
	was := f.file.State
	saysReturned := f.bank != nil && f.bank.state == bounced && f.bank.amount == amount
	isSettled := f.file.Settled != "" || f.record.isSettled
	return map[string]bool{
		"a return needs the bank's word, or the operator's once the bank is silent": v.step == giveBack && !saysReturned &&
			(f.bank != nil || was != bounced && was != returned && !f.hasHeir),
		"no return is credited twice": v.step == giveBack && (f.record.credit == itsReturn || f.record.credit == otherCredit && !f.hasHeir),
		"a plain return is credited":  saysReturned && f.record.credit == noCredit && !f.isScripts && !isSettled && v.step != giveBack,
		"a settled one is not":        v.step == giveBack && isSettled && !f.hasHeir && was != returned,
		"the operator's word credits no payment that would be sent, or is settled": v.step == giveBack && f.bank == nil && was != bounced && was != returned &&
			(isSettled || was == debited && maySend(f.record, nil, f.vouched)),
	}
}

func faultsOfNaming(f facts, v verdict) map[string]bool {
	was := f.file.State
	saysPaid := f.bank != nil && f.bank.state != bounced
	isAccountedFor := f.record.credit == itsReturn || saysPaid || f.file.Settled != "" ||
		was == sent && !f.record.isRecent && !f.isUnwatched || was == returned && f.record.credit == otherCredit
	return map[string]bool{
		"paid and credited is named":       saysPaid && f.record.credit != noCredit && v.step != dispute,
		"nothing is passed over unsaid":    v.step == rest && !isAccountedFor,
		"what is named has a reason":       (v.step == name || v.step == dispute) != (v.why != ""),
		"a dispute outlasts the bank's ID": f.bank == nil && f.file.Doubt != "" && v.step != dispute,
	}
}

func TestTheRuleHoldsInEveryStateOfRecordBankAndFolder(t *testing.T) {
	for what, f := range everyCase() {
		v := judge(f)
		faults := faultsOfSending(f, v)
		maps.Copy(faults, faultsOfReturns(f, v))
		maps.Copy(faults, faultsOfNaming(f, v))
		for promise, isBroken := range faults {
			if isBroken {
				t.Fatalf("%q is broken by %+v: the bank says %s of %+v", promise, v, what, f)
			}
		}
	}
}

func TestSettlingEndsJustTheDoubtThatWasNamed(t *testing.T) {
	for what, f := range everyCase() {
		if f.file.Settled != "" || judge(f).why == "" {
			continue
		}
		f.file.Settled, f.file.Doubt, f.vouched = judge(f).why, "", false
		if v := judge(f); v.why == f.file.Settled || v.step == send {
			t.Fatalf("once it is settled, the verdict is %+v: the bank says %s of %+v", v, what, f)
		}
	}
}

func TestAReportsIDIsPlacedOrRefused(t *testing.T) {
	const id = "0123456789abcdef0123456789abcdef"
	scripts := "2027/Jan-" + id + id
	for spelt, meant := range map[string]string{
		id: id, strings.ToUpper(id): id, " " + id + " ": id, "'" + id: id, "\ufeff" + id: id, "01234567-89ab-cdef-0123-456789abcdef": id,
		scripts: scripts, strings.ToUpper(scripts): scripts,
		id[1:]: "", "0x" + id: "", id + "/2": "", "1.23457E+30": "", "": "", scripts[:35]: "",
	} {
		words, err := parseReport(strings.NewReader(spelt + ",Returned, 5\r\n"))
		if isPlaced := words[plainID(meant)] != nil; isPlaced != (meant != "") || isPlaced != (err == nil) {
			t.Errorf("%q gives %v and %v", spelt, words, err)
		}
	}
}
