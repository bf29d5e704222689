package main

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/record/results"
	"kestrelgrid.example/assay/proof"
)

func init() { root.AddCommand(followCommand()) }

func followCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "follow",
		Short: "Print every outcome and every change to anyone's funds, verified and in one order",
		Long: `Print every outcome, every line of every statement, and each epoch's books, from the first epoch on and then as
they are made. A majority of keepers has signed each item at its place. It waits out any outage.
To go on after a stop, give the cursor of the last item that you have.`,
		Example: "  assay follow --json --cursor 0000000012-0000000345-1a2b3c4d",
		Args:    cobra.NoArgs,
	}
	network, asJSON := networkFlag(cmd), jsonFlag(cmd)
	cursor := cmd.Flags().String("cursor", "", "start after the item with this `cursor`; an empty one starts with the first item")
	last := cmd.Flags().Uint64("to", 0, "end with the books of this `epoch`")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		after, err := proof.ParseCursor(*cursor)
		if err != nil {
			return err
		}
		c, err := network.connectToShow(client.Options{Observe: failureReporter(cmd)})
		if err != nil {
			return err
		}
		defer c.Close()
		const bufferBytes = 64 << 10
		out := bufio.NewWriterSize(cmd.OutOrStdout(), bufferBytes)
		for page, err := range c.Feed(cmd.Context(), after, *last) {
			if err != nil {
				return err
			}
			if err := cmp.Or(printItems(out, page, *asJSON), out.Flush()); err != nil {
				return err
			}
		}
		return nil
	}
	return cmd
}

// failureReporter says now and then why a command that never gives up prints nothing.
func failureReporter(cmd *cobra.Command) func(client.Attempt) {
	const quietFor = 10 * time.Second
	var mu sync.Mutex
	quietSince := time.Now()
	return func(a client.Attempt) {
		mu.Lock()
		defer mu.Unlock()
		switch {
		case a.Err == nil:
			quietSince = a.End
		case a.End.Sub(quietSince) > quietFor && !errors.Is(a.Err, context.Canceled):
			quietSince = a.End
			cmd.PrintErrf("assay: still trying: %v\n", a.Err)
		}
	}
}

func printItems(w io.Writer, page []proof.Item, asJSON bool) (err error) {
	encoder := json.NewEncoder(w)
	for _, item := range page {
		if asJSON {
			err = encoder.Encode(results.NewItem(item))
		} else {
			_, err = fmt.Fprintln(w, item.Cursor, describeItem(item))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func describeItem(item proof.Item) string {
	switch {
	case item.GetFact() != nil:
		o := results.NewOutcome(item.GetFact())
		if o.Host == "" {
			return o.Outcome
		}
		return fmt.Sprintf("%s, with a score of %d: %s", o.Outcome, o.Score, o.Host)
	case item.GetLine() != nil:
		c := results.NewChange(item.GetLine())
		return fmt.Sprintf("%s %+d, to a total of %d: %s %s", c.Kind, c.Amount, c.Total, c.Host, c.Name)
	}
	b := results.NewBooks(item.GetBooks(), nil)
	return fmt.Sprintf("books: credited %s, debited %s, rewarded %s, fees %s, burnt %s, held %d", b.Credited, b.Debited, b.Rewarded, b.Fees, b.Burnt, b.Held)
}
