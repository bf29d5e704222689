package main

import (
	"bytes"
	"fmt"
	"net"
	"os"
	"sync"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/internal/keeper/checkers"
	"kestrelgrid.example/assay/internal/setup/keys"
	"kestrelgrid.example/assay/internal/support/canon"
	"kestrelgrid.example/assay/protocol"
)

const (
	// bootIDFile is the same for all processes and containers of one running Linux machine.
	bootIDFile = "/proc/sys/kernel/random/boot_id"
	// A checker's samples may hold one part in checkerMemoryParts of its limit. The rest is for garbage and compilers.
	checkerMemoryParts = 2
)

type checkerFlags struct {
	key, keeper, memory, pprof string
	runner                     runnerFlags
	faults                     checkerFaults
	logs                       *logging
}

func init() { root.AddCommand(checkerCommand()) }

func checkerCommand() *cobra.Command {
	var f checkerFlags
	cmd := &cobra.Command{
		Use:   "checker --key FILE",
		Short: "Run a checker, which runs samples for one keeper",
		Long: `Run a checker until it is stopped. "assay checkers add" makes its key.

A checker stores nothing and listens on no port, so it may be started or stopped at
any time. It prints one line once its keeper has admitted it. That keeper trusts it as
it does its own cores, so never let one machine serve two keepers.`,
		Example: "  assay checker --key rack-1.checker",
		Args:    cobra.NoArgs,
		RunE:    func(cmd *cobra.Command, _ []string) error { return f.run(cmd) },
	}
	f.logs = logFlags(cmd)
	flags := cmd.Flags()
	flags.StringVar(&f.key, "key", "", "the checker's key `file`")
	flags.StringVar(&f.keeper, "keeper-at", "", "reach the keeper's peer port at `HOST:PORT` (default: its address in the key)")
	flags.StringVar(&f.memory, "memory", "", "the checker's memory limit, a `size` such as 4GiB (default: three quarters of the machine's or container's)")
	flags.StringVar(&f.pprof, "pprof", "", "serve Go's profiler at a loopback `HOST:PORT`")
	f.runner.addClassFlag(flags)
	f.runner.addFlags(flags, "run a module's samples with this `program`, with any arguments after spaces")
	f.faults.addFlags(cmd)
	configFlag(cmd)
	cobra.CheckErr(cmd.MarkFlagRequired("key"))
	return cmd
}

func (f *checkerFlags) run(cmd *cobra.Command) error {
	config, err := f.config(cmd)
	if err != nil {
		return err
	}
	config.Cores = addSpareThread()
	config.OnServing = sync.OnceFunc(func() {
		fmt.Fprintf(cmd.OutOrStdout(), "Checker %s serves keeper %d with %d cores.\n", config.Key.GetName(), config.Key.GetKeeper().GetId(), config.Cores)
	})
	if err := serveProfiler(cmd.Context(), f.pprof); err != nil {
		return err
	}
	return checkers.Run(cmd.Context(), config)
}

func (f *checkerFlags) config(cmd *cobra.Command) (config checkers.Config, err error) {
	config = checkers.Config{Address: f.keeper, Machine: thisMachine(), RunnerClass: f.runner.class.or(protocol.MainClass), Compute: f.faults.compute()}
	if _, _, err := net.SplitHostPort(f.keeper); f.keeper != "" && err != nil {
		return config, fmt.Errorf("--keeper-at takes HOST:PORT, not %q", f.keeper)
	}
	limit, err := limitMemory(f.memory)
	if err != nil {
		return config, err
	}
	config.Memory = limit / checkerMemoryParts
	if config.Runner, err = f.runner.config(); err != nil {
		return config, err
	}
	if config.Logger, err = f.logs.logger(cmd); err != nil {
		return config, err
	}
	config.Key, err = keys.LoadChecker(f.key)
	return config, err
}

// thisMachine returns nil if the system does not say.
func thisMachine() []byte {
	id, err := os.ReadFile(bootIDFile)
	if err != nil {
		return nil
	}
	return canon.New("machine").Bytes(bytes.TrimSpace(id)).Sum()
}
