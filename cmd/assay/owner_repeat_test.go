package main

import (
	"context"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/owner"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestAnOwnersOvertakenOrderSucceedsOnlyIfItsWorkIsDone(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c, dir := keepertest.New(t, keepertest.Options{}), t.TempDir()
	keyFile := filepath.Join(dir, "owner.key")
	run := func(cmd *cobra.Command, args ...string) string {
		return strings.TrimSpace(expectOn(t, c, cmd, 0, "", args...))
	}
	run(creditCommand(), "--id", "a", "--name", "acme", run(ownerCommand(), "init", "--owner-key", keyFile), "100000")
	run(hostCommand(), "init", "--dir", dir)
	run(ownerCommand(), "add", "--owner-key", keyFile, "--name", "1", run(hostCommand(), "consent", "--dir", dir, "acme"), "30000")

	// overtaken makes a command whose order is overtaken, after its draft, by one that sets an allowance.
	overtaken := func(allowance string, then func()) *cobra.Command {
		other := fileHolding(t, run(ownerCommand(), "sign", "--owner-key", keyFile, fileHolding(t, run(ownerCommand(), "fund", "--draft-for", "acme", "1", allowance))))
		run(creditCommand(), "--id", allowance, "acme", "1") // so the command has seen a later entry
		cmd := &cobra.Command{}
		flags := &ownerFlags{network: networkFlag(cmd), keyFile: keyFile}
		return flags.giveOrder(cmd, func(ctx context.Context, d owner.Drafter, args []string) (*pb.OwnerOrder, error) {
			run(ownerCommand(), "send", other)
			then()
			return fundMachine(ctx, d, args)
		})
	}
	expectOn(t, c, overtaken("20000", func() {}), 0, "holds 20000", "1", "20000")
	// The allowance stands, and the top-up is still to do.
	topUp := overtaken("25000", func() { run(debitCommand(), "--id", "c", "acme/1", "1000") })
	expectOn(t, c, topUp, exitBadInput, "next order has nonce", "1", "25000")
	// So is the sweep.
	takeBack := overtaken("26000", func() { run(creditCommand(), "--id", "d", "acme/1", "1000") })
	expectOn(t, c, takeBack, exitBadInput, "next order has nonce", "1", "26000")
	expectOn(t, c, overtaken("0", func() {}), exitBadInput, "next order has nonce", "1", "40000")
	expectBalance(t, c, "acme/1", 0)
}
