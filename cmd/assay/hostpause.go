package main

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/host"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func hostPauseCommand(f *hostFlags) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "pause --epochs N",
		Short: "Announce maintenance, and come back known and at full pay",
		Long: fmt.Sprintf(`Announce maintenance, and come back known and at full pay.

The pause covers the open epoch and those after it, %d at most. It stops nothing.
If the host has begun the open epoch, it must open its claim and vote to be paid in full,
so the command returns once that epoch has settled. The host then begins no work for %v.
Stop it yourself, and start it as soon as you like.

Epochs that it misses earn nothing, and its voting weight fades.
The next pause can begin %d epochs later for each of this one's.`, protocol.MaxPauseEpochs, host.StopGrace, protocol.PauseSpacing),
		Args: cobra.NoArgs,
	}
	epochs := cmd.Flags().Uint64("epochs", 0, "how many epochs the pause covers")
	atOnce := cmd.Flags().Bool("now", false, "return at once, even if the host has begun the epoch")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if *epochs < 1 || *epochs > protocol.MaxPauseEpochs {
			return fmt.Errorf("--epochs must be from 1 to %d", protocol.MaxPauseEpochs)
		}
		m, err := f.open()
		if err != nil {
			return err
		}
		defer m.client.Close()
		told, err := m.pause(cmd.Context(), *epochs)
		if err != nil {
			return safeToRepeat(err)
		}
		fmt.Fprintln(cmd.OutOrStdout(), told)
		return safeToRepeat(m.awaitPay(cmd.Context(), cmd.OutOrStdout(), *atOnce))
	}
	return cmd
}

// awaitPay returns once stopping the host would cost none of the pay for an epoch that it has begun. It says so if it does not wait for that.
func (m *machine) awaitPay(ctx context.Context, out io.Writer, atOnce bool) error {
	var awaited uint64
	var warned bool
	for {
		running, err := m.isRunning()
		if err != nil {
			return err
		}
		// The next epoch may begin at any moment.
		if running && !atOnce {
			if err := host.Stopping.Give(m.dir); err != nil && !warned {
				warned = true
				fmt.Fprintf(out, "The host may begin another epoch before you stop it, as its folder takes no notice: %v\n", err)
			}
			host.AwaitNoticed(ctx)
		}
		now, err := m.watch(ctx, 0)
		if awaited > 0 && client.Retryable(err) && client.Pause(ctx, leavePause, err) == nil {
			continue
		}
		if err != nil {
			return err
		}
		e, standing := now.GetEpoch(), now.GetStanding()
		isAtWork := running && e.GetSeal() == nil && host.BeganIn(m.dir, m.signer.Network) == e.GetNumber()
		switch {
		case !isAtWork && standing.GetScore() == 0:
			fmt.Fprintln(out, "The host can be stopped.")
			return nil
		case atOnce || !running:
			fmt.Fprintf(out, "To be paid in full for epoch %d, the host must run until it logs `a restart is safe`. "+
				"A claim that stays unopened earns nothing, and pays a higher fee.\n", e.GetNumber())
			return nil
		case awaited != e.GetNumber():
			awaited = e.GetNumber()
			fmt.Fprintf(out, "Keep it running to open its claim and vote, until epoch %d settles in about %v.\n", awaited, host.DepartureOf(now).In.Round(time.Second))
		}
	}
}

// pauseTries is in how many epochs a pause is posted, if each settles before the answer.
const pauseTries = 3

// pause says which pause is then in force. It posts a repeat too, whose answer waits for the backup.
func (m *machine) pause(ctx context.Context, epochs uint64) (string, error) {
	nextAfter := func(until uint64) uint64 { return protocol.NextPause(until+1-epochs, until) }
	describe := func(state string, until uint64) string {
		return fmt.Sprintf("The host %s up to epoch %d. Its next pause can begin in epoch %d.", state, until, nextAfter(until))
	}
	var until uint64
	for range pauseTries {
		now, err := m.watch(ctx, 0)
		if err != nil {
			return "", err
		}
		open, absence := now.GetEpoch().GetNumber(), now.GetStanding().GetAccount().GetAbsence()
		if until != 0 && until < open && nextAfter(until) == absence.GetNextPause() {
			return describe("was paused", until), nil
		}
		state := "is paused"
		until = open + epochs - 1
		// A repeat may come in a later epoch than the pause that it asked for.
		if was := absence.GetPausedUntil(); was >= open && nextAfter(was) == absence.GetNextPause() {
			until, state = was, "is already paused"
		}
		_, err = m.client.PostGoodbye(ctx, &pb.PostGoodbyeRequest{Goodbye: m.signer.Goodbye(&pb.Goodbye{Epoch: open, PauseUntil: until})})
		switch {
		case pb.ReasonOf(err) == pb.Reason_REASON_TOO_LATE:
		case err != nil && exitCode(err) == exitBadInput && mayHaveEnded(absence, epochs, open):
			return "", exitError{exitBadAnswer, fmt.Errorf("the host is not paused: its last pause, perhaps an earlier try of this one, has ended: %w", err)}
		default:
			return describe(state, until), err
		}
	}
	return "", pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "%d epochs have settled with no answer to the pause; see whether `assay status` shows a backup that lags", pauseTries)
}

// mayHaveEnded reports whether a host's last pause is over, and can have had so many epochs.
// The record then keeps only when the next may begin, so a repeat looks like a new pause that comes too soon.
func mayHaveEnded(a *pb.Absence, epochs, open uint64) bool {
	return a.GetPausedUntil() < open && epochs < open &&
		protocol.NextPause(1, epochs) <= a.GetNextPause() && a.GetNextPause() <= protocol.NextPause(open-epochs, open-1)
}
