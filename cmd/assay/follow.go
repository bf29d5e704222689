package main

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"strconv"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/inspect/results"
	"kestrelgrid.example/assay/proof"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func init() { root.AddCommand(followCommand()) }

func followCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "follow",
		Short: "Print every outcome and every change to anyone's funds, verified and in one order",
		Long: `Print every outcome, every line of every statement, and each epoch's books, from the first epoch on and then as
they are made. A majority of keepers has signed each item at its place. It waits out any outage.
To go on after a stop, give the cursor of the last item that you have.

With --from it reads no earlier history, and also prints bans, leases, changes of settings and the head of each
epoch's weights. Its cursors go on with that feed.`,
		Example: "  assay follow --from now\n  assay follow --json --cursor 0000000012-0000000345-1a2b3c4d",
		Args:    cobra.NoArgs,
	}
	network, asJSON := networkFlag(cmd), jsonFlag(cmd)
	cursor := cmd.Flags().String("cursor", "", "start after the item with this `cursor`; an empty one starts with the first item")
	from := cmd.Flags().String("from", "", "unless there is a cursor, start with this `epoch`, or now")
	last := cmd.Flags().Uint64("to", 0, "end with the books of this `epoch`")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		c, err := network.connectToShow(client.Options{Observe: failureReporter(cmd)})
		if err != nil {
			return err
		}
		defer c.Close()
		feed, err := chooseFeed(cmd.Context(), c, *cursor, *from, *last)
		if err != nil {
			return err
		}
		const bufferBytes = 64 << 10
		out := bufio.NewWriterSize(cmd.OutOrStdout(), bufferBytes)
		for page, err := range feed {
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

// chooseFeed lets a cursor outrank --from, so that a program can give both at each start.
func chooseFeed(ctx context.Context, c *client.Client, cursor, from string, last uint64) (iter.Seq2[[]proof.Item, error], error) {
	first, notNumber := strconv.ParseUint(from, 10, 63)
	switch {
	case (notNumber != nil || first == 0) && from != "" && from != "now":
		return nil, fmt.Errorf("--from takes the number of an epoch, or now; not %.40q", from)
	case cursor != "" || from == "":
		after, err := proof.ParseCursor(cursor)
		return c.Feed(ctx, after, last), err
	case from == "now":
		return c.FeedFromNow(ctx, last), nil
	}
	span := epochSpan{first: first, last: last}
	return c.FeedFrom(ctx, first, last), span.check()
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
	case item.GetNotice() != nil:
		return describeNotice(item.GetNotice())
	case item.GetLine() != nil:
		c := results.NewChange(item.GetLine())
		return fmt.Sprintf("%s %+d, to a total of %d: %s %s", c.Kind, c.Amount, c.Total, c.Host, c.Name)
	}
	b := results.NewBooks(item.GetBooks(), nil)
	return fmt.Sprintf("books: credited %s, debited %s, rewarded %s, fees %s, burnt %s, held %d", b.Credited, b.Debited, b.Rewarded, b.Fees, b.Burnt, b.Held)
}

func describeNotice(n *pb.Notice) string {
	account := fmt.Sprintf("%x %s", n.GetHost(), n.GetName())
	switch settings := n.GetSettings(); {
	case n.GetBan() != nil:
		return fmt.Sprintf("banned %s: %s", protocol.BanTerms(n.GetBan()), account)
	case n.GetUnban():
		return "unbanned: " + account
	case n.GetWeights() != nil:
		return fmt.Sprintf("weights for epoch %d: %d rows under the root %x", n.GetEpoch()+1, n.GetWeights().GetRows(), n.GetWeights().GetRoot())
	case settings.GetParams() != nil:
		return fmt.Sprintf("settings of class %s from epoch %d: %v", protocol.ClassName(settings.GetClass()), settings.GetFromEpoch(), settings.GetParams())
	case settings != nil:
		return fmt.Sprintf("class %s is retired from epoch %d", settings.GetClass(), settings.GetFromEpoch())
	}
	return fmt.Sprintf("leased up to epoch %d: %s", n.GetLeasedUntil(), account)
}
