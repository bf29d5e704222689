package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/setup"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

type relaysFlags struct{ *operating }

func init() { root.AddCommand(relaysCommand()) }

func relaysCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "relays",
		Short: "Add, remove or list relays while epochs run",
		Long: `Add, remove or list relays while epochs run.

Each change updates the network file and tells the keepers. Running hosts follow
within half a minute, with no restart.`,
	}
	f := &relaysFlags{operating: operatorFlags(cmd)}
	add := &cobra.Command{
		Use:   "add HOST:PORT...",
		Short: "List new relays, and write their key folders beside the network file",
		Args:  cobra.MinimumNArgs(1),
		RunE:  f.run(f.add),
	}
	f.authorityFlag(add)
	cmd.AddCommand(add,
		&cobra.Command{Use: "remove ID...", Short: "Remove relays, which need not be running", Args: cobra.MinimumNArgs(1), RunE: f.run(f.remove)},
		&cobra.Command{Use: "list", Short: "Show each relay, and whether it serves", Args: cobra.NoArgs, RunE: f.list})
	return cmd
}

func (f *relaysFlags) add(cmd *cobra.Command, o operator.Operator, addresses []string) error {
	layout := f.network.beside()
	authority, err := f.authority(o)
	if err != nil {
		return err
	}
	list, err := f.changeRelays(cmd.Context(), o, func(old *pb.RelayList) (*pb.RelayList, error) {
		return layout.AddRelays(o.Signer, authority, old, addresses)
	})
	if err != nil {
		return err
	}
	for _, relay := range list.GetRelays() {
		if slices.Contains(addresses, relay.GetAddress()) {
			fmt.Fprintf(cmd.OutOrStdout(), "Relay %d is listed at %s. Copy %s and %s there, and run `assay relay`.\n",
				relay.GetId(), relay.GetAddress(), layout.Relay(relay.GetId()), f.network.path)
		}
	}
	return nil
}

func (f *relaysFlags) remove(cmd *cobra.Command, o operator.Operator, args []string) error {
	ids := make([]uint64, len(args))
	for i, text := range args {
		id, err := strconv.ParseUint(text, 10, 64)
		if err != nil {
			return fmt.Errorf("%q is not a relay's ID; `assay relays list` shows them", text)
		}
		ids[i] = id
	}
	list, err := f.changeRelays(cmd.Context(), o, func(old *pb.RelayList) (*pb.RelayList, error) { return setup.RemoveRelays(o.Signer, old, ids) })
	if err != nil {
		return err
	}
	if len(list.GetRelays()) == 0 {
		_, err = fmt.Fprintln(cmd.OutOrStdout(), "No relay is left, so hosts must be able to reach the keepers.")
		return err
	}
	_, err = fmt.Fprintf(cmd.OutOrStdout(), "Relays left: %d.\n", len(list.GetRelays()))
	return err
}

// changeRelays makes and publishes the list that follows from the latest one.
func (f *operating) changeRelays(ctx context.Context, o operator.Operator, next func(*pb.RelayList) (*pb.RelayList, error)) (*pb.RelayList, error) {
	latest, err := o.OfferRelays(ctx, o.Client.Relays())
	if err != nil {
		return nil, err
	}
	list, err := next(latest)
	if err != nil {
		return nil, err
	}
	return list, f.publishRelays(ctx, o, list)
}

// publishRelays gives the file a list before the keepers, so that a command that is cut short leaves one which the next hands out.
func (f *operating) publishRelays(ctx context.Context, o operator.Operator, list *pb.RelayList) error {
	if err := f.storeRelays(ctx, o, list); err != nil {
		return err
	}
	_, err := o.OfferRelays(ctx, list)
	return err
}

// storeRelays writes the network file with a list of relays, and with the roster in force.
func (f *operating) storeRelays(ctx context.Context, o operator.Operator, list *pb.RelayList) error {
	settings, err := o.Client.GetSettings(ctx, new(pb.GetSettingsRequest))
	if err != nil {
		return err
	}
	network := client.WithRoster(o.Client.Network(), settings.GetRoster())
	network.Relays = list
	return f.network.write(network)
}

func (f *relaysFlags) list(cmd *cobra.Command, _ []string) error {
	c, err := f.network.connect()
	if err != nil {
		return err
	}
	defer c.Close()
	// Any answer brings the latest list. Without one, the file's is shown.
	asking, cancel := context.WithTimeout(cmd.Context(), statusTimeout)
	defer cancel()
	_, _ = c.Watch(asking, new(pb.WatchRequest))
	relays := c.Relays().GetRelays()
	if len(relays) == 0 {
		_, err := fmt.Fprintln(cmd.OutOrStdout(), "The network has no relays, so hosts call the keepers.")
		return err
	}
	statuses, troubles := probeRelays(cmd.Context(), c, relays)
	table := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "RELAY\tADDRESS\tSTATE\tVERSION")
	for i, relay := range relays {
		state := "serves"
		if troubles[i] != nil {
			state = fmt.Sprintf("down: %q", troubles[i].Error())
		}
		fmt.Fprintf(table, "%d\t%s\t%s\t%s\n", relay.GetId(), relay.GetAddress(), state, shownVersion(statuses[i]))
	}
	if err := table.Flush(); err != nil || slices.Contains(troubles, nil) {
		return err
	}
	return exitError{exitUnavailable, errors.New("no relay serves")}
}

func probeRelays(ctx context.Context, c *client.Client, relays []*pb.Relay) ([]*pb.GetStatusResponse, []error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	statuses, troubles := make([]*pb.GetStatusResponse, len(relays)), make([]error, len(relays))
	var probing sync.WaitGroup
	for i, relay := range relays {
		probing.Go(func() { statuses[i], troubles[i] = c.ProbeRelay(ctx, relay) })
	}
	probing.Wait()
	return statuses, troubles
}
