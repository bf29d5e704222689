package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/disk"
	"kestrelgrid.example/assay/internal/host"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const (
	// leavePause is the time between looks at the folder's lock, and between tries at a record that is down.
	leavePause = time.Second
	// leaveWatch is how long a keeper may hold each look at the record.
	leaveWatch = 10 * time.Second

	joinAgain = "To take part again, run `assay host join`.\n"
)

func hostLeaveCommand(f *hostFlags) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "leave",
		Short: "Make no further claim, collect what is unpaid, and free the bonds",
		Long: `The host finishes any claim that it has made, does its duties until nothing is unpaid,
and says goodbye. If it is not running, this command does that work itself.

It says when the funds will be free, and returns once they are. It is safe to
interrupt and to repeat. The key stays out until 'assay host join'.`,
		Args: cobra.NoArgs,
	}
	atOnce := cmd.Flags().Bool("now", false, "say goodbye in the open epoch and return, giving up later pay")
	logs := logFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		log, err := logs.logger(cmd)
		if err != nil {
			return err
		}
		m, err := f.open()
		if err != nil {
			return err
		}
		defer m.client.Close()
		if err := host.Leave(cmd.Context(), m.dir); err != nil {
			return err
		}
		l := leaver{machine: m, out: cmd.OutOrStdout(), log: log}
		if *atOnce {
			err = l.leaveAtOnce(cmd.Context())
		} else {
			err = l.leave(cmd.Context())
		}
		if err != nil && !errors.Is(err, errJoined) {
			cmd.PrintErrln("The host leaves whenever it runs. To finish without it, repeat this command.")
		}
		return err
	}
	return cmd
}

func hostJoinCommand(f *hostFlags) *cobra.Command {
	return &cobra.Command{
		Use:   "join",
		Short: "Take part again after 'assay host leave'",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if _, err := f.key(); err != nil {
				return err
			}
			dir, err := disk.OS(f.dir)
			if err != nil {
				return err
			}
			if err := host.Join(dir); err != nil {
				return err
			}
			fmt.Fprintln(cmd.OutOrStdout(),
				"Whenever `assay host` runs, it claims again. After a goodbye, that is from the next epoch.")
			return nil
		},
	}
}

var errJoined = errors.New("`assay host join` has called the leaving off")

// leaver sees a key out.
type leaver struct {
	*machine
	out io.Writer
	log *slog.Logger
}

func (l leaver) watch(ctx context.Context, afterRevision uint64) (*pb.WatchResponse, error) {
	return l.client.Watch(ctx, &pb.WatchRequest{
		AfterRevision: afterRevision, WaitMs: leaveWatch.Milliseconds(),
		Host: l.signer.Public(), Rules: protocol.Version,
	})
}

// leaveAtOnce says goodbye in the open epoch.
func (l leaver) leaveAtOnce(ctx context.Context) error {
	now, err := l.watch(ctx, 0)
	if err != nil {
		return err
	}
	departure := host.ForecastDeparture(now, true)
	if departure.Done {
		l.printGone(now)
		return nil
	}
	goodbye := l.signer.Goodbye(&pb.Goodbye{Epoch: departure.Epoch})
	_, err = l.client.PostGoodbye(ctx, &pb.PostGoodbyeRequest{Goodbye: goodbye})
	if pb.ReasonOf(err) == pb.Reason_REASON_TOO_LATE { // the epoch has just settled
		return l.leaveAtOnce(ctx)
	}
	if err != nil {
		return err
	}
	l.printDeparture(departure)
	fmt.Fprint(l.out, "Keep the host running until then, or this epoch's pay is lost too.\n", joinAgain)
	return nil
}

// leave returns once the key's funds are free.
func (l leaver) leave(ctx context.Context) error {
	now, err := l.watch(ctx, 0)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	standing, stop := context.WithCancel(ctx)
	group.Go(func() error { return l.standIn(standing) })
	group.Go(func() error {
		defer stop()
		return l.awaitFunds(ctx, now)
	})
	return group.Wait()
}

// standIn runs the host until ctx ends, as soon as no other process does.
func (l leaver) standIn(ctx context.Context) error {
	for client.Pause(ctx, leavePause, nil) == nil {
		lock, err := disk.TryLock(l.flags.dir)
		if errors.Is(err, disk.ErrLocked) {
			continue
		}
		if err != nil {
			return err
		}
		l.log.Info("the host is not running, so this command does its last duties")
		return errors.Join(l.run(ctx, "", l.log), lock.Close())
	}
	return nil
}

// awaitFunds follows the record, and says when the funds will be free each time that changes.
func (l leaver) awaitFunds(ctx context.Context, now *pb.WatchResponse) error {
	first, told := now.GetEpoch().GetNumber(), host.Departure{}
	for {
		departure := host.ForecastDeparture(now, false)
		// The last validator of a network keeps its weight, but not its bond.
		if departure.Done || departure.Locked == 0 && now.GetEpoch().GetNumber() > first {
			l.printGone(now)
			return nil
		}
		losesMore := departure.Unpaid > told.Unpaid || departure.Uncollected > told.Uncollected
		if departure.Epoch != told.Epoch || losesMore {
			told = departure
			l.printDeparture(departure)
		}
		if leaving, err := host.Leaving(l.dir); err == nil && !leaving {
			return errJoined
		}
		next, err := l.watch(ctx, now.GetEpoch().GetRevision())
		switch {
		case err == nil:
			now = next
		case client.Retryable(err):
			_ = client.Pause(ctx, leavePause, err) // the next watch notices the end of ctx
		default:
			return err
		}
	}
}

func (l leaver) printDeparture(d host.Departure) {
	when := fmt.Sprint("in about ", d.In.Round(time.Second))
	if d.Held {
		when = "which the operator has put on hold"
	}
	fmt.Fprintf(l.out, "The key leaves when epoch %d settles, %s. Its locked funds, now %d, are free then.\n",
		d.Epoch, when, d.Locked)
	if d.Unpaid > 0 {
		fmt.Fprintf(l.out, "It gives up about %d of unpaid reward.\n", d.Unpaid)
	}
	if d.Uncollected > 0 {
		fmt.Fprintf(l.out, "About %d of its reward will still be unpaid. If much weight is absent, it stays longer "+
			"and collects more. To collect all, run `assay host join`, and leave in a later epoch.\n", d.Uncollected)
	}
}

func (l leaver) printGone(now *pb.WatchResponse) {
	account := now.GetStanding().GetAccount()
	fmt.Fprintf(l.out, "The key has left, and its balance of %d is free. The host can be stopped.\n",
		account.GetBalance())
	if unpaid := account.GetUnpaid(); unpaid > 0 {
		fmt.Fprintf(l.out, "%d of its reward is unpaid, and is paid only if it takes part again.\n", unpaid)
	}
	fmt.Fprint(l.out, joinAgain)
}
