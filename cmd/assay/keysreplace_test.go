package main

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/operator/signing"
	"kestrelgrid.example/assay/internal/setup/keys"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/support/testmode"
)

// expectKeyInForce fails unless the file holds the operator's key.
func expectKeyInForce(t *testing.T, c *keepertest.Cluster, path string) {
	t.Helper()
	key, err := keys.Load(path)
	noError(t, err)
	expectOn(t, c, keysCommand(), 0, fmt.Sprintf("operator  %x", keys.Public(key)), "list")
}

func TestAReplacementRepeatedOnAnotherNetworkKeepsTheKeyInForce(t *testing.T) {
	t.Parallel()
	c, other := keepertest.New(t, keepertest.Options{}), keepertest.New(t, keepertest.Options{})
	path := c.Layout.OperatorKey()
	expectOn(t, other, keysCommand(), exitBadInput, "not the operator key", "replace", "--operator-key", path)
	next, err := keys.Generate(path + ".next")
	noError(t, err)
	_, err = c.AsOperator().HandOver(t.Context(), signing.AtHand(next))
	noError(t, err)

	expectOn(t, other, keysCommand(), exitBadInput, "may be in force", "replace", "--operator-key", path)
	expectOn(t, c, keysCommand(), 0, "is now", "replace")
	expectKeyInForce(t, c, path)
}

func TestAReplacementSaysThatItCancelsAChangeOfKeepers(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 3})
	c.Change(3, 4)
	var said strings.Builder
	cmd := keysCommand()
	cmd.SetOut(&said)
	cmd.SetErr(&said)
	cmd.SetArgs([]string{"replace", "--network", c.Layout.Network()})
	noError(t, cmd.ExecuteContext(t.Context()))
	if !strings.Contains(said.String(), "cancels the change to keepers [1 2 4]") {
		t.Errorf("it says %q", &said)
	}
}

func TestARepeatedReplacementStillSaysThatAChangeOfKeepersIsCancelled(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 3})
	c.Change(3, 4)
	file, err := keys.OpenReplaceable(c.Layout.OperatorKey())
	noError(t, err)
	next, err := file.Next()
	noError(t, err)
	// The first run ends right after its order.
	_, err = c.AsOperator().HandOver(t.Context(), signing.AtHand(next))
	noError(t, err)
	var said strings.Builder
	cmd := keysCommand()
	cmd.SetOut(&said)
	cmd.SetErr(&said)
	cmd.SetArgs([]string{"replace", "--network", c.Layout.Network()})
	noError(t, cmd.ExecuteContext(t.Context()))
	if !strings.Contains(said.String(), "change of keepers was cancelled") {
		t.Errorf("it says %q", &said)
	}
}

func TestOverlappingReplacementsTakeTurns(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	var runs sync.WaitGroup
	failures := make([]error, 6)
	for i := range failures {
		runs.Go(func() { _, failures[i] = outputOf(keysCommand(), "replace", "--network", c.Layout.Network()) })
	}
	runs.Wait()
	replaced := 0
	for _, err := range failures {
		if err == nil {
			replaced++
		} else if !errors.Is(err, disk.ErrLocked) {
			t.Errorf("a run that had its turn failed: %v", err)
		}
	}
	expectOn(t, c, keysCommand(), 0, fmt.Sprintf("so far: %d)", replaced), "list")
	expectKeyInForce(t, c, c.Layout.OperatorKey())
}

func TestReplacementsChangeTheFilesThatLinksName(t *testing.T) {
	t.Parallel()
	c, safe := keepertest.New(t, keepertest.Options{}), t.TempDir()
	links := []string{c.Layout.OperatorKey(), c.Layout.AuthorityKey(), c.Layout.Authority(), c.Layout.Network()}
	before := map[string]string{}
	for _, link := range links {
		kept := filepath.Join(safe, filepath.Base(link))
		before[kept] = textOf(t, link)
		noError(t, os.Rename(link, kept))
		noError(t, os.Symlink(kept, link))
	}
	expectOn(t, c, keysCommand(), 0, "is now", "replace")
	expectOn(t, c, keysCommand(), 0, "is replaced", "replace-authority")
	for _, link := range links {
		kept, err := os.Readlink(link)
		if err != nil || textOf(t, kept) == before[kept] {
			t.Errorf("%s is no link to a new file (%v)", link, err)
		}
	}
	expectKeyInForce(t, c, filepath.Join(safe, "operator.key"))
}

func TestANewAuthorityIsWrittenOverNoOtherSecret(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	for _, path := range []string{c.Layout.OperatorKey(), c.Layout.Keys(1).Path("share-1.key")} {
		before := textOf(t, path)
		expectOn(t, c, keysCommand(), exitBadInput, "not written over", "replace-authority", "--ca-key", path)
		if textOf(t, path) != before {
			t.Errorf("%s was written over", path)
		}
	}
}

func TestNoDraftOfASecretOutlivesItsReplacement(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	_, err := keys.Generate(c.Layout.OperatorKey() + keys.NextSuffix)
	noError(t, err)
	for _, path := range []string{c.Layout.OperatorKey(), c.Layout.OperatorKey() + keys.NextSuffix, c.Layout.AuthorityKey()} {
		noError(t, os.Link(path, filepath.Join(filepath.Dir(path), "."+filepath.Base(path)+"."+rand.Text()+".draft")))
	}
	expectOn(t, c, keysCommand(), 0, "is now", "replace")
	expectOn(t, c, keysCommand(), 0, "", "replace-authority")
	if left, err := filepath.Glob(filepath.Join(string(c.Layout), ".*.key.*")); err != nil || len(left) > 0 {
		t.Errorf("%v are left (%v)", left, err)
	}
}
