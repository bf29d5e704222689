package main

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/operator"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func init() { root.AddCommand(backupsCommand()) }

func backupsCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "backups", Short: "List the backups that payments wait for, or see how far a copy reaches"}
	cmd.AddCommand(addBackupsCommand(), forgetBackupCommand(), backupReachCommand(),
		closeBackupsCommand("close", true, `Before rules 7, let no keeper list a backup; later, list those that "add" would`),
		closeBackupsCommand("open", false, "Before rules 7, let keepers list backups again; later, change nothing"))
	return cmd
}

func addBackupsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "add [ID]",
		Short: "Have every keeper's payments wait for a backup",
		Long: `Have every keeper's payments wait for a backup. Without an ID, that is each one that two keepers
have brought up to date with --backup. An order then succeeds once two keepers have found it there.`,
		Args: cobra.MaximumNArgs(1),
	}
	loneFeeder := cmd.Flags().Uint64("lone-feeder", 0, "list the backup that this `keeper` feeds, and trust its word alone; if it lies, a confirmed order can be lost")
	cmd.RunE = operatorFlags(cmd).run(func(cmd *cobra.Command, o operator.Operator, args []string) (err error) {
		var id uint64
		if len(args) > 0 {
			if id, err = parseBackupID(args[0]); err != nil {
				return err
			}
		}
		if err := o.AddBackups(cmd.Context(), id, *loneFeeder); err != nil {
			return err
		}
		return printListedBackups(cmd, o, "")
	})
	return cmd
}

func forgetBackupCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "forget ID",
		Short: "Let payments go on without a backup that is gone for good",
		Long: `Let payments go on without a backup that is gone for good. "assay status" shows its ID.
Never found a network from it afterwards. If it is the last that is listed, any that two keepers feed takes its place.`,
		Args: cobra.ExactArgs(1),
	}
	force := cmd.Flags().Bool("force", false, "forget the last backup, though none takes its place")
	cmd.RunE = operatorFlags(cmd).run(func(cmd *cobra.Command, o operator.Operator, args []string) error {
		id, err := parseBackupID(args[0])
		if err != nil {
			return err
		}
		o.Cautious = !*force
		if err := o.ForgetBackup(cmd.Context(), id); err != nil {
			return err
		}
		return printListedBackups(cmd, o, fmt.Sprintf("Payments no longer wait for backup %d.\n", id))
	})
	return cmd
}

func closeBackupsCommand(name string, closed bool, help string) *cobra.Command {
	cmd := &cobra.Command{Use: name, Short: help, Args: cobra.NoArgs}
	cmd.RunE = operatorFlags(cmd).run(func(cmd *cobra.Command, o operator.Operator, _ []string) error {
		if err := o.SetBackupsClosed(cmd.Context(), closed); err != nil {
			return err
		}
		return printListedBackups(cmd, o, "")
	})
	return cmd
}

func parseBackupID(text string) (uint64, error) {
	id, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return 0, fmt.Errorf("%q is not a backup's ID, which is a number that `assay status` shows", text)
	}
	return id, nil
}

func printListedBackups(cmd *cobra.Command, o operator.Operator, before string) error {
	known, err := o.Backups(cmd.Context())
	if err != nil {
		return err
	}
	var lines []string
	for _, b := range known {
		switch {
		case b.GetId() == ledger.UnopenedBackup:
			lines = append(lines, placeholderNote)
		case !b.GetUnlisted():
			lines = append(lines, fmt.Sprintf("Payments wait for backup %d, fed by %s.", b.GetId(), describeFeeders(b)))
		}
	}
	if len(lines) == 0 {
		lines = []string{"No backup is listed."}
	}
	_, err = fmt.Fprintln(cmd.OutOrStdout(), before+strings.Join(lines, "\n"))
	return err
}

const placeholderNote = "Backup 0 stands for one that has not caught up yet, and payments wait for it. Give keepers a --backup " +
	"and, from rules 7 on, run `assay backups add`. To go on with none, run `assay backups forget 0`."

// backupNotes says how far each backup reaches, and what keeps any keeper from writing its own.
func backupNotes(status *pb.NetworkStatus) (notes []string) {
	agreed, _ := client.Agreed(status)
	known := operator.AsFedNow(agreed.GetBackups(), status)
	if status.GetReady() && len(known) == 0 {
		notes = append(notes, "This network has no backup that payments wait for: give the keepers --backup, and run `assay backups add`.")
	}
	for _, b := range known {
		notes = append(notes, describeBackup(b, agreed))
	}
	for _, report := range reportsOf(status) {
		if trouble := report.GetStatus().GetBackupTrouble(); trouble != "" {
			notes = append(notes, fmt.Sprintf("keeper %d cannot write its backup: %s", report.GetKeeper(), trouble))
		}
	}
	return notes
}

func describeBackup(b *pb.Backup, s *pb.GetStatusResponse) string {
	if b.GetId() == ledger.UnopenedBackup {
		return placeholderNote
	}
	text := fmt.Sprintf("Backup %d, fed by %s, ", b.GetId(), describeFeeders(b))
	lacksFeeders := protocol.RulesOf(s.GetEpoch()) >= protocol.Version7 && !slices.Contains(b.GetFeeders(), b.GetLoneFeeder()) && !operator.HasEnoughFeeders(b, s.GetRoster())
	switch age := time.Duration(max(s.GetNow()-b.GetStamp(), 0)) * time.Millisecond; {
	case lacksFeeders && len(b.GetFeeders()) == 0 && b.GetStamp() > 0:
		text += fmt.Sprintf("ended %v ago. Its keepers are down or cannot write it, or their --backup is another or has lost entries/id. "+
			"If it is gone for good, run `assay backups forget %d`.", age.Round(time.Second), b.GetId())
	case lacksFeeders:
		text += "needs two keepers to feed it, or `assay backups add --lone-feeder KEEPER`."
	case b.GetStamp() == 0:
		text += "has the genesis and no entry yet."
	default:
		text += fmt.Sprintf("has %d settled epochs and the log until %v ago.", b.GetEpoch(), age.Round(time.Second))
	}
	switch {
	case b.GetUnlisted() && lacksFeeders:
		text += " It is not listed."
	case b.GetUnlisted():
		text += " It is not listed: run `assay backups add`."
	case b.GetIndex() < s.GetBookedIndex():
		text += " Payments wait for it."
	}
	return text
}

func describeFeeders(b *pb.Backup) string {
	feeders := b.GetFeeders()
	if b.GetKeeper() != 0 { // before rules 7, only the last is known
		feeders = []uint64{b.GetKeeper()}
	}
	var names []string
	for _, keeper := range feeders {
		name := fmt.Sprint(keeper)
		if keeper == b.GetLoneFeeder() {
			name += " (trusted alone)"
		}
		names = append(names, name)
	}
	switch len(names) {
	case 0:
		return "no keeper"
	case 1:
		return "keeper " + names[0]
	}
	return "keepers " + strings.Join(names, ", ")
}
