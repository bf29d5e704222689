package main

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/internal/keeper/members"
	"kestrelgrid.example/assay/internal/setup/config"
	"kestrelgrid.example/assay/internal/setup/keys"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

type checkersFlags struct {
	network   *networkFile
	keys, out string
}

func init() { root.AddCommand(checkersCommand()) }

func checkersCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "checkers",
		Short: "Add, remove or list the keys of one keeper's checkers",
		Long: `Add, remove or list the keys of one keeper's checkers.

Run these on the keeper's machine, with its --config. They change only its key
folder, and a running keeper follows within a second. Any number of machines may
share one key. "assay status" shows how many serve.`,
		Example: "  assay checkers add rack-1 --config keeper.toml",
	}
	f := &checkersFlags{network: networkFlag(cmd)}
	cmd.PersistentFlags().StringVar(&f.keys, "keys", "", "the keeper's key `folder`")
	cmd.PersistentFlags().String(config.Flag, "", "the keeper's TOML `file` of settings")
	cmd.PersistentPreRunE = func(cmd *cobra.Command, _ []string) error {
		keeper := keeperCommand()
		return config.Apply(cmd.Flags(), keeper.Flags(), keeper.PersistentFlags())
	}
	add := &cobra.Command{Use: "add NAME", Short: "List a new key, and write it to a file for assay checker", Args: cobra.ExactArgs(1), RunE: f.withKeeper(f.add)}
	add.Flags().StringVar(&f.out, "out", "", "the `file` for the key (default: NAME.checker)")
	cmd.AddCommand(add,
		&cobra.Command{Use: "remove NAME", Short: "Shut out every machine that has a key", Args: cobra.ExactArgs(1), RunE: f.withKeeper(f.remove)},
		&cobra.Command{Use: "list", Short: "Print the name of each key", Args: cobra.NoArgs, RunE: f.withKeeper(f.list)})
	return cmd
}

// withKeeper returns a RunE that refuses any folder but a keeper's.
func (f *checkersFlags) withKeeper(act func(*cobra.Command, *keys.Identity, []string) error) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, args []string) error {
		if f.keys == "" {
			return errors.New("name the keeper by its --config, or by its --keys")
		}
		identity, err := keys.Folder(f.keys).Identity()
		if err != nil {
			return fmt.Errorf("%s is not a keeper's key folder: %w", f.keys, err)
		}
		return act(cmd, identity, args)
	}
}

func (f *checkersFlags) add(cmd *cobra.Command, identity *keys.Identity, args []string) error {
	network, err := f.network.read()
	if err != nil {
		return err
	}
	listing, err := members.FindListing(identity, keys.Folder(f.keys), network, protocol.ListedRoster(network))
	if err != nil {
		return err
	}
	out := cmp.Or(f.out, args[0]+".checker")
	if err := keys.Folder(f.keys).AddChecker(args[0], listing, out); err != nil {
		return err
	}
	_, err = fmt.Fprintf(cmd.OutOrStdout(), "Keeper %d lists %s. Copy %s to machines that serve no other keeper and can reach %s, and run `assay checker --key FILE` there.\n",
		identity.ID(), args[0], out, listing.GetPeerAddress())
	return err
}

func (f *checkersFlags) remove(cmd *cobra.Command, identity *keys.Identity, args []string) error {
	err := keys.Folder(f.keys).RemoveChecker(args[0])
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("keeper %d does not list %s; `assay checkers list` shows its keys", identity.ID(), args[0])
	}
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(cmd.OutOrStdout(), "Keeper %d no longer lists %s.\n", identity.ID(), args[0])
	return err
}

func (f *checkersFlags) list(cmd *cobra.Command, _ *keys.Identity, _ []string) error {
	names, err := keys.Folder(f.keys).Checkers()
	for _, name := range names {
		fmt.Fprintln(cmd.OutOrStdout(), name)
	}
	return err
}

// checkerNotes is what `assay status` says of the keepers' cores for samples.
func checkerNotes(status *pb.NetworkStatus) (notes []string) {
	served := map[string][]uint64{}
	for _, report := range reportsOf(status) {
		id, c := report.GetKeeper(), report.GetStatus().GetChecking()
		has := fmt.Sprintf("Keeper %d has %s for samples, with %s.", id, english.Plural(int(c.GetCores()), "core", ""), english.Plural(int(c.GetCheckers()), "checker", ""))
		if c.GetCores() < c.GetCoresNeeded() {
			notes = append(notes, fmt.Sprintf("%s It needs %d if half the weight falls silent: see assay checkers --help.", has, c.GetCoresNeeded()))
		} else if c.GetCheckers() > 0 {
			notes = append(notes, has)
		}
		if wrong := int(c.GetWrongCheckers()); wrong > 0 {
			notes = append(notes, fmt.Sprintf("Keeper %d has found %s wrong. Its log says which.", id, english.Plural(wrong, "checker", "")))
		}
		for _, machine := range c.GetMachines() {
			served[string(machine)] = append(served[string(machine)], id)
		}
	}
	for _, keepers := range slices.SortedFunc(maps.Values(served), slices.Compare) {
		if len(keepers) > 1 {
			notes = append(notes, fmt.Sprintf("One machine runs checkers for keepers %v, and so could make them all faulty. Let it serve only one.", keepers))
		}
	}
	return slices.Compact(notes)
}
