package main

import (
	"runtime"
	"time"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/bench/cometbft/checks"
	"kestrelgrid.example/assay/internal/lab/testnet/scenario"
	"kestrelgrid.example/assay/puzzle"
)

func everyoneCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "everyone FILE",
		Short: "Time a network in which every host checks every claim",
		Long: `Time a network in which every host checks every claim, with a scenario's puzzle.
The hosts double up to the scenario's number. A size that would take longer than
--budget is not run, and the time for the scenario's number is extrapolated.
Only the checks are timed: there is no network, vote or disk.`,
		Args: cobra.ExactArgs(1),
	}
	budget := cmd.Flags().Duration("budget", 30*time.Second, "the longest `time` that one size may be expected to take")
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		s, err := scenario.Load(args[0])
		if err != nil {
			return err
		}
		return everyone(cmd, s, *budget)
	}
	return cmd
}

func everyone(cmd *cobra.Command, s *scenario.Scenario, budget time.Duration) error {
	wanted, cores := s.Populate().Len(), runtime.GOMAXPROCS(0)
	const row = "%8d %14d %12.3f  %s\n"
	cmd.Printf("Every host checks every claim, at cost %d on %d cores\n%8s %14s %12s\n", s.Params().GetCost(), cores, "hosts", "checks", "seconds")
	for hosts := min(cores, wanted); ; {
		field, err := checks.NewField(cmd.Context(), s.Params(), hosts, puzzle.MaxScore)
		if err != nil {
			return err
		}
		took, err := field.CheckAll(cmd.Context())
		if err != nil {
			return err
		}
		cmd.Printf(row, hosts, hosts*hosts, took.Seconds(), "measured")
		if hosts == wanted {
			return nil
		}
		next := min(2*hosts, wanted)
		if scale(took, hosts, next) > budget.Seconds() {
			cmd.Printf(row, wanted, wanted*wanted, scale(took, hosts, wanted), "EXTRAPOLATED from the line above, by the square of the hosts")
			return nil
		}
		hosts = next
	}
}

// scale returns the seconds that one number of hosts would take, given another's time.
func scale(took time.Duration, from, to int) float64 {
	ratio := float64(to) / float64(from)
	return took.Seconds() * ratio * ratio
}
