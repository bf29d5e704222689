package main

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/client"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

const statusTimeout = 3 * time.Second

func init() { root.AddCommand(statusCommand()) }

func statusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show each keeper, the open epoch, and what the record waits for",
		Long:  "Show each keeper, the open epoch, and what the record waits for.\n\nThe exit code is 3 if no keeper is ready.",
		Args:  cobra.NoArgs,
	}
	network, asJSON := networkFlag(cmd), jsonFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		c, err := network.connect()
		if err != nil {
			return err
		}
		defer c.Close()
		status := c.Survey(cmd.Context(), statusTimeout)
		if *asJSON {
			err = printJSON(cmd, status)
		} else {
			err = printStatus(cmd.OutOrStdout(), status)
		}
		if err == nil && !status.GetReady() {
			return exitError{exitUnavailable, errors.New("no keeper is ready")}
		}
		return err
	}
	return cmd
}

func printStatus(w io.Writer, status *pb.NetworkStatus) error {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "Network %q\n", status.GetName())
	if status.GetEpoch() != nil {
		printOpenEpoch(table, status.GetEpoch(), status.GetNow())
	}
	fmt.Fprintln(table, "\nKEEPER\tADDRESS\tSTATE\tTERM\tAPPLIED\tHEARS")
	var notes []string
	for _, report := range status.GetKeepers() {
		if s := report.GetStatus(); s == nil {
			fmt.Fprintf(table, "%d\t%s\tunreachable\t-\t-\t-\n", report.GetKeeper(), report.GetAddress())
			notes = append(notes, report.GetError())
		} else {
			fmt.Fprintf(table, "%d\t%s\t%s\t%d\t%d\t%v\n", report.GetKeeper(), report.GetAddress(), client.KeeperState(s), s.GetTerm(), s.GetApplied(), s.GetLive())
			if s.GetWaiting() != "" {
				notes = append(notes, fmt.Sprintf("keeper %d: %s", report.GetKeeper(), s.GetWaiting()))
			}
		}
	}
	if len(notes) > 0 {
		fmt.Fprintf(table, "\n%s\n", strings.Join(notes, "\n"))
	}
	return table.Flush()
}

func printOpenEpoch(w io.Writer, e *pb.Epoch, now int64) {
	fmt.Fprintf(w, "Epoch %d: %s", e.GetNumber(), pb.Word(e.GetPhase()))
	left := func(until int64) time.Duration {
		return (time.Duration(max(until-now, 0)) * time.Millisecond).Round(time.Second)
	}
	switch e.GetPhase() {
	case pb.Phase_PHASE_WAITING:
		if e.GetHoldEpoch() != 0 && e.GetHoldEpoch() <= e.GetNumber() {
			fmt.Fprint(w, ", held by the operator")
		}
	case pb.Phase_PHASE_WORK:
		fmt.Fprintf(w, ", %v to the seal", left(e.GetSealAt()))
	case pb.Phase_PHASE_VALIDATION:
		fmt.Fprintf(w, ", %v to the deadline", left(e.GetDeadline()))
	}
	n := e.GetCounts()
	fmt.Fprintf(w, "\n%d claims", n.GetClaims())
	if e.GetSeal() != nil {
		fmt.Fprintf(w, ", %d opened, %d of %d slots voted\n%d passed, %d failed, %d undecided (%d upheld, %d rejected, %d abandoned)",
			n.GetOpened(), n.GetSlotsVoted(), n.GetSlots(), n.GetPassed(), n.GetFailed(), n.GetUndecided(), n.GetUpheld(), n.GetRejected(), n.GetAbandoned())
	}
	fmt.Fprintln(w)
}
