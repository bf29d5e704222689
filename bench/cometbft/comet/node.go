package comet

import (
	"context"
	"encoding/hex"
	"os"
	"path/filepath"
	"strings"
	"time"

	dbm "github.com/cometbft/cometbft-db"
	cmtconfig "github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/crypto/ed25519"
	cmtlog "github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/node"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/privval"
	"github.com/cometbft/cometbft/proxy"
	"github.com/cometbft/cometbft/types"
	libp2pcrypto "github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/peer"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func publicKey(k *pb.Keeper) ed25519.PubKey { return k.GetKey() }

// openNode replays the stored blocks into app, and returns a node that is not started.
func openNode(ctx context.Context, c Config, app *application) (*node.Node, error) {
	config := c.Settings.SetRoot(c.Dir)
	config.RPC.ListenAddress = "" // hosts use Assay's API
	if err := connect(config.P2P, c); err != nil {
		return nil, err
	}
	key := ed25519.PrivKey(c.Signer.Key)
	validator, err := openValidator(config, key)
	if err != nil {
		return nil, err
	}
	return node.NewNodeWithContext(ctx, config, validator, &p2p.NodeKey{PrivKey: key},
		proxy.NewConnSyncLocalClientCreator(app), func() (*types.GenesisDoc, error) { return genesis(c) },
		openDB, node.DefaultMetricsProvider(config.Instrumentation),
		cmtlog.NewFilter(cmtlog.NewTMLogger(cmtlog.NewSyncWriter(os.Stderr)), cmtlog.AllowError()))
}

// lastingDB stays open until the process ends. A stopped node's gossip
// routines go on reading for a while, and panic on a closed database.
type lastingDB struct{ dbm.DB }

func (lastingDB) Close() error { return nil }

func openDB(c *cmtconfig.DBContext) (dbm.DB, error) {
	db, err := cmtconfig.DefaultDBProvider(c)
	return lastingDB{db}, err
}

// connect joins each validator to every other, all on one machine.
func connect(config *cmtconfig.P2PConfig, c Config) error {
	config.ListenAddress = "tcp://" + c.Addresses[c.ID]
	config.PexReactor, config.AddrBookStrict, config.AllowDuplicateIP = false, false, true
	var peers []string
	for _, k := range c.Network.GetKeepers() {
		if k.GetId() == c.ID {
			continue
		}
		address := c.Addresses[k.GetId()]
		peers = append(peers, p2p.IDAddressString(p2p.PubKeyToID(publicKey(k)), address))
		key, err := libp2pcrypto.UnmarshalEd25519PublicKey(k.GetKey())
		if err != nil {
			return err
		}
		id, err := peer.IDFromPublicKey(key)
		if err != nil {
			return err
		}
		config.LibP2PConfig.BootstrapPeers = append(config.LibP2PConfig.BootstrapPeers,
			cmtconfig.LibP2PBootstrapPeer{Host: address, ID: id.String(), Persistent: true})
	}
	config.PersistentPeers = strings.Join(peers, ",")
	return nil
}

// openValidator uses CometBFT's own guard against signing twice, which writes to disk before each vote.
func openValidator(config *cmtconfig.Config, key ed25519.PrivKey) (*privval.FilePV, error) {
	keyFile, stateFile := config.PrivValidatorKeyFile(), config.PrivValidatorStateFile()
	if _, err := os.Stat(stateFile); err == nil {
		return privval.LoadFilePV(keyFile, stateFile), nil
	}
	for _, file := range []string{keyFile, stateFile} {
		if err := os.MkdirAll(filepath.Dir(file), 0o700); err != nil {
			return nil, err
		}
	}
	validator := privval.NewFilePV(key, keyFile, stateFile)
	validator.Save()
	return validator, nil
}

// genesis gives every keeper the same voting power.
func genesis(c Config) (*types.GenesisDoc, error) {
	doc := &types.GenesisDoc{
		ChainID: hex.EncodeToString(c.Signer.Network[:16]), GenesisTime: time.Unix(1, 0).UTC(),
		ConsensusParams: types.DefaultConsensusParams(),
	}
	// With no limit here, PrepareProposal sees the whole mempool and applies its own.
	doc.ConsensusParams.Block.MaxBytes = -1
	for _, k := range c.Network.GetKeepers() {
		doc.Validators = append(doc.Validators, types.GenesisValidator{PubKey: publicKey(k), Power: 1})
	}
	return doc, doc.ValidateAndComplete()
}
