package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/operator/csvfile"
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
	// owner is whom the key signs for, if it is not that owner's first.
	owner string
	// applyAs is the --name of `assay owner init`.
	applyAs string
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
	cmd.PersistentFlags().StringVar(&f.owner, "for", "", "the `owner`, by name or first key, if --owner-key is or was its recovery key")
	add := &cobra.Command{
		Use: "add CONSENT ALLOWANCE", Short: "Adopt a machine for good, and fund it", Args: cobra.ExactArgs(2),
		Long: `CONSENT is what "assay host consent" prints on the machine. ALLOWANCE is what the machine
may hold, and so the most that a thief can burn. "assay host test" says how much it needs.
Adopting costs the fee of one claim. For a host that has an account, give the consent
as the market's operator returns it from "assay approve".`,
	}
	name := add.Flags().String("name", "", "name a machine that has no name; the owner's name and a slash go before it")
	f.giveOrder(add, func(ctx context.Context, d owner.Drafter, args []string) (*pb.OwnerOrder, error) {
		consent, badConsent := owner.ParseConsent(args[0])
		allowance, badAmount := parseAllowance(args[1])
		if err := cmp.Or(badConsent, badAmount); err != nil {
			return nil, err
		}
		return d.Adopt(ctx, consent, csvfile.Name(*name), allowance)
	})
	create := &cobra.Command{Use: "init", Short: "Make the owner's key, unless it exists, and print the public half", Args: cobra.NoArgs, RunE: f.init}
	create.Flags().StringVar(&f.applyAs, "name", "", "print an application for an account under this name, in place of the key")
	cmd.AddCommand(f.fleetCommands()...)
	cmd.AddCommand(create, add, ownerShowCommand(f), ownerSignCommand(f), ownerSendCommand(f), f.recoveryKeyCommand(), f.recoverCommand(),
		f.giveOrder(&cobra.Command{
			Use: "fund MACHINE ALLOWANCE", Short: "Set what a machine may hold, and move the difference", Args: cobra.ExactArgs(2),
			Long: "MACHINE is its name, such as acme/rack-1 or rack-1, or its first key. ALLOWANCE replaces the one that it has.",
		}, fundMachine),
		f.giveOrder(&cobra.Command{
			Use: "replace MACHINE NEW-KEY", Short: "Replace a machine's key at once, keeping its name, weight and funds", Args: cobra.ExactArgs(2),
			Long: `NEW-KEY is what "assay host init --for MACHINE" prints, in a new folder. Any goodbye of
the open epoch is void, and so is a claim that is not sealed yet.`,
		}, replaceMachineKey))
	return cmd
}

func (f *ownerFlags) init(cmd *cobra.Command, _ []string) error {
	if _, err := keys.LoadOrGenerateOwners(f.keyFile); err != nil {
		return err
	}
	if err := f.introduce(cmd); err != nil {
		return err
	}
	cmd.PrintErrf("The secret key is %s. Back it up, keep it off the machines, and see `assay owner recovery`.\n"+
		"Give the line above to the market, which credits and names the account.\n", f.keyFile)
	return nil
}

// introduce prints the owner's public key, or its application.
func (f *ownerFlags) introduce(cmd *cobra.Command) error {
	if f.applyAs == "" {
		return printNewKey(cmd, f.keyFile)
	}
	network, err := f.network.read()
	if err != nil {
		return err
	}
	signer, err := f.signer(network)
	if err != nil {
		return err
	}
	return printApplication(cmd, signer, f.applyAs)
}

func (f *ownerFlags) signer(network *pb.Network) (protocol.Signer, error) {
	key, err := keys.LoadPrivate(f.keyFile)
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("there is no key at %s: run `assay owner init`, or name the file with --owner-key", f.keyFile)
	}
	return protocol.Signer{Network: protocol.NetworkID(network), Key: key}, err
}

func (f *ownerFlags) sign(order *pb.OwnerOrder, signer protocol.Signer) error {
	if !owner.Sign(order, signer) {
		return fmt.Errorf("key %.32x must sign this order, and %s is another key", protocol.SigningKey(order.GetOwner(), order.GetSigner()), f.keyFile)
	}
	return nil
}

// draft makes the order that a command's arguments ask for.
type draft func(context.Context, owner.Drafter, []string) (*pb.OwnerOrder, error)

// giveOrder makes a command sign and send its order, or only print it.
func (f *ownerFlags) giveOrder(cmd *cobra.Command, draft draft) *cobra.Command {
	return f.giveOrderOnce(cmd, draft, nil)
}

// giveOrderOnce is giveOrder for an order that must not be drafted again while its outcome is unknown.
// It is kept meanwhile beside the file that beside names.
func (f *ownerFlags) giveOrderOnce(cmd *cobra.Command, draft draft, beside func(args []string) string) *cobra.Command {
	draftFor := cmd.Flags().String("draft-for", "", "only print the order of this `owner`, by name or key, for assay owner sign")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		c, err := f.network.connect()
		if err != nil {
			return err
		}
		defer c.Close()
		who, signer := *draftFor, protocol.Signer{}
		if who == "" {
			if signer, err = f.signer(c.Network()); err != nil {
				return err
			}
			who = cmp.Or(f.owner, hex.EncodeToString(signer.Public()))
		}
		give := func(keep func(proto.Message) error) error {
			drafter, err := owner.NewDrafter(cmd.Context(), c, who)
			if err != nil {
				return err
			}
			order, err := draft(cmd.Context(), drafter, args)
			if done, ok := errors.AsType[alreadyDone](err); ok {
				cmd.PrintErrln(done)
				return nil
			}
			if err != nil {
				return err
			}
			if *draftFor != "" {
				return printJSON(cmd, order)
			}
			if err := f.sign(order, signer); err != nil {
				return err
			}
			if err := keep(order); err != nil {
				return err
			}
			return sendOwnerOrder(cmd, c, order)
		}
		if beside == nil || *draftFor != "" {
			return give(func(proto.Message) error { return nil })
		}
		account, err := f.firstKey(cmd.Context(), c, signer)
		if err != nil {
			return err
		}
		words := append([]string{hex.EncodeToString(account)}, withOwnFlags(cmd, args)...)
		request, earlier := pending{beside(args), words, signer.Network}, new(pb.OwnerOrder)
		return request.once(cmd, earlier,
			func(network []byte) error { return resendOwnerOrder(cmd, c, network, earlier) },
			func() error { return give(request.keep) })
	}
	return cmd
}

// firstKey returns that of the owner whom a key signs for.
func (f *ownerFlags) firstKey(ctx context.Context, c *client.Client, signer protocol.Signer) ([]byte, error) {
	if f.owner == "" {
		return signer.Public(), nil
	}
	return owner.KeyOf(ctx, c, f.owner)
}

// alreadyDone is a draft's answer if the record has what its command asks for.
type alreadyDone struct{ error }

func resendOwnerOrder(cmd *cobra.Command, c *client.Client, network []byte, order *pb.OwnerOrder) error {
	refusal := sendOwnerOrder(cmd, c, order)
	if refusal == nil || exitCode(refusal) != exitBadInput {
		return refusal
	}
	if order.GetToken() != nil && !bytes.Equal(network, protocol.NetworkID(c.Network())) {
		return errNeverCounted // a token ends with its network
	}
	counted, err := owner.HasCounted(cmd.Context(), c, network, order)
	if counted {
		return nil
	}
	return cmp.Or(err, errNeverCounted)
}

// sendOwnerOrder also says how the machine stands afterwards.
func sendOwnerOrder(cmd *cobra.Command, c *client.Client, order *pb.OwnerOrder) error {
	machine, err := owner.Send(cmd.Context(), c, order)
	if errors.Is(err, owner.ErrInDoubt) {
		return exitError{exitUnavailable, err}
	}
	if err != nil {
		return safeToRepeat(err)
	}
	if order.GetRecovery() != nil {
		return printOwnersRecovery(cmd, c, order.GetOwner())
	}
	if len(order.GetMachine()) == 0 {
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "Order %d is carried out.\n", order.GetNonce())
		return err
	}
	_, err = fmt.Fprintf(cmd.OutOrStdout(), "Machine %s holds %d, and has an allowance of %d. Key %x signs for it.\n",
		accountLabel(machine), protocol.Total(machine), machine.GetAllowance(), protocol.SigningKey(machine.GetKey(), machine.GetSigner()))
	return err
}

func parseAllowance(text string) (uint64, error) {
	row, err := csvfile.ParseAmount("allowance", "", text)
	return row.Amount, err
}

func fundMachine(ctx context.Context, d owner.Drafter, args []string) (*pb.OwnerOrder, error) {
	allowance, err := parseAllowance(args[1])
	if err != nil {
		return nil, err
	}
	return d.Fund(ctx, args[0], allowance)
}

func replaceMachineKey(ctx context.Context, d owner.Drafter, args []string) (*pb.OwnerOrder, error) {
	key, err := owner.ParseNewKey(args[1])
	if err != nil {
		return nil, err
	}
	return d.ReplaceKey(ctx, args[0], key)
}

// accountLabel returns an account's name, or else its key in hex.
func accountLabel(a *pb.Account) string { return cmp.Or(a.GetName(), fmt.Sprintf("%x", a.GetKey())) }
