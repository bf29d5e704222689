package main

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/owner"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func (f *ownerFlags) recoveryKeyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "recovery (PUBLIC-KEY | none)", Short: "Appoint the key that can take the place of a lost or stolen owner's key", Args: cobra.ExactArgs(1),
		Long: `Make the key with "assay keys new", and keep it offline, apart from the owner's.
The first counts at once. A change waits for the present one's delay, unless that countersigns it.
With --draft-for, --countersign takes a public key, and both keys sign with "assay owner sign".`,
	}
	appoint := addAppointFlags(cmd)
	return f.giveOrderOnce(cmd, func(_ context.Context, d owner.Drafter, args []string) (*pb.OwnerOrder, error) {
		key, countersigner, badKeys := appoint.keys(args[0])
		network, badNetwork := f.network.read()
		if err := errors.Join(badKeys, badNetwork); err != nil {
			return nil, err
		}
		if key.Joint != nil {
			return nil, errors.New("a joint key cannot sign for an owner")
		}
		order := d.Appoint(key.Public, appoint.delay, countersigner.Public)
		if protocol.RepeatsAppointment(d.Recovery(), order.GetRecovery()) {
			// Some order must use the nonce, since another appointment may be on its way.
			if d.Recovery() != nil {
				cmd.PrintErrln("That key is appointed already, so this order only voids earlier ones.")
				return d.Void(), nil
			}
			order.Recovery.Countersigner = nil
		}
		if countersigner.Private != nil {
			owner.Sign(order, protocol.Signer{Network: protocol.NetworkID(network), Key: countersigner.Private})
		}
		return order, nil
	}, func([]string) string { return f.keyFile + ".recovery" })
}

func (f *ownerFlags) recoverCommand() *cobra.Command {
	cmd := f.giveOrder(&cobra.Command{
		Use: "recover --for OWNER", Short: "Have the recovery key take the place of the owner's", Args: cobra.NoArgs,
		Long: `Give the recovery key as --owner-key. The owner's key is frozen at once, and its tokens, payout address and
withdrawal are dropped. At the first settlement after the delay, the recovery key becomes the owner's.
Commands then take it as --owner-key, with --for.`,
	}, func(_ context.Context, d owner.Drafter, _ []string) (*pb.OwnerOrder, error) { return d.TakeOver() })
	cmd.PreRunE = func(cmd *cobra.Command, _ []string) error {
		if f.owner == "" && !cmd.Flags().Changed("draft-for") {
			return errors.New("name the owner with --for")
		}
		return nil
	}
	return cmd
}

func printOwnersRecovery(cmd *cobra.Command, c *client.Client, key []byte) error {
	account, err := owner.Account(cmd.Context(), c, hex.EncodeToString(key))
	if err == nil {
		_, err = fmt.Fprint(cmd.OutOrStdout(), ownersKeysText(account))
	}
	return err
}

func ownersKeysText(a *pb.Account) string {
	return fmt.Sprintf("key       %x\n%s", protocol.SigningKey(a.GetKey(), a.GetSigner()), recoveryText(a.GetRecovery()))
}
