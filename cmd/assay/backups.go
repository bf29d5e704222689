package main

import (
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/operator"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func init() { root.AddCommand(backupsCommand()) }

func backupsCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "backups", Short: "Close the record's list of backups, or take one off it"}
	f := operatorFlags(cmd)
	cmd.AddCommand(&cobra.Command{
		Use: "close", Short: "Let no keeper add a backup to the list", Args: cobra.NoArgs,
		Long: `Payments wait for every listed backup, so a faulty keeper could stop them by inventing one.
Close the list once "assay status" shows yours as caught up, and forget any that you do not know.`,
		RunE: f.run(setBackupsClosed(true)),
	})
	cmd.AddCommand(&cobra.Command{Use: "open", Short: "Let keepers list new backups again", Args: cobra.NoArgs, RunE: f.run(setBackupsClosed(false))})
	cmd.AddCommand(&cobra.Command{
		Use:   "forget ID",
		Short: "Let payments go on without a backup that is gone for good",
		Long: `Let payments go on without a backup that is gone for good. "assay status" shows its ID.
Never found a network from it afterwards. Unless the list is closed, a keeper that feeds it lists it again.
After the last, payments wait for a new one, as backup 0. To go on with none, forget that too.`,
		Args: cobra.ExactArgs(1),
		RunE: f.run(forgetBackup),
	})
	return cmd
}

func setBackupsClosed(closed bool) operation {
	return func(cmd *cobra.Command, o operator.Operator, _ []string) error {
		backups, err := o.SetBackupsClosed(cmd.Context(), closed)
		if err != nil {
			return err
		}
		state, ids := "open", []uint64{}
		if closed {
			state = "closed"
		}
		for _, b := range backups {
			ids = append(ids, b.GetId())
		}
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "The list is %s. Payments wait for the backups %v.\n", state, ids)
		return err
	}
}

func forgetBackup(cmd *cobra.Command, o operator.Operator, args []string) error {
	id, err := strconv.ParseUint(args[0], 10, 64)
	if err != nil {
		return fmt.Errorf("%q is not a backup's ID, which is a number that `assay status` shows", args[0])
	}
	if err := o.ForgetBackup(cmd.Context(), id); err != nil {
		return err
	}
	left, err := o.Backups(cmd.Context())
	if err != nil {
		return err
	}
	text := fmt.Sprintf("Payments no longer wait for backup %d.", id)
	if slices.ContainsFunc(left, isVacancy) {
		text += " " + vacancyNote
	}
	_, err = fmt.Fprintln(cmd.OutOrStdout(), text)
	return err
}

const vacancyNote = "Payments wait for a successor to the last backup. Give a keeper a new --backup while the list is open or, " +
	"to go on with none, run `assay backups forget 0`."

// isVacancy reports whether a listed backup is the place that the last one has left. No keeper has listed that.
func isVacancy(b *pb.Backup) bool { return b.GetKeeper() == 0 }

// furthestOf returns the status of the keeper that has applied most, or nil.
func furthestOf(status *pb.NetworkStatus) (furthest *pb.GetStatusResponse) {
	for _, report := range reportsOf(status) {
		if s := report.GetStatus(); furthest == nil || s.GetApplied() > furthest.GetApplied() {
			furthest = s
		}
	}
	return furthest
}

// backupNotes says how far each backup reaches, by the keeper that has applied most, and what keeps any keeper from writing its own.
func backupNotes(status *pb.NetworkStatus) (notes []string) {
	furthest := furthestOf(status)
	var troubles []string
	for _, report := range reportsOf(status) {
		s := report.GetStatus()
		if s.GetBackupTrouble() != "" {
			troubles = append(troubles, fmt.Sprintf("keeper %d cannot write its backup: %s", report.GetKeeper(), s.GetBackupTrouble()))
		}
	}
	if status.GetReady() && len(furthest.GetBackups()) == 0 {
		notes = append(notes, "This network has no backup that payments wait for: give a keeper --backup.")
	}
	for _, b := range furthest.GetBackups() {
		notes = append(notes, describeBackup(b, furthest))
	}
	return append(notes, troubles...)
}

func describeBackup(b *pb.Backup, s *pb.GetStatusResponse) string {
	if isVacancy(b) {
		return vacancyNote
	}
	if b.GetId() == ledger.UnopenedBackup {
		return fmt.Sprintf("Backup %d is set up on keeper %d, and has not caught up yet. Payments wait for it.", b.GetId(), b.GetKeeper())
	}
	age := (time.Duration(max(s.GetNow()-b.GetStamp(), 0)) * time.Millisecond).Round(time.Second)
	text := fmt.Sprintf("Backup %d, fed by keeper %d, has %d settled epochs and the log until %v ago.", b.GetId(), b.GetKeeper(), b.GetEpoch(), age)
	if b.GetStamp() == 0 {
		text = fmt.Sprintf("Backup %d, fed by keeper %d, has the genesis and no entry yet.", b.GetId(), b.GetKeeper())
	}
	if b.GetIndex() < s.GetBookedIndex() {
		text += " Payments wait for it."
	}
	return text
}
