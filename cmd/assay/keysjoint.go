package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/internal/operator/signing"
)

func jointKeyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "joint FILE --require N PUBLIC-KEY...", Short: "Write a key for which several people must sign", Args: cobra.MinimumNArgs(2),
		Long: `Any N of 2 to 7 keys sign for a joint key, with "assay draft sign". Its file holds no secret, and the same
keys and N always give the same one. It can be the operator's key, the recovery key, or have a grant.`,
		Example: `  assay keys joint board.json --require 2 "$ann" "$bob" "$cy"
  assay keys replace --with board.json --draft handover.json`,
	}
	threshold := cmd.Flags().Uint32("require", 0, "the `number` of keys that must sign")
	cobra.CheckErr(cmd.MarkFlagRequired("require"))
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		keys, err := readKeys(args[1:])
		if err != nil {
			return err
		}
		var members [][]byte
		for _, key := range keys {
			if key.Joint != nil {
				return errors.New("a joint key cannot be a member of another")
			}
			members = append(members, key.Public)
		}
		joint, err := signing.WriteJointKey(args[0], *threshold, members)
		if err == nil {
			_, err = fmt.Fprintf(cmd.OutOrStdout(), "%x\n", joint.Public)
		}
		return err
	}
	return cmd
}
