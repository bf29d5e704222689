package main

import (
	"context"
	"errors"
	"net"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/internal/keeper"
	"kestrelgrid.example/assay/internal/keeper/checkers"
	"kestrelgrid.example/assay/internal/lab/testnet/meddle"
	"kestrelgrid.example/assay/internal/lab/testnet/skew"
	"kestrelgrid.example/assay/internal/lab/testnet/stall"
	"kestrelgrid.example/assay/internal/setup/keys"
)

// keeperFaults are the hidden flags by which a test network gives a keeper a wrong clock or a disk that hangs.
type keeperFaults struct{ clockOffsetFile, stallDir string }

func (f *keeperFaults) addFlags(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&f.clockOffsetFile, "clock-offset-file", "", "move the wall clock by the duration in a `file`, for tests")
	flags.StringVar(&f.stallDir, "stall-dir", "", "stall the disk or the apply loop as a `folder` says, for tests")
	cobra.CheckErr(errors.Join(flags.MarkHidden("clock-offset-file"), flags.MarkHidden("stall-dir")))
}

func (f *keeperFaults) apply(ctx context.Context, config keeper.Config) keeper.Config {
	config.Clock = skew.Clock(ctx, f.clockOffsetFile)
	return stall.Keeper(ctx, f.stallDir, config)
}

// relayFaults is the hidden flag by which a test network makes a relay faulty.
type relayFaults struct{ stallDir string }

func (f *relayFaults) addFlags(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.stallDir, "stall-dir", "", "drop posts, or hold or forge news, as a `folder` says, for tests")
	cobra.CheckErr(cmd.Flags().MarkHidden("stall-dir"))
}

func (f *relayFaults) apply(ctx context.Context, folder keys.Folder, listener net.Listener) (net.Listener, error) {
	return meddle.Listener(ctx, f.stallDir, folder, listener)
}

// checkerFaults is the hidden flag by which a test network makes a checker hang or give wrong outputs.
type checkerFaults struct{ stallDir string }

func (f *checkerFaults) addFlags(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.stallDir, "stall-dir", "", "hang, or give wrong outputs, as a `folder` says, for tests")
	cobra.CheckErr(cmd.Flags().MarkHidden("stall-dir"))
}

func (f *checkerFaults) compute() checkers.Compute { return stall.Checker(f.stallDir) }
