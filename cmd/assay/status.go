package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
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
		status := askKeepers(cmd.Context(), c)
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

// askKeepers asks every keeper at once, and again if one of them knows a newer roster.
func askKeepers(ctx context.Context, c *client.Client) *pb.NetworkStatus {
	keepers := c.Keepers()
	status := &pb.NetworkStatus{Name: c.Network().GetName()}
	limited, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	var asking sync.WaitGroup
	for _, k := range keepers {
		report := &pb.NetworkStatus_Report{Keeper: k.GetId(), Address: k.GetAddress()}
		status.Keepers = append(status.Keepers, report)
		asking.Go(func() {
			var err error
			if report.Status, err = c.At(k.GetId()).GetStatus(limited, new(pb.GetStatusRequest)); errors.Is(err, context.DeadlineExceeded) {
				report.Error = fmt.Sprintf("keeper %d at %s gave no answer in %v", k.GetId(), k.GetAddress(), statusTimeout)
			} else if err != nil {
				report.Error = err.Error()
			}
		})
	}
	asking.Wait()
	if !slices.EqualFunc(keepers, c.Keepers(), func(a, b *pb.Keeper) bool { return a.GetId() == b.GetId() && a.GetAddress() == b.GetAddress() }) {
		return askKeepers(ctx, c)
	}
	var furthest *pb.GetStatusResponse
	for _, report := range status.GetKeepers() {
		status.Ready = status.GetReady() || report.GetStatus().GetReady()
		if furthest == nil || report.GetStatus().GetApplied() > furthest.GetApplied() {
			furthest = report.GetStatus()
		}
	}
	status.Epoch, status.Now = furthest.GetEpoch(), furthest.GetNow()
	return status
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
			fmt.Fprintf(table, "%d\t%s\t%s\t%d\t%d\t%v\n", report.GetKeeper(), report.GetAddress(), keeperState(s), s.GetTerm(), s.GetApplied(), s.GetLive())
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

func keeperState(s *pb.GetStatusResponse) string {
	switch {
	case s.GetRecovering():
		return "recovering"
	case !s.GetReady() && s.GetLeader() != 0 && s.GetApplied() < s.GetCommit():
		return "catching up"
	case !s.GetReady():
		return "no quorum"
	case s.GetLeader() == s.GetKeeper():
		return "leader"
	}
	return "follower"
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
