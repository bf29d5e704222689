package main

import (
	"path/filepath"
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/support/knownbug"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// copyBeforeADebit returns a backup that lacks the network's last order, and the data folder of its stopped keeper.
func copyBeforeADebit(t *testing.T) (folder, data string) {
	t.Helper()
	c, data := withDataOnDisk(t, 1)
	folder = filepath.Join(t.TempDir(), "backup")
	expectOn(t, c, keeperCommand(), 0, "holds 0 settled", "backup", "--data", data, folder)
	expectOn(t, c, debitCommand(), 0, "1 debited now", "--id", "last-debit", "--deposit", "host-0", "7")
	c.Stop(1)
	return folder, data
}

func TestARefoundingNamesTheOrdersThatASurvivorDoesNotKnowToBeCommitted(t *testing.T) {
	t.Parallel()
	folder, data := copyBeforeADebit(t)
	if _, report, err := succeed(t.Context(), folder, []string{data}, ""); err != nil || !strings.Contains(report, "last-debit") {
		t.Errorf("it says %q (%v)", report, err)
	}
}

func TestKnownIssueAStaleCopyFoundsANetwork(t *testing.T) {
	t.Parallel()
	folder, _ := copyBeforeADebit(t)
	_, report, err := succeed(t.Context(), folder, nil, "")
	knownbug.Want(t, err != nil, "a copy that lacks a confirmed debit is taken: %s", report)
}

func TestNoTokenOutlivesItsNetwork(t *testing.T) {
	a := &pb.Account{Tokens: []*pb.Token{{Machines: 1}}}
	if ended := endTokens(&pb.Checkpoint{Accounts: []*pb.Account{{}, a}}); ended != 1 || len(a.GetTokens()) > 0 {
		t.Errorf("%d tokens ended, and the owner is {%v}", ended, a)
	}
}
