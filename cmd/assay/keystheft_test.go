package main

import (
	"path/filepath"
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/setup/keys"
	"kestrelgrid.example/assay/internal/support/testmode"
)

func TestNoGrantedKeyDebitsOnceThePaymentsKeyIsRevokedOrReplaced(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	stolen, public := newKeyFile(t, c)
	_, next := newKeyFile(t, c)
	for _, args := range [][]string{{"revoke-payments"}, {"payments", next}} {
		expectOn(t, c, keysCommand(), 0, "", "grant", public, "--may", "debit,freeze", "--limit", "100")
		expectOn(t, c, keysCommand(), 0, public+" may freeze", args...)
		expectOn(t, c, debitCommand(), exitBadAnswer, `lacks the right "debit"`, "--id", args[0], "host-0", "1", "--payments-key", stolen)
	}
}

func TestNoKeyThatWasInTheFolderSignsAfterAReplacement(t *testing.T) {
	t.Parallel()
	c, leaked := keepertest.New(t, keepertest.Options{}), filepath.Join(t.TempDir(), "leaked.key")
	leftOver, err := keys.Generate(c.Layout.OperatorKey() + keys.NextSuffix)
	noError(t, err)
	noError(t, keys.Save(leaked, leftOver))
	expectOn(t, c, keysCommand(), 0, "is now", "replace")
	expectKeyInForce(t, c, c.Layout.OperatorKey())
	expectOn(t, c, holdCommand(), exitBadInput, "has been replaced", "--operator-key", leaked)
}

func TestTheOperatorsOwnKeyRecoversNothing(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	for range 2 {
		expectOn(t, c, keysCommand(), exitBadInput, "nothing is frozen", "recover", c.Layout.OperatorKey())
		expectOn(t, c, keysCommand(), 0, "is now", "replace")
	}
}

func TestAKeyThatIsNotNewIsCalledSo(t *testing.T) {
	path := filepath.Join(t.TempDir(), "deposit.key")
	for _, old := range []bool{false, true} {
		var said strings.Builder
		cmd := keysCommand()
		cmd.SetOut(new(strings.Builder))
		cmd.SetErr(&said)
		cmd.SetArgs([]string{"new", path})
		noError(t, cmd.ExecuteContext(t.Context()))
		if strings.Contains(said.String(), "NOT new") != old {
			t.Errorf("the key is old: %t, and the command says %q", old, &said)
		}
	}
}

func TestRevocationsAndAppointmentsAreSafeToRepeat(t *testing.T) {
	t.Parallel()
	c, ownerKey := keepertest.New(t, keepertest.Options{}), filepath.Join(t.TempDir(), "owner.key")
	firstFile, first := newKeyFile(t, c)
	_, second := newKeyFile(t, c)
	_, granted := newKeyFile(t, c)
	expectOn(t, c, keysCommand(), 0, "", "grant", granted, "--may", "hold")
	for range 2 {
		expectOn(t, c, keysCommand(), 0, "may do nothing", "revoke", granted)
		expectOn(t, c, keysCommand(), exitBadAnswer, "never had", "revoke", second)
	}
	owner := strings.TrimSpace(expectOn(t, c, ownerCommand(), 0, "", "init", "--owner-key", ownerKey))
	expectOn(t, c, creditCommand(), 0, "", "--id", "a", "--name", "acme", owner, "100000")
	expectOn(t, c, ownerCommand(), 0, "", "token", ownerKey+".token", "1", "5", "--owner-key", ownerKey)
	for _, args := range [][]string{{"recovery", first}, {"recovery", second, "--countersign", firstFile}} {
		for range 2 {
			said := expectOn(t, c, keysCommand(), 0, args[1], args...) + expectOn(t, c, ownerCommand(), 0, "", append(args, "--owner-key", ownerKey)...)
			if strings.Contains(said, "IS REPLACED") {
				t.Errorf("%v starts a wait: %s", args, said)
			}
		}
	}
}

func TestTheRecoveryKeyVouchesAndRenewsWhileItsTakeoverWaits(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 3})
	recovery, public := newKeyFile(t, c)
	expectOn(t, c, keysCommand(), 0, "", "recovery", public)
	expectOn(t, c, keysCommand(), 0, "is frozen", "recover", recovery)
	expectOn(t, c, keepersCommand(), 0, "[1 2 3]", "renew", "--operator-key", recovery)
	c.Play()
	awaitVouching(c, 1, 2)
	for _, id := range []string{"1", "2"} {
		expectOn(t, c, vouchCommand(), exitBadInput, "is frozen", "--keeper", id)
		expectOn(t, c, vouchCommand(), 0, "now counts", "--keeper", id, "--operator-key", recovery)
	}
	c.Leader()
}
