package main

import (
	"sync"
	"testing"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/support/testmode"
)

func TestASentDraftEndsAsItsCommandDoes(t *testing.T) {
	t.Parallel()
	s := newShop(t, new(sync.Map))
	s.words["TYPO"] = s.do("keys recovery SECRET; keys new STRANGER")
	for _, slip := range []struct {
		command, key, text string
		code               int
	}{
		{"keys revoke TYPO", s.c.Layout.OperatorKey(), "never had", exitBadAnswer},
		{"keys revoke PUBLIC", s.c.Layout.OperatorKey(), "keeps its power", exitBadAnswer},
		{"upgrade cancel", s.c.Layout.OperatorKey(), "nothing to cancel", exitBadInput},
		{"credit --id x golf 5", "STRANGER", "may still count", exitBadAnswer},
		{"lease --id y golf --epochs 5", "STRANGER", "may still count", exitBadAnswer},
	} {
		for _, line := range []string{"draft send " + s.draftBy(slip.key, slip.command), slip.command + " --operator-key " + slip.key} {
			cmd, args := s.parse(line)
			expectOn(t, s.c, cmd, slip.code, slip.text, args...)
		}
	}
}

func TestADraftThatHasBecomeASlipNeedsForce(t *testing.T) {
	t.Parallel()
	s := newShop(t, new(sync.Map))
	send := "draft send " + s.draftOf("debit --id x golf 5")
	s.do("payouts delay 1h; host withdraw 5")
	cmd, args := s.parse(send)
	s.changesNothing("the draft", func() { expectOn(t, s.c, cmd, exitBadAnswer, "has asked to withdraw", args...) })
	s.do(send + " --force; " + send)
	expectBalance(t, s.c, "golf", 100_000-5)
}

func TestAVoidDraftThatIsHeldBackIsNotCalledValid(t *testing.T) {
	t.Parallel()
	s := newShop(t, new(sync.Map))
	send := "draft send " + s.draftOf("debit --id x golf 5")
	cmd, args := s.parse("debit --id x golf 200000 --force")
	expectOn(t, s.c, cmd, exitBadInput, "", args...) // the refusal voids what was signed under its ID
	s.do("payouts delay 1h; host withdraw 5")
	cmd, args = s.parse(send)
	expectOn(t, s.c, cmd, exitBadAnswer, "is not sent, and this does not void it:", args...)
	cmd, args = s.parse(send + " --force")
	expectOn(t, s.c, cmd, exitBadInput, "", args...)
	expectBalance(t, s.c, "golf", 100_000)
}

func TestADraftedActivationNeedsForceOnceAKeeperIsDown(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	s := shopOn(t, readyForRules6(t, 5), new(sync.Map))
	send := "draft send " + s.draftOf("upgrade activate --epoch 9")
	s.c.Stop(s.c.Leader().GetKeeper()%5 + 1)
	cmd, args := s.parse(send)
	s.changesNothing("the draft", func() { expectOn(t, s.c, cmd, exitBadAnswer, "does not answer", args...) })
	s.do(send + " --force; " + send)
	s.do("draft send " + s.draftOf("upgrade cancel"))
}

func TestDraftedSettingsNeedForceOnceTheyLockHostsOut(t *testing.T) {
	t.Parallel()
	s := newShop(t, new(sync.Map))
	send := "draft send " + s.draftOf("params --bond-per-unit 100000")
	s.do("debit --id x host-0 999999000000 --deposit")
	cmd, args := s.parse(send)
	s.changesNothing("the draft", func() { expectOn(t, s.c, cmd, exitBadAnswer, "locks out 25.0% of the weight", args...) })
	s.do(send + " --force; " + send)
	s.do("draft send " + s.draftOf("class add gpu"))
	s.do("draft send " + s.draftOf("class set gpu --max-claims 5000"))
	s.do("draft send " + s.draftOf("class set gpu --puzzle MODULE --cost 1 --min-score 256 --force") + " --force")
}

func TestADraftedRetirementIsJudgedAsItIsSent(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	founding := keepertest.New(t, keepertest.Options{})
	expectOn(t, founding, classCommand(), 0, "", "add", "gpu")
	founding.Play()
	books := backupOf(t, founding)
	books.Accounts[0].Class = "gpu"
	s := shopOn(t, keepertest.New(t, keepertest.Options{From: books}), new(sync.Map))
	send := "draft send " + s.draftOf("class retire gpu --force")
	for line, code := range map[string]int{send: exitBadAnswer, "class retire gpu": exitBadInput} {
		cmd, args := s.parse(line)
		s.changesNothing(line, func() { expectOn(t, s.c, cmd, code, "would lose their weight", args...) })
	}
	s.do(send + " --force; " + send + "; class retire gpu")
}
