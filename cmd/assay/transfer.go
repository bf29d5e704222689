package main

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/operator/csvfile"
	"kestrelgrid.example/assay/internal/storage/disk"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func init() { root.AddCommand(creditCommand(), debitCommand()) }

func creditCommand() *cobra.Command {
	return transferCommand("credit", "Add to hosts' balances", false)
}

func debitCommand() *cobra.Command {
	return transferCommand("debit", "Take from hosts' free balances", true)
}

func transferCommand(verb, short string, debit bool) *cobra.Command {
	cmd := &cobra.Command{
		Use:   verb + " --id ID (HOST AMOUNT | --csv FILE)",
		Short: short,
		Long: short + `. HOST is a name, or a key in hex or base64.

The ID is yours to choose, such as an invoice's number. The same command again changes
nothing, so repeat it whenever you are unsure. Other rows under that ID are refused,
unless a granted key of another role gave the first.`,
	}
	id := cmd.Flags().String("id", "", "the `ID` that makes the order safe to repeat")
	file := cmd.Flags().String("csv", "", "a CSV `file` with the columns amount, and name or key or both")
	name := cmd.Flags().String("name", "", "give this name to a key that has none")
	earnings := cmd.Flags().Bool("earnings", false, "count the amounts as earnings, which payouts pay")
	force := cmd.Flags().Bool("force", false, "carry out an order that may take or make earnings by mistake, meets an open withdrawal, or has the ID of another role's; leave out rows that would publish an address")
	totals := csvfile.Totals{}
	totalFlag(cmd, totals, csvfile.TotalFlag, "amounts")
	asJSON := jsonFlag(cmd)
	cobra.CheckErr(cmd.MarkFlagRequired("id"))
	cmd.MarkFlagsMutuallyExclusive("csv", "name")
	f, receipt, deposit := operatorFlags(cmd), new(string), new(bool)
	if debit {
		cmd.Long += `

A row of a file that its free balance does not cover is left out, and the others are
carried out. The command then exits with 1, unless --receipt says which rows to pay.
If the receipt exists, just its rows are debited, unless they have been already.

A debit needs four keepers of six, or of five. With fewer it exits with 3 and writes no
receipt. Among five, --keepers 3 lets it go on, though a liar could then have it paid twice.`
		cmd.Flags().Lookup("earnings").Usage = "take only earnings, as a file from assay earnings does in any case"
		cmd.Flags().StringVar(&f.paymentsKeyFile, "payments-key", "", "sign with the payments key in this `file`")
		cmd.Flags().StringVar(receipt, "receipt", "", "write the rows that were debited to this CSV `file`, the ID to FILE.id and, if any is left out, all rows to FILE.given; a repeat gives the same")
		cmd.Flags().BoolVar(deposit, "deposit", false, "leave the earnings, as when a credit is taken back")
		debitKeepersFlag(cmd, &f.debitKeepers)
		f.waived.addFlag(cmd)
		cmd.MarkFlagsMutuallyExclusive("deposit", "earnings")
		cmd.MarkFlagsMutuallyExclusive("deposit", "payments-key")
		cmd.MarkFlagsMutuallyExclusive("payments-key", "operator-key")
	}
	cmd.RunE = f.run(func(cmd *cobra.Command, o operator.Operator, args []string) error {
		rows, err := readAmounts(cmd, *file, *name, args, debit, totals)
		if err != nil {
			return err
		}
		// Only the same rows can repeat the order and get its receipt, so they must outlast a power cut if it does.
		if *file != "" {
			if err := disk.MakeDurable(*file); err != nil {
				return err
			}
		}
		for i := range rows {
			rows[i].Earnings, rows[i].Deposit = rows[i].Earnings || *earnings, *deposit
		}
		o.Cautious, o.Paying = !*force, *receipt != "" || f.paymentsKeyFile != ""
		if *file != "" || *receipt != "" {
			o.Courier = f.waitingCourier(cmd) // further parts, or the receipt, follow the order
		}
		count, err := transfer(cmd.Context(), o, *id, rows, directionOf(debit, *file, *receipt, rows[0]), *receipt)
		if err != nil {
			return err
		}
		if *asJSON {
			err = printJSON(cmd, count)
		} else {
			_, err = fmt.Fprintf(cmd.OutOrStdout(), "Order %q: %s\n", *id, describeCount(count, verb))
		}
		return cmp.Or(err, reportShort(cmd, *id, rows, count, *receipt))
	})
	return cmd
}

func debitKeepersFlag(cmd *cobra.Command, count *uint8) {
	cmd.Flags().Uint8Var(count, "keepers", 0, "wait for this `number` of keepers to have a debit (default: four of six or five, two of three)")
}

func describeCount(count operator.Transferred, verb string) string {
	text := fmt.Sprintf("%d %sed now, %d already before.", count.Done, verb, count.Repeated)
	if count.Resent > 0 {
		text += " A retry or another run may have sent it too, and it counted once."
	}
	return text
}

func directionOf(debit bool, file, receipt string, row csvfile.Amount) operator.Direction {
	switch {
	case !debit:
		return operator.Credit
	case file == "":
		return operator.Debit
	case isPayoutFile(receipt, row):
		return operator.DebitDue
	}
	return operator.DebitCovered
}

// isPayoutFile reports whether a row is paid by a receipt, and comes in the next payout's file if it is left out.
func isPayoutFile(receipt string, row csvfile.Amount) bool {
	return receipt != "" && (row.Earnings || row.Address != "")
}

// reportShort names the rows that were left out. Without a receipt they are an error, so that no script pays them.
func reportShort(cmd *cobra.Command, id string, rows []csvfile.Amount, count operator.Transferred, receipt string) error {
	for _, number := range count.Short {
		row := rows[number-1]
		lacked := fmt.Sprint(row.Amount, " free")
		if row.Address != "" {
			lacked += " and due at " + row.Address
		}
		if row.Earnings {
			lacked += " in earnings"
		}
		if isPayoutFile(receipt, row) {
			lacked += ", or its part of the file was over the key's limit"
		}
		cmd.PrintErrf("row %d is left out: %s did not have %s\n", number, accountLabel(&pb.Account{Name: row.Name, Key: row.Key}), lacked)
	}
	if receipt != "" {
		return carriedOutBut("has no receipt yet", writeReceiptOf(receipt, id, count))
	}
	if len(count.Short) > 0 {
		return exitError{exitBadAnswer, fmt.Errorf("%d of %d rows are left out, and stay so under this ID; all others are debited", len(count.Short), len(rows))}
	}
	return nil
}

func readAmounts(cmd *cobra.Command, file, name string, args []string, debit bool, totals csvfile.Totals) ([]csvfile.Amount, error) {
	if file != "" && len(args) == 0 {
		rows, ignored, err := csvfile.ReadAmountsFile(file, debit, totals)
		printIgnored(cmd, file, ignored)
		return rows, err
	}
	if file != "" || len(args) != 2 || args[0] == "" {
		return nil, errors.New("give either a host and an amount, or --csv")
	}
	if len(totals) > 0 {
		return nil, errors.New("--total goes with --csv")
	}
	key := args[0]
	// A text that only may be a key, in base64, opens no account unless --name says that it is one.
	if _, isHex := protocol.ParseKey(key); !isHex && name == "" {
		name, key = key, ""
	}
	row, err := csvfile.ParseAmount(name, key, args[1])
	return []csvfile.Amount{row}, err
}
