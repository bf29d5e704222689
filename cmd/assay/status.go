package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/inspect/explain"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/setup"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const (
	statusTimeout  = 3 * time.Second
	statusInterval = 200 * time.Millisecond
)

func init() { root.AddCommand(statusCommand()) }

func statusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show each keeper, the open epoch, and what the record waits for",
		Long: `Show each keeper, the open epoch, and what the record waits for. It also says which
faults the keepers bear, how to do better, and how many relays serve.

The exit code is 3 if no keeper is ready. With --wait, it is 3 unless every keeper
is ready, votes, reaches its bucket, and holds its seed share, its proofs and every
epoch that can be had, in time. Only then is it safe to stop one.
It is 1 if a keeper serves a record of its own.`,
		Args: cobra.NoArgs,
	}
	network, asJSON := networkFlag(cmd), jsonFlag(cmd)
	wait := cmd.Flags().Duration("wait", 0, "wait up to this `long` for every keeper to be well")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		direct, err := network.connectToShow(client.Options{Direct: true})
		if err != nil {
			return err
		}
		defer direct.Close()
		relayed, err := client.New(direct.Network(), client.Options{})
		if err != nil {
			return err
		}
		defer relayed.Close()
		status := surveyEitherWay(cmd.Context(), direct, relayed)
		for start := time.Now(); !allWell(status) && time.Since(start) < *wait; status = surveyEitherWay(cmd.Context(), direct, relayed) {
			if err := client.Pause(cmd.Context(), statusInterval, nil); err != nil {
				return err
			}
		}
		if err := cmd.Context().Err(); err != nil {
			return err // the keepers had no time to answer
		}
		if *asJSON {
			for _, note := range loneNotes(status) {
				fmt.Fprintln(cmd.ErrOrStderr(), note)
			}
			err = printJSON(cmd, status)
		} else {
			if status.GetReady() {
				learnRelays(cmd.Context(), relayed) // sites come with them
			}
			err = printStatus(cmd.OutOrStdout(), status, relayed.Relays(), relayNotes(cmd.Context(), relayed)...)
		}
		if err == nil {
			err = checkOneHistory(status)
		}
		if err == nil && !status.GetReady() {
			return exitError{exitUnavailable, errors.New("no keeper is ready")}
		}
		if err == nil && *wait > 0 && !allWell(status) {
			return exitError{exitUnavailable, fmt.Errorf("not every keeper is well after %v", *wait)}
		}
		return err
	}
	return cmd
}

// surveyEitherWay asks the keepers directly, since only then does one that is not ready say why. If none answers, it asks through any relays.
func surveyEitherWay(ctx context.Context, direct, relayed *client.Client) *pb.NetworkStatus {
	status := direct.Survey(ctx, statusTimeout)
	if status.GetEpoch() != nil || len(relayed.Relays().GetRelays()) == 0 {
		return status
	}
	if second := relayed.Survey(ctx, statusTimeout); second.GetEpoch() != nil {
		return second
	}
	return status
}

// allWell reports whether the keepers are all there and wait for nothing, and no change among them is under way.
func allWell(status *pb.NetworkStatus) bool {
	var ids []uint64
	for _, report := range status.GetKeepers() {
		ids = append(ids, report.GetKeeper())
	}
	return len(status.GetLeaving()) == 0 && !slices.ContainsFunc(status.GetKeepers(), func(report *pb.NetworkStatus_Report) bool {
		s := report.GetStatus()
		return !s.GetReady() || s.GetWaiting() != "" && !s.GetOnlyLostFiles() || !s.GetHoldsShare() || s.GetOrdered() != nil || !slices.Equal(s.GetMembers(), ids)
	})
}

// checkOneHistory fails if a keeper serves as one of one or two voters, while another that is none of those votes under a later roster.
// So few cannot change without each of them, and so one that merely lags has that roster too.
func checkOneHistory(status *pb.NetworkStatus) error {
	disks := disksOf(status)
	for _, few := range disks {
		if !client.Serves(few) || len(few.GetMembers()) > 2 || !slices.Contains(few.GetMembers(), few.GetKeeper()) {
			continue
		}
		for _, other := range disks {
			votesApart := slices.Contains(other.GetMembers(), other.GetKeeper()) && !slices.Contains(few.GetMembers(), other.GetKeeper())
			if votesApart && other.GetRoster().GetGeneration() > few.GetRoster().GetGeneration() {
				return exitError{exitBadAnswer, fmt.Errorf("there are two histories: keeper %d serves from a disk that is from before keeper %d joined; "+
					"stop it, and start it with an empty data folder and the present network file", few.GetKeeper(), other.GetKeeper())}
			}
		}
	}
	return nil
}

// reportsOf returns the reports of all keepers that count, with those that are leaving last.
func reportsOf(status *pb.NetworkStatus) []*pb.NetworkStatus_Report {
	return slices.Concat(status.GetKeepers(), status.GetLeaving())
}

func printStatus(w io.Writer, status *pb.NetworkStatus, relays *pb.RelayList, onRelays ...string) error {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "Network %q\n", status.GetName())
	if status.GetEpoch() != nil {
		printOpenEpoch(table, status.GetEpoch(), status.GetNow())
	}
	fmt.Fprintln(table, "\nKEEPER\tADDRESS\tSTATE\tAPPLIED\tHEARS\tDISK REACHES\tVERSION")
	var notes []string
	for _, report := range status.GetLeaving() {
		notes = append(notes, fmt.Sprintf("Keeper %d is leaving, and still counts.", report.GetKeeper()))
	}
	for _, report := range reportsOf(status) {
		if s := report.GetStatus(); s == nil {
			fmt.Fprintf(table, "%d\t%s\tunreachable\t-\t-\t-\t-\n", report.GetKeeper(), report.GetAddress())
			notes = append(notes, report.GetError())
		} else {
			fmt.Fprintf(table, "%d\t%s\t%s\t%d\t%v\t%s\t%s\n", report.GetKeeper(), report.GetAddress(),
				client.KeeperState(s), s.GetApplied(), s.GetLive(), diskReach(s), shownVersion(s))
			if roster := setup.IDs(cmp.Or(s.GetOrdered(), s.GetRoster()).GetKeepers()); s.GetLeader() == s.GetKeeper() && !slices.Equal(roster, s.GetMembers()) {
				notes = append(notes, fmt.Sprintf("The keepers are changing: %v vote until all of %v have caught up.", s.GetMembers(), roster))
			}
			if s.GetWaiting() != "" {
				notes = append(notes, fmt.Sprintf("keeper %d: %s", report.GetKeeper(), s.GetWaiting()))
			}
		}
	}
	if bearing, known := operator.BearingOf(status, relays); known {
		fmt.Fprintf(table, "\n%v\n", bearing)
	}
	notes = slices.Concat(notes, loneNotes(status), onRelays, faultNotes(status), diskNotes(status), debitNotes(status), backupNotes(status), checkerNotes(status))
	if len(notes) > 0 {
		fmt.Fprintf(table, "\n%s\n", strings.Join(notes, "\n"))
	}
	return table.Flush()
}

// loneNotes says so if no two keepers agree on something that is shown of the whole network.
func loneNotes(status *pb.NetworkStatus) []string {
	if _, lone := client.Agreed(status); lone != 0 {
		return []string{fmt.Sprintf("The epoch, voters or backups shown are the word of keeper %d alone.", lone)}
	}
	return nil
}

// relayNotes says how many of the listed relays serve, if any is listed.
func relayNotes(ctx context.Context, c *client.Client) []string {
	relays := c.Relays().GetRelays()
	_, troubles := probeRelays(ctx, c, relays)
	var down []uint64
	for i, trouble := range troubles {
		if trouble != nil {
			down = append(down, relays[i].GetId())
		}
	}
	switch {
	case len(relays) == 0:
		return nil
	case len(down) == len(relays):
		return []string{"NO RELAY SERVES, so hosts cannot reach the network, and go unpaid. See `assay relays list`."}
	case len(down) == 0:
		return []string{fmt.Sprintf("Relays that serve: all %d.", len(relays))}
	}
	return []string{fmt.Sprintf("Relays that serve: %d of %d. See `assay relays list` for %v.", len(relays)-len(down), len(relays), down)}
}

// debitNotes says so if the record runs, but too few keepers serve to confirm a debit.
func debitNotes(status *pb.NetworkStatus) []string {
	serving := slices.DeleteFunc(reportsOf(status), func(r *pb.NetworkStatus_Report) bool { return !client.Serves(r.GetStatus()) })
	inForce, _ := operator.BearingOf(status, nil)
	needed := protocol.DebitKeepers(len(inForce.Keepers))
	if !status.GetReady() || len(serving) >= needed {
		return nil
	}
	return []string{fmt.Sprintf("Debits and payouts need %d keepers, and only %d serve. Start another, or see --keepers in assay debit --help.", needed, len(serving))}
}

// faultNotes says which keepers have behaved badly, and by whose word, since a faulty keeper can name any.
func faultNotes(status *pb.NetworkStatus) (notes []string) {
	faults := []struct {
		named  func(*pb.GetStatusResponse) []uint64
		format string
	}{
		{(*pb.GetStatusResponse).GetSignedTwoHistories, "Keepers %v have seen keeper %d sign two histories."},
		{(*pb.GetStatusResponse).GetSignedUnsoundBatch, "Keepers %v have seen keeper %d sign a false batch."},
		{(*pb.GetStatusResponse).GetDeposed, "Keepers %v have deposed keeper %d as leader. Their logs say why."},
	}
	for _, accused := range reportsOf(status) {
		for _, fault := range faults {
			var by []uint64
			for _, report := range reportsOf(status) {
				if slices.Contains(fault.named(report.GetStatus()), accused.GetKeeper()) {
					by = append(by, report.GetKeeper())
				}
			}
			if by != nil {
				notes = append(notes, fmt.Sprintf(fault.format, by, accused.GetKeeper()))
			}
		}
	}
	return notes
}

// shownVersion keeps what a server says of its version to one short word of plain text.
func shownVersion(s *pb.GetStatusResponse) string {
	return cmp.Or(strings.Trim(fmt.Sprintf("%.64q", s.GetVersion()), `"`), "-")
}

func printOpenEpoch(w io.Writer, e *pb.Epoch, now int64) {
	fmt.Fprintf(w, "Epoch %d: %s", e.GetNumber(), pb.Word(e.GetPhase()))
	left := func(until int64) time.Duration {
		return (time.Duration(max(until-now, 0)) * time.Millisecond).Round(time.Second)
	}
	switch e.GetPhase() {
	case pb.Phase_PHASE_WAITING:
		switch {
		case protocol.KeptWaiting(e):
			fmt.Fprint(w, ", held by the operator")
		case protocol.MayBeginAnyMoment(e):
			fmt.Fprint(w, ", and may begin at any moment")
		case e.GetDueAt() > now:
			fmt.Fprintf(w, ", %v until it is due", left(e.GetDueAt()))
		}
	case pb.Phase_PHASE_WORK:
		fmt.Fprintf(w, ", %v to the seal", left(e.GetSealAt()))
	case pb.Phase_PHASE_VALIDATION:
		fmt.Fprintf(w, ", %v to the deadline", left(e.GetDeadline()))
	case pb.Phase_PHASE_ESCALATION:
		fmt.Fprintf(w, ", %v to the second deadline", left(e.GetSecondDeadline()))
	}
	printDelay(w, e, now)
	n := e.GetCounts()
	fmt.Fprintf(w, "\n%d claims", n.GetClaims())
	if e.GetSeal() != nil {
		fmt.Fprintf(w, ", %d opened, turnout %.1f%% (%d of %d slots voted)\n%d passed, %d failed, %d undecided (%d upheld, %d rejected, %d abandoned)",
			n.GetOpened(), 100*float64(n.GetSlotsVoted())/float64(max(n.GetSlots(), 1)), n.GetSlotsVoted(), n.GetSlots(),
			n.GetPassed(), n.GetFailed(), n.GetUndecided(), n.GetUpheld(), n.GetRejected(), n.GetAbandoned())
	}
	fmt.Fprintln(w)
	if e.GetParams().GetShadow() {
		fmt.Fprintln(w, explain.Shadow)
	}
	for _, class := range protocol.Classes(e) {
		in := protocol.InClass(e, class)
		if rate := protocol.RateOf(in.GetParams(), in.GetPeakPace()); rate.Lowered() && len(e.GetClasses()) > 0 {
			fmt.Fprintf(w, "Class %s: %s\n", protocol.ClassName(class), explain.Pool(rate))
		} else if rate.Lowered() {
			fmt.Fprintln(w, explain.Pool(rate))
		}
		if in.GetIdleSlots() >= notableIdleSlots {
			fmt.Fprintf(w, "Class %s: %s\n", protocol.ClassName(class), explain.IdleSlots(in))
		}
	}
	if carried := uint64(e.GetCarriedEpochs()); carried > 0 {
		// A network that was founded from a backup goes on with the count of the old one.
		since := "before this network was founded"
		if carried < e.GetNumber() {
			since = fmt.Sprint("epoch ", e.GetNumber()-carried)
		}
		fmt.Fprintf(w, "For lack of accepted scores, old weights have been carried over since %s.\n", since)
	}
}

// printDelay says how late the open epoch is, and what outages have to do with that.
func printDelay(w io.Writer, e *pb.Epoch, now int64) {
	seconds := func(ms int64) time.Duration { return (time.Duration(ms) * time.Millisecond).Truncate(time.Second) }
	if overdue := seconds(protocol.OverdueMs(e, now)); overdue > 0 {
		fmt.Fprintf(w, "\nIt is overdue by %v. Its clock, which a majority's heartbeats move, is %v behind.", overdue, seconds(now-e.GetServedUntil()))
	}
	if added := seconds(e.GetOutageMs()); added > 0 {
		fmt.Fprintf(w, "\nOutages have added %v to its windows.", added)
	}
}
