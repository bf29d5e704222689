package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/operator/payout"
	"kestrelgrid.example/assay/internal/operator/signing"
	"kestrelgrid.example/assay/internal/setup/keys"
	"kestrelgrid.example/assay/internal/storage/disk"
)

const (
	// exitUnfinished means that a debit is neither sent, pending nor returned.
	exitUnfinished = 4
	// mostUnfinished is how many of those a run names. The folder has them all.
	mostUnfinished = 50
)

const payoutsRunHelp = `Finish every earlier payout in the folder, and then pay all that is due. Run it from a timer.
It may be killed at any moment. PROGRAM is yours, and is called in two ways:

  PROGRAM send     reads lines of ID,ACCOUNT,AMOUNT,ADDRESS, and hands each to the bank,
                   unless that has the ID already
  PROGRAM report   reads a line for each ID, and prints ID,STATE,AMOUNT for each that the bank has;
                   STATE is pending, sent or returned

Only the report counts. What it lacks is sent if its debit is younger than --watch, for which the
bank must know an ID. What is returned goes back to its account. Each run names what neither the
record nor the bank can settle, until you give --send or --settled for it. Those take a payment's
ID, or for all the named payments of some payouts a number such as 7, or numbers such as 1-30.
Each counts only in the first run that is given it, unless you add --anew.

It exits with 0 if every debit is sent or returned, and with 1 if some are pending at the bank.
It exits with 2 if no new payout could begin, with 3 if the keepers gave no answer or another run
has the folder, and with 4 if a debit is unsent or the bank disagrees with it.`

func payoutsRunCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "run --bank PROGRAM --payments-key FILE", Short: "Pay all that is due exactly once, through your bank's program",
		Long: payoutsRunHelp, Args: cobra.NoArgs,
	}
	f, flags := &operating{network: networkFlag(cmd)}, cmd.Flags()
	var config payout.Config
	flags.StringVar(&config.Dir, "dir", "payouts", "the `folder` that keeps the payouts")
	flags.StringVar(&config.Bank.Program, "bank", "", "the `program` that talks to your bank")
	flags.DurationVar(&config.Bank.Timeout, "bank-timeout", time.Hour, "stop a call of that program after this long")
	flags.StringVar(&f.paymentsKeyFile, "payments-key", "", "the `file` of the key that debits, and reads addresses")
	bounceKey := flags.String("bounce-key", "", "the `file` of a key that may reward, which credits what the bank returns")
	flags.Uint64Var(&config.Least, "min", 1, "leave smaller amounts for later")
	flags.DurationVar(&config.Watch, "watch", 30*24*time.Hour, "for how long the bank knows an ID, and is asked whether a sent payment has come back")
	returnTo := flags.StringArray("return-to", nil, "credit a returned payment to another account, as `ID=ACCOUNT`")
	flags.StringArrayVar((*[]string)(&config.Send), "send", nil, "send the named payment with this `ID`, which the bank has never made")
	flags.StringArrayVar((*[]string)(&config.Settled), "settled", nil, "stop naming the payment with this `ID`, which needs nothing more")
	flags.StringVar(&config.Anew, "anew", "", "let a --send or --settled that a run has had count once more, under a new `word`")
	flags.BoolVar(&config.Reconcile, "reconcile", false, "debit again what the record has lost, and read back what the folder has lost")
	metricsFile := flags.String("metrics-file", "", "write metrics to this `file`, for node_exporter's textfile collector")
	debitKeepersFlag(cmd, &f.debitKeepers)
	f.waived.addFlag(cmd)
	cobra.CheckErr(cmp.Or(cmd.MarkFlagRequired("bank"), cmd.MarkFlagRequired("payments-key")))
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		var report *payout.Report
		err := f.connect(cmd, f.paymentsKeyFile, false, func(o operator.Operator) (err error) {
			config.Payer, config.Bank.Log = o, cmd.ErrOrStderr()
			if err := completePayouts(&config, *bounceKey, *returnTo); err != nil {
				return err
			}
			report, err = runPayouts(cmd, config)
			return err
		})
		return writePayoutMetrics(*metricsFile, report, err)
	}
	return cmd
}

// completePayouts adds what the other flags say, and refuses what no run could work with.
func completePayouts(config *payout.Config, bounceKey string, returnTo []string) error {
	switch _, err := exec.LookPath(config.Bank.Program); {
	case err != nil:
		return fmt.Errorf("--bank takes the path of a program, with no arguments: %w", err)
	case config.Payer.Key().Private == nil:
		return errors.New("--payments-key takes the file of a secret key")
	case config.Bank.Timeout <= 0 || config.Watch < 0:
		return errors.New("--bank-timeout must be above 0, and --watch cannot be below it")
	}
	config.ReturnTo = map[string]string{}
	for _, text := range returnTo {
		id, account, _ := strings.Cut(text, "=")
		if id == "" || account == "" {
			return fmt.Errorf("--return-to takes ID=ACCOUNT, not %q", text)
		}
		config.ReturnTo[id] = account
	}
	if bounceKey == "" {
		return nil
	}
	key, err := keys.Load(bounceKey)
	if err == nil {
		config.Returner = new(config.Payer.With(signing.AtHand(key)))
	}
	return err
}

// writePayoutMetrics writes the file however a run has ended, and returns its outcome. report is nil if the run could not begin.
func writePayoutMetrics(path string, report *payout.Report, outcome error) error {
	if path == "" || errors.Is(outcome, disk.ErrLocked) { // the run that has the folder writes it
		return outcome
	}
	if report == nil {
		report = &payout.Report{Stopped: outcome}
	}
	err := report.WriteMetrics(path)
	if err == nil {
		return outcome
	}
	if len(report.Unfinished) > 0 || report.Stopped != nil {
		return errors.Join(outcome, err)
	}
	return exitError{exitBadInput, err}
}

func runPayouts(cmd *cobra.Command, config payout.Config) (*payout.Report, error) {
	report, err := payout.Run(cmd.Context(), config)
	switch {
	case errors.Is(err, disk.ErrLocked):
		return nil, exitError{exitUnavailable, err}
	case errors.Is(err, context.Canceled):
		report.Stopped = err
		return &report, errInterrupted
	case client.Retryable(err):
		report.Stopped = err
	case err != nil:
		report.Unfinished = append([]error{err}, report.Unfinished...)
	}
	for _, payment := range report.Bouncing[:min(len(report.Bouncing), mostUnfinished)] {
		cmd.PrintErrf("The %s has come back, as did the one before. Ask the account for another address, or freeze it.\n", payment)
	}
	for _, note := range report.Notes {
		cmd.PrintErrln(note)
	}
	cmd.PrintErr(describeWithheld(report.Withheld))
	_, unprinted := fmt.Fprintf(cmd.OutOrStdout(), "Debited %s. Sent %s. Returned %s. Pending %s.\n",
		describeSum(report.Debited), describeSum(report.Sent), describeSum(report.Returned), describeSum(report.Pending))
	return &report, cmp.Or(outcomeOfPayouts(report), unprinted)
}

func describeSum(s payout.Sum) string { return fmt.Sprintf("%d (payments: %d)", s.Amount, s.Payments) }

func outcomeOfPayouts(report payout.Report) error {
	named := report.Unfinished[:min(len(report.Unfinished), mostUnfinished)]
	switch {
	case len(named) > 0:
		// The causes are only text here, so that none decides the exit code.
		text := errors.Join(errors.Join(named...), report.Stopped).Error()
		if more := len(report.Unfinished) - len(named); more > 0 {
			text += fmt.Sprintf("\nand %d more", more)
		}
		return exitError{exitUnfinished, errors.New("UNFINISHED:\n" + text)}
	case client.Retryable(report.Stopped):
		return exitError{exitUnavailable, errors.New("the next run goes on from here: " + report.Stopped.Error())}
	case report.Stopped != nil:
		return exitError{exitBadInput, report.Stopped}
	case report.Pending.Payments > 0:
		return exitError{exitBadAnswer, errors.New("the bank has yet to send what is pending")}
	}
	return nil
}
