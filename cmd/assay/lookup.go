package main

import (
	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/protocol"
)

// lookupFlags gives a look-up its --epoch and --host flags.
func lookupFlags(cmd *cobra.Command) (epoch *uint64, host *string) {
	return cmd.Flags().Uint64("epoch", 0, "the epoch's `number` (default: the open one)"), hostFlag(cmd)
}

// hostFlag gives a command the --host flag, whose value is spelled as the record spells it.
func hostFlag(cmd *cobra.Command) *string {
	host := new(string)
	cmd.Flags().Func("host", "the host's `name`, or its key in hex or base64", func(text string) error {
		*host = protocol.CanonicalHost(text)
		return nil
	})
	return host
}
