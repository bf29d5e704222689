package main

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/keeper"
	"kestrelgrid.example/assay/internal/operator/backup"
	"kestrelgrid.example/assay/internal/setup/config"
	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/storage/bucket"
	"kestrelgrid.example/assay/internal/storage/disk"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func dataFlag(cmd *cobra.Command) *string {
	data := cmd.Flags().String("data", "", "the keeper's data `folder`")
	cobra.CheckErr(cmd.MarkFlagRequired("data"))
	return data
}

// badIfDamaged gives damage on a disk its exit code.
func badIfDamaged(err error) error {
	if _, damaged := errors.AsType[*disk.CorruptError](err); damaged || errors.Is(err, archive.ErrBadCopy) {
		return exitError{exitBadAnswer, err}
	}
	if errors.Is(err, backup.ErrIncomplete) || errors.Is(err, bucket.ErrFailed) {
		return exitError{exitUnavailable, err}
	}
	return err
}

func keeperBackupCommand(file *networkFile) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "backup PLACE",
		Short: "Copy the record to a folder or bucket once, or verify a backup",
		Long: `Copy the settled epochs and the committed log that a backup lacks. The keeper may
be running. No payment waits for such a copy: for that, run the keeper with --backup.

The exit code is 0 only if the folder then holds every settled epoch, all of one
history. It is 1 if a file is damaged, missing or of another history, and 3 if the
keeper is behind the others or still lacks proofs, or if no keeper with a quorum
answers. What could be copied is kept.` + placeHelp,
		Args: cobra.ExactArgs(1),
	}
	data, asJSON := dataFlag(cmd), jsonFlag(cmd)
	genesisFile := cmd.Flags().String("genesis", "", "the genesis `file` (default: genesis.bin beside the network file)")
	keep := cmd.Flags().Uint64("keep-openings", keeper.DefaultKeepOpenings, "how many of the latest `epochs` keep their openings' proofs in the backup, which remembers it")
	keepers := cmd.Flags().String("bucket", "", "the `URL` of the bucket that has the keeper's old epochs")
	verify := cmd.Flags().Bool("verify", false, "also read back all that was copied before, and compare it with this keeper's")
	replaces := cmd.Flags().Uint64("replaces", 0, "start a new backup in the place of the one with this `ID`, which is gone for good")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		network, genesis, err := file.readWithGenesis(*genesisFile)
		if err != nil {
			return err
		}
		survey, err := surveyKeepers(cmd.Context(), file)
		if err != nil {
			return err
		}
		agreed, _ := client.Agreed(survey)
		expected := slices.DeleteFunc(slices.Clone(agreed.GetBackups()), func(b *pb.Backup) bool { return b.GetId() == *replaces })
		if err := backup.CheckInPlace(args[0], *data, expected, *verify); err != nil {
			return badIfDamaged(err)
		}
		b, err := backup.OpenOrCreate(args[0], scratchFolder(*data), network, genesis)
		if err != nil {
			return badIfDamaged(err)
		}
		defer b.Close()
		if b.KeepersBucket, err = openBucket(cmd.Context(), "bucket", *keepers); err != nil {
			return err
		}
		if config.IsTyped(cmd.Flag("keep-openings")) {
			if err := b.SetRetention(*keep); err != nil {
				return badIfDamaged(err)
			}
		}
		b.Witness = witnessOf(survey)
		b.AtLeast = max(b.Witness.GetEpoch().GetNumber(), 1) - 1
		if err = b.Update(cmd.Context(), *data, *keep); err == nil && !survey.GetReady() {
			err = errUnconfirmed
		}
		if *verify && backup.IsUsable(err) {
			err = errors.Join(err, verifyBackup(cmd.Context(), b, *data))
		}
		if err != nil {
			return badIfDamaged(err)
		}
		if *asJSON {
			return printJSON(cmd, b.Manifest)
		}
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "%s holds %d settled epochs.\n", args[0], b.Epoch)
		return err
	}
	return cmd
}

// scratchFolder returns the data folder, which in a container is all that can be written. If that is read-only, it returns the system's.
func scratchFolder(data string) string {
	file, err := disk.Scratch(data)
	if err != nil {
		return ""
	}
	_ = file.Close() // nothing was written
	return data
}

func verifyBackup(ctx context.Context, b *backup.Backup, data string) error {
	if err := b.Verify(ctx); err != nil {
		return err
	}
	return b.Compare(ctx, data)
}

var errUnconfirmed = fmt.Errorf("%w: no keeper with a quorum answers, so later epochs may have settled; what this keeper has archived is copied", backup.ErrIncomplete)

// surveyKeepers asks the keepers how far the record has come, since a keeper that is down or cut off cannot tell.
func surveyKeepers(ctx context.Context, file *networkFile) (*pb.NetworkStatus, error) {
	c, err := file.connectDirectly()
	if err != nil {
		return nil, err
	}
	defer c.Close()
	return c.Survey(ctx, statusTimeout), nil
}

// witnessOf returns how far a backup must reach: to the latest epoch and order that any keeper knows, so that none can hide one.
func witnessOf(survey *pb.NetworkStatus) *pb.GetStatusResponse {
	var furthest *pb.GetStatusResponse
	witness := &pb.GetStatusResponse{Epoch: new(pb.Epoch)}
	for _, report := range reportsOf(survey) {
		if s := report.GetStatus(); furthest == nil || s.GetApplied() > furthest.GetApplied() {
			furthest = s
		}
		witness.Epoch.Number = max(witness.GetEpoch().GetNumber(), report.GetStatus().GetEpoch().GetNumber())
		witness.BookedIndex = max(witness.GetBookedIndex(), report.GetStatus().GetBookedIndex())
	}
	witness.Term, witness.Commit = furthest.GetTerm(), furthest.GetCommit()
	return witness
}

func keeperRestoreCommand(file *networkFile) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restore PLACE",
		Short: "Fill a keeper's empty data folder from a backup",
		Long: `Fill a keeper's empty data folder from a backup. Once started, the keeper gets all
that is newer from the others, and counts in no quorum until then. Nothing is lost.

If a majority of keepers have lost their data, see "assay init --from-backup".` + placeHelp,
		Args: cobra.ExactArgs(1),
	}
	data, shelving := dataFlag(cmd), shelvingFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		network, err := file.read()
		if err != nil {
			return err
		}
		b, err := backup.Open(args[0])
		if err != nil {
			return badIfDamaged(err)
		}
		defer b.Close()
		if b.Shelving, err = shelving(); err != nil {
			return err
		}
		if err := b.Restore(cmd.Context(), *data, network); err != nil {
			return badIfDamaged(err)
		}
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "Restored %d settled epochs. Start the keeper, and the others will give it the rest.\n", b.Epoch)
		return err
	}
	return cmd
}
