package main

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/internal/owner"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func ownerShowCommand(f *ownerFlags) *cobra.Command {
	cmd := &cobra.Command{
		Use: "show [OWNER]", Short: "Show an owner and its machines, by name or key", Args: cobra.MaximumNArgs(1),
		Long: "Show an owner and its machines. With OWNER, a name or a public key, it needs no secret.",
	}
	asJSON := jsonFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		c, err := f.network.connect()
		if err != nil {
			return err
		}
		defer c.Close()
		if len(args) == 0 {
			signer, err := f.signer(c.Network())
			if err != nil {
				return err
			}
			args = []string{hex.EncodeToString(signer.Public())}
		}
		account, err := owner.Find(cmd.Context(), c, args[0])
		if err != nil {
			return err
		}
		account, machines, err := owner.Machines(cmd.Context(), c, account)
		if err != nil {
			return err
		}
		if *asJSON {
			return printOwnerJSON(cmd, account, machines)
		}
		return printOwner(cmd.OutOrStdout(), account, machines)
	}
	return cmd
}

func printOwnerJSON(cmd *cobra.Command, account *pb.Account, machines []*pb.Account) error {
	encoded := make([]json.RawMessage, 1+len(machines))
	for i, a := range append([]*pb.Account{account}, machines...) {
		var err error
		if encoded[i], err = messageJSON(a); err != nil {
			return err
		}
	}
	return printJSON(cmd, map[string]any{"owner": encoded[0], "machines": encoded[1:]})
}

func printOwner(w io.Writer, account *pb.Account, machines []*pb.Account) error {
	fmt.Fprintf(w, "Owner %s has %d, of which %d is earnings.\n\n", accountLabel(account), account.GetBalance(), account.GetEarnings())
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "MACHINE\tWEIGHT\tHOLDS\tLOCKED\tALLOWANCE\tSIGNING KEY")
	for _, m := range machines {
		own := owner.Sum(m)
		fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%d\t%x\n",
			accountLabel(m), own.Weight, own.Held, own.Locked, m.GetAllowance(), protocol.SigningKey(m.GetKey(), m.GetSigner()))
	}
	all := owner.Sum(machines...)
	fmt.Fprintf(table, "all %d\t%d\t%d\t%d\t\n", len(machines), all.Weight, all.Held, all.Locked)
	return table.Flush()
}
