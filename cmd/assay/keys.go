package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/setup/keys"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func init() { root.AddCommand(keysCommand()) }

func keysCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "keys", Short: "Show or replace the operator's key, the payments key and the certificate authority, while epochs run"}
	f := operatorFlags(cmd)
	cmd.AddCommand(
		listKeysCommand(f.network), replaceAuthorityCommand(f),
		&cobra.Command{
			Use: "new FILE", Short: "Make a key, unless the file exists, and print its public half", Args: cobra.ExactArgs(1),
			RunE: func(cmd *cobra.Command, args []string) error { return printNewKey(cmd, args[0]) },
		},
		&cobra.Command{
			Use: "payments PUBLIC-KEY", Short: "Let a key debit and do nothing else, in place of any other", Args: cobra.ExactArgs(1),
			RunE: f.run(setPaymentsKey),
		},
		&cobra.Command{Use: "revoke-payments", Short: "Let only the operator's key debit", Args: cobra.NoArgs, RunE: f.run(setPaymentsKey)},
		&cobra.Command{
			Use: "replace", Short: "Replace the operator's key with a new one", Args: cobra.NoArgs,
			Long: `Makes a new key, puts it in force, signs the list of relays with it, and writes it over
the old key's file. Hosts and keepers follow with no restart. If it is cut short, repeat it.`,
			RunE: inTurn(f.keyPath, f.runWithAnyKey(f.replaceKey)),
		})
	return cmd
}

func listKeysCommand(network *networkFile) *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "Show the public keys that may give orders", Args: cobra.NoArgs}
	asJSON := jsonFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		c, err := network.connect()
		if err != nil {
			return err
		}
		defer c.Close()
		now, err := c.GetSettings(cmd.Context(), new(pb.GetSettingsRequest))
		if err != nil {
			return err
		}
		operatorKey := fmt.Sprintf("%x", protocol.OperatorKey(c.Network().GetOperatorKey(), c.Successions()))
		paymentsKey := fmt.Sprintf("%x", now.GetPaymentsKey())
		if *asJSON {
			return printJSON(cmd, map[string]any{"operator_key": operatorKey, "replacements": len(c.Successions()), "payments_key": paymentsKey})
		}
		if paymentsKey == "" {
			paymentsKey = "none"
		}
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "operator  %s (replacements so far: %d)\npayments  %s\n", operatorKey, len(c.Successions()), paymentsKey)
		return err
	}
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
		done = fmt.Sprintf("Key %x may debit now, and no earlier payments key may.", key)
	}
	if err := o.SetPaymentsKey(cmd.Context(), key); err != nil {
		return err
	}
	_, err = fmt.Fprintln(cmd.OutOrStdout(), done)
	return err
}
