package main

import "github.com/spf13/cobra"

// lookupFlags gives a look-up its --epoch and --host flags.
func lookupFlags(cmd *cobra.Command) (epoch *uint64, host *string) {
	return cmd.Flags().Uint64("epoch", 0, "the epoch's `number` (default: the open one)"), hostFlag(cmd)
}

func hostFlag(cmd *cobra.Command) *string {
	return cmd.Flags().String("host", "", "the host's `name`, or its key in hex or base64")
}
