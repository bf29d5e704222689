package main

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"math/big"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/internal/inspect/explain"
	"kestrelgrid.example/assay/internal/inspect/period"
	"kestrelgrid.example/assay/internal/operator/csvfile"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// lossRow is a row of a file for `assay credit`. Key and name are those of the account that is paid: the host's, or its owner's.
type lossRow struct {
	Key          string `json:"key"`
	Name         string `json:"name"`
	Amount       uint64 `json:"amount"`
	OnlyEarnings string `json:"only_earnings"`
	// Machine is the name or key of the host that lost it, if that has an owner.
	Machine     string `json:"machine"`
	Unclaimed   uint64 `json:"no_claim"`
	Unchecked   uint64 `json:"unchecked_claim"`
	LowScore    uint64 `json:"low_score"`
	Votes       uint64 `json:"votes"`
	Weight      uint64 `json:"faded_weight"`
	LaterWeight uint64 `json:"faded_weight_later"`
}

func init() { root.AddCommand(lossesCommand()) }

func lossesCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "losses --from A --to B",
		Short: "Say what an incident cost each host and why, as a file for assay credit",
		Long: fmt.Sprintf(`Say what some settled epochs cost each host, against its usual pace and votes in the %d epochs before.
That is net of fees, and counts the slow return of its weight afterwards. Leases, pauses, goodbyes, bans and offences count for nothing.
It refuses epochs in which the record does not show what is usual, as across a change of puzzle.
A host for which it allows two answers, as if its pace had just changed, gets the lower, and is named.

The record cannot show whose fault a loss was, so give just the incident's epochs, and read the file before you credit it.`, explain.UsualEpochs),
		Example: "  assay losses --from 120 --to 121 --csv > outage.csv\n  assay credit --id outage-120 --csv outage.csv",
		Args:    cobra.NoArgs,
	}
	network, format, span := networkFlag(cmd), listFlags(cmd), spanFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if span.month == "" && (span.from == "" || span.to == "") {
			return errors.New("give the incident's first and last epoch, or its times, with --from and --to")
		}
		c, err := network.connect()
		if err != nil {
			return err
		}
		defer c.Close()
		isOpen, err := span.resolveSettled(cmd.Context(), period.Keepers{Client: c})
		switch {
		case err != nil:
			return err
		case isOpen:
			return fmt.Errorf("the record has not reached the end of that time; the last settled epoch is %d", span.last)
		}
		if err := span.addEpochUnderWay(cmd.Context(), c); err != nil {
			return err
		}
		if span.first > span.last {
			return errors.New("no epoch was " + span.dates())
		}
		prices, err := explain.Incident(cmd.Context(), c, span.first, span.last, span.showProgress(cmd))
		if err != nil {
			return err
		}
		accounts, err := c.Accounts(cmd.Context(), &pb.ListAccountsRequest{All: true})
		if err != nil {
			return err
		}
		losses, rowOf, total := prices.Losses, lossRowsFor(accounts), new(big.Int)
		for _, l := range losses {
			total.Add(total, new(big.Int).SetUint64(l.Total()))
		}
		cmd.PrintErrf("Epochs %d to %d: %d hosts lost %v in all.\n", span.first, span.last, len(losses), total)
		if dates := span.dates(); dates != "" {
			cmd.PrintErrf("These are the epochs %s%s.\n", dates, span.added)
		}
		if prices.Stopped > 0 {
			cmd.PrintErrf("%d hosts had stopped claiming before epoch %d, or have shown no pace, and get nothing. If the incident began earlier, give that as --from.\n", prices.Stopped, span.first)
		}
		if prices.Uneven > 0 {
			cmd.PrintErrf("%d hosts had lower scores that are ordinary for them, and get nothing for those.\n", prices.Uneven)
		}
		for _, u := range prices.Unpriced {
			cmd.PrintErrf("%s gets only what the record shows, so price the rest by hand: %s.\n", rowOf(explain.IncidentLoss{Key: u.Key}).host(), u.Why)
		}
		if len(losses) == 0 && len(prices.Unpriced) > 0 {
			return fmt.Errorf("%w for any host that may have lost something", explain.ErrNoPrice)
		}
		const header = "HOST\tLOST\tNO CLAIM\tUNCHECKED CLAIM\tLOW SCORE\tVOTES\tFADED WEIGHT\tFADED WEIGHT, LATER"
		return listing[explain.IncidentLoss, lossRow]{rowOf, header, lossRow.cells}.printAll(cmd, format, losses)
	}
	return cmd
}

// lossRowsFor names hosts as some accounts do. A machine's loss is its owner's, who alone is paid out.
func lossRowsFor(accounts []*pb.Account) func(explain.IncidentLoss) lossRow {
	byKey := map[string]*pb.Account{}
	for _, a := range accounts {
		byKey[string(a.GetKey())] = a
	}
	return func(l explain.IncidentLoss) lossRow {
		a := byKey[string(l.Key)]
		row := lossRow{
			Key: hex.EncodeToString(l.Key), Name: a.GetName(), Amount: l.Total(), OnlyEarnings: csvfile.EarningsMark,
			Unclaimed: l.Unclaimed, Unchecked: l.Unchecked, LowScore: l.LowScore, Votes: l.Votes, Weight: l.Weight, LaterWeight: l.LaterWeight,
		}
		if owner := a.GetOwner(); len(owner) > 0 {
			row.Machine = cmp.Or(row.Name, row.Key)
			row.Key, row.Name = hex.EncodeToString(owner), byKey[string(owner)].GetName()
		}
		return row
	}
}

func (r lossRow) host() string { return cmp.Or(r.Machine, r.Name, r.Key) }

func (r lossRow) cells() string {
	return fmt.Sprintf("%s\t%d\t%d\t%d\t%d\t%d\t%d\t%d", r.host(), r.Amount, r.Unclaimed, r.Unchecked, r.LowScore, r.Votes, r.Weight, r.LaterWeight)
}
