package main

import (
	"sync"
	"testing"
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

func TestADraftedActivationNeedsForceOnceAKeeperIsDown(t *testing.T) {
	t.Parallel()
	s := shopOn(t, readyForRules6(t, 5), new(sync.Map))
	send := "draft send " + s.draftOf("upgrade activate --epoch 9")
	s.c.Stop(s.c.Leader().GetKeeper()%5 + 1)
	cmd, args := s.parse(send)
	s.changesNothing("the draft", func() { expectOn(t, s.c, cmd, exitBadAnswer, "does not answer", args...) })
	s.do(send + " --force; " + send)
	s.do("draft send " + s.draftOf("upgrade cancel"))
}
