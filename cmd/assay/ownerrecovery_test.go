package main

import (
	"path/filepath"
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
)

func TestAnOwnersRecoveryKeyTakesOverUnlessBothKeysStopIt(t *testing.T) {
	t.Parallel()
	c, dir := keepertest.New(t, keepertest.Options{}), t.TempDir()
	first := filepath.Join(dir, "owner.key")
	recovery, public := newKeyFile(t, c)
	with := func(key string, code int, text string, args ...string) string {
		t.Helper()
		return strings.TrimSpace(expectOn(t, c, ownerCommand(), code, text, append(args, "--owner-key", key)...))
	}
	expectOn(t, c, creditCommand(), 0, "1 credited", "--id", "a", "--name", "acme", with(first, 0, "", "init"), "100000")
	expectOn(t, c, hostCommand(), 0, "", "init", "--dir", dir)
	with(first, 0, "holds 5", "add", "--name", "1", expectOn(t, c, hostCommand(), 0, "", "consent", "acme", "--dir", dir), "5")
	with(recovery, exitBadInput, "no recovery key", "recover", "--for", "acme")
	appoint := []string{"recovery", public, "--delay", "5s", "--force"}
	with(first, 0, "delay of 5s", appoint...)
	with(first, exitBadInput, "is another key", "recover", "--for", "acme")
	with(recovery, exitBadInput, "--for", "recover")
	with(recovery, 0, "TAKES OVER", "recover", "--for", "acme")
	with(first, exitBadInput, "is frozen", "fund", "1", "6")

	order := with(first, 0, "", append(appoint, "--countersign", public, "--draft-for", "acme")...)
	for _, key := range []string{recovery, first} {
		order = with(key, 0, "", "sign", fileHolding(t, order))
	}
	with(first, 0, "delay of 5s", "send", fileHolding(t, order))
	with(first, 0, "holds 6", "fund", "1", "6")

	with(recovery, 0, "TAKES OVER", "recover", "--for", "acme")
	with(first, 0, "TAKES OVER", "show")
	c.Play()
	with(first, exitBadInput, "is another key", "fund", "1", "7")
	with(recovery, 0, "holds 8", "fund", "1", "8", "--for", "acme")
	with(recovery, 0, "", "token", filepath.Join(t.TempDir(), "token"), "4", "8", "--for", "acme", "--lasts", "48h")
	with(recovery, 0, public, "show", "--for", "acme")
}
