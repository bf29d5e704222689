package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strconv"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/internal/lab/testnet/process"
	"kestrelgrid.example/assay/internal/lab/testnet/scenario"
	"kestrelgrid.example/assay/internal/lab/testnet/soak"
)

const (
	// maxLoad bounds --load.
	maxLoad = 32
	// filesASchedule allows for a schedule's proxies, which hold both ends of every host's connection in this process.
	filesASchedule = 2500
)

func init() { root.AddCommand(soakCommand()) }

func soakCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "soak",
		Short: "Play random fault schedules with real processes",
		Long: `Play random fault schedules with real processes, each for about a minute. One fails if
it breaks a promise, stalls, loses an honest claim or punishes an honest host.`,
		Example: `  assay soak --runs 100
  assay soak --runs 100 --parallel 4 --load 7
  assay soak --seed 17 --print > 17.toml`,
		Args: cobra.NoArgs,
	}
	var config soak.Config
	cmd.Flags().Int64Var(&config.FirstSeed, "seed", scenario.FirstSeedOfSix, "the seed of the first schedule; the others follow it")
	cmd.Flags().IntVar(&config.Runs, "runs", 10, "how many schedules to play")
	cmd.Flags().IntVar(&config.Parallel, "parallel", max(1, min(runtime.GOMAXPROCS(0)/2, process.OpenFileLimit()/filesASchedule)), "how many to play at a time")
	cmd.Flags().IntVar(&config.Load, "load", 0, "overload the machine with this many busy `threads` for each core")
	// A schedule fails if a host loses its claim, so the rig must not starve hosts in favour of keepers.
	cmd.Flags().BoolVar(&config.EqualPriority, "equal-priority", true, "run hosts at the keepers' priority, and not at nice 10")
	cmd.Flags().StringVar(&config.Dir, "dir", "soak", "the `folder` that keeps the files of those that fail")
	printOnly := cmd.Flags().Bool("print", false, "print the first schedule as a scenario file, and play none")
	badDays := cmd.Flags().Bool("bad-days", false, "play schedules in which only keepers and relays fail, and judge honest hosts' pay too")
	classes := cmd.Flags().Bool("classes", false, "play schedules with three classes of machine, which begin and end among the faults")
	majorities := cmd.Flags().Bool("majorities", false, "play schedules of 1 to 7 keepers with one-way cuts, a wrong clock and a missed removal")
	earlier := cmd.Flags().String("upgrade-from", "", "in each schedule, also upgrade from the release before this one, whose program is this `file`")
	cmd.MarkFlagsMutuallyExclusive("classes", "bad-days", "majorities")
	cmd.MarkFlagsMutuallyExclusive("classes", "upgrade-from")
	withBucket := cmd.Flags().Bool("bucket", false, "in each schedule, also keep old epochs and the backup in a bucket that fails")
	market := cmd.Flags().Bool("market", false, "add surprise, a reward pool and leases to each schedule")
	grants := cmd.Flags().Bool("grants", false, "add a single and a joint key, which try more than their grants allow, to each schedule")
	customers := cmd.Flags().Bool("customers", false, "add deposits, withdrawals, payouts and enrolments to each schedule")
	asJSON := jsonFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		config.Generate = scenario.Generate
		if *badDays {
			config.Generate = scenario.GenerateBadDay
		}
		if *majorities {
			config.Generate = scenario.GenerateMajority
		}
		if *classes {
			config.Generate = scenario.GenerateWithClasses
		}
		if plain := config.Generate; *market {
			config.Generate = func(seed int64) *scenario.Scenario { return scenario.AsMarket(plain(seed)) }
		}
		if err := addRollout(&config, *earlier); err != nil {
			return err
		}
		if *withBucket {
			addBucket(&config)
		}
		if *grants {
			addGrants(&config)
		}
		if *customers {
			addCustomers(&config)
		}
		if !*printOnly {
			return playSoak(cmd, config, *asJSON)
		}
		text, err := config.Generate(config.FirstSeed).Format()
		if err == nil {
			_, err = cmd.OutOrStdout().Write(text)
		}
		return err
	}
	cmd.AddCommand(spinCommand())
	return cmd
}

func addGrants(config *soak.Config) {
	generate := config.Generate
	config.Generate = func(seed int64) *scenario.Scenario {
		s := generate(seed)
		s.Grants = true
		return s
	}
}

func addCustomers(config *soak.Config) {
	generate := config.Generate
	config.Generate = func(seed int64) *scenario.Scenario {
		const epochsToClear = 2
		s := generate(seed)
		s.Customers, s.Epochs = true, s.Epochs+epochsToClear
		return s
	}
}

func addBucket(config *soak.Config) {
	generate := config.Generate
	config.Generate = func(seed int64) *scenario.Scenario {
		s := generate(seed)
		s.AddBucket()
		return s
	}
}

func addRollout(config *soak.Config, earlier string) error {
	if earlier == "" {
		return nil
	}
	path, err := filepath.Abs(earlier)
	generate := config.Generate
	config.Generate = func(seed int64) *scenario.Scenario {
		s := generate(seed)
		s.AddRollout(path)
		return s
	}
	return err
}

// spinCommand is the process that --load starts.
func spinCommand() *cobra.Command {
	return &cobra.Command{
		Use: "spin THREADS", Short: "Keep threads busy until interrupted", Args: cobra.ExactArgs(1), Hidden: true,
		RunE: func(cmd *cobra.Command, args []string) error {
			threads, err := strconv.Atoi(args[0])
			if err != nil || threads < 1 || threads > maxLoad*runtime.NumCPU() {
				return fmt.Errorf("THREADS must be from 1 to %d for each core, not %q", maxLoad, args[0])
			}
			sayReady(cmd)()
			soak.Spin(cmd.Context(), threads)
			return nil
		},
	}
}

func playSoak(cmd *cobra.Command, config soak.Config, asJSON bool) (err error) {
	if config.Runs < 1 || config.Parallel < 1 {
		return errors.New("--runs and --parallel must be at least 1")
	}
	if config.Load < 0 || config.Load > maxLoad {
		return fmt.Errorf("--load must be from 0 to %d", maxLoad)
	}
	if config.Binary, err = os.Executable(); err != nil {
		return err
	}
	var results []soak.Result
	var faults, failed, kept int
	err = soak.Play(cmd.Context(), config, func(r soak.Result) {
		results, faults = append(results, r), faults+r.Faults
		if r.PromisesKept {
			kept++
		}
		outcome := "ok"
		if r.Failure != "" {
			failed++
			outcome = fmt.Sprintf("FAILED, files in %s: %s", r.Dir, r.Failure)
		}
		fmt.Fprintf(cmd.ErrOrStderr(), "%d/%d  seed %d, %d faults: %s\n", len(results), config.Runs, r.Seed, r.Faults, outcome)
	})
	switch {
	case cmd.Context().Err() != nil:
		return errInterrupted
	case err != nil:
		return err
	case asJSON:
		err = printJSON(cmd, results)
	default:
		_, err = fmt.Fprintf(cmd.OutOrStdout(),
			"%d of %d schedules passed, with %d faults in all; %d kept every promise\n",
			len(results)-failed, len(results), faults, kept)
	}
	if failed > 0 {
		return exitError{exitBadAnswer, fmt.Errorf("%d of the schedules failed", failed)}
	}
	return err
}
