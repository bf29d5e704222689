package stage

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/lab/testnet/scenario"
	"kestrelgrid.example/assay/internal/setup"
)

func TestParseAddresses(t *testing.T) {
	for text, want := range map[string]setup.Addresses{
		"k1":         {API: "k1:7400", Peer: "k1:7401"},
		"[::1]:9000": {API: "[::1]:9000", Peer: "[::1]:9001"},
		"":           {}, ":80": {}, "k1:": {}, "k1:65535": {}, "::1": {},
	} {
		if got, err := ParseAddresses(text); got != want || (err == nil) != (want.API != "") {
			t.Errorf("%q gave %v, %v", text, got, err)
		}
	}
}

func TestPreparedFolderHoldsEpochOneAndIsNeverOverwritten(t *testing.T) {
	s, err := scenario.Parse([]byte("keepers = 1\nswarms = 3\n[hosts]\ncount = 9"), "")
	if err != nil {
		t.Fatal(err)
	}
	dir, keepers := filepath.Join(t.TempDir(), "my net"), []setup.Addresses{{API: "127.0.0.1:1", Peer: "127.0.0.1:2"}}
	// A new volume counts as empty.
	if err := os.MkdirAll(filepath.Join(dir, "lost+found"), 0o700); err != nil {
		t.Fatal(err)
	}
	if _, err := Prepare(dir, s, nil); err == nil {
		t.Error("too few keepers were accepted")
	}
	if _, err := Prepare(dir, s, keepers); err != nil {
		t.Fatal(err)
	}
	if _, err := Prepare(dir, s, keepers); err == nil || !strings.Contains(err.Error(), "not empty") {
		t.Errorf("a second Prepare gave %v", err)
	}
	moved := dir + " moved"
	if err := os.Rename(dir, moved); err != nil {
		t.Fatal(err)
	}
	st, err := Open(moved)
	if err != nil {
		t.Fatal(err)
	}
	if genesis, err := setup.LoadGenesis(st.Layout.Genesis(), st.Network); err != nil || genesis.GetHoldEpoch() != 1 || len(genesis.GetAccounts()) != 9 {
		t.Errorf("got %v, %v", genesis, err)
	}
	if script := st.Script("assay"); len(script.Keepers) != 1 || len(script.Swarms) != 3 || script.Release != "assay stage release '"+moved+"'" {
		t.Errorf("got %s", script)
	}
}
