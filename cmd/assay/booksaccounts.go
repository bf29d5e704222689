package main

import (
	"cmp"
	"fmt"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/internal/inspect/period"
	"kestrelgrid.example/assay/internal/inspect/results"
	"kestrelgrid.example/assay/internal/operator/backup"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func printBackupsAccounts(cmd *cobra.Command, ended remains, span *epochSpan, format listFormat) error {
	b, err := backup.Open(ended.backup)
	if err != nil {
		return err
	}
	defer b.Close()
	if err := ended.salvage(cmd.Context(), b); err != nil {
		return badIfDamaged(err)
	}
	if len(ended.survivors) == 0 {
		cmd.PrintErrln("This reads the backup alone. If the next network was founded with --survivor, give the same here, or its last orders may be missing.")
	}
	source, err := period.OfBackup(cmd.Context(), b, b.Epoch)
	if err != nil {
		return badIfDamaged(err)
	}
	return badIfDamaged(printAccountBooks(cmd, source, span, format))
}

func printAccountBooks(cmd *cobra.Command, source period.Source, span *epochSpan, format listFormat) error {
	isOpen, err := span.resolveSettled(cmd.Context(), source)
	if err != nil {
		return err
	}
	books, err := period.Close(cmd.Context(), source, span.first, span.last, span.showProgress(cmd))
	if err != nil {
		return err
	}
	if dates := span.dates(); dates != "" {
		cmd.PrintErrf("These are the epochs %s.\n", dates)
	}
	if isOpen && !span.until.IsZero() {
		cmd.PrintErrf("The record ends before that time does, so this closes with epoch %d, at %s.\n", span.last, utcText(books.Stamp))
	}
	dated := func(a period.Account) period.Account {
		a.Dates = span.dates()
		return a
	}
	const header = "ACCOUNT\tEARNINGS BEFORE\tDEPOSIT BEFORE\tIMPORTED\tCREDITS\tDEBITS\tREWARDS\tFEES\tBURNS\tFUNDING\tSWEEPS\tEARNINGS\tDEPOSIT"
	err = listing[period.Account, period.Account]{dated, header, accountBooksRow}.printAll(cmd, format, books.Accounts)
	if err != nil || *format.asCSV || *format.asJSON {
		return err
	}
	b := results.NewBooks(&pb.Books{Stamp: books.Stamp, Totals: books.Closing}, books.Opening)
	_, err = fmt.Fprintf(cmd.OutOrStdout(), "\n"+booksFormat, span.first, span.last, b.Time,
		protocol.AllHeld(books.Opening), b.Credited, b.Rewarded, b.Debited, b.Fees, b.Burnt, b.Held)
	return err
}

func accountBooksRow(a period.Account) string {
	return fmt.Sprintf("%s\t%d\t%d\t%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\t%d\t%d", cmp.Or(a.Name, a.Key), a.OpeningEarnings, a.OpeningDeposit,
		a.Imported, a.Credits, a.Debits, a.Rewards, a.Fees, a.Burns, a.Funding, a.Sweeps, a.ClosingEarnings, a.ClosingDeposit)
}
