package main

import (
	"context"
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/host"
	"kestrelgrid.example/assay/internal/host/monitor"
	"kestrelgrid.example/assay/internal/setup/keys"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/support/listen"
	"kestrelgrid.example/assay/internal/support/version"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/runner"
)

const defaultHostFolder = "assay-host"

// hostFlags are the flags that `assay host` shares with its subcommands.
type hostFlags struct {
	network *networkFile
	dir     string
	cores   int
	runner  runnerFlags
	limits  host.Limits
	class   classFlag
	hooks   hookFlags
	rests   bool
}

func init() { root.AddCommand(hostCommand()) }

func hostCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "host",
		Short: "Work, claim a score and check other hosts' claims, epoch after epoch",
		Example: `  assay host init
  assay host test --network network.json
  assay host --network network.json --cores 8 --metrics 127.0.0.1:9464
  assay host leave --network network.json`,
		Args: cobra.NoArgs,
	}
	f := &hostFlags{network: networkFlag(cmd)}
	cmd.PersistentFlags().StringVar(&f.dir, "dir", defaultHostFolder, "the `folder` for the host's key and outputs")
	configFlag(cmd)
	cmd.PersistentFlags().Var(&f.class, "class", "the class of machine to work in; a key that changes class loses its weight (default: its last, or main)")
	f.preferJoinedNetwork(cmd)
	cmd.PersistentFlags().IntVar(&f.cores, "cores", 0, "use at most this many cores (default all)")
	cmd.PersistentFlags().Uint64Var(&f.limits.Score, "max-score", puzzle.MaxScore,
		"stop working at this score; the default is the highest that the rules allow")
	cmd.PersistentFlags().Uint64Var(&f.limits.Loss, "max-loss", 0,
		"make no claim whose fee exceeds its reward by more than this")
	f.runner.addFlags(cmd.PersistentFlags(), "work and vote with this `program`, with any arguments after spaces, which gives the puzzle's outputs faster")
	cmd.PersistentFlags().BoolVar(&f.limits.Restake, "restake", false,
		"stake earnings too; the score grows if funds limit it, but earnings cannot be paid out while they are staked")
	f.hooks.addFlags(cmd.PersistentFlags())
	cmd.PersistentFlags().BoolVar(&f.rests, "rest-when-leased", false, "make no claim, and so earn nothing, while the market has leased this host")
	metrics := cmd.Flags().String("metrics", "", "serve /metrics, /livez, /readyz and /status at this `address`, such as 127.0.0.1:9464")
	logs := logFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		log, err := logs.logger(cmd)
		if err != nil {
			return err
		}
		return f.runOnEachJoinedNetwork(cmd, *metrics, log)
	}
	cmd.AddCommand(hostInitCommand(f), hostTestCommand(f), hostPauseCommand(f), hostLeaveCommand(f), hostJoinCommand(f), hostConsentCommand(f))
	cmd.AddCommand(hostAddressCommand(f), hostWithdrawCommand(f), hostCloseCommand(f), hostStatusCommand(f))
	return cmd
}

func (f *hostFlags) keyPath() string { return filepath.Join(f.dir, keys.HostFile) }

// key reads the host's key, unless other users can.
func (f *hostFlags) key() (ed25519.PrivateKey, error) {
	key, err := keys.LoadPrivate(f.keyPath())
	if errors.Is(err, fs.ErrNotExist) {
		const advice = "run `assay host init`, or name the host's folder with --dir"
		return nil, fmt.Errorf("there is no key at %s: %s", f.keyPath(), advice)
	}
	return key, err
}

// machine is a host's key, folder, cores and client, as the flags describe them.
type machine struct {
	flags  *hostFlags
	signer protocol.Signer
	dir    disk.FS
	pool   *host.Pool
	runner runner.Config
	// client is wary. A running host has a session of hasty, which is the same client but not wary.
	client, hasty *client.Client
}

// open returns the machine. The caller closes its client.
func (f *hostFlags) open() (*machine, error) {
	if f.cores < 0 {
		return nil, fmt.Errorf("--cores cannot be %d", f.cores)
	}
	faster, err := f.runner.config()
	if err != nil {
		return nil, err
	}
	key, err := f.key()
	if err != nil {
		return nil, err
	}
	first, err := f.firstKey()
	if err != nil {
		return nil, err
	}
	dir, err := disk.OS(f.dir)
	if err != nil {
		return nil, err
	}
	c, err := client.Open(f.network.path, client.Options{Spread: keys.Public(key), Unconfirmed: warnOfLoneWord})
	if err != nil {
		return nil, err
	}
	signer := protocol.Signer{Network: protocol.NetworkID(c.Network()), Key: key, For: first}
	m := &machine{
		flags: f, signer: signer, dir: dir, client: c.Wary(), hasty: c,
		pool: host.NewPool(f.cores), runner: faster,
	}
	if err := m.resumeFollowing(); err != nil {
		slog.Warn("cannot read the stored keepers and relays, so the network file's are used", "reason", err, "advice", mendFolder)
	}
	return m, nil
}

// watch returns where the key stands, once the record is past a revision or a while has passed.
// It fails if the keepers follow other rules than this program.
func (m *machine) watch(ctx context.Context, afterRevision uint64) (*pb.WatchResponse, error) {
	const wait = 10 * time.Second
	now, err := m.client.Watch(ctx, &pb.WatchRequest{
		AfterRevision: afterRevision, WaitMs: wait.Milliseconds(), Host: m.signer.Public(), Rules: protocol.Version,
	})
	if err != nil {
		return nil, err
	}
	return now, host.CheckRules(now.GetEpoch())
}

func (f *hostFlags) run(ctx context.Context, metrics string, log *slog.Logger) error {
	m, err := f.open()
	if err != nil {
		return err
	}
	defer m.client.Close()
	lock, err := disk.LockContext(ctx, f.dir)
	if errors.Is(err, disk.ErrLocked) {
		return fmt.Errorf("%w: this host is already running, or `assay host leave` is, so stop that first", err)
	} else if err != nil {
		return err
	}
	defer lock.Close()
	return m.run(ctx, metrics, log)
}

// run plays the host until ctx ends. The caller holds the folder's lock.
func (m *machine) run(ctx context.Context, metrics string, log *slog.Logger) error {
	network, limits := m.client.Network(), m.flags.limits
	job, err := m.flags.hooks.hooks(m.flags.dir, log)
	if err != nil {
		return err
	}
	config := host.Config{
		Network: m.signer.Network, Seals: host.NewSeals(network), Key: m.signer.Key, For: m.signer.For, API: m.hasty.ForHost(ctx, m.signer),
		Plan: func(uint64) host.Plan { return host.Plan{Target: limits.Score} }, MaxLoss: &limits.Loss, Restake: limits.Restake,
		Dir: m.dir, Pool: m.pool, Runner: m.runner, Class: m.flags.class.class, Log: log, RestWhenLeased: m.flags.rests,
	}
	if job != nil {
		config.Job = job
		defer job.Start(ctx)()
	}
	h := host.New(config)
	watcher := monitor.New(h)
	defer m.noteNetwork(log)()
	group, ctx := errgroup.WithContext(ctx)
	if metrics != "" {
		listener, err := net.Listen("tcp", metrics)
		if err != nil {
			return fmt.Errorf("--metrics: %w", err)
		}
		log.Info("serving metrics", "url", "http://"+listener.Addr().String()+"/metrics")
		group.Go(func() error { return serveHostMetrics(ctx, listener, watcher.Handler()) })
	}
	public := hex.EncodeToString(m.signer.Public())
	log.Info("started", "key", public, "network", network.GetName(), "cores", m.pool.Cores(), "version", version.String())
	group.Go(func() error { return h.Run(ctx) })
	group.Go(func() error {
		m.keepFollowed(ctx, log)
		return nil
	})
	watcher.Progress(ctx, m.hasty, public, log)
	return group.Wait()
}

func serveHostMetrics(ctx context.Context, listener net.Listener, handler http.Handler) error {
	server := &http.Server{Handler: handler, ReadTimeout: 10 * time.Second}
	if err := listen.Serve(ctx, server, listener, listen.Limit(listen.Few)); err != nil {
		return fmt.Errorf("serve metrics: %w", err)
	}
	return nil
}
