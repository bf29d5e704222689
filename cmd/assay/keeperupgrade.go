package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/internal/legacy/recall"
	"kestrelgrid.example/assay/internal/operator/backup"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// upgradeFlags are for the upgrade of a network whose archive does not hold all of its past. journal/version-5-step.md has the reasons.
type upgradeFlags struct {
	recallAfter uint64
	foundedFrom string
}

func (f *upgradeFlags) addFlags(cmd *cobra.Command) {
	cmd.Flags().Uint64Var(&f.recallAfter, "recall-after", 0, "at the upgrade to version 5, read no `epoch` up to this one, as files are lost for good")
	cmd.Flags().StringVar(&f.foundedFrom, "founded-from", "", "at the upgrade to version 5, also recall the earnings in the backup at the `place` that this network was founded from")
	cmd.MarkFlagsMutuallyExclusive("recall-after", "founded-from")
}

func (f *upgradeFlags) options(ctx context.Context, genesis *pb.Checkpoint) (options recall.Options, err error) {
	options.After = f.recallAfter
	if f.foundedFrom == "" {
		return options, nil
	}
	if options.Inherited, err = inheritedFrom(ctx, f.foundedFrom, genesis); err != nil {
		return options, fmt.Errorf("--founded-from: %w", err)
	}
	return options, nil
}

func inheritedFrom(ctx context.Context, folder string, genesis *pb.Checkpoint) (*pb.Recall, error) {
	b, err := backup.Open(folder)
	if err != nil {
		return nil, err
	}
	defer b.Close()
	last, err := b.Checkpoint()
	if err != nil {
		return nil, err
	}
	return recall.Inherited(ctx, b, last, genesis)
}
