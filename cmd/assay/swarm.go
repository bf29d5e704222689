package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/internal/lab/testnet/scenario"
	"kestrelgrid.example/assay/internal/lab/testnet/swarm"
	"kestrelgrid.example/assay/internal/support/headroom"
)

func init() {
	cmd := &cobra.Command{
		Use:   "swarm",
		Short: "Run one process's share of a scenario's hosts",
		Long: `Run one process's share of a scenario's hosts until interrupted, and record
what they send and get. It prints "ready" once they have started, and
any runners have had their trial.

Each host has its own key, draw, checks and ballots. Its key follows from the
scenario, so use this on test networks only.`,
		Example: "  assay swarm --scenario run/scenario.toml --network run/network.json --history run/history --process 3",
		Args:    cobra.NoArgs,
	}
	var config swarm.Config
	network, play, logs := networkFlag(cmd), playFlags(cmd), logFlags(cmd)
	flags := cmd.Flags()
	// Thousands of hosts share the log, so it keeps to what goes wrong.
	level := flags.Lookup("log-level")
	level.DefValue = "warn"
	flags.StringVar(&config.StallDir, "stall-dir", "", "stall the hosts as the files in a `folder` say, for tests")
	cobra.CheckErr(errors.Join(level.Value.Set(level.DefValue), flags.MarkHidden("stall-dir")))
	flags.BoolVar(&config.WorkFromArrival, "work-from-arrival", false, "count steady work from when the challenge reached a host's socket, for benchmarks")
	cobra.CheckErr(flags.MarkHidden("work-from-arrival"))
	flags.IntVar(&config.Process, "process", 0, "which of the scenario's host processes this is, from 0")
	flags.StringVar(&config.Data, "data", "", "the `folder` in which a host that has the process to itself keeps its work")
	profiler := flags.String("pprof", "", "serve Go's profiler at a loopback `HOST:PORT`")
	own := flags.Bool("own-connections", false, "give each host its own connections, or with =false one to each keeper for all (default: as the scenario says)")
	flags.StringToStringVar(&config.Routes, "route", nil, "dial a keeper's address elsewhere, as `ADDRESS=OTHER` (repeatable)")
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if config.Scenario, err = scenario.Load(play.scenario); err != nil {
			return err
		}
		if flags.Changed("own-connections") {
			config.Scenario.OwnConnections = *own
		}
		if config.Network, err = network.read(); err != nil {
			return err
		}
		if config.Log, err = logs.logger(cmd); err != nil {
			return err
		}
		headroom.UseHugePages()
		if err := serveProfiler(cmd.Context(), *profiler); err != nil {
			return err
		}
		config.History, config.Ready = play.history, sayReady(cmd)
		config.Cores = addSpareThread()
		return swarm.Run(cmd.Context(), config)
	}
	root.AddCommand(cmd)
}

// playPaths are what every client in a scenario is started with.
type playPaths struct{ scenario, history string }

func playFlags(cmd *cobra.Command) *playPaths {
	p := new(playPaths)
	cmd.Flags().StringVar(&p.scenario, "scenario", "scenario.toml", "the scenario `file`")
	cmd.Flags().StringVar(&p.history, "history", "history", "the `folder` to add a history file to")
	return p
}

func sayReady(cmd *cobra.Command) func() {
	return func() { fmt.Fprintln(cmd.OutOrStdout(), "ready") }
}
