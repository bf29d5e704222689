package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/lab/upgrade"
	"kestrelgrid.example/assay/internal/operator/backup"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/protocol"
)

func TestInitListsTheBackPayThatAMakeGoodMustTakeBack(t *testing.T) {
	t.Parallel()
	folder, layout := filepath.Join(upgrade.Unpack(t, protocol.Version2, "backup"), "backup"), setup.Layout(filepath.Join(t.TempDir(), "new"))
	said, err := outputOf(initCommand(), "--dir", string(layout), "--force", "--from-backup", folder, "--deal", "127.0.0.1:7410")
	noError(t, err)
	b, err := backup.Open(folder)
	noError(t, err)
	defer b.Close()
	last, err := b.Checkpoint()
	noError(t, err)
	want := "key,amount\n"
	for _, a := range last.GetAccounts() {
		if a.GetUnpaid() > 0 {
			want += fmt.Sprintf("%x,%d\n", a.GetKey(), a.GetUnpaid())
		}
	}
	if got := textOf(t, layout.BackPay()); got != want || !strings.Contains(said, "--id undo-back-pay --csv "+layout.BackPay()) {
		t.Errorf("it says %q, and lists %q for %q", said, got, want)
	}
}

func TestInitLeavesNoListOfAnEarlierTry(t *testing.T) {
	t.Parallel()
	folder, layout := filepath.Join(upgrade.Unpack(t, protocol.Version3, "backup"), "backup"), setup.Layout(t.TempDir())
	lists := []string{layout.BackPay(), layout.BackPayFees(), layout.UncoveredFees()}
	for _, path := range lists {
		noError(t, os.WriteFile(path, []byte("key,amount\n"), 0o600))
	}
	found := func() error {
		_, err := outputOf(initCommand(), "--dir", string(layout), "--force", "--from-backup", folder, "--deal", "127.0.0.1:7410")
		return err
	}
	noError(t, found())
	for _, path := range lists {
		if _, err := os.Stat(path); err == nil {
			t.Errorf("%s is left", path)
		}
	}
	// Those of a network that was founded stay.
	noError(t, os.WriteFile(lists[0], []byte("kept"), 0o600))
	if err := found(); err == nil || textOf(t, lists[0]) != "kept" {
		t.Errorf("a second founding gives %v", err)
	}
}

func TestInitWritesTheKeepersConfigsBeforeTheNetworkFile(t *testing.T) {
	t.Parallel()
	layout := setup.Layout(t.TempDir())
	noError(t, os.Mkdir(layout.Genesis(), 0o700)) // stops it just before the network file
	_, err := outputOf(initCommand(), "--dir", string(layout), "--hosts", fileHolding(t, "name,weight\na,1000\n"), "--deal", "127.0.0.1:7410", "127.0.0.1:7420")
	if _, missing := os.Stat(layout.Network()); err == nil || missing == nil {
		t.Fatalf("it was not stopped: %v", err)
	}
	for _, id := range []uint64{1, 2} {
		_, err := os.Stat(dealtHome(layout, id).ConfigFile())
		noError(t, err)
	}
}
