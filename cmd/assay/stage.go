package main

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/lab/testnet/scenario"
	"kestrelgrid.example/assay/internal/lab/testnet/stage"
	"kestrelgrid.example/assay/internal/setup"
)

func init() {
	cmd := &cobra.Command{Use: "stage", Short: "Set a scenario up for separate machines"}
	cmd.AddCommand(stagePrepareCommand(), stageReleaseCommand())
	root.AddCommand(cmd)
}

func stagePrepareCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "prepare FILE",
		Short: "Write a scenario's folder, and print the commands that play it",
		Long: `Write a scenario's folder, and print the commands that play it. Copy the folder to the
same path on every machine. It holds every key, so it is for tests only.

The scenario's faults, changes and network conditions are left for you to cause.`,
		Example: "  assay stage prepare scenarios/kestrel.toml --dir net --keeper k1,k2,k3,k4,k5",
		Args:    cobra.ExactArgs(1),
	}
	dir := cmd.Flags().String("dir", "", "the new `folder`")
	keepers := cmd.Flags().StringSlice("keeper", nil,
		fmt.Sprintf("each keeper's `HOST[:PORT]`, in order (default port %d); peers use the next port", stage.DefaultPort))
	relays := cmd.Flags().StringSlice("relay", nil, "each relay's `HOST:PORT`, if the scenario has relays")
	asJSON := jsonFlag(cmd)
	cobra.CheckErr(cmd.MarkFlagRequired("dir"))
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		s, err := scenario.Load(args[0])
		if err != nil {
			return err
		}
		addresses := make([]setup.Addresses, len(*keepers))
		for i, text := range *keepers {
			if addresses[i], err = stage.ParseAddresses(text); err != nil {
				return fmt.Errorf("--keeper: %w", err)
			}
		}
		st, err := stage.Prepare(*dir, s, addresses, *relays...)
		if err != nil {
			return err
		}
		if len(s.Faults)+len(s.Changes) > 0 || s.Bucket || s.OrdersClasses() || s.Network != (scenario.Network{}) {
			fmt.Fprintln(cmd.ErrOrStderr(),
				"These commands do not cause the scenario's faults, changes, bucket or network conditions.")
		}
		script := st.Script(os.Args[0])
		if *asJSON {
			return printJSON(cmd, script)
		}
		_, err = fmt.Fprint(cmd.OutOrStdout(), script)
		return err
	}
	return cmd
}

func stageReleaseCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "release DIR",
		Short: "Let epoch 1 of a prepared scenario begin",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			st, err := stage.Open(args[0])
			if err != nil {
				return err
			}
			c, err := client.New(st.Network, client.Options{Direct: true})
			if err != nil {
				return err
			}
			defer c.Close()
			return st.Release(cmd.Context(), c)
		},
	}
}
