package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func hostPauseCommand(f *hostFlags) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "pause --epochs N",
		Short: "Announce maintenance, and come back known and at full pay",
		Long: fmt.Sprintf(`Announce maintenance, and come back known and at full pay.

The pause covers the open epoch and those after it, %d at most. It stops nothing: stop
the host yourself, and start it as soon as you like. Epochs that it misses earn nothing,
and its voting weight fades. The next pause can begin %d epochs later for each of this one's.`, protocol.MaxPauseEpochs, protocol.PauseSpacing),
		Args: cobra.NoArgs,
	}
	epochs := cmd.Flags().Uint64("epochs", 0, "how many epochs the pause covers")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if *epochs < 1 || *epochs > protocol.MaxPauseEpochs {
			return fmt.Errorf("--epochs must be from 1 to %d", protocol.MaxPauseEpochs)
		}
		m, err := f.open()
		if err != nil {
			return err
		}
		defer m.client.Close()
		told, err := m.pause(cmd.Context(), *epochs, 0)
		if err != nil {
			return safeToRepeat(err)
		}
		_, err = fmt.Fprintln(cmd.OutOrStdout(), told)
		return err
	}
	return cmd
}

// pause says which pause is then in force. It posts a repeat too, whose answer waits for the backup.
// tried is the last epoch of the pause that this run has posted in an earlier epoch, if any.
func (m *machine) pause(ctx context.Context, epochs, tried uint64) (string, error) {
	const format = "The host is %spaused up to epoch %d. Its next pause can begin in epoch %d."
	now, err := m.watch(ctx, 0)
	if err != nil {
		return "", err
	}
	open, absence := now.GetEpoch().GetNumber(), now.GetStanding().GetAccount().GetAbsence()
	if 0 < tried && tried < open && protocol.NextPause(tried+1-epochs, tried) == absence.GetNextPause() {
		return fmt.Sprintf(format, "", tried, absence.GetNextPause()), nil // it counted, and is over
	}
	// A repeat may come in a later epoch than the pause that it asked for.
	until, already := open+epochs-1, ""
	if was := absence.GetPausedUntil(); was >= open && protocol.NextPause(was+1-epochs, was) == absence.GetNextPause() {
		until, already = was, "already "
	}
	_, err = m.client.PostGoodbye(ctx, &pb.PostGoodbyeRequest{Goodbye: m.signer.Goodbye(&pb.Goodbye{Epoch: open, PauseUntil: until})})
	if pb.ReasonOf(err) == pb.Reason_REASON_TOO_LATE { // the epoch has just settled
		return m.pause(ctx, epochs, until)
	}
	return fmt.Sprintf(format, already, until, protocol.NextPause(until+1-epochs, until)), err
}
