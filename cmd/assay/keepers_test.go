package main

import (
	"os"
	"testing"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/keys"
)

func TestRenewalNeedsNoQuorum(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 3})
	certificate := func() string {
		text, err := os.ReadFile(c.Layout.Keys(1).Path(keys.CertificateFile))
		if err != nil {
			t.Fatal(err)
		}
		return string(text)
	}
	old := certificate()
	c.Stop(2)
	c.Stop(3)
	out := expectOn(t, c, keepersCommand(), exitUnavailable, "keeper 3", "renew")
	if out != "Renewed the certificates of keepers [1].\n" || certificate() == old {
		t.Errorf("keeper 1 has no new certificate, and the command says %q", out)
	}
}
