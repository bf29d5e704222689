package main

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"time"

	"al.essio.dev/pkg/shellescape"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/host"
	"kestrelgrid.example/assay/internal/storage/disk"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

const (
	// leavePause is the time between looks at the folder's lock, and between tries at a record that is down.
	leavePause = time.Second
	// firstLookPatience is how long an outage may keep the host from being told to leave.
	firstLookPatience = 3 * time.Second

	claimMayLand = "The key has no bond now, but a claim may be on its way until the epoch is sealed.\n"
	joinAgain    = "To take part again, run `assay host join`.\n"
)

func hostLeaveCommand(f *hostFlags) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "leave",
		Short: "Make no further claim, and free the bonds",
		Long: `The host finishes any work that it has begun, says goodbye, and does its duties until
the epoch settles. If it is not running, this command does that work itself.

It says when the funds will be free, and returns once they are. It is safe to
interrupt and to repeat. The key stays out of this network until 'assay host join'.`,
		Args: cobra.NoArgs,
	}
	atOnce := cmd.Flags().Bool("now", false, "say goodbye in the open epoch and return at once")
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
		l := leaver{machine: m, out: cmd.OutOrStdout(), log: log}
		if err := l.checkNetwork(cmd.Context()); err != nil {
			return err
		}
		if err := host.Leave(cmd.Context(), m.dir, m.signer.Network); err != nil {
			return err
		}
		if *atOnce {
			err = l.leaveAtOnce(cmd.Context())
		} else {
			err = l.leave(cmd.Context())
		}
		if pb.ReasonOf(err) == pb.Reason_REASON_WRONG_KEY {
			// The folder may hold a new key that is yet to be put in force, which should not then leave.
			return errors.Join(err, host.Join(m.dir, m.signer.Network))
		}
		if err != nil && !errors.Is(err, errJoined) {
			cmd.PrintErrln("The host leaves whenever it runs. If it is not running, repeat this command: " +
				"a claim that stays unopened earns nothing.")
		}
		return err
	}
	return cmd
}

var errJoined = errors.New("`assay host join` has called the leaving off")

// leaver sees a key out.
type leaver struct {
	*machine
	out io.Writer
	log *slog.Logger
}

// checkNetwork fails if the network is plainly not the host's. One that does not answer is checked once it does.
func (l leaver) checkNetwork(ctx context.Context) error {
	if err := l.checkRunningNetwork(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, firstLookPatience)
	defer cancel()
	if _, err := l.watch(ctx, 0); errors.Is(err, errUnknownKey) {
		return err
	}
	return nil
}

var errUnknownKey = errors.New("there is nothing to leave; check --network and --dir")

// checkKnown fails if a key that has no account never had one.
func (l leaver) checkKnown(ctx context.Context) error {
	key := hex.EncodeToString(l.signer.Public())
	for _, err := range l.client.Statement(ctx, key, 0, 0) {
		return err
	}
	return fmt.Errorf("network %q of %s knows no key %s, so %w", l.client.Network().GetName(), l.flags.network.path, key, errUnknownKey)
}

// watchThroughOutages is watch, but waits for keepers that do not answer.
func (l leaver) watchThroughOutages(ctx context.Context, afterRevision uint64) (*pb.WatchResponse, error) {
	for told := false; ; told = true {
		if leaving, err := host.Leaving(l.dir, l.signer.Network); err == nil && !leaving {
			return nil, errJoined
		}
		now, err := l.watch(ctx, afterRevision)
		if !client.Retryable(err) || ctx.Err() != nil {
			return now, err
		}
		if !told {
			l.log.Warn("the keepers do not answer, and this command waits for them", "why", err,
				"advice", "If this lasts, check the link to the keepers or their relays, and run `assay status`.")
		}
		_ = client.Pause(ctx, leavePause, err) // the next watch notices the end of ctx
	}
}

// watch is the machine's, but fails if the network never knew the host, or another key signs for it.
func (l leaver) watch(ctx context.Context, afterRevision uint64) (*pb.WatchResponse, error) {
	now, err := l.machine.watch(ctx, afterRevision)
	if err != nil {
		return nil, err
	}
	if now.GetStanding().GetAccount() == nil {
		return now, l.checkKnown(ctx)
	}
	return now, host.CheckSigner(l.signer, now.GetStanding().GetAccount())
}

// leaveAtOnce says goodbye in the open epoch.
func (l leaver) leaveAtOnce(ctx context.Context) error {
	now, err := l.watch(ctx, 0)
	if err != nil {
		return err
	}
	departure := host.DepartureOf(now)
	// The record takes no goodbye from a key that holds nothing.
	if departure.Done && departure.ClaimMayLand {
		fmt.Fprint(l.out, claimMayLand, "Keep the host running, and repeat this command after the seal.\n", joinAgain)
		if host.BeganIn(l.dir, l.signer.Network) == departure.Epoch {
			return pb.Refuse(pb.Reason_REASON_TOO_EARLY, "no goodbye counts before the first claim of this host, which is at work")
		}
		return nil
	}
	if departure.Done {
		l.printGone(now)
		return nil
	}
	err = l.sayGoodbye(ctx, now)
	if pb.ReasonOf(err) == pb.Reason_REASON_TOO_LATE { // the epoch has just settled
		return l.leaveAtOnce(ctx)
	}
	if err != nil {
		return err
	}
	l.printDeparture(departure)
	fmt.Fprint(l.out, "Keep the host running until then, to do its duties and open any claim.\n", joinAgain)
	return nil
}

func (l leaver) sayGoodbye(ctx context.Context, now *pb.WatchResponse) error {
	goodbye := l.signer.Goodbye(&pb.Goodbye{Epoch: now.GetEpoch().GetNumber(), FundedIn: now.GetStanding().GetFundedIn()})
	_, err := l.client.PostGoodbye(ctx, &pb.PostGoodbyeRequest{Goodbye: goodbye})
	return err
}

// leave returns once the key's funds are free.
func (l leaver) leave(ctx context.Context) error {
	now, err := l.watchThroughOutages(ctx, 0)
	if err != nil {
		return err
	}
	// A host ends no allowance that came after its goodbye, since its owner may be about to have it join.
	if now.GetStanding().GetFundedIn() > 0 {
		if err := l.sayGoodbye(ctx, now); err != nil && pb.ReasonOf(err) != pb.Reason_REASON_TOO_LATE {
			return err
		}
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
	first, told := now.GetEpoch().GetNumber(), uint64(0)
	// The host begins no claim once it is told to leave, so only an epoch whose work had begun by then can have one.
	hadBegun, toldOfSeal := host.DepartureOf(now).ClaimMayLand, false
	for {
		switch departure := host.DepartureOf(now); {
		case departure.Done && departure.ClaimMayLand && hadBegun && departure.Epoch == first:
			if !toldOfSeal {
				toldOfSeal = true
				fmt.Fprint(l.out, claimMayLand)
			}
		case departure.Done || now.GetEpoch().GetNumber() > first && l.leftAsTheLast(ctx, now):
			l.printGone(now)
			return nil
		case departure.Epoch != told:
			told = departure.Epoch
			l.printDeparture(departure)
		}
		var err error
		if now, err = l.watchThroughOutages(ctx, now.GetEpoch().GetRevision()); err != nil {
			return err
		}
	}
}

// leftAsTheLast reports whether the key has left in the last epoch, whatever its weight: the last validators of a network keep theirs.
// If the keepers do not answer, it is asked again at the next news.
func (l leaver) leftAsTheLast(ctx context.Context, now *pb.WatchResponse) bool {
	account := now.GetStanding().GetAccount()
	if host.DepartureOf(now).Locked > 0 || account.GetAllowance() > 0 {
		return false
	}
	last, err := l.client.GetHost(ctx, &pb.GetHostRequest{Epoch: now.GetEpoch().GetNumber() - 1, Host: hex.EncodeToString(account.GetKey())})
	return err == nil && last.GetHost().GetPayout().GetLeft()
}

func (l leaver) printDeparture(d host.Departure) {
	when := fmt.Sprint("in about ", d.In.Round(time.Second))
	if d.Held {
		when = "which the operator has put on hold"
	}
	fmt.Fprintf(l.out, "The key leaves when epoch %d settles, %s. Its locked funds, now %d, are free then.\n",
		d.Epoch, when, d.Locked)
}

func (l leaver) printGone(now *pb.WatchResponse) {
	account := now.GetStanding().GetAccount()
	if len(account.GetOwner()) > 0 && account.GetBalance() == 0 {
		fmt.Fprintln(l.out, "The key has left, and its owner has its funds. The host can be stopped.")
		fmt.Fprintln(l.out, "To take part again, run `assay host join` here, and `assay owner fund` as the owner.")
		return
	}
	fmt.Fprintf(l.out, "The key has left, and its balance of %d is free. The host can be stopped.\n", account.GetBalance())
	if len(account.GetOwner()) > 0 {
		fmt.Fprintf(l.out, "Its owner takes that back with `assay owner fund %s 0`.\n", shellescape.Quote(accountLabel(account)))
	}
	fmt.Fprint(l.out, joinAgain)
}
