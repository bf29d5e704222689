package main

import (
	"cmp"
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/internal/operator/enrol"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/support/listen"
)

func keeperInitCommand() *cobra.Command {
	var home enrol.Home
	var peer string
	cmd := &cobra.Command{
		Use:   "init HOST:PORT",
		Short: "Make a keeper's keys, print an invitation, and wait for the operator",
		Long: `Make the keys of a keeper whose API will be at HOST:PORT, print an invitation, and
wait until the operator has used it in "assay init" or "assay keepers".

Whoever has the invitation can set up this keeper, so pass it on privately. Secret
keys never leave this machine, and those that the folder already has are kept.`,
		Args: cobra.ExactArgs(1),
	}
	flags := cmd.Flags()
	flags.StringVar(&home.Dir, "dir", "assay-keeper", "the `folder` for the keeper's config, keys and network file")
	flags.StringVar(&home.Data, "data", "", "the keeper's data `folder` (default: data in --dir)")
	flags.StringVar(&peer, "peer-address", "", "the `HOST:PORT` at which other keepers reach it (default: the next port)")
	flags.StringVar(&home.Listen, "listen", "", "listen at this `HOST:PORT` for the API, behind a NAT")
	flags.StringVar(&home.PeerListen, "peer-listen", "", "listen at this `HOST:PORT` for other keepers, behind a NAT")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		at, err := setup.ParseAddresses(args[0], peer)
		if err != nil {
			return err
		}
		home.Data = cmp.Or(home.Data, filepath.Join(home.Dir, "data"))
		if home.Public, err = home.FindPublic(); err != nil {
			return err
		}
		if err := home.CheckKeys(); err != nil {
			return err
		}
		listener, err := listen.At(cmd.Context(), home.Listen, at.API)
		if err != nil {
			return err
		}
		defer listener.Close()
		candidate, err := enrol.NewCandidate(home, at)
		if err != nil {
			return err
		}
		if _, err := fmt.Fprintln(cmd.OutOrStdout(), candidate.Invitation); err != nil {
			return err
		}
		cmd.PrintErrln("Give this invitation to the market's operator. Waiting.")
		id, err := candidate.Wait(cmd.Context(), listener)
		if err != nil {
			return err
		}
		cmd.PrintErrf("This is keeper %d. Start it with: assay keeper --config %s\n", id, home.ConfigFile())
		return nil
	}
	return cmd
}
