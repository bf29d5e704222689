package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/internal/relay"
	"kestrelgrid.example/assay/internal/setup/keys"
	"kestrelgrid.example/assay/internal/support/headroom"
	"kestrelgrid.example/assay/internal/support/listen"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

type relayFlags struct {
	network                     *networkFile
	keys, listen, memory, pprof string
	logs                        *logging
	faults                      relayFaults
}

func init() { root.AddCommand(relayCommand()) }

func relayCommand() *cobra.Command {
	var f relayFlags
	cmd := &cobra.Command{
		Use:   "relay --keys DIR",
		Short: "Run a relay, which holds hosts' connections in the keepers' place",
		Long: `Run a relay until it is stopped. "assay relays add" makes its key folder.

A relay stores nothing and cannot sign for the record, so it may be stopped at any
time. It prints one line once it serves.`,
		Example: "  assay relay --network network.json --keys relay-1",
		Args:    cobra.NoArgs,
		RunE:    func(cmd *cobra.Command, _ []string) error { return f.run(cmd) },
	}
	f.network, f.logs = networkFlag(cmd), logFlags(cmd)
	flags := cmd.Flags()
	flags.StringVar(&f.keys, "keys", "", "the relay's key `folder`")
	flags.StringVar(&f.listen, "listen", "", "`HOST:PORT` for the API (default: its address in the network file)")
	flags.StringVar(&f.memory, "memory", "", "the relay's memory limit, a `size` such as 4GiB (default: three quarters of the machine's or container's)")
	flags.StringVar(&f.pprof, "pprof", "", "serve Go's profiler at a loopback `HOST:PORT`")
	f.faults.addFlags(cmd)
	configFlag(cmd)
	cobra.CheckErr(cmd.MarkFlagRequired("keys"))
	return cmd
}

func (f *relayFlags) run(cmd *cobra.Command) error {
	config, err := f.config(cmd)
	if err != nil {
		return err
	}
	r, err := relay.Open(config)
	if err != nil {
		return err
	}
	headroom.UseHugePages()
	if err := serveProfiler(cmd.Context(), f.pprof); err != nil {
		return err
	}
	listener, err := listen.At(cmd.Context(), f.listen, protocol.FindRelay(config.Network.GetRelays(), r.ID()).GetAddress())
	if err != nil {
		return err
	}
	listener, err = f.faults.apply(cmd.Context(), config.Keys, listener)
	if err != nil {
		return err
	}
	go func() {
		<-r.Serving()
		fmt.Fprintf(cmd.OutOrStdout(), "Relay %d serves at %s.\n", r.ID(), listener.Addr())
	}()
	return r.Run(cmd.Context(), listener)
}

func (f *relayFlags) config(cmd *cobra.Command) (config relay.Config, err error) {
	config.Keys = keys.Folder(f.keys)
	if config.Memory, err = limitMemory(f.memory); err != nil {
		return config, err
	}
	if config.Logger, err = f.logs.logger(cmd); err != nil {
		return config, err
	}
	config.Network, err = f.network.read()
	config.OnRoster = func(roster *pb.Roster) {
		if err := f.network.advance(config.Network, roster); err != nil {
			config.Logger.Warn("cannot write the new keepers to the network file; copy the operator's before the last old keeper goes", "reason", err)
		}
	}
	return config, err
}
