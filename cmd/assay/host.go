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
	"os"
	"path/filepath"
	"runtime"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/disk"
	"kestrelgrid.example/assay/internal/host"
	"kestrelgrid.example/assay/internal/host/monitor"
	"kestrelgrid.example/assay/internal/keys"
	"kestrelgrid.example/assay/protocol"
)

// defaultMaxScore keeps the outputs to 256 MiB, which at production cost is
// more than 100 cores make.
const defaultMaxScore = 1 << 24

// hostFlags are the flags that `assay host` shares with its subcommands.
type hostFlags struct {
	network  *networkFile
	dir      string
	cores    int
	maxScore uint64
}

func init() { root.AddCommand(hostCommand()) }

func hostCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "host",
		Short: "Work, claim a score and check other hosts' claims, epoch after epoch",
		Example: `  assay host init
  assay host test --network network.json
  assay host --network network.json --cores 8 --metrics 127.0.0.1:9464`,
		Args: cobra.NoArgs,
	}
	f := &hostFlags{network: networkFlag(cmd)}
	cmd.PersistentFlags().StringVar(&f.dir, "dir", "assay-host", "the `folder` for the host's key and outputs")
	configFlag(cmd)
	cmd.PersistentFlags().IntVar(&f.cores, "cores", 0, "use at most this many cores (default all)")
	cmd.PersistentFlags().Uint64Var(&f.maxScore, "max-score", defaultMaxScore, "stop working at this score; each unit takes 16 bytes of memory")
	metrics := cmd.Flags().String("metrics", "", "serve /metrics at this `address`, such as 127.0.0.1:9464")
	logs := logFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		log, err := logs.logger(cmd)
		if err != nil {
			return err
		}
		return f.run(cmd.Context(), *metrics, log)
	}
	cmd.AddCommand(hostInitCommand(f), hostTestCommand(f))
	return cmd
}

func (f *hostFlags) keyPath() string { return filepath.Join(f.dir, keys.HostFile) }

// key reads the host's key, unless other users can.
func (f *hostFlags) key() (ed25519.PrivateKey, error) {
	info, err := os.Stat(f.keyPath())
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, fmt.Errorf("there is no key at %s: run `assay host init`, or name the host's folder with --dir", f.keyPath())
	case err != nil:
		return nil, err
	case info.Mode().Perm()&0o077 != 0 && runtime.GOOS != "windows": // which has no such modes
		return nil, fmt.Errorf("other users have access to %[1]s, and whoever reads it can burn the bond: run `chmod 600 %[1]s`", f.keyPath())
	}
	return keys.Load(f.keyPath())
}

// join returns the key, a client and a pool, as the flags describe them.
func (f *hostFlags) join(observe func(client.Attempt)) (ed25519.PrivateKey, *client.Client, *host.Pool, error) {
	if f.cores < 0 {
		return nil, nil, nil, fmt.Errorf("--cores cannot be %d", f.cores)
	}
	key, err := f.key()
	if err != nil {
		return nil, nil, nil, err
	}
	c, err := client.Open(f.network.path, client.Options{Spread: keys.Public(key), Observe: observe})
	return key, c, host.NewPool(f.cores), err
}

func (f *hostFlags) run(ctx context.Context, metrics string, log *slog.Logger) error {
	key, c, pool, err := f.join(monitor.Receipts(filepath.Join(f.dir, "receipts"), log))
	if err != nil {
		return err
	}
	defer c.Close()
	lock, err := disk.Lock(f.dir)
	if errors.Is(err, disk.ErrLocked) {
		return fmt.Errorf("%w: this host is already running, so stop it first", err)
	} else if err != nil {
		return err
	}
	defer lock.Close()
	dir, err := disk.OS(f.dir)
	if err != nil {
		return err
	}
	h := host.New(host.Config{
		Network: protocol.NetworkID(c.Network()), Key: key, API: c, Dir: dir, Pool: pool, Log: log,
		Plan: func(uint64) host.Plan { return host.Plan{Target: f.maxScore} },
	})
	group, ctx := errgroup.WithContext(ctx)
	if metrics != "" {
		listener, err := net.Listen("tcp", metrics)
		if err != nil {
			return fmt.Errorf("--metrics: %w", err)
		}
		log.Info("serving metrics", "url", "http://"+listener.Addr().String()+"/metrics")
		group.Go(func() error { return serveHostMetrics(ctx, listener, h) })
	}
	public := hex.EncodeToString(keys.Public(key))
	log.Info("started", "key", public, "network", c.Network().GetName(), "cores", pool.Cores())
	group.Go(func() error { return h.Run(ctx) })
	monitor.Progress(ctx, h, c, public, log)
	return group.Wait()
}

func serveHostMetrics(ctx context.Context, listener net.Listener, h *host.Host) error {
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", monitor.Metrics(h))
	server := &http.Server{Handler: mux, ReadTimeout: 10 * time.Second}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return fmt.Errorf("serve metrics: %w", err)
	}
	return nil
}
