package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/operator/weights"
	"kestrelgrid.example/assay/internal/owner"
	"kestrelgrid.example/assay/internal/setup/config"
	"kestrelgrid.example/assay/internal/setup/keys"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// ownerFlags are the flags that the subcommands of `assay owner` share.
type ownerFlags struct {
	network *networkFile
	keyFile string
}

func init() { root.AddCommand(ownerCommand()) }

func ownerCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "owner",
		Short: "Fund many machines from one balance, and replace their keys, with a key that none of them has",
		Example: `  assay owner init
  assay owner add --name rack-1 CONSENT 5000000
  assay owner show
  assay owner replace acme/rack-1 NEW-KEY`,
	}
	f := &ownerFlags{network: networkFlag(cmd)}
	cmd.PersistentFlags().StringVar(&f.keyFile, "owner-key", cmp.Or(os.Getenv(config.Variable("owner-key")), "owner.key"),
		"the owner's key `file` (environment: ASSAY_OWNER_KEY)")
	add := &cobra.Command{
		Use: "add CONSENT ALLOWANCE", Short: "Adopt a machine for good, and fund it", Args: cobra.ExactArgs(2),
		Long: `CONSENT is what "assay host consent" prints on the machine. ALLOWANCE is what the machine
may hold, and so the most that a thief can burn. "assay host test" says how much it needs.
Adopting costs the fee of one claim.`,
	}
	name := add.Flags().String("name", "", "name a machine that has no name; the owner's name and a slash go before it")
	add.RunE = f.order(func(ctx context.Context, o owner.Owner, args []string) (*pb.Account, error) {
		consent, badConsent := owner.ParseConsent(args[0])
		allowance, badAmount := parseAllowance(args[1])
		if err := cmp.Or(badConsent, badAmount); err != nil {
			return nil, err
		}
		return o.Adopt(ctx, consent, weights.Name(*name), allowance)
	})
	cmd.AddCommand(add, ownerShowCommand(f),
		&cobra.Command{Use: "init", Short: "Make the owner's key, unless it exists, and print the public half", Args: cobra.NoArgs, RunE: f.init},
		&cobra.Command{
			Use: "fund MACHINE ALLOWANCE", Short: "Set what a machine may hold, and move the difference", Args: cobra.ExactArgs(2),
			Long: "MACHINE is its whole name, such as acme/rack-1, or its first key. ALLOWANCE replaces the one that it has.",
			RunE: f.order(fundMachine),
		},
		&cobra.Command{
			Use: "replace MACHINE NEW-KEY", Short: "Replace a machine's key at once, keeping its name, weight and funds", Args: cobra.ExactArgs(2),
			Long: `NEW-KEY is what "assay host init --for MACHINE" prints, in a new folder. Any goodbye of
the open epoch is void, and so is a claim that is not sealed yet.`,
			RunE: f.order(replaceMachineKey),
		})
	return cmd
}

func (f *ownerFlags) init(cmd *cobra.Command, _ []string) error {
	if err := printNewKey(cmd, f.keyFile); err != nil {
		return err
	}
	cmd.PrintErrf("The secret key is %s. It cannot be replaced, so back it up, and keep it off the machines.\n"+
		"Ask the market's operator to credit and name the public key above.\n", f.keyFile)
	return nil
}

func (f *ownerFlags) signer(c *client.Client) (protocol.Signer, error) {
	key, err := keys.LoadPrivate(f.keyFile)
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("there is no key at %s: run `assay owner init`, or name the file with --owner-key", f.keyFile)
	}
	return protocol.Signer{Network: protocol.NetworkID(c.Network()), Key: key}, err
}

// order returns a RunE that gives an order about a machine, and says how that stands afterwards.
func (f *ownerFlags) order(give func(context.Context, owner.Owner, []string) (*pb.Account, error)) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, args []string) error {
		c, err := f.network.connect()
		if err != nil {
			return err
		}
		defer c.Close()
		signer, err := f.signer(c)
		if err != nil {
			return err
		}
		machine, err := give(cmd.Context(), owner.Owner{Client: c, Signer: signer}, args)
		if client.Retryable(err) {
			return fmt.Errorf("%w\nIt may have been carried out all the same. Repeating the very same command is safe", err)
		}
		if err != nil {
			return err
		}
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "Machine %s holds %d, and has an allowance of %d. Key %x signs for it.\n",
			accountLabel(machine), protocol.Total(machine), machine.GetAllowance(), protocol.SigningKey(machine.GetKey(), machine.GetSigner()))
		return err
	}
}

func parseAllowance(text string) (uint64, error) {
	row, err := weights.ParseAmount("allowance", "", text)
	return row.Amount, err
}

func fundMachine(ctx context.Context, o owner.Owner, args []string) (*pb.Account, error) {
	allowance, err := parseAllowance(args[1])
	if err != nil {
		return nil, err
	}
	return o.Fund(ctx, args[0], allowance)
}

func replaceMachineKey(ctx context.Context, o owner.Owner, args []string) (*pb.Account, error) {
	key, err := parsePublicKey(args[1])
	if err != nil {
		return nil, err
	}
	return o.ReplaceKey(ctx, args[0], key)
}

// accountLabel returns an account's name, or else its key in hex.
func accountLabel(a *pb.Account) string { return cmp.Or(a.GetName(), fmt.Sprintf("%x", a.GetKey())) }
