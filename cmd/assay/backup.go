package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/internal/keeper"
	"kestrelgrid.example/assay/internal/operator/backup"
	"kestrelgrid.example/assay/internal/storage/disk"
)

func dataFlag(cmd *cobra.Command) *string {
	data := cmd.Flags().String("data", "", "the keeper's data `folder`")
	cobra.CheckErr(cmd.MarkFlagRequired("data"))
	return data
}

// badIfDamaged gives damage on a disk its exit code.
func badIfDamaged(err error) error {
	if _, damaged := errors.AsType[*disk.CorruptError](err); damaged {
		return exitError{exitBadAnswer, err}
	}
	return err
}

func keeperBackupCommand(file *networkFile) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "backup FOLDER",
		Short: "Copy the settled epochs to a folder, while the keeper runs",
		Long:  "Copy the settled epochs that a backup folder lacks, while the keeper runs.\nA backup holds no key, and nothing of the open epoch.",
		Args:  cobra.ExactArgs(1),
	}
	data, asJSON := dataFlag(cmd), jsonFlag(cmd)
	genesisFile := cmd.Flags().String("genesis", "", "the genesis `file` (default: genesis.bin beside the network file)")
	keep := cmd.Flags().Uint64("keep-openings", keeper.DefaultKeepOpenings, "how many of the latest `epochs` keep their openings' proofs in the backup")
	verify := cmd.Flags().Bool("verify", false, "also read back all that earlier runs copied")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		network, genesis, err := file.readWithGenesis(*genesisFile)
		if err != nil {
			return err
		}
		b, err := backup.OpenOrCreate(args[0], network, genesis)
		if err != nil {
			return err
		}
		defer b.Close()
		err = b.Update(cmd.Context(), *data, *keep)
		if err == nil && *verify {
			err = b.Verify()
		}
		if err != nil {
			return badIfDamaged(err)
		}
		for _, epoch := range b.LacksProofs {
			cmd.PrintErrf("The keeper has not gathered the proofs of epoch %d yet. The next run copies them.\n", epoch)
		}
		if *asJSON {
			return printJSON(cmd, b.Manifest)
		}
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "%s holds %d settled epochs.\n", args[0], b.Epoch)
		return err
	}
	return cmd
}

func keeperRestoreCommand(file *networkFile) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restore FOLDER",
		Short: "Fill a keeper's empty data folder from a backup",
		Long: `Fill a keeper's empty data folder from a backup. Once started, the keeper gets all
that is newer from the others, and counts in no quorum until then. Nothing is lost.

If a majority of keepers have lost their data, see "assay init --from-backup".`,
		Args: cobra.ExactArgs(1),
	}
	data := dataFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		network, err := file.read()
		if err != nil {
			return err
		}
		b, err := backup.Open(args[0])
		if err != nil {
			return err
		}
		defer b.Close()
		if err := b.Restore(cmd.Context(), *data, network); err != nil {
			return badIfDamaged(err)
		}
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "Restored %d settled epochs. Start the keeper, and the others will give it the rest.\n", b.Epoch)
		return err
	}
	return cmd
}
