package main

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/setup/keys"
	"kestrelgrid.example/assay/protocol"
)

func init() { root.AddCommand(keysCommand()) }

func keysCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "keys", Short: "Grant rights to keys, and replace or recover the operator's, while epochs run"}
	f := operatorFlags(cmd)
	cmd.AddCommand(
		listKeysCommand(f.network), replaceAuthorityCommand(f), replaceKeyCommand(f),
		grantCommand(f), revokeCommand(f), jointKeyCommand(), recoveryKeyCommand(f), recoverCommand(f),
		&cobra.Command{
			Use: "new FILE", Short: "Make a key, unless the file exists, and print its public half", Args: cobra.ExactArgs(1),
			RunE: func(cmd *cobra.Command, args []string) error {
				if _, err := os.Stat(args[0]); err == nil {
					cmd.PrintErrf("This key is NOT new: %s exists already. After a theft, make one under another name.\n", args[0])
				}
				return printNewKey(cmd, args[0])
			},
		},
		&cobra.Command{
			Use: "payments PUBLIC-KEY", Short: "Let a key debit and do nothing else, in place of any other", Args: cobra.ExactArgs(1),
			RunE: f.run(f.thenRekey(setPaymentsKey)),
		},
		&cobra.Command{Use: "revoke-payments", Short: "Let only the operator's key debit", Args: cobra.NoArgs, RunE: f.run(f.thenRekey(setPaymentsKey))},
	)
	return cmd
}

// printNewKey makes the key at path, unless there is one, and prints its public half.
func printNewKey(cmd *cobra.Command, path string) error {
	key, err := keys.LoadOrGenerate(path)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(cmd.OutOrStdout(), "%x\n", keys.Public(key))
	return err
}

// parsePublicKey reads a key in hex or base64.
func parsePublicKey(text string) ([]byte, error) {
	key, ok := protocol.ParseKey(protocol.CanonicalHost(text))
	if !ok {
		return nil, fmt.Errorf("%.80q is not a public key in hex or base64", text)
	}
	return key[:], protocol.CheckKey(key[:])
}

// setPaymentsKey revokes the key if it is given none.
func setPaymentsKey(cmd *cobra.Command, o operator.Operator, args []string) (err error) {
	var key []byte
	done := "Only the operator's key may debit now."
	if len(args) > 0 {
		if key, err = parsePublicKey(args[0]); err != nil {
			return err
		}
		done = fmt.Sprintf("Key %x may debit now, and no other but the operator's.", key)
	}
	narrowed, err := o.SetPaymentsKey(cmd.Context(), key)
	if err != nil {
		return err
	}
	for _, grant := range narrowed {
		printGrant(cmd, grant.GetKey(), grant)
	}
	_, err = fmt.Fprintln(cmd.OutOrStdout(), done)
	return err
}
