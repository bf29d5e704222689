package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/operator/signing"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/setup/keys"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func replaceKeyCommand(f *operating) *cobra.Command {
	cmd := &cobra.Command{
		Use: "replace", Short: "Replace the operator's key with a new one, or with an offline or a joint one", Args: cobra.NoArgs,
		Long: `Makes a new key, puts it in force, signs the list of relays with it, and writes it over
the old key's file. Hosts and keepers follow with no restart. If it is cut short, repeat it.

With --with, the given key is put in force, and no file is changed but the network's.
That key must sign too, so one that is not on this machine needs --draft.`,
	}
	with := cmd.Flags().String("with", "", "the next `key`: a joint key's file, a key's file, or a public key")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if *with != "" {
			return f.runWithAnyKey(f.handOver)(cmd, []string{*with})
		}
		return inTurn(f.keyPath, f.runWithAnyKey(f.replaceKey))(cmd, args)
	}
	return cmd
}

func (f *operating) handOver(cmd *cobra.Command, o operator.Operator, args []string) error {
	next, err := signing.ReadKey(args[0])
	if err != nil {
		return err
	}
	before, err := o.Client.GetSettings(cmd.Context(), new(pb.GetSettingsRequest))
	if err != nil {
		return err
	}
	if o, err = o.HandOver(cmd.Context(), next); err != nil {
		return err
	}
	warnOfCancelledChange(cmd, before)
	return f.announceKey(cmd, o, args[0])
}

// announceKey ends a command that has put in force a key which has its own place already.
func (f *operating) announceKey(cmd *cobra.Command, o operator.Operator, keyText string) error {
	if _, err := f.changeRelays(cmd.Context(), o, operator.RelayChange{}); err != nil {
		return fmt.Errorf("the new key is in force, and this command must be repeated: %w", err)
	}
	f.warnOfUnawareKeepers(cmd, o)
	_, err := fmt.Fprintf(cmd.OutOrStdout(), "The operator's key is now %x. Give commands --operator-key %s, and publish %s.\n",
		o.Key().Public, keyText, f.network.path)
	return errors.Join(err, f.followPayers(cmd, o))
}

// inTurn makes a command that replaces the secret at a path wait for others that do, before it reads any file.
func inTurn(path func() string, run func(*cobra.Command, []string) error) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, args []string) error {
		lock, err := keys.LockReplacing(cmd.Context(), path())
		if err != nil {
			return err
		}
		defer lock.Close()
		return run(cmd, args)
	}
}

// replaceKey ends with a key that this very run has made, while the network has room for one.
func (f *operating) replaceKey(cmd *cobra.Command, o operator.Operator, _ []string) error {
	if o.Key().Private == nil {
		return errors.New("no key is made here for one that is kept offline: name the next with --with")
	}
	file, err := keys.OpenReplaceable(f.keyPath())
	if err != nil {
		return err
	}
	// The replacement needs a majority of keepers and a file that can be written, so both are tried first.
	relays, err := o.LatestRelays(cmd.Context())
	if err != nil {
		return err
	}
	if err := f.storeRelays(o, relays); err != nil {
		return err
	}
	// A key that is not in force gets no next one beside it, which would look like an unfinished replacement.
	leftOver := file.HasNext()
	if leftOver {
		o, err = f.promoteNext(cmd, o, file) // it may have leaked with the present one, so it is replaced in turn
	} else {
		o, err = f.confirmKey(cmd.Context(), o)
	}
	if err == nil && leftOver && len(o.Signer.Successions) == protocol.MostSuccessions(o.Signer.Successions) {
		cmd.PrintErrf("The last possible key is the one that an earlier run left in %s. If that has leaked, recover the network.\n", file.NextPath())
	} else if err == nil {
		o, err = f.promoteNext(cmd, o, file)
	}
	if err != nil {
		return err
	}
	f.warnOfUnawareKeepers(cmd, o)
	_, err = fmt.Fprintf(cmd.OutOrStdout(), "The operator's key is now %x. Back up %s, and publish %s.\n", o.Key().Public, file, f.network.path)
	return errors.Join(err, f.followPayers(cmd, o))
}

// promoteNext stores the new key before it is ordered, and gives it the old one's name last. So every step can be repeated.
func (f *operating) promoteNext(cmd *cobra.Command, o operator.Operator, file keys.Replaceable) (operator.Operator, error) {
	key, err := file.Next()
	if err != nil {
		return o, err
	}
	before, err := o.Client.GetSettings(cmd.Context(), new(pb.GetSettingsRequest))
	if err != nil {
		return o, err
	}
	o, err = o.HandOver(cmd.Context(), signing.AtHand(key))
	if err != nil {
		return o, fmt.Errorf("%w\nKeep %s, since it may be in force", err, file.NextPath())
	}
	warnOfCancelledChange(cmd, before)
	// Even an empty list is signed, since it displaces any that a thief has given to a keeper or a host.
	_, err = f.changeRelays(cmd.Context(), o, operator.RelayChange{})
	if err == nil {
		err = file.Promote()
	}
	if err != nil {
		return o, fmt.Errorf("the key in %s is in force, and this command must be repeated: %w", file.NextPath(), err)
	}
	return o, nil
}

func warnOfCancelledChange(cmd *cobra.Command, before *pb.GetSettingsResponse) {
	if waiting := before.GetNextRoster().GetKeepers(); len(waiting) > 0 {
		cmd.PrintErrf("This cancels the change to keepers %v, unless its new keeper has just caught up. Stop no keeper until `assay status` shows it as removed.\n",
			setup.IDs(waiting))
	} else if before.GetNextRoster() != nil {
		cmd.PrintErrln("The last change of keepers was cancelled by a new key. Stop no keeper until `assay status` shows it as removed.")
	}
}

func (f *operating) warnOfUnawareKeepers(cmd *cobra.Command, o operator.Operator) {
	if unaware := o.AwaitKeepers(cmd.Context()); len(unaware) > 0 {
		cmd.PrintErrf("Keepers %v have not stored the new key. Until they catch up, the old one can vouch for them; to prevent that, give them %s before they start.\n",
			unaware, f.network.path)
	}
}
