package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/inspect/explorer"
	"kestrelgrid.example/assay/internal/lab/testnet/report"
	"kestrelgrid.example/assay/internal/lab/testnet/run"
	"kestrelgrid.example/assay/internal/lab/testnet/scenario"
	"kestrelgrid.example/assay/internal/lab/testnet/stage"
	"kestrelgrid.example/assay/scenarios"
)

const demoIntroduction = `Six keepers and 200 hosts will settle two epochs on this machine. Four hosts overstate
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
	keep := cmd.Flags().Bool("keep", false, "leave the network running until Ctrl-C, and serve its explorer")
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
				if err := showReport(cmd, result, false); err != nil {
					return err
				}
				return exploreDemo(cmd, st)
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

// exploreDemo prints the network's addresses, and serves its explorer until the command ends.
func exploreDemo(cmd *cobra.Command, st *stage.Stage) error {
	c, err := client.New(st.Network, client.Options{})
	if err != nil {
		return err
	}
	defer c.Close()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return fmt.Errorf("start the explorer: %w", err)
	}
	printAddresses(cmd.OutOrStdout(), st, listener.Addr())
	return explorer.New(cmd.Context(), c).Serve(cmd.Context(), listener)
}

func printAddresses(w io.Writer, st *stage.Stage, explorer net.Addr) {
	fmt.Fprintf(w, "\nThe network goes on settling epochs until Ctrl-C.\n\n  explorer      http://%s/   (the cheats are in /epochs/1)\n", explorer)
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
