package main

import (
	"strings"
	"sync"
	"testing"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestABanIsToldListedKeptByARefoundingAndLifted(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	old := keepertest.New(t, keepertest.Options{})
	const reason, terms = `=1+1, "quoted"`, `from epoch 2 until 2100-01-01T00:00:00Z: "=1+1, \"quoted\""`
	expectOn(t, old, banCommand(), 0, terms, "host-0", "host-0", "--reason", reason, "--until", "2100-01-01")
	expectOn(t, old, accountCommand(), 0, terms, "host-0")
	expectOn(t, old, bansCommand(), 0, `,host-0,2,2100-01-01T00:00:00Z,"'=1+1, ""quoted"""`, "--csv")
	old.Play()
	expectOn(t, old, explainCommand(), 0, "It is banned, so its weight ends", "--epoch", "1", "--host", "host-0")
	old.Hosts = old.Hosts[1:]
	old.Play()
	expectOn(t, old, explainCommand(), 0, terms, "--epoch", "2", "--host", "host-0")

	c := keepertest.New(t, keepertest.Options{From: backupOf(t, old)})
	claim := c.Hosts[0].Claim(c.RunTo(1, pb.Phase_PHASE_WORK))
	if _, err := c.Client.PostClaim(t.Context(), claim); err == nil || !strings.Contains(err.Error(), "banned this account from epoch 1") {
		t.Errorf("after a refounding, the banned host's claim gives %v", err)
	}
	expectOn(t, c, unbanCommand(), 0, "is not banned", "host-0")
	if listed := expectOn(t, c, bansCommand(), 0, "", "--json"); listed != "" {
		t.Errorf("the bans are %s", listed)
	}
	c.Play()
	expectOn(t, c, explainCommand(), 0, "It lost no bond. At a rate", "--epoch", "1", "--host", "host-0")
}

func TestAMachineIsToldOfItsOwnersBan(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	s := newShop(t, new(sync.Map))
	s.do("owner token TOKEN 2 5; keys grant PUBLIC --may ban; ban acme --reason sanctions --operator-key SECRET")
	expectOn(t, s.c, accountCommand(), 0, "banned this machine's owner from epoch 2", "acme/m1")
	expectOn(t, s.c, unbanCommand(), 0, "has no ban of its own, but its owner", "acme/m1")
	expectOn(t, s.c, ownerCommand(), 0, "acme/m1", "show", "acme", "--state", "banned")
	cmd, args := s.parse("host join --token TOKEN --name m2 --dir FRESH")
	expectOn(t, s.c, cmd, exitBadInput, "sanctions", args...)
	s.do("unban acme --operator-key SECRET; host join --token TOKEN --name m2 --dir FRESH")
}

func TestABanWarnsOfAShareOverAThirdAndRefusesBadInput(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	warnings := func(host string) string {
		var text strings.Builder
		cmd := banCommand()
		cmd.SetOut(new(strings.Builder))
		cmd.SetErr(&text)
		cmd.SetArgs([]string{host, "--reason", "fraud", "--network", c.Layout.Network()})
		noError(t, cmd.ExecuteContext(t.Context()))
		return text.String()
	}
	if first, second := warnings("host-0"), warnings("host-1"); first != "" || strings.Count(second, "from 33.3% to 50.0%") != 2 || !strings.Contains(second, "host-3") {
		t.Errorf("the first ban warns %q, and the second %q", first, second)
	}
	expectOn(t, c, banCommand(), exitBadInput, "no account", "nobody", "--reason", "fraud")
	expectOn(t, c, banCommand(), exitBadInput, "1 to 200 bytes", "host-2", "--reason", "")
	expectOn(t, c, banCommand(), exitBadInput, "a time to come", "host-2", "--reason", "fraud", "--until", "2001-01-01")
	expectOn(t, underRules5(t), banCommand(), exitBadInput, "only from rules 7", "host-2", "--reason", "fraud")
}
