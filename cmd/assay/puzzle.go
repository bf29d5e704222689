package main

import (
	"errors"
	"fmt"
	"io"
	"os/exec"
	"text/tabwriter"
	"time"

	"al.essio.dev/pkg/shellescape"
	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/internal/operator/puzzlecheck"
	"kestrelgrid.example/assay/internal/setup/config"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle/load"
	"kestrelgrid.example/assay/puzzle/runner"
	"kestrelgrid.example/assay/puzzle/wasm"
)

func init() { root.AddCommand(puzzleCommand()) }

func puzzleCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "puzzle", Short: "Try a market's own benchmark, a WebAssembly module"}
	cmd.AddCommand(puzzleCheckCommand(), puzzleServeCommand())
	return cmd
}

func puzzleCheckCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "check FILE.wasm",
		Short: "Say whether a module is fit to use, what a unit costs, and which settings to give it",
		Long: `Checks that a module is valid and repeatable, and that its outputs depend on the job and the unit.
It needs no network. Exits with 1 if the module or its runner should not be used.`,
		Example: `  assay puzzle check matmul.wasm
  assay puzzle check matmul.wasm --runner ./matmul --network-cores 500 --hosts 25`,
		Args: cobra.ExactArgs(1),
	}
	// defaultNetworkCores is about what the default settings are sized for.
	const defaultNetworkCores = 10_000
	var options puzzlecheck.Options
	cmd.Flags().Uint32Var(&options.Cost, "cost", 0, "try this cost (default the one at which a unit takes about 1 ms)")
	cmd.Flags().DurationVar(&options.Work, "work", time.Duration(protocol.DefaultParams().GetWorkMs())*time.Millisecond, "the network's work phase")
	cmd.Flags().Uint32Var(&options.NetworkCores, "network-cores", defaultNetworkCores, "how many cores all hosts will have together")
	cmd.Flags().Uint32Var(&options.Hosts, "hosts", 0, "how many hosts share those cores (default half as many as the cores)")
	program := cmd.Flags().String("runner", "", "also try this `program`, with any arguments after spaces, against the module")
	asJSON := jsonFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if options.Work <= 0 || options.NetworkCores == 0 {
			return errors.New("--work and --network-cores must be above 0")
		}
		if options.Hosts > options.NetworkCores {
			return fmt.Errorf("%d hosts have more than %d cores: give --network-cores", options.Hosts, options.NetworkCores)
		}
		binary, err := load.ReadFile(args[0])
		if err != nil {
			return err
		}
		options.Runner, err = runnerCommand(*program)
		if err != nil {
			return err
		}
		if len(options.Runner) > 0 {
			cmd.PrintErrf("The runner is %s. It has %v to answer, and must flush its output after each request.\n", options.Runner[0], runner.StartLimit)
		}
		report, err := puzzlecheck.Check(cmd.Context(), binary, options)
		if err != nil {
			return err
		}
		if *asJSON {
			err = printJSON(cmd, report)
		} else {
			err = printPuzzleReport(cmd.OutOrStdout(), args[0], report, options)
		}
		if err == nil && report.Problem != "" {
			return exitError{exitBadAnswer, fmt.Errorf("%s: %s", args[0], report.Problem)}
		}
		return err
	}
	return cmd
}

// runnerCommand splits the value of --runner, and finds its program.
func runnerCommand(value string) ([]string, error) { return programCommand("runner", value) }

func programCommand(flag, value string) ([]string, error) {
	command := config.Words(value)
	if len(command) == 0 {
		return nil, nil
	}
	program, err := exec.LookPath(command[0])
	if err != nil {
		return nil, fmt.Errorf("--%s: %w", flag, err)
	}
	return append([]string{program}, command[1:]...), nil
}

func printPuzzleReport(out io.Writer, path string, r puzzlecheck.Report, options puzzlecheck.Options) error {
	w := tabwriter.NewWriter(out, 0, 0, 3, ' ', 0)
	if r.Valid {
		fmt.Fprintf(w, "Valid\t%d bytes, SHA-256 %s\n", r.Bytes, r.Hash)
	}
	if r.Sound {
		fmt.Fprintf(w, "Sound\tnone of %d units failed, and outputs depend on the job and the unit's number\n", r.Tried)
	}
	if r.Repeatable {
		fmt.Fprintln(w, "Repeatable\tunits gave the same outputs and steps when they ran again")
	}
	if r.Runner != nil {
		fmt.Fprintf(w, "Runner\tthe same outputs, in %.3f ms a unit: %.1f times the module's speed\n", 1000*r.Runner.Seconds, r.Runner.Factor)
	}
	if r.Advice == nil {
		return w.Flush()
	}
	fmt.Fprintln(w, "\nCOST\tMS A UNIT\tSTEPS\tMEMORY")
	for _, t := range r.Growth {
		fmt.Fprintf(w, "%d\t%.3f\t%d\t%s\n", t.Cost, 1000*t.Seconds, t.Steps, humanize.IBytes(uint64(t.Memory)))
	}
	fmt.Fprintf(w, "\nAt cost %d, one core scores about %d in %v, and checks a bonded sample in %.1f ms.\n",
		r.Advice.Cost, r.Advice.CoreScore, options.Work, 1000*r.SampleSeconds)
	fmt.Fprintf(w, "Each machine's trial takes %v of one core, in spare time. Until it ends, every sample takes as long as a bonded one.\n", r.TrialTime())
	printSettings(w, path, r.Advice, options)
	if r.Runner != nil {
		fmt.Fprintln(w, "\nThat needs every keeper to run with this --runner, and every checker. If they will not, check again without it.")
	}
	for _, warning := range r.Warnings {
		fmt.Fprintf(w, "\nWarning: %s\n", warning)
	}
	return w.Flush()
}

func printSettings(w io.Writer, path string, s *puzzlecheck.Settings, options puzzlecheck.Options) {
	checkers := "no checkers"
	if s.Checkers > 0 {
		checkers = english.Plural(int(s.Checkers), "such checker", "") + " for each"
	}
	fmt.Fprintf(w, "For hosts with %d cores in all, use six keepers of %d cores, %s, and:\n\n", options.NetworkCores, puzzlecheck.MachineCores, checkers)
	fmt.Fprintf(w, "  --puzzle %s --cost %d --min-score %d --max-claims %d --fee %d", shellescape.Quote(path), s.Cost, s.MinScore, s.MaxClaims, s.Fee)
	defaults := protocol.DefaultParams()
	if options.Work.Milliseconds() != defaults.GetWorkMs() {
		fmt.Fprintf(w, " --work %v", options.Work)
	}
	if s.ValidationMs != defaults.GetValidationMs() {
		fmt.Fprintf(w, " --validation %v", time.Duration(s.ValidationMs)*time.Millisecond)
	}
	fmt.Fprintln(w)
}

func puzzleServeCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "serve FILE.wasm",
		Short:   "Answer a runner's requests with the module itself, to show what a runner must say",
		Long:    "Reads lines of JOB COST FIRST COUNT from standard input, and prints each unit's output in hex.",
		Example: `  printf '%064d 18 0 3\n' 0 | assay puzzle serve matmul.wasm`,
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			binary, err := load.ReadFile(args[0])
			if err != nil {
				return err
			}
			module, err := wasm.Load(cmd.Context(), binary)
			if err != nil {
				return fmt.Errorf("%s: %w", args[0], err)
			}
			// A read of the terminal cannot be cancelled, so Ctrl-C does not wait for it.
			served := make(chan error, 1)
			go func() { served <- runner.Serve(cmd.Context(), cmd.InOrStdin(), cmd.OutOrStdout(), module.Puzzle) }()
			select {
			case err := <-served:
				return err
			case <-cmd.Context().Done():
				return cmd.Context().Err()
			}
		},
	}
}
