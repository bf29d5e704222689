package main

import (
	"fmt"
	"io"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/operator/enrol"
	"kestrelgrid.example/assay/internal/setup"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

type keepersFlags struct {
	*operating
	genesis string
	wait    time.Duration
	force   bool
}

func init() { root.AddCommand(keepersCommand()) }

func keepersCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "keepers",
		Short: "Add, remove or replace a keeper while epochs run, or renew certificates",
		Long: `Add, remove or replace a keeper while epochs run, or renew certificates.

An INVITATION is what "assay keeper init" prints on the new machine. Each change shares
the same group key anew and updates the network file. It is safe to repeat.

A change is one step, so "replace" never passes through another number of keepers.
It is complete once a majority of the new roster have followed it, or one more if their
number is even: five of six. A new keeper must be started for that, and gets its files
from this command. So the command returns once the change is ordered, unless you give --wait.`,
	}
	f := &keepersFlags{operating: operatorFlags(cmd)}
	f.authorityFlag(cmd)
	cmd.PersistentFlags().StringVar(&f.genesis, "genesis", "", "the genesis `file` (default: genesis.bin beside the network file)")
	sub := func(use, short string, arguments int, act func(*cobra.Command, operator.Operator, []string) error) {
		change := &cobra.Command{Use: use, Short: short, Args: cobra.ExactArgs(arguments), RunE: f.runAsOperator(act)}
		change.Flags().DurationVar(&f.wait, "wait", 0, "wait up to this `long` for the change to be complete, and exit with 3 if it is not")
		change.Flags().BoolVar(&f.force, "force", false, "go from six keepers to an odd number, among which one that lies can fork the record")
		cmd.AddCommand(change)
	}
	sub("add INVITATION", "Add a keeper, or give a present one its files again", 1, func(cmd *cobra.Command, o operator.Operator, args []string) error {
		return f.change(cmd, o, nil, &args[0])
	})
	sub("remove ID", "Remove a keeper, which need not be running, or undo the change that waits for it", 1, func(cmd *cobra.Command, o operator.Operator, args []string) error {
		return f.change(cmd, o, &args[0], nil)
	})
	sub("replace ID INVITATION", "Put a new keeper in the place of one, which need not be running", 2, func(cmd *cobra.Command, o operator.Operator, args []string) error {
		return f.change(cmd, o, &args[0], &args[1])
	})
	cmd.AddCommand(&cobra.Command{
		Use: "renew", Short: "Give every keeper and relay a fresh TLS certificate, with no restart", Args: cobra.NoArgs, RunE: f.runAsOperatorOrRecoverer(f.renew),
	})
	return cmd
}

func (f *keepersFlags) parse(o operator.Operator, leave, join *string) (change operator.Change, err error) {
	if leave != nil {
		if change.Leave, err = strconv.ParseUint(*leave, 10, 64); err != nil || change.Leave == 0 {
			return change, fmt.Errorf("%q is not a keeper's ID, as `assay status` shows them", *leave)
		}
	}
	if join != nil {
		change.Join = new(enrol.Invitation)
		if *change.Join, err = enrol.ParseInvitation(*join); err != nil {
			return change, err
		}
		if change.Authority, err = f.authority(o); err != nil {
			return change, err
		}
	}
	_, change.Genesis, err = f.network.readWithGenesis(f.genesis)
	return change, err
}

func (f *keepersFlags) change(cmd *cobra.Command, o operator.Operator, leave, join *string) error {
	change, err := f.parse(o, leave, join)
	if err != nil {
		return err
	}
	change.Publish = func(roster *pb.Roster) error { return f.network.update(o.Client.Network(), roster) }
	o.Cautious = !f.force
	roster, joined, err := o.ChangeKeepers(cmd.Context(), change)
	if err != nil {
		return err
	}
	out := cmd.OutOrStdout()
	fmt.Fprintf(out, "The keepers are to be %v.\n", setup.IDs(roster.GetKeepers()))
	if joined != 0 {
		fmt.Fprintf(out, "Start keeper %d on its machine.\n", joined)
		// A keeper that only got its files again has no change to undo.
		now, err := o.Client.GetSettings(cmd.Context(), new(pb.GetSettingsRequest))
		if err == nil && protocol.FindKeeper(now.GetRoster().GetKeepers(), joined) == nil {
			fmt.Fprintf(out, "The change waits for it, and until then `assay keepers remove %d` undoes it.\n", joined)
		}
	}
	if change.Leave != 0 {
		fmt.Fprintf(out, "If keeper %d still runs, stop it once `assay status --wait 10m` succeeds.\n", change.Leave)
	}
	if f.wait == 0 {
		printBearing(out, "The change is complete once `assay status --wait 10m` succeeds. Then:", o, roster)
		return nil
	}
	if err := o.AwaitChange(cmd.Context(), roster, f.wait); err != nil {
		return err
	}
	printBearing(out, "The change is complete.", o, roster)
	return nil
}

// printBearing says what a changed roster bears. Keepers change only from rules 7 on.
func printBearing(out io.Writer, when string, o operator.Operator, roster *pb.Roster) {
	fmt.Fprintf(out, "%s\n%v\n", when, operator.Bearing{Keepers: setup.IDs(roster.GetKeepers()), Relays: o.Client.Relays(), Rules: protocol.Version7})
}

func (f *keepersFlags) renew(cmd *cobra.Command, o operator.Operator, _ []string) error {
	authority, err := f.authority(o)
	if err != nil {
		return err
	}
	return renewCertificates(cmd, o, authority)
}
