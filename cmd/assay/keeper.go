package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"net/http"
	"net/http/pprof"
	"slices"
	"strconv"
	"syscall"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/internal/keeper"
	"kestrelgrid.example/assay/internal/serve"
	"kestrelgrid.example/assay/internal/setup/keys"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/support/headroom"
	"kestrelgrid.example/assay/internal/support/listen"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

type keeperFlags struct {
	network                   *networkFile
	keys, data, genesis       string
	listen, peerListen, pprof string
	dial                      map[string]string
	memory                    string
	storage                   storageFlags
	keepOpenings              uint64
	runner                    runnerFlags
	faults                    keeperFaults
	upgrade                   upgradeFlags
	logs                      *logging
}

func init() { root.AddCommand(keeperCommand()) }

func keeperCommand() *cobra.Command {
	var f keeperFlags
	cmd := &cobra.Command{
		Use:   "keeper --config FILE",
		Short: "Run a record keeper",
		Long: `Run a record keeper until it is stopped.

A keeper whose data folder is empty is refilled by the others. One that finds its
state or its disk at fault says why and exits with code 1.` + placeHelp,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return badIfDiskFails(f.run(cmd)) },
	}
	f.network, f.logs = networkFlag(cmd), logFlags(cmd)
	flags := cmd.Flags()
	flags.StringVar(&f.keys, "keys", "", "the keeper's key `folder`")
	flags.StringVar(&f.data, "data", "", "the keeper's data `folder`")
	f.storage.addFlags(cmd)
	flags.StringVar(&f.genesis, "genesis", "", "the genesis `file` (default: genesis.bin beside the network file)")
	flags.StringVar(&f.listen, "listen", "", "`HOST:PORT` for the API (default: its address in the network file)")
	flags.StringVar(&f.peerListen, "peer-listen", "", "`HOST:PORT` for other keepers (default: its peer address in the network file)")
	flags.StringToStringVar(&f.dial, "peer", nil, "reach another keeper at `ID=HOST:PORT` in place of its peer address; may be repeated")
	flags.Uint64Var(&f.keepOpenings, "keep-openings", keeper.DefaultKeepOpenings, "how many of the latest `epochs` keep their openings' proofs, for a full audit")
	flags.StringVar(&f.memory, "memory", "", "the keeper's memory limit, a `size` such as 4GiB (default: three quarters of the machine's or container's)")
	flags.StringVar(&f.pprof, "pprof", "", "serve Go's profiler at a loopback `HOST:PORT`")
	f.runner.addClassFlag(flags)
	f.runner.addFlags(flags, "run a module's samples with this `program`, with any arguments after spaces")
	f.faults.addFlags(cmd)
	f.upgrade.addFlags(cmd)
	configFlag(cmd)
	cmd.AddCommand(keeperInitCommand(), keeperBackupCommand(f.network), keeperRestoreCommand(f.network))
	cobra.CheckErr(errors.Join(cmd.MarkFlagRequired("keys"), cmd.MarkFlagRequired("data")))
	return cmd
}

// badIfDiskFails gives a disk that fails during the start the exit code that it has later.
func badIfDiskFails(err error) error {
	faults := []error{syscall.EIO, syscall.ENOSPC, syscall.EDQUOT, syscall.EROFS}
	if slices.ContainsFunc(faults, func(fault error) bool { return errors.Is(err, fault) }) {
		return exitError{exitBadAnswer, err}
	}
	return err
}

func (f *keeperFlags) run(cmd *cobra.Command) error {
	config, err := f.config(cmd)
	if err != nil {
		return err
	}
	if config.Recall, err = f.upgrade.options(cmd.Context(), config.Genesis); err != nil {
		return err
	}
	addSpareThread()
	headroom.UseHugePages()
	if err := serveProfiler(cmd.Context(), f.pprof); err != nil {
		return err
	}
	lock, err := disk.LockContext(cmd.Context(), f.data)
	if err != nil {
		return err
	}
	defer lock.Close()
	if config.Data, err = disk.OS(f.data); err != nil {
		return err
	}
	k, err := keeper.Open(f.faults.apply(cmd.Context(), config))
	if err != nil {
		return badIfDamaged(err)
	}
	listed := k.Listing()
	api, err := listen.At(cmd.Context(), f.listen, listed.GetAddress())
	if err != nil {
		return errors.Join(err, k.Close())
	}
	peers, err := listen.At(cmd.Context(), f.peerListen, listed.GetPeerAddress())
	if err != nil {
		return errors.Join(err, api.Close(), k.Close())
	}
	if err := k.Run(k.AfterLastReport(cmd.Context()), api, peers); err != nil {
		return exitError{exitBadAnswer, fmt.Errorf("keeper %d halted: %w", k.ID(), err)}
	}
	return nil
}

func (f *keeperFlags) config(cmd *cobra.Command) (config keeper.Config, err error) {
	config = keeper.Config{Keys: keys.Folder(f.keys), KeepOpenings: f.keepOpenings, Dial: map[uint64]string{}}
	for text, address := range f.dial {
		id, idErr := strconv.ParseUint(text, 10, 64)
		if _, _, err := net.SplitHostPort(address); err != nil || idErr != nil {
			return config, fmt.Errorf("--peer takes ID=HOST:PORT, not %s=%s", text, address)
		}
		config.Dial[id] = address
	}
	if config.Memory, err = limitMemory(f.memory); err != nil {
		return config, err
	}
	config.RunnerClass = f.runner.class.or(protocol.MainClass)
	if config.Runner, err = f.runner.config(); err != nil {
		return config, err
	}
	if config.Logger, err = f.logs.logger(cmd); err != nil {
		return config, err
	}
	config.Network, config.Genesis, err = f.network.readWithGenesis(f.genesis)
	if err == nil {
		err = f.storage.apply(cmd.Context(), f.data, &config)
	}
	config.OnRoster = func(roster *pb.Roster) error { return f.network.update(config.Network, roster) }
	return config, err
}

// limitMemory sets the process's memory limit from a --memory flag, and returns it in bytes.
func limitMemory(flag string) (int64, error) {
	limit := headroom.DefaultLimit()
	if flag != "" {
		bytes, err := humanize.ParseBytes(flag)
		if err != nil || bytes < serve.MinMemory || bytes > math.MaxInt64 {
			return 0, fmt.Errorf("--memory takes a size of at least %s, such as 4GiB, not %q", humanize.IBytes(serve.MinMemory), flag)
		}
		limit = int64(bytes)
	}
	headroom.Limit(limit)
	return limit, nil
}

// serveProfiler serves pprof until ctx ends. It has no authentication, so only loopback will do.
func serveProfiler(ctx context.Context, address string) error {
	if address == "" {
		return nil
	}
	at, err := net.ResolveTCPAddr("tcp", address)
	if err != nil || !at.IP.IsLoopback() {
		return fmt.Errorf("--pprof takes a loopback address such as 127.0.0.1:6060, not %q", address)
	}
	listener, err := net.ListenTCP("tcp", at)
	if err != nil {
		return err
	}
	mux := http.NewServeMux()
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	go func() {
		if err := listen.Serve(ctx, &http.Server{Handler: mux}, listener, listen.Limit(listen.Few)); err != nil {
			slog.Error("the profiler stopped", "reason", err)
		}
	}()
	return nil
}
