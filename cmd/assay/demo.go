package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/internal/testnet/report"
	"kestrelgrid.example/assay/internal/testnet/run"
	"kestrelgrid.example/assay/internal/testnet/scenario"
	"kestrelgrid.example/assay/internal/testnet/stage"
	"kestrelgrid.example/assay/scenarios"
)

const demoIntroduction = `Five keepers and 200 hosts will settle two epochs on this machine. Four hosts overstate
their scores by half, ten more identities do no work at all, and a tenth of the weight
votes for both kinds. In the second epoch the leading keeper is killed.

`

func init() { root.AddCommand(demoCommand()) }

func demoCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "Start a small real network, settle two epochs with a few cheats in it, and show the result",
		Args:  cobra.NoArgs,
	}
	keep := cmd.Flags().Bool("keep", false, "print the network's addresses, and leave it running until Ctrl-C")
	dir := cmd.Flags().String("dir", "", "keep the network's files in this new `folder`")
	asJSON := jsonFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		s, err := scenario.Parse(scenarios.Demo, "")
		if err != nil {
			return err
		}
		config := run.Config{Scenario: s, Dir: *dir}
		kept := false
		if *keep {
			config.Linger = func(result *report.Report, st *stage.Stage) error {
				kept = len(result.Violations) == 0
				defer printAddresses(cmd.OutOrStdout(), st)
				return showReport(cmd, result, false)
			}
		}
		fmt.Fprint(cmd.ErrOrStderr(), demoIntroduction)
		result, err := play(cmd, config)
		switch {
		case kept && errors.Is(err, errInterrupted):
			return nil
		case result == nil:
			return err
		}
		return cmp.Or(showReport(cmd, result, *asJSON), err)
	}
	cmd.MarkFlagsMutuallyExclusive("keep", "json")
	return cmd
}

func printAddresses(w io.Writer, st *stage.Stage) {
	fmt.Fprint(w, "\nThe network goes on settling epochs until Ctrl-C.\n\n")
	for _, k := range st.Network.GetKeepers() {
		fmt.Fprintf(w, "  keeper %d      https://%s\n", k.GetId(), k.GetAddress())
	}
	fmt.Fprintf(w, `  network file  %[1]s
  certificate   %[2]s
  operator key  %[3]s

Try, in another terminal:

  export ASSAY_NETWORK=%[1]s
  assay status
  assay explain --epoch 1 --host fake-1
  curl -s --cacert %[2]s --json '{"epoch": 1, "host": "fake-1"}' https://%[4]s/assay.v1.RecordService/GetVerdict
`, st.Layout.Network(), st.Layout.Authority(), st.Layout.OperatorKey(), st.Network.GetKeepers()[0].GetAddress())
}
