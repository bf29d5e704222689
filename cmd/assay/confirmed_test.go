package main

import (
	"encoding/hex"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	"kestrelgrid.example/assay/protocol"
)

// A second keeper confirms an order by taking its repeat, so no repeat may be refused.
func TestEveryKindOfOrderCanBeConfirmed(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 3})
	payments := hex.EncodeToString(protocol.Signer{Key: ledgertest.Key("payments")}.Public())
	for _, order := range []struct {
		command func() *cobra.Command
		args    string
	}{
		{holdCommand, ""},
		{releaseCommand, ""},
		{paramsCommand, "--fee 7"},
		{paramsCommand, "--fee 8 --at-once"},
		{leaseCommand, "--id rent host-0 --epochs 3"},
		{leaseCommand, "--id end host-0 --epochs 0"},
		{classCommand, "add gpu"},
		{classCommand, "set gpu --fee 9"},
		{classCommand, "retire gpu"},
		{keysCommand, "payments " + payments},
		{backupsCommand, "close"},
	} {
		expectOn(t, c, order.command(), 0, "", strings.Fields(order.args)...)
	}
}
