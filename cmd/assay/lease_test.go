package main

import (
	"fmt"
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
)

func TestALeaseIsShownSafeToRepeatAndCanBeEnded(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	expectOn(t, c, leaseCommand(), 0, "2 leased for 5 epochs", "--id", "a", "host-0", "host-1", "--epochs", "5")
	expectOn(t, c, leaseCommand(), 0, "already before", "--id", "a", "host-0", "host-1", "--epochs", "5")
	expectOn(t, c, leaseCommand(), exitBadInput, "a different order", "--id", "a", "host-0", "--epochs", "6")
	expectOn(t, c, leaseCommand(), exitBadInput, "no account", "--id", "b", "nobody", "--epochs", "1")
	expectOn(t, c, leaseCommand(), exitBadInput, "at most 65536 epochs", "--id", "b", "host-0", "--epochs", "65537")
	expectOn(t, c, accountCommand(), 0, "leased up to epoch 6", "host-1")
	expectOn(t, c, leaseCommand(), 0, "no longer leased", "--id", "b", "host-1", "--epochs", "0")
	expectOn(t, c, accountCommand(), 0, "leased up to epoch 1", "host-1")
}

func TestThePoolAndSurpriseAreSettings(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	expectOn(t, c, paramsCommand(), exitBadInput, "there is no reward pool", "--reset-pool")
	expectOn(t, c, paramsCommand(), exitBadInput, "would pay more than they earn", "--reward-pool", "10")
	expectOn(t, c, paramsCommand(), 0, "9000000", "--reward-pool", "9000000")
	expectOn(t, c, paramsCommand(), 0, `"pool_resets": "1"`, "--reset-pool", "--json")
	expectOn(t, c, paramsCommand(), 0, "", "--reward-pool", "0", "--force", "--at-once")
	if resets := c.Epoch().GetParams().GetPoolResets(); resets != 0 {
		t.Errorf("with no pool, %d resets still bar hosts of version 4", resets)
	}
	expectOn(t, c, paramsCommand(), exitBadInput, "three quarters of the period", "--surprise")
	expectOn(t, c, paramsCommand(), 0, "true", "--surprise", "--period", "0", "--force")
}

func TestAHostPausesOnceAndNeedsBothHooks(t *testing.T) {
	t.Parallel()
	const hourMs = 3_600_000
	dir, key := initHost(t)
	flags := []string{"--dir", dir, "--network", startKeeperFor(t, key, hourMs)}
	for _, step := range []struct {
		code int
		text string
		args []string
	}{
		{exitBadInput, "from 1 to 48", []string{"pause", "--epochs", "49"}},
		{0, "is paused up to epoch 3. Its next pause can begin in epoch 31", []string{"pause", "--epochs", "3"}},
		{0, "already paused up to epoch 3", []string{"pause", "--epochs", "3"}},
		{exitBadInput, "can begin in epoch 31", []string{"pause", "--epochs", "4"}},
		{exitBadInput, "go together", []string{"--before-work", "true"}},
		{exitBadInput, "--after-work", []string{"--before-work", "true", "--after-work", "./no-such-program"}},
	} {
		out, err := outputOf(hostCommand(), append(step.args, flags...)...)
		if (err != nil) != (step.code != 0) || !strings.Contains(fmt.Sprint(out, err), step.text) {
			t.Errorf("%v printed %q and ended with %v, want %q", step.args, out, err, step.text)
		}
	}
}

func TestALeaseIsRepeatedByANameThatHasClosedOrPassedOn(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	open := func(id, name string) {
		expectOn(t, c, creditCommand(), 0, "", "--id", id, "--name", name, fmt.Sprintf("%x", c.NewHost(id).Public()), "5")
	}
	lease := func(code int, text string, hosts ...string) {
		t.Helper()
		expectOn(t, c, leaseCommand(), code, text, append(hosts, "--id", "job", "--epochs", "48")...)
	}
	open("first", "old")
	c.Play()
	open("second", "new")
	lease(0, "3 leased", "old", "new", "host-0")
	for _, name := range []string{"old", "new"} {
		expectOn(t, c, debitCommand(), 0, "", "--id", name, name, "5")
	}
	c.Play()
	lease(0, "already before", "old", "new", "host-0")
	open("third", "old")
	lease(0, "already before", "old", "new", "host-0")
	lease(exitBadInput, "a different order", "old", "typo", "host-0")
	lease(exitBadInput, "a different order", "old", "host-1", "host-0")
}
