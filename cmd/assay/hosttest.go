package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"kestrelgrid.example/assay/internal/operator"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/internal/host"
	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
)

func hostTestCommand(f *hostFlags) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "test",
		Short: "Say what score to expect, what funds it needs, and whether this machine keeps up",
		Long: `Times its class's puzzle on this machine, under the next epoch's settings. Exits with 1 if it
cannot reach the minimum score, would lose more than --max-loss, or cannot keep up.`,
		Args: cobra.NoArgs,
	}
	asJSON := jsonFlag(cmd)
	length := cmd.Flags().Duration("for", 4*time.Second, "how long to time the puzzle")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if *length <= 0 {
			return fmt.Errorf("--for cannot be %v", *length)
		}
		forecast, account, err := f.forecast(cmd.Context(), *length)
		switch {
		case err != nil:
			return err
		case *asJSON:
			if err := printJSON(cmd, forecast); err != nil {
				return err
			}
		default:
			printForecast(cmd.OutOrStdout(), forecast, account)
		}
		switch {
		case forecast.Reach < forecast.MinScore:
			return exitError{exitBadAnswer, errors.New("the score is below the minimum: raise --cores, or use a --runner")}
		case forecast.Score < forecast.MinScore:
			return exitError{exitBadAnswer, errors.New("the score is below the minimum: raise --max-score")}
		case forecast.Declines:
			return exitError{exitBadAnswer, errors.New("the fee exceeds the reward by more than --max-loss")}
		case !forecast.KeepsUp:
			return exitError{exitBadAnswer, errors.New("the checks would be late: raise --cores or lower --max-score")}
		}
		return nil
	}
	return cmd
}

// forecast also returns the host's account, which has at least its key.
func (f *hostFlags) forecast(ctx context.Context, length time.Duration) (host.Forecast, *pb.Account, error) {
	m, err := f.open()
	if err != nil {
		return host.Forecast{}, nil, err
	}
	defer m.client.Close()
	now, err := m.watch(ctx, 0)
	if err != nil {
		return host.Forecast{}, nil, err
	}
	epoch := now.GetEpoch()
	seal := epoch.GetSeal()
	if seal == nil && epoch.GetNumber() > 1 {
		last, err := m.client.GetEpoch(ctx, &pb.GetEpochRequest{Epoch: epoch.GetNumber() - 1})
		if err != nil {
			return host.Forecast{}, nil, err
		}
		seal = last.GetEpoch().GetSeal()
	}
	// The forecast is for every epoch to come, so an ordered change counts.
	account := now.GetStanding().GetAccount()
	class := f.class.or(account.GetClass())
	settings, err := operator.Operator{Client: m.client, Class: class}.ClassSettings(ctx)
	if err != nil {
		return host.Forecast{}, nil, err
	}
	params := cmp.Or(settings.GetNextParams(), epoch.GetParams())
	pace, err := host.MeasurePace(ctx, params, m.client.Module, m.pool, m.runner, length)
	if err != nil {
		return host.Forecast{}, nil, err
	}
	if account != nil && account.GetClass() != class {
		account.Weight = 0
	}
	if account != nil {
		account.Weight, err = m.weightUnder(ctx, class, params, epoch.GetNumber(), account.GetWeight())
	}
	if seal != nil && err == nil {
		part := protocol.PartOf(seal, class)
		seal.Claims, seal.Small = part.Claims, part.Small
		seal.TotalWeight, err = m.weightUnder(ctx, class, params, seal.GetEpoch(), part.Stretch.Weight)
	}
	if err != nil {
		return host.Forecast{}, nil, err
	}
	peak := protocol.CarriedPeak(params, settings.GetTableOrigin())
	forecast := host.NewForecast(params, peak, pace, f.limits, account, seal)
	forecast.Shadow = epoch.GetParams().GetShadow()
	return forecast, cmp.Or(account, &pb.Account{Key: m.signer.Public()}), nil
}

// weightUnder converts a weight of an epoch's table, which the epoch before measured, to other settings.
// What it comes to under another puzzle is not known ahead.
func (m *machine) weightUnder(ctx context.Context, class string, params *pb.Params, epoch, weight uint64) (uint64, error) {
	before, err := m.client.GetEpoch(ctx, &pb.GetEpochRequest{Epoch: max(epoch-1, 1)})
	if was := protocol.ClassParams(before.GetEpoch(), class); err == nil && was.GetPuzzle() == params.GetPuzzle() {
		return ledger.InUnitsOf(params, was, weight), nil
	}
	return weight, err
}

func printForecast(w io.Writer, f host.Forecast, account *pb.Account) {
	fmt.Fprintf(w, "Speed    %.0f units or %.1f checks a second on %s\n", f.Units, f.Checks, english.Plural(f.Cores, "core", ""))
	fmt.Fprintf(w, "Score    about %d (the minimum is %d)\n", f.Score, f.MinScore)
	switch {
	case f.Score == puzzle.MaxScore:
		fmt.Fprintf(w, "Limit    the rules allow no higher score, though the machine reaches about %d\n", f.Reach)
	case f.Score < f.Reach:
		fmt.Fprintf(w, "Limit    --max-score stops the work there, though the machine reaches about %d\n", f.Reach)
	}
	fmt.Fprintf(w, "Stake    a bond of %d and a fee of %d a claim\n", f.Bond, f.Fee)
	fmt.Fprintf(w, "Reward   %d an epoch at full weight, and %d at its weight now\n", f.Reward, f.FirstReward)
	if f.Trial {
		fmt.Fprintln(w, "Trial    the class is a trial, so for now it pays no reward and takes no fee")
	}
	fmt.Fprintf(w, "Funds    %d held, %d needed to claim that in every epoch\n", f.Held, f.Needed)
	verdict := "keeps up"
	if !f.KeepsUp {
		verdict = "does not keep up"
	}
	fmt.Fprintf(w, "Duties   about %d claims to check, in %.1f s of a %.0f s window: %s\n",
		f.Duties, f.DutySeconds, f.WindowSeconds, verdict)
	// All that a machine holds above its allowance goes to its owner at the next settlement, a credit too.
	switch owned := len(account.GetOwner()) > 0; {
	case f.Shadow:
		fmt.Fprintln(w, "\nThe network is in shadow, so the host needs no funds yet. These prices hold once it goes live.")
		return
	case owned && min(f.Held, account.GetAllowance()) < f.Needed:
		fmt.Fprintf(w, "\nAsk the machine's owner to run `assay owner fund %x %d`.\n", account.GetKey(), max(f.Needed, account.GetAllowance()))
	case f.Held < f.Needed:
		fmt.Fprintf(w, "\nAsk the market's operator to credit %d to %x.\n", f.Needed-f.Held, account.GetKey())
	default:
		return
	}
	fmt.Fprintln(w, "With less, the host claims the highest score that it can cover.")
}
