package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/operator"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

type sitesFlags struct {
	*operating
	keepers, relays []uint
}

func init() { root.AddCommand(sitesCommand()) }

func sitesCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "sites",
		Short: "State or list which keepers and relays can be lost together",
		Long: `State or list which keepers and relays can be lost together.

A site is a data centre, or whatever else fails as one. Each host keeps its paths
in different sites, so that the loss of one costs it no pay. A server with no
stated site is taken to stand alone. Running hosts follow within half a minute.`,
	}
	f := &sitesFlags{operating: operatorFlags(cmd)}
	set := &cobra.Command{
		Use:     "set NAME",
		Short:   "Put some keepers and relays in a site, and leave the rest where they are",
		Example: "  assay sites set amsterdam --keepers 1,2 --relays 1,4",
		Args:    cobra.ExactArgs(1),
		RunE:    f.runAsOperator(f.set),
	}
	set.Flags().UintSliceVar(&f.keepers, "keepers", nil, "the `IDs` of keepers in the site")
	set.Flags().UintSliceVar(&f.relays, "relays", nil, "the `IDs` of relays in the site")
	cmd.AddCommand(set, &cobra.Command{Use: "list", Short: "Show each server's site", Args: cobra.NoArgs, RunE: f.list})
	return cmd
}

func (f *sitesFlags) set(cmd *cobra.Command, o operator.Operator, args []string) error {
	if len(f.keepers)+len(f.relays) == 0 {
		return errors.New("name the site's servers with --keepers or --relays")
	}
	site := &pb.Site{Name: args[0], Keepers: widened(f.keepers), Relays: widened(f.relays)}
	list, err := f.changeRelays(cmd.Context(), o, operator.RelayChange{Site: site})
	if err != nil {
		return err
	}
	return printSites(cmd.OutOrStdout(), o.Client.Keepers(), list)
}

func widened(ids []uint) (wide []uint64) {
	for _, id := range ids {
		wide = append(wide, uint64(id))
	}
	return wide
}

func (f *sitesFlags) list(cmd *cobra.Command, _ []string) error {
	c, err := f.network.connectToShow(client.Options{})
	if err != nil {
		return err
	}
	defer c.Close()
	learnRelays(cmd.Context(), c)
	if err := cmd.Context().Err(); err != nil {
		return err // the servers had no time to answer
	}
	return printSites(cmd.OutOrStdout(), c.Keepers(), c.Relays())
}

func printSites(out io.Writer, keepers []*pb.Keeper, list *pb.RelayList) error {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "SERVER\tADDRESS\tSITE")
	for _, k := range keepers {
		fmt.Fprintf(table, "keeper %d\t%s\t%s\n", k.GetId(), k.GetAddress(), shownSite(protocol.SiteOfKeeper(list.GetSites(), k.GetId())))
	}
	for _, relay := range list.GetRelays() {
		fmt.Fprintf(table, "relay %d\t%s\t%s\n", relay.GetId(), relay.GetAddress(), shownSite(protocol.SiteOfRelay(list.GetSites(), relay.GetId())))
	}
	return table.Flush()
}

func shownSite(name string) string { return cmp.Or(name, "(not stated)") }
