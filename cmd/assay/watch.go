package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/setup/keys"
	"kestrelgrid.example/assay/internal/support/wake"
	"kestrelgrid.example/assay/proof"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func init() { root.AddCommand(watchCommand()) }

// watch is a run of the watch command.
type watch struct {
	cmd     *cobra.Command
	asJSON  *bool
	state   string
	client  *client.Client
	watcher *proof.Watcher
	// shown is the size of the last head that was printed.
	shown int64
}

func watchCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "watch",
		Short: "Check that all keepers show one history, which only grows",
		Long: `Ask every keeper in the network file for the head of its tree of facts, again and again,
and have each prove that its tree starts with all the others seen. Print each larger head.

The exit code is 1 if a keeper shows two histories, or a proof that is not valid.
Two histories leave evidence, which is printed and which --verify checks offline.`,
		Example: "  assay watch --state watch.head\n  assay watch --state watch.head --once",
		Args:    cobra.NoArgs,
	}
	network, w := networkFlag(cmd), &watch{cmd: cmd, asJSON: jsonFlag(cmd), shown: -1}
	every := cmd.Flags().Duration("every", 5*time.Second, "the `pause` between rounds")
	once := cmd.Flags().Bool("once", false, "compare the keepers once, and exit")
	evidence := cmd.Flags().String("verify", "", "check the evidence in this `file`, and ask no keeper; exit 0 if it shows two histories")
	cmd.Flags().StringVar(&w.state, "state", "", "keep the largest head in this `file`, and hold keepers to it in later runs")
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if *evidence != "" {
			return w.verify(network, *evidence)
		}
		if *every <= 0 {
			return errors.New("--every must be more than 0")
		}
		if w.client, err = network.connectToShow(client.Options{}); err != nil {
			return err
		}
		defer w.client.Close()
		err = w.run(cmd.Context(), *once, *every)
		if fork, found := errors.AsType[*proof.Fork](err); found {
			return exitError{exitBadAnswer, errors.Join(err, printJSON(cmd, fork.Evidence()))}
		} else if errors.Is(err, proof.ErrUnproven) {
			return exitError{exitBadAnswer, err}
		}
		return err
	}
	return cmd
}

func (w *watch) run(ctx context.Context, once bool, every time.Duration) error {
	w.watcher = proof.NewWatcher(w.client.Network())
	if err := w.load(); err != nil {
		return err
	}
	for {
		err := w.round(ctx)
		switch {
		case once, err != nil && ctx.Err() == nil && !client.Retryable(err):
			return err
		case client.Retryable(err):
			w.cmd.PrintErrln(err)
		}
		if !wake.Sleep(ctx, every, nil) {
			return nil
		}
	}
}

// round checks every keeper twice, and once more until one has proven the heads that came last. It then
// prints the largest. It does not follow the roster: a keeper that lies could give
// one that leaves out all who would contradict it.
func (w *watch) round(ctx context.Context) error {
	reached := int64(-1)
	for pass := range 3 {
		for _, keeper := range w.client.Network().GetKeepers() {
			if pass == 2 && (w.watcher.OneHistory() || reached < 0) {
				break
			}
			head, err := w.watcher.Check(ctx, keeper, w.client.Via(keeper.GetId()))
			switch {
			case err == nil:
				reached = max(reached, head.N)
			case !client.Retryable(err):
				return err
			case pass == 1:
				w.cmd.PrintErrln(err)
			}
		}
	}
	head := w.watcher.Largest()
	if reached < head.N {
		return pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "no keeper answered with a tree of at least the %d facts seen", head.N)
	}
	if !w.watcher.OneHistory() {
		return pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "no keeper has proven that the heads seen are of one history")
	}
	if head.N == w.shown {
		return nil
	}
	w.shown = head.N
	return errors.Join(w.save(head), w.print(head))
}

func (w *watch) print(head proof.Head) error {
	if *w.asJSON {
		return printJSON(w.cmd, map[string]any{"facts": head.N, "head": head.Note})
	}
	_, err := fmt.Fprintf(w.cmd.OutOrStdout(), "One history of %d facts, with hash %s.\n", head.N, head.Hash)
	return err
}

func (w *watch) load() error {
	signed, err := os.ReadFile(w.state)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	head, err := proof.RecallHead(w.client.Network(), string(signed))
	if err != nil {
		return fmt.Errorf("%s: %w", w.state, err)
	}
	w.watcher.Remember(head)
	return nil
}

func (w *watch) save(head proof.Head) error {
	if w.state == "" || head.N == 0 {
		return nil
	}
	return keys.Replace(w.state, []byte(head.Note))
}

func (w *watch) verify(network *networkFile, path string) error {
	trusted, err := network.read()
	if err != nil {
		return err
	}
	evidence := new(pb.Fork)
	if err := readMessage(path, evidence); err != nil {
		return err
	}
	fork, err := proof.VerifyFork(trusted, evidence)
	if err != nil {
		return exitError{exitBadAnswer, fmt.Errorf("the evidence is not valid: %w", err)}
	}
	if *w.asJSON {
		return printJSON(w.cmd, map[string]string{"finding": fork.Error()})
	}
	_, err = fmt.Fprintf(w.cmd.OutOrStdout(), "The evidence shows %v.\n", fork)
	return err
}
