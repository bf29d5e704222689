package main

import (
	"context"
	"fmt"
	"log/slog"
	"net"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/assay/internal/inspect/auditor"
	"kestrelgrid.example/assay/internal/storage/disk"
)

func init() { root.AddCommand(auditorCommand()) }

type auditorFlags struct {
	network                *networkFile
	dir, metrics, deposits string
}

func auditorCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "auditor",
		Short: "Export and audit each epoch as it settles",
		Long: `Export and audit each epoch as it settles, until stopped. It needs no key.

It starts from the last settled epoch, or from where its folder says that it got to.
An export that fails stays in the folder as failed-epoch-N, for "assay audit".

With --deposits, each credit that a granted key signs must be in that file within a third of the payout
delay, or it is logged and alerts. Make the file from the bank's records, on a machine without that key.
A row is the ID of a credit or of its file, an account's public key, and the amount.
A first run with --deposits goes back to every credit that may still be held.

Keep the folder through a refounding. Credits of epochs that it never saw are then matched by each account's
sum, the operator's too. Such a sum is logged with no order, and a row with an empty ID confirms it.`,
		Args: cobra.NoArgs,
	}
	f, logs := auditorFlags{network: networkFlag(cmd)}, logFlags(cmd)
	cmd.Flags().StringVar(&f.dir, "dir", "assay-auditor", "the `folder` for its progress and for exports")
	cmd.Flags().StringVar(&f.metrics, "metrics", "", "serve /metrics, /livez and /readyz at this `address`, such as 127.0.0.1:9465")
	cmd.Flags().StringVar(&f.deposits, "deposits", "", "a CSV `file` of confirmed deposits, with the columns id,key,amount; it is read again and again")
	configFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		log, err := logs.logger(cmd)
		if err != nil {
			return err
		}
		return f.run(cmd.Context(), log)
	}
	return cmd
}

func (f *auditorFlags) run(ctx context.Context, log *slog.Logger) error {
	if f.deposits != "" {
		if err := auditor.CheckDeposits(f.deposits); err != nil {
			return fmt.Errorf("--deposits: %w", err)
		}
	}
	c, err := f.network.connect()
	if err != nil {
		return err
	}
	defer c.Close()
	lock, err := disk.LockContext(ctx, f.dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	dir, err := disk.OS(f.dir)
	if err != nil {
		return err
	}
	a, err := auditor.Open(c, dir, log)
	if err != nil {
		return badIfDamaged(err)
	}
	a.Deposits = f.deposits
	group, ctx := errgroup.WithContext(ctx)
	if f.metrics != "" {
		listener, err := net.Listen("tcp", f.metrics)
		if err != nil {
			return fmt.Errorf("--metrics: %w", err)
		}
		group.Go(func() error { return serveHostMetrics(ctx, listener, a.Handler()) })
	}
	a.Run(ctx)
	return group.Wait()
}
