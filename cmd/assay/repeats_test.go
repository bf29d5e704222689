package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/owner"
)

func TestALeaseIsRepeatedByTheNameOfAClosedAccount(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	expectOn(t, c, creditCommand(), 0, "", "--id", "in", "--name", "rig", fmt.Sprintf("%x", c.NewHost("rig").Public()), "5")
	expectOn(t, c, leaseCommand(), 0, "2 leased", "--id", "job", "rig", "host-0", "--epochs", "9")
	expectOn(t, c, debitCommand(), 0, "", "--id", "out", "rig", "5")
	c.Play()
	expectOn(t, c, leaseCommand(), 0, "already before", "--id", "job", "rig", "host-0", "--epochs", "9")
	expectOn(t, c, leaseCommand(), exitBadInput, "", "--id", "job", "rig", "--epochs", "9")
}

func TestADraftedRevocationDoubtsAKeyThatNeverHadAGrant(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	_, key := newKeyFile(t, c)
	revoke := func(code int, text string) {
		t.Helper()
		expectOn(t, c, keysCommand(), code, text, "revoke", key, "--operator-key", fmt.Sprintf("%x", c.Operator.Public()), "--draft", filepath.Join(t.TempDir(), "draft"))
	}
	revoke(exitBadAnswer, "never had")
	expectOn(t, c, keysCommand(), 0, "", "grant", key, "--may", "hold")
	revoke(0, "Nothing is ordered yet")
}

func TestAPauseWhoseEpochSettlesBeforeItsAnswerIsNotRefused(t *testing.T) {
	t.Parallel()
	c, folder := withListedBackup(t)
	m := &machine{client: c.Client, signer: c.Hosts[0].Signer}
	noError(t, os.Rename(folder, folder+"-away"))
	var pausing sync.WaitGroup
	defer pausing.Wait()
	pausing.Go(func() {
		if told, err := m.pause(t.Context(), 1); err != nil || !strings.Contains(told, "up to epoch 1.") {
			t.Errorf("it says %q (%v)", told, err)
		}
	})
	c.Until("the pause counts", func() bool {
		a, err := owner.Account(t.Context(), c.Client, "host-0")
		return err == nil && a.GetAbsence().GetPausedUntil() > 0
	})
	c.Play()
}

func TestTheRepeatOfAPauseThatHasEndedIsNeitherDoneNorRefused(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	m := &machine{client: c.Client, signer: c.Hosts[0].Signer}
	noError(t, errorOf(m.pause(t.Context(), 1)))
	c.Play()
	for epochs, code := range map[uint64]int{1: exitBadAnswer, 2: exitBadInput} {
		if _, err := m.pause(t.Context(), epochs); err == nil || exitCode(safeToRepeat(err)) != code {
			t.Errorf("a pause of %d gives %v, want exit code %d", epochs, err, code)
		}
	}
}
