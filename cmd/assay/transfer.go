package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/operator/weights"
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
nothing, so repeat it whenever you are unsure. Other rows under that ID are refused.`,
	}
	id := cmd.Flags().String("id", "", "the `ID` that makes the order safe to repeat")
	file := cmd.Flags().String("csv", "", "a CSV `file` with the columns amount, and name or key or both")
	name := cmd.Flags().String("name", "", "give this name to a key that has none")
	asJSON := jsonFlag(cmd)
	cobra.CheckErr(cmd.MarkFlagRequired("id"))
	cmd.MarkFlagsMutuallyExclusive("csv", "name")
	cmd.RunE = operatorFlags(cmd).run(func(cmd *cobra.Command, o operator.Operator, args []string) error {
		rows, err := readAmounts(cmd, *file, *name, args, debit)
		if err != nil {
			return err
		}
		count, err := o.Transfer(cmd.Context(), *id, rows, debit)
		if err != nil {
			return err
		}
		if *asJSON {
			return printJSON(cmd, count)
		}
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "Order %q: %d %sed now, %d already before.\n", *id, count.Done, verb, count.Repeated)
		return err
	})
	return cmd
}

func readAmounts(cmd *cobra.Command, file, name string, args []string, debit bool) ([]weights.Amount, error) {
	if file != "" && len(args) == 0 {
		rows, ignored, err := weights.ReadAmountsFile(file, debit)
		printIgnored(cmd, file, ignored)
		return rows, err
	}
	if file != "" || len(args) != 2 || args[0] == "" {
		return nil, errors.New("give either a host and an amount, or --csv")
	}
	key := args[0]
	// A text that only may be a key, in base64, opens no account unless --name says that it is one.
	if _, isHex := protocol.ParseKey(key); !isHex && name == "" {
		name, key = key, ""
	}
	row, err := weights.ParseAmount(name, key, args[1])
	return []weights.Amount{row}, err
}
