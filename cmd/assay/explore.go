package main

import (
	"fmt"
	"net"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/inspect/explorer"
)

func init() { root.AddCommand(exploreCommand()) }

func exploreCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "explore",
		Short: "Serve the network's epochs, claims, hosts and keepers as web pages",
		Long: `Serve the network's epochs, claims, hosts and keepers as web pages, over plain HTTP,
until Ctrl-C. It needs only the network file, and can change nothing.`,
		Args: cobra.NoArgs,
	}
	network := networkFlag(cmd)
	address := cmd.Flags().String("listen", "127.0.0.1:8080", "the `address` to serve on")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		c, err := network.connectToShow(client.Options{})
		if err != nil {
			return err
		}
		defer c.Close()
		listener, err := net.Listen("tcp", *address)
		if err != nil {
			return fmt.Errorf("--listen: %w", err)
		}
		fmt.Fprintf(cmd.OutOrStdout(), "The explorer is at http://%s/\n", listener.Addr())
		go c.KeepUp(cmd.Context())
		site := explorer.New(cmd.Context(), c)
		site.ReadNetwork = network.read
		return site.Serve(cmd.Context(), listener)
	}
	return cmd
}
