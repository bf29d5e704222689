package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/setup/keys"
	"kestrelgrid.example/assay/internal/storage/disk"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// nextKeySuffix names the file that holds the operator's next key until that is in force.
const nextKeySuffix = ".next"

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
			RunE: f.runWithAnyKey(f.replaceKey),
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

// replaceKey stores the new key before it is ordered, and gives it the old one's name last. So every step can be repeated.
func (f *operating) replaceKey(cmd *cobra.Command, o operator.Operator, _ []string) error {
	path := f.keyPath()
	// Once the key is replaced, the client takes no list of relays that the old one signed, so the file gets the latest now.
	// No list is offered: a thief may have given the keepers conflicting ones, and that must not stop the replacement.
	relays, err := o.OfferRelays(cmd.Context(), nil)
	if err != nil {
		return err
	}
	if err := f.storeRelays(cmd.Context(), o, relays); err != nil {
		return err
	}
	key, err := keys.LoadOrGenerate(path + nextKeySuffix)
	if err != nil {
		return err
	}
	o, err = o.HandOver(cmd.Context(), setup.OperatorSigner(key, o.Client.Network(), nil))
	if pb.ReasonOf(err) == pb.Reason_REASON_WRONG_KEY {
		return errors.Join(err, os.Remove(path+nextKeySuffix))
	}
	if err != nil {
		return err
	}
	// Even an empty list is signed, since it displaces any that a thief has given to a keeper or a host.
	relays, err = setup.RemoveRelays(o.Signer, relays, nil)
	if err == nil {
		err = f.publishRelays(cmd.Context(), o, relays)
	}
	if err != nil {
		return fmt.Errorf("the key in %s is in force, and this command must be repeated: %w", path+nextKeySuffix, err)
	}
	if err := renameDurably(path+nextKeySuffix, path); err != nil {
		return err
	}
	if unaware := o.AwaitKeepers(cmd.Context()); len(unaware) > 0 {
		cmd.PrintErrf("Keepers %v have not stored the new key. Until they catch up, the old one can vouch for them; to prevent that, give them %s before they start.\n",
			unaware, f.network.path)
	}
	_, err = fmt.Fprintf(cmd.OutOrStdout(), "The operator's key is now %x. Back up %s, and publish %s.\n", keys.Public(key), path, f.network.path)
	return err
}

// renameDurably renames a file within its folder.
func renameDurably(from, to string) error {
	if err := os.Rename(from, to); err != nil {
		return err
	}
	dir, err := disk.OS(filepath.Dir(to))
	if err != nil {
		return err
	}
	return dir.Sync()
}
