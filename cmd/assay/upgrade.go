package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/protocol"
)

func init() { root.AddCommand(upgradeCommand()) }

func upgradeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "upgrade",
		Short: "See who is ready for a release's new rules, and activate them",
		Long: `See who is ready for a release's new rules, and activate them.

A new release runs the rules in force. So install it on one keeper, relay or host at a time,
and put the earlier one back if you wish. That ends with the first epoch under the new rules.`,
	}
	cmd.AddCommand(upgradeStatusCommand(), activateCommand(), cancelUpgradeCommand())
	return cmd
}

func upgradeStatusCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "status", Short: "Count the keepers, relays and hosts' weight that know the next rules", Args: cobra.NoArgs}
	network, asJSON := networkFlag(cmd), jsonFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		c, err := network.connectDirectly()
		if err != nil {
			return err
		}
		defer c.Close()
		r, err := operator.SurveyReadiness(cmd.Context(), c, statusTimeout)
		if err != nil {
			return err
		}
		if *asJSON {
			return printJSON(cmd, r)
		}
		_, err = fmt.Fprintln(cmd.OutOrStdout(), strings.Join(describeReadiness(r), "\n"))
		return err
	}
	return cmd
}

func describeReadiness(r operator.Readiness) []string {
	next := r.Rules + 1
	hasNone := next > protocol.Version && r.UpgradeEpoch == 0
	none := fmt.Sprintf("This program knows rules up to %d, so it has none to activate.", protocol.Version)
	// An earlier program still counts the servers while a later release is rolled out.
	if hasNone && operator.CountReady(r.Keepers)+operator.CountReady(r.Relays) == 0 {
		return []string{fmt.Sprintf("Epoch %d runs under rules %d. %s", r.Epoch, r.Rules, none)}
	}
	lines := []string{
		fmt.Sprintf("Epoch %d runs under rules %d. Ready for rules %d:", r.Epoch, r.Rules, next),
		fmt.Sprintf("  keepers  %d of %d, and %d are needed", operator.CountReady(r.Keepers), len(r.Keepers), r.KeepersNeeded),
		fmt.Sprintf("  relays   %d of %d", operator.CountReady(r.Relays), len(r.Relays)),
		"  hosts    " + describeReadyWeight(r),
	}
	if hasNone {
		return append(lines, none)
	}
	for _, risk := range r.Risks() {
		lines = append(lines, "Not ready: "+risk+".")
	}
	switch {
	case r.UpgradeEpoch != 0:
		return append(lines, describeOrderedRules(next, max(r.UpgradeEpoch, r.Epoch+1)))
	case r.Obstacle() != nil:
		return append(lines, fmt.Sprintf("They cannot be activated yet: %v.", r.Obstacle()))
	case len(r.Risks()) > 0:
		return append(lines, "`assay upgrade activate --force` would stop those that are not ready, until they are upgraded.")
	}
	return append(lines, "Run `assay upgrade activate`.")
}

func describeReadyWeight(r operator.Readiness) string {
	text := fmt.Sprintf("%.1f%% of the weight, by the claims of epoch %d", 100*r.ReadyShare(), r.WeightEpoch)
	if r.WeightClass != "" {
		text += fmt.Sprintf(", in the least ready class (%s)", r.WeightClass)
	}
	if r.WeightEpoch == 0 {
		text = "not known until an epoch is sealed"
	}
	if !r.NeedsHosts() {
		text += "; these rules need no new host"
	}
	return text
}

func describeOrderedRules(version uint32, epoch uint64) string {
	return fmt.Sprintf("Rules %d begin with epoch %d, or the first after it for which enough keepers are ready.\n"+
		"Until the epoch before that settles, `assay upgrade cancel` calls it off.", version, epoch)
}

func activateCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "activate",
		Short: "Order the next rules, from an epoch's boundary on",
		Long: `Order the next rules, from an epoch's boundary on. Run it with the release that brings them.

It refuses unless every keeper and relay is ready, and 80% of each class's weight if the rules need new hosts.
Even --force does not go ahead with too few keepers, or with none of the relays.`,
		Args: cobra.NoArgs,
	}
	epoch := cmd.Flags().Uint64("epoch", 0, "the first `epoch` under the new rules (default: the one after the open one)")
	force := cmd.Flags().Bool("force", false, "let those that are not ready stop until they are upgraded")
	cmd.RunE = operatorFlags(cmd).run(func(cmd *cobra.Command, o operator.Operator, _ []string) error {
		o.Cautious = !*force
		ordered, err := o.Activate(cmd.Context(), *epoch, statusTimeout)
		if err != nil {
			return err
		}
		text := describeOrderedRules(ordered.GetVersion(), ordered.GetEpoch())
		if ordered.GetEpoch() == 0 {
			text = fmt.Sprintf("Rules %d, the newest that this program knows, are in force.", ordered.GetVersion())
		}
		_, err = fmt.Fprintln(cmd.OutOrStdout(), text)
		return err
	})
	return cmd
}

func cancelUpgradeCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "cancel", Short: "Call off an activation before its boundary", Args: cobra.NoArgs}
	cmd.RunE = operatorFlags(cmd).run(func(cmd *cobra.Command, o operator.Operator, _ []string) error {
		rules, err := o.CancelUpgrade(cmd.Context())
		if err == nil {
			_, err = fmt.Fprintf(cmd.OutOrStdout(), "Rules %d stay in force.\n", rules)
		}
		return err
	})
	return cmd
}
