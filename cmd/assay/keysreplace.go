package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/setup/keys"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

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

// replaceKey stores the new key before it is ordered, and gives it the old one's name last. So every step can be repeated.
func (f *operating) replaceKey(cmd *cobra.Command, o operator.Operator, _ []string) error {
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
	if !file.HasNext() {
		if o, err = f.confirmKey(cmd.Context(), o); err != nil {
			return err
		}
	}
	key, err := file.Next()
	if err != nil {
		return err
	}
	before, err := o.Client.GetSettings(cmd.Context(), new(pb.GetSettingsRequest))
	if err != nil {
		return err
	}
	o, err = o.HandOver(cmd.Context(), setup.OperatorSigner(key, o.Client.Network(), nil))
	if err != nil {
		return fmt.Errorf("%w\nKeep %s, since it may be in force", err, file.NextPath())
	}
	if waiting := before.GetNextRoster().GetKeepers(); len(waiting) > 0 {
		cmd.PrintErrf("This cancels the change to keepers %v, unless its new keeper has just caught up. Stop no keeper until `assay status` shows it as removed.\n",
			setup.IDs(waiting))
	} else if before.GetNextRoster() != nil {
		cmd.PrintErrln("The last change of keepers was cancelled by a new key. Stop no keeper until `assay status` shows it as removed.")
	}
	// Even an empty list is signed, since it displaces any that a thief has given to a keeper or a host.
	_, err = f.changeRelays(cmd.Context(), o, operator.RelayChange{})
	if err == nil {
		err = file.Promote()
	}
	if err != nil {
		return fmt.Errorf("the key in %s is in force, and this command must be repeated: %w", file.NextPath(), err)
	}
	if unaware := o.AwaitKeepers(cmd.Context()); len(unaware) > 0 {
		cmd.PrintErrf("Keepers %v have not stored the new key. Until they catch up, the old one can vouch for them; to prevent that, give them %s before they start.\n",
			unaware, f.network.path)
	}
	_, err = fmt.Fprintf(cmd.OutOrStdout(), "The operator's key is now %x. Back up %s, and publish %s.\n", keys.Public(key), file, f.network.path)
	return err
}
