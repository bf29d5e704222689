package main

import (
	"cmp"
	"crypto/ed25519"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/owner"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func ownerShowCommand(f *ownerFlags) *cobra.Command {
	cmd := &cobra.Command{
		Use: "show [OWNER]", Short: "Show an owner and its machines, by name or key", Args: cobra.MaximumNArgs(1),
		Long: `Show an owner and its machines. With OWNER, a name or a public key, it needs no secret,
and shows only the tag of the payout address.

Scores, rewards and states are those of the last settled epoch:
  working  its claim was accepted
  failed   its claim was not, or its bond was burnt; "assay explain" says why
  missing  it has worked before, and made no claim
  new      it has never worked
  stopped  it has no allowance
  banned   it or its owner has a ban now; "assay bans" says why`,
	}
	asJSON := jsonFlag(cmd)
	only := cmd.Flags().StringSlice("state", nil, "list only the machines in these `states`, such as missing,failed")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		c, err := f.network.connectToShow(client.Options{})
		if err != nil {
			return err
		}
		defer c.Close()
		var signer protocol.Signer
		if len(args) == 0 {
			if signer, err = f.signer(c.Network()); err != nil {
				return err
			}
			args = []string{cmp.Or(f.owner, hex.EncodeToString(signer.Public()))}
		}
		account, err := owner.Find(cmd.Context(), c, args[0])
		if err != nil {
			return err
		}
		account, machines, err := owner.Machines(cmd.Context(), c, account)
		if err != nil {
			return err
		}
		epoch, fleet, err := owner.WithHealth(cmd.Context(), c, account, machines)
		if err != nil {
			return err
		}
		fleet, err = inStates(fleet, *only)
		if err != nil {
			return err
		}
		if *asJSON {
			return printOwnerJSON(cmd, account, fleet, epoch)
		}
		return printOwner(cmd.OutOrStdout(), account, signer.Key, fleet, epoch)
	}
	return cmd
}

func inStates(fleet []owner.Machine, states []string) ([]owner.Machine, error) {
	for _, state := range states {
		if !slices.Contains(owner.States, owner.State(state)) {
			return nil, fmt.Errorf("--state: %q is not one of %v", state, owner.States)
		}
	}
	return slices.DeleteFunc(fleet, func(m owner.Machine) bool { return len(states) > 0 && !slices.Contains(states, string(m.State)) }), nil
}

func printOwnerJSON(cmd *cobra.Command, account *pb.Account, fleet []owner.Machine, epoch uint64) error {
	machines := make([]map[string]any, len(fleet))
	for i, m := range fleet {
		machines[i] = map[string]any{"state": m.State, "last_score": fmt.Sprint(m.Score), "last_reward": fmt.Sprint(m.Reward)}
		text, err := messageJSON(m.Account)
		if err := cmp.Or(err, json.Unmarshal(text, &machines[i])); err != nil {
			return err
		}
	}
	text, err := messageJSON(account)
	if err != nil {
		return err
	}
	return printJSON(cmd, map[string]any{"owner": text, "machines": machines, "last_epoch": fmt.Sprint(epoch)})
}

func printOwner(w io.Writer, account *pb.Account, key ed25519.PrivateKey, fleet []owner.Machine, epoch uint64) error {
	fmt.Fprintf(w, "Owner %s has %d, of which %d is earnings.\n", accountLabel(account), account.GetBalance(), account.GetEarnings())
	fmt.Fprint(w, ownersKeysText(account))
	if account.GetBan() != nil {
		fmt.Fprintln(w, "banned  ", protocol.BanTerms(account.GetBan()))
	}
	if account.GetPayee() != nil {
		fmt.Fprint(w, describePayee(account, key))
	}
	for _, t := range account.GetTokens() {
		fmt.Fprintf(w, "token    %x can %s\n", t.GetKey(), owner.DescribeToken(t))
	}
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "\nMACHINE\tWEIGHT\tHOLDS\tLOCKED\tALLOWANCE\tEPOCH %d\tSCORE\tREWARD\tSIGNING KEY\n", epoch)
	var accounts []*pb.Account
	for _, m := range fleet {
		a, own := m.Account, owner.Sum(m.Account)
		accounts = append(accounts, a)
		fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%d\t%s\t%d\t%d\t%x\n", accountLabel(a), own.Weight, own.Held, own.Locked, a.GetAllowance(),
			m.State, m.Score, m.Reward, protocol.SigningKey(a.GetKey(), a.GetSigner()))
	}
	all := owner.Sum(accounts...)
	fmt.Fprintf(table, "all %d\t%d\t%d\t%d\t\n", len(fleet), all.Weight, all.Held, all.Locked)
	return table.Flush()
}
