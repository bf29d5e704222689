package main

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/operator/csvfile"
	"kestrelgrid.example/assay/internal/operator/signing"
	"kestrelgrid.example/assay/internal/setup/keys"
	"kestrelgrid.example/assay/internal/support/wake"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func init() { root.AddCommand(draftCommand()) }

func draftCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "draft", Short: "Sign with offline keys what a command has written with --draft, and send it",
		Long: `An operator's command writes a draft if its --operator-key is a joint key or a public key.
Carry the file from signer to signer. A command that is one order then ends, and "send" sends it.
Any other, such as a change of keepers or relays, waits until the signed file is back in its place.`,
		Example: `  assay params --fee 9 --operator-key board.json --draft fee.json
  assay draft sign fee.json --key ann.key
  assay draft sign fee.json --key bob.key
  assay draft send fee.json`,
	}
	network := networkFlag(cmd)
	cmd.AddCommand(signDraftCommand(network), sendDraftCommand(network),
		&cobra.Command{Use: "show FILE", Short: "Say what a draft does, and who has yet to sign it", Args: cobra.ExactArgs(1), RunE: network.showDraft})
	return cmd
}

// readDraft also returns what the draft does, in words.
func (n *networkFile) readDraft(path string) (*pb.Draft, string, error) {
	network, err := n.read()
	if err != nil {
		return nil, "", err
	}
	d, err := signing.ReadDraft(path)
	if err != nil {
		return nil, "", err
	}
	if !bytes.Equal(d.GetNetwork(), protocol.NetworkID(network)) {
		return nil, "", fmt.Errorf("%s is for another network than that of %s", path, n.path)
	}
	return d, fmt.Sprintf("This is for network %q.\n%s", network.GetName(), signing.Describe(d)), nil
}

func draftState(d *pb.Draft) string {
	if lacking := signing.Lacking(d); lacking != "" {
		return lacking
	}
	if signing.LoneOrder(d) == nil {
		return "It is signed. Put it back where the command waits for it.\n"
	}
	return "It is signed. Give it to `assay draft send`, unless a command waits for it.\n"
}

func (n *networkFile) showDraft(cmd *cobra.Command, args []string) error {
	d, words, err := n.readDraft(args[0])
	if err == nil {
		_, err = fmt.Fprint(cmd.OutOrStdout(), words, draftState(d))
	}
	return err
}

func signDraftCommand(network *networkFile) *cobra.Command {
	cmd := &cobra.Command{Use: "sign FILE --key FILE", Short: "Show a draft, and add a key's signature to it, with no connection", Args: cobra.ExactArgs(1)}
	keyFile := cmd.Flags().String("key", "", "the signer's key `file`")
	yes := cmd.Flags().Bool("yes", false, "sign without asking")
	cobra.CheckErr(cmd.MarkFlagRequired("key"))
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		d, words, err := network.readDraft(args[0])
		if err != nil {
			return err
		}
		key, err := keys.Load(*keyFile)
		if err != nil {
			return err
		}
		if !signing.Sign(d, key) {
			return fmt.Errorf("the draft asks nothing of key %x", keys.Public(key))
		}
		cmd.PrintErr(words)
		if !*yes && !agrees(cmd) {
			return exitError{exitBadAnswer, errors.New("nothing was signed")}
		}
		if err := signing.WriteDraft(args[0], d); err != nil {
			return err
		}
		_, err = fmt.Fprint(cmd.OutOrStdout(), draftState(d))
		return err
	}
	return cmd
}

// agrees reads in the background, since Ctrl-C does not end a read.
func agrees(cmd *cobra.Command) bool {
	cmd.PrintErr("Type yes to sign this: ")
	answer := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(cmd.InOrStdin()).ReadString('\n') // what cannot be read is no yes
		answer <- strings.TrimSpace(line)
	}()
	select {
	case line := <-answer:
		return line == "yes"
	case <-cmd.Context().Done():
		return false
	}
}

func sendDraftCommand(network *networkFile) *cobra.Command {
	cmd := &cobra.Command{Use: "send FILE...", Short: "Send a signed order, from one file or from each signer's copy", Args: cobra.MinimumNArgs(1)}
	var debitKeepers uint8
	debitKeepersFlag(cmd, &debitKeepers)
	force := cmd.Flags().Bool("force", false, "send an order whose own command would now need --force")
	var waived waiver
	waived.addFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		safeguards, err := waived.leaves()
		if err != nil {
			return err
		}
		return network.sendDraft(cmd, args, debitKeepers, operator.Operator{Cautious: !*force, Safeguards: safeguards})
	}
	return cmd
}

func (n *networkFile) sendDraft(cmd *cobra.Command, args []string, debitKeepers uint8, o operator.Operator) error {
	d, words, err := n.readDraft(args[0])
	if err != nil {
		return err
	}
	for _, path := range args[1:] {
		copied, err := signing.ReadDraft(path)
		if err != nil {
			return err
		}
		d.Signatures = append(d.Signatures, copied.GetSignatures()...)
	}
	order := signing.LoneOrder(d)
	if order == nil {
		return errors.New("this draft is one step of a command: put it back where that waits for it, or run the command again")
	}
	if err := signing.Complete(d); err != nil {
		return err
	}
	network, err := n.read()
	if err != nil {
		return err
	}
	signer := protocol.SigningKey(network.GetOperatorKey(), order.GetSigner())
	direct := order.GetRecovery().GetTakeOver() || protocol.HasBeenOperators(signer, network.GetOperatorKey(), network.GetSuccessions())
	c, err := n.connectWith(client.Options{Direct: direct, DebitKeepers: int(debitKeepers)})
	if err != nil {
		return err
	}
	defer c.Close()
	o.Client = c
	answer, err := o.SendSigned(cmd.Context(), order)
	if err != nil {
		return safeToRepeat(err)
	}
	if len(answer.GetShort()) > 0 {
		rows, count := operator.Outcome(order, answer)
		return reportShort(cmd, order.GetId(), rows, count, "")
	}
	if csvfile.HasLaterPart(order) {
		return exitError{exitBadAnswer, errors.New("these rows are carried out, but their file has more: repeat the command that drafted them")}
	}
	_, err = fmt.Fprint(cmd.OutOrStdout(), words, "It is carried out.\n")
	if err != nil || len(order.GetGrants()) == 0 && order.PaymentsKey == nil {
		return err
	}
	readers, err := o.Readership(cmd.Context())
	if readers.IsOutdated() {
		cmd.PrintErrln(rekeyAdvice)
	}
	return carriedOutBut("the readers of addresses may be the old ones", err)
}

// courier ends the command if `assay draft send` can do the rest.
func (f *operating) courier(cmd *cobra.Command) signing.Courier {
	return func(ctx context.Context, d *pb.Draft) error {
		if signing.LoneOrder(d) == nil {
			return f.waitingCourier(cmd)(ctx, d)
		}
		if err := f.writeDraft(cmd, d); err != nil {
			return err
		}
		fmt.Fprintf(cmd.OutOrStdout(), "Nothing is ordered yet. Have %[1]s signed with `assay draft sign`, and run `assay draft send %[1]s`.\n", f.draftFile)
		return signing.ErrDrafted
	}
}

// waitingCourier waits until the draft's file has the signatures. It takes nothing else from it.
func (f *operating) waitingCourier(cmd *cobra.Command) signing.Courier {
	const lookEvery = 100 * time.Millisecond
	return func(ctx context.Context, d *pb.Draft) error {
		if err := f.writeDraft(cmd, d); err != nil {
			return err
		}
		cmd.PrintErrf("Waiting until %s is signed with `assay draft sign`. Another draft may follow it.\n", f.draftFile)
		for signing.Lacking(d) != "" {
			if !wake.Sleep(ctx, lookEvery, nil) {
				return ctx.Err()
			}
			// The file may be away with a signer, or half copied back.
			if signed, err := signing.ReadDraft(f.draftFile); err == nil {
				d.Signatures = signed.GetSignatures()
			}
		}
		return nil
	}
}

func (f *operating) writeDraft(cmd *cobra.Command, d *pb.Draft) error {
	if f.draftFile == "" {
		return errors.New("a key that must sign this is not on this machine: add --draft FILE, and see `assay draft --help`")
	}
	if err := signing.WriteDraft(f.draftFile, d); err != nil {
		return err
	}
	cmd.PrintErr(signing.Describe(d), signing.Lacking(d))
	return nil
}
