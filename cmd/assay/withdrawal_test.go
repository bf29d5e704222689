package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/owner"
	"kestrelgrid.example/assay/internal/support/testmode"
)

// expectLostAnswer runs a command whose order is carried out, and whose output is lost.
func expectLostAnswer(t *testing.T, c *keepertest.Cluster, cmd *cobra.Command, args ...string) {
	t.Helper()
	top := &cobra.Command{Use: "assay", SilenceErrors: true, SilenceUsage: true}
	top.AddCommand(cmd)
	top.SetOut(fullDisk{})
	top.SetErr(fullDisk{})
	top.SetArgs(append([]string{cmd.Name(), "--network", c.Layout.Network()}, args...))
	if err := execute(t.Context(), top); err == nil || exitCode(err) != exitUnavailable {
		t.Fatalf("%s %v, whose output is lost, gives: %v", cmd.Name(), args, err)
	}
}

// A customer is a host or an owner with a deposit of 100,000.
type customer struct {
	command func() *cobra.Command
	flags   []string
}

func eachCustomer(t *testing.T, test func(*testing.T, *keepertest.Cluster, customer)) {
	for flag, command := range map[string]func() *cobra.Command{"--dir": hostCommand, "--owner-key": ownerCommand} {
		t.Run(command().Name(), func(t *testing.T) {
			t.Parallel()
			c, u := keepertest.New(t, keepertest.Options{}), customer{command, []string{flag, filepath.Join(t.TempDir(), "key")}}
			key := strings.TrimSpace(expectOn(t, c, command(), 0, "", u.with("init")...))
			expectOn(t, c, creditCommand(), 0, "", "--id", "deposit", "--name", "golf", key, "100000")
			test(t, c, u)
		})
	}
}

func (u customer) with(args ...string) []string { return append(args, u.flags...) }

func (u customer) getAddress(t *testing.T, c *keepertest.Cluster) {
	expectOn(t, c, payoutsCommand(), 0, "", "delay", "1s")
	expectOn(t, c, u.command(), 0, "", u.with("address", "home")...)
	c.Play()
	c.Play()
}

func payAllThatIsDue(t *testing.T, c *keepertest.Cluster, id string, total int) {
	t.Helper()
	file := filepath.Join(t.TempDir(), "due.csv")
	expectOn(t, c, payoutsCommand(), 0, "", "due", "--out", file)
	expectOn(t, c, debitCommand(), 0, "", "--id", id, "--csv", file, "--total", fmt.Sprint(total))
}

func TestARepeatedWithdrawalIsServedOnce(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	eachCustomer(t, func(t *testing.T, c *keepertest.Cluster, u customer) {
		u.getAddress(t, c)
		expectLostAnswer(t, c, u.command(), u.with("withdraw", "400")...)
		payAllThatIsDue(t, c, "first", 400)
		c.Play()
		expectOn(t, c, u.command(), 0, "", u.with("withdraw", "400")...)
		expectOn(t, c, payoutsCommand(), 0, "[]", "due", "--json")

		// Once the outcome has been told, the same words are a new request.
		expectOn(t, c, u.command(), 0, "", u.with("withdraw", "400")...)
		payAllThatIsDue(t, c, "second", 400)

		// The record forgets all but the last message, so this repeat can only be refused.
		expectLostAnswer(t, c, u.command(), u.with("withdraw", "300")...)
		payAllThatIsDue(t, c, "third", 300)
		expectOn(t, c, u.command(), 0, "", u.with("address", "home")...)
		c.Play()
		expectOn(t, c, u.command(), exitUnavailable, "may have been carried out", u.with("withdraw", "300")...)
		expectOn(t, c, payoutsCommand(), 0, "[]", "due", "--json")
	})
}

func TestAWithdrawalThatNoPayoutWouldServeIsRefused(t *testing.T) {
	t.Parallel()
	eachCustomer(t, func(t *testing.T, c *keepertest.Cluster, u customer) {
		expectOn(t, c, u.command(), exitBadInput, "serve no withdrawal", u.with("withdraw", "all")...)
		expectOn(t, c, u.command(), 0, "", u.with("withdraw", "0")...)
	})
}

func TestAWithdrawalIsNotPaidByHandAndAgain(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	eachCustomer(t, func(t *testing.T, c *keepertest.Cluster, u customer) {
		u.getAddress(t, c)
		expectOn(t, c, u.command(), 0, "", u.with("withdraw", "400")...)
		receipt := filepath.Join(t.TempDir(), "paid")
		for _, mark := range []string{"--deposit", "--receipt=" + receipt, "--json"} {
			expectOn(t, c, debitCommand(), exitBadInput, "has asked to withdraw 400", "--id", "by hand", "golf", "400", mark)
		}
		if _, err := os.Stat(receipt); err == nil {
			t.Error("a refused debit has a receipt")
		}
		payAllThatIsDue(t, c, "by hand", 400)
	})
}

func TestNoOtherRequestDisplacesAKeptWithdrawal(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	for _, amount := range []string{"777", "400"} {
		eachCustomer(t, func(t *testing.T, c *keepertest.Cluster, u customer) {
			second := keepertest.New(t, keepertest.Options{})
			key := strings.TrimSpace(expectOn(t, c, u.command(), 0, "", u.with("init")...))
			expectOn(t, second, creditCommand(), 0, "", "--id", "deposit", "--name", "golf", key, "100000")
			for _, market := range []*keepertest.Cluster{c, second} {
				expectOn(t, market, payoutsCommand(), 0, "", "delay", "1s")
			}
			expectLostAnswer(t, c, u.command(), u.with("withdraw", "400")...)
			expectOn(t, c, debitCommand(), 0, "", "--id", "paid", "golf", "400", "--force")
			for i := range 3 {
				expectOn(t, second, u.command(), 0, "", u.with("withdraw", amount)...)
				expectWithdrawal(t, second, amount)
				expectOn(t, second, debitCommand(), 0, "", "--id", fmt.Sprint(i), "golf", amount, "--force")
			}
			expectOn(t, c, u.command(), 0, "", u.with("withdraw", "400")...)
			expectWithdrawal(t, c, "0")

			expectLostAnswer(t, c, u.command(), u.with("withdraw", "300")...)
			expectOn(t, c, u.command(), 0, "", u.with("withdraw", "5")...)
			c.Play()
			expectOn(t, c, u.command(), exitUnavailable, "may have been carried out", u.with("withdraw", "300")...)
			expectWithdrawal(t, c, "5")
		})
	}
}

func expectWithdrawal(t *testing.T, c *keepertest.Cluster, want string) {
	t.Helper()
	account, err := owner.Account(t.Context(), c.Client, "golf")
	if asked := account.GetPayee().GetWithdrawal(); err != nil || fmt.Sprint(asked) != want {
		t.Errorf("golf asks for %d, want %s (%v)", asked, want, err)
	}
}
