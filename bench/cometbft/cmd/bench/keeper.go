package main

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strconv"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/bench/cometbft/comet"
	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/keeper"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/setup/keys"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/protocol"
)

// keeperFlags are those that a run gives `assay keeper`, and two of the peer's own.
type keeperFlags struct {
	network, genesis, keys, data string
	keepOpenings                 uint64
	dial                         map[string]string

	// CometBFT takes the keepers' peer addresses, so that a scenario's faults on
	// links reach it. Keepers store openings' proofs and co-sign facts over these side addresses instead.
	side     map[string]string
	settings []string
}

func keeperCommand() *cobra.Command {
	var f keeperFlags
	cmd := &cobra.Command{
		Use: "keeper", Short: "Run a keeper whose log is a CometBFT validator", Hidden: true, Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return f.run(cmd.Context()) },
	}
	flags := cmd.Flags()
	flags.StringVar(&f.network, "network", "", "the network `file`")
	flags.StringVar(&f.genesis, "genesis", "", "the genesis `file`")
	flags.StringVar(&f.keys, "keys", "", "the key `folder`")
	flags.StringVar(&f.data, "data", "", "the data `folder`")
	flags.Uint64Var(&f.keepOpenings, "keep-openings", keeper.DefaultKeepOpenings, "how many `epochs` keep their openings")
	flags.StringToStringVar(&f.dial, "peer", nil, "reach another validator at `ID=HOST:PORT`")
	flags.StringToStringVar(&f.side, "side", nil, "each keeper's `ID=HOST:PORT` for what is not consensus")
	flags.StringArrayVar(&f.settings, "set", nil, "a `KEY=VALUE` over the tuned settings")
	return cmd
}

func (f *keeperFlags) run(ctx context.Context) error {
	config, err := f.config()
	if err != nil {
		return err
	}
	k, err := keeper.Open(config)
	if err != nil {
		return err
	}
	api, err := net.Listen("tcp", protocol.FindKeeper(config.Network.GetKeepers(), k.ID()).GetAddress())
	if err != nil {
		return errors.Join(err, k.Close())
	}
	side, err := net.Listen("tcp", config.Dial[k.ID()])
	if err != nil {
		return errors.Join(err, api.Close(), k.Close())
	}
	return k.Run(ctx, api, side)
}

func (f *keeperFlags) config() (config keeper.Config, err error) {
	config = keeper.Config{
		Keys: keys.Folder(f.keys), KeepOpenings: f.keepOpenings, Dial: map[uint64]string{},
		Logger: slog.New(slog.NewTextHandler(os.Stderr, nil)),
	}
	if config.Network, err = client.ReadNetwork(f.network); err != nil {
		return config, err
	}
	if config.Genesis, err = setup.LoadGenesis(f.genesis, config.Network); err != nil {
		return config, err
	}
	identity, err := config.Keys.Identity()
	if err != nil {
		return config, err
	}
	chain := comet.Config{
		Network: config.Network, Signer: protocol.Signer{Network: protocol.NetworkID(config.Network), Key: identity.Signing},
		Dir: filepath.Join(f.data, "cometbft"), Addresses: map[uint64]string{},
	}
	if chain.Settings, err = comet.NewSettings(f.settings); err != nil {
		return config, err
	}
	for _, k := range config.Network.GetKeepers() {
		id := strconv.FormatUint(k.GetId(), 10)
		config.Dial[k.GetId()], chain.Addresses[k.GetId()] = f.side[id], cmp.Or(f.dial[id], k.GetPeerAddress())
		if chain.Settings.P2P.LibP2PEnabled() {
			// It speaks UDP, and the run holds the UDP port of each peer address.
			chain.Addresses[k.GetId()] = f.side[id]
		}
	}
	config.NewReplica = func(c consensus.Config) (keeper.Replica, error) {
		chain.Config = c
		return comet.New(chain), nil
	}
	config.Data, err = disk.OS(f.data)
	return config, err
}
