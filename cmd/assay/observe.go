package main

import (
	"io"
	"log/slog"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/lab/testnet/observer"
	"kestrelgrid.example/assay/internal/lab/testnet/scenario"
)

func init() {
	cmd := &cobra.Command{
		Use:   "observe",
		Short: "Watch a scenario as a client, and record what it sees",
		Long: `Watch a scenario as a client: time every outcome, ask one keeper after another
for verdicts and committees, and read each settled epoch back from every keeper
that is up. Start it before the first seal. It prints "ready" once it has
started, and exits when the last epoch has been read back.`,
		Example: "  assay observe --scenario run/scenario.toml --network run/network.json --history run/history",
		Args:    cobra.NoArgs,
	}
	network, play := networkFlag(cmd), playFlags(cmd)
	wait := cmd.Flags().Bool("until-stdin-closes", false, "keep reading, and put off the last read-back, until standard input ends")
	faulty := cmd.Flags().Bool("faulty-build", false, "also record every keeper's last status, by which a run with a faulty one is judged")
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		config := observer.Config{History: play.history, Ready: sayReady(cmd), Log: slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))}
		config.HasFaultyBuild = *faulty
		if config.Scenario, err = scenario.Load(play.scenario); err != nil {
			return err
		}
		if config.Client, err = network.connectToShow(client.Options{Direct: true}); err != nil {
			return err
		}
		if *wait {
			closed := make(chan struct{})
			config.Until = closed
			go func() {
				defer close(closed)
				_, _ = io.Copy(io.Discard, cmd.InOrStdin()) // an error ends the input too
			}()
		}
		return observer.Run(cmd.Context(), config)
	}
	root.AddCommand(cmd)
}
