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
	"kestrelgrid.example/assay/protocol"
)

type relaysFlags struct {
	*operating
	site string
}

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
		RunE:  f.runAsOperator(f.add),
	}
	f.authorityFlag(add)
	add.Flags().StringVar(&f.site, "site", "", "the `name` of their site, as in assay sites; needed once the network states any")
	cmd.AddCommand(add,
		&cobra.Command{Use: "remove ID...", Short: "Remove relays, which need not be running", Args: cobra.MinimumNArgs(1), RunE: f.runAsOperator(f.remove)},
		&cobra.Command{Use: "list", Short: "Show each relay, and whether it serves", Args: cobra.NoArgs, RunE: f.list})
	return cmd
}

func (f *relaysFlags) add(cmd *cobra.Command, o operator.Operator, addresses []string) error {
	layout := f.network.beside()
	authority, err := f.authority(o)
	if err != nil {
		return err
	}
	change := operator.RelayChange{Add: addresses, Authority: authority, Layout: layout}
	if f.site != "" {
		change.Site = &pb.Site{Name: f.site}
	}
	list, err := f.changeRelays(cmd.Context(), o, change)
	if err != nil {
		return err
	}
	for _, address := range addresses {
		relay := setup.RelayAt(list, address)
		next := fmt.Sprintf("Copy %s and %s there, and run `assay relay`.", layout.Relay(relay.GetId()), f.network.path)
		if !layout.HasRelay(relay.GetId()) {
			next = "Its key folder is not here; if that is lost, remove the relay and add it again."
		}
		fmt.Fprintf(cmd.OutOrStdout(), "Relay %d is listed at %s. %s\n", relay.GetId(), relay.GetAddress(), next)
	}
	if warning := (operator.Bearing{Relays: list}).RelayWarning(); warning != "" {
		cmd.PrintErrln(warning)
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
	list, err := f.changeRelays(cmd.Context(), o, operator.RelayChange{Remove: ids})
	if err != nil {
		return err
	}
	if len(list.GetRelays()) == 0 {
		_, err = fmt.Fprintln(cmd.OutOrStdout(), "No relay is left, so hosts must be able to reach the keepers.")
		return err
	}
	var left []uint64
	for _, relay := range list.GetRelays() {
		left = append(left, relay.GetId())
	}
	_, err = fmt.Fprintf(cmd.OutOrStdout(), "Relays left: %d, with the IDs %v.\n", len(left), left)
	return err
}

// changeRelays gives the file a list only once the keepers have agreed on it.
func (f *operating) changeRelays(ctx context.Context, o operator.Operator, change operator.RelayChange) (*pb.RelayList, error) {
	list, err := o.ChangeRelays(ctx, change)
	if err != nil {
		return nil, err
	}
	if err := f.storeRelays(o, list); err != nil {
		return nil, fmt.Errorf("the keepers have the new list of relays; repeat the command to write it to the network file: %w", err)
	}
	return list, nil
}

// storeRelays gives the network file a list of relays and the client's roster, each unless another command has given it a later one.
func (f *operating) storeRelays(o operator.Operator, list *pb.RelayList) error {
	followed, _ := o.Client.Followed()
	return f.network.edit(o.Client.Network(), func(file *pb.Network) *pb.Network {
		if protocol.LaterRoster(followed.GetRoster(), protocol.ListedRoster(file)) {
			file = client.WithRoster(file, followed.GetRoster())
		}
		if list.GetGeneration() >= file.GetRelays().GetGeneration() {
			file.Relays = list
		}
		return file
	})
}

func (f *relaysFlags) list(cmd *cobra.Command, _ []string) error {
	c, err := f.network.connectToShow(client.Options{})
	if err != nil {
		return err
	}
	defer c.Close()
	learnRelays(cmd.Context(), c)
	relays := c.Relays().GetRelays()
	statuses, troubles := probeRelays(cmd.Context(), c, relays)
	if err := cmd.Context().Err(); err != nil {
		return err // the servers had no time to answer
	}
	if len(relays) == 0 {
		_, err := fmt.Fprintln(cmd.OutOrStdout(), "The network has no relays, so hosts call the keepers.")
		return err
	}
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

// learnRelays asks the relays and the keepers at once, since either may be gone. Any answer brings the client the latest list.
func learnRelays(ctx context.Context, c *client.Client) {
	ctx, answered := context.WithTimeout(ctx, statusTimeout)
	defer answered()
	clients := []*client.Client{c}
	for _, keeper := range c.Keepers() {
		clients = append(clients, c.At(keeper.GetId()))
	}
	var asking sync.WaitGroup
	for _, asked := range clients {
		asking.Go(func() {
			if _, err := asked.Watch(ctx, new(pb.WatchRequest)); err == nil {
				answered()
			}
		})
	}
	asking.Wait()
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
