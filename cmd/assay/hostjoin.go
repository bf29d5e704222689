package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/host"
	"kestrelgrid.example/assay/internal/operator/csvfile"
	"kestrelgrid.example/assay/internal/owner"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/storage/disk"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// joining holds the flags of `assay host join`.
type joining struct {
	*hostFlags
	networkID, name, tokenFile string
	service                    bool
}

func hostJoinCommand(f *hostFlags) *cobra.Command {
	j := &joining{hostFlags: f}
	cmd := &cobra.Command{
		Use:   "join [URL]",
		Short: "Join a market, or take part again after 'assay host leave'",
		Long: `With the URL of a market's network file and its --network-id, this makes the host's key, and
keeps the file in the host's folder. The host's commands then need no --network.

With --name, it prints an application. Give that to the market with your deposit.
With --token, the host becomes a machine of the token's owner instead, who funds it.

With --service, run as root, systemd runs the host from now on, with the host's flags that this
command was given. Its folder is then /var/lib/assay-host.

It is safe to repeat. Given alone, it undoes "assay host leave".`,
		Example: `  assay host join https://market.example/network.json --network-id HEX --name rig-7
  assay host join https://market.example/network.json --network-id HEX --token fleet.token --name "$(hostname)" --service`,
		Args: cobra.MaximumNArgs(1),
		RunE: j.run,
	}
	cmd.Flags().StringVar(&j.networkID, "network-id", "", "the network's ID in `hex`, which the market publishes")
	cmd.Flags().StringVar(&j.name, "name", "", "the name to apply or enrol under")
	cmd.Flags().StringVar(&j.tokenFile, "token", "", "enrol, for good, with the token in this `file` from assay owner token")
	cmd.Flags().BoolVar(&j.service, "service", false, "also install the host as a service of systemd, and start it")
	return cmd
}

func (j *joining) run(cmd *cobra.Command, args []string) error {
	if (len(args) > 0) != (j.networkID != "") {
		return errors.New("a URL and --network-id go together; the market publishes both")
	}
	if j.service {
		return j.runAsService(cmd, args)
	}
	return j.join(cmd, args)
}

// nextStep is advice for a host that no service will start.
func (j *joining) nextStep(advice string) string {
	if j.service {
		return ""
	}
	return advice
}

func (j *joining) join(cmd *cobra.Command, args []string) error {
	if len(args) > 0 || j.name != "" || j.tokenFile != "" {
		if _, _, err := j.initKey(cmd.Context(), ""); err != nil {
			return err
		}
	}
	if len(args) > 0 {
		if err := j.fetchNetwork(cmd.Context(), args[0]); err != nil {
			return err
		}
	}
	if len(args) > 0 && !j.service {
		j.warnOfOtherNetwork(cmd)
	}
	if err := j.callLeavingOff(len(args) > 0 || cmd.Flags().Changed("network")); err != nil {
		return err
	}
	if j.name == "" && j.tokenFile == "" {
		outcome := "Whenever `assay host` runs, it claims again. After a goodbye, that is from the next epoch."
		if len(args) > 0 {
			outcome = "The host has the network's file. If it has no account there yet, add --name or --token."
		}
		_, err := fmt.Fprintln(cmd.OutOrStdout(), outcome)
		return err
	}
	m, err := j.open()
	if err != nil {
		return err
	}
	defer m.client.Close()
	switch {
	case m.signer.For != nil:
		return errors.New("this key stands in for a host that has an owner already")
	case j.tokenFile != "":
		return j.enrol(cmd, m)
	}
	if err := printApplication(cmd, m.signer, j.name); err != nil {
		return err
	}
	cmd.PrintErrf("The secret key is %s. Back it up, and run it on one machine only.\n"+
		"Give the market the line above with your deposit; `assay host test` says how much.\n"+
		"Once that is credited, run `assay host address`%s.\n", j.keyPath(), j.nextStep(", and start `assay host`"))
	return nil
}

func (j *joining) fetchNetwork(ctx context.Context, url string) error {
	id, isID := protocol.ParseKey(j.networkID)
	if !isID {
		return fmt.Errorf("--network-id has 64 hex digits, which %.80q does not", j.networkID)
	}
	network, err := client.FetchNetwork(ctx, url, id[:])
	if err != nil {
		return err
	}
	return j.keepNetwork(network)
}

// warnOfOtherNetwork says so if a host that is running does not follow the join, as when it was given --network.
func (j *joining) warnOfOtherNetwork(cmd *cobra.Command) {
	m, err := j.open()
	if err != nil {
		return // the next step meets the same error
	}
	defer m.client.Close()
	if err := m.awaitRunningNetwork(cmd.Context()); errors.Is(err, errOtherNetwork) {
		cmd.PrintErrf("The host is still running on another network. Restart it, with no --network.\n")
	}
}

func (f *hostFlags) keepNetwork(network *pb.Network) error {
	text, err := protocol.FormatNetwork(network)
	if err != nil {
		return err
	}
	f.network.path = f.joinedNetwork()
	return disk.Replace(f.network.path, text, 0o644)
}

// callLeavingOff acts on all networks unless the command names one: the host may run on another than the default file's.
func (j *joining) callLeavingOff(namesNetwork bool) error {
	if _, err := j.key(); err != nil {
		return err
	}
	dir, err := disk.OS(j.dir)
	if err != nil {
		return err
	}
	if !namesNetwork {
		return host.JoinEverywhere(dir)
	}
	network, err := j.network.read()
	if err != nil {
		return err
	}
	return host.Join(dir, protocol.NetworkID(network))
}

func (j *joining) enrol(cmd *cobra.Command, m *machine) error {
	text, unread := os.ReadFile(j.tokenFile)
	token, malformed := owner.ParseToken(text)
	if err := cmp.Or(unread, malformed); err != nil {
		return fmt.Errorf("--token: %w", err)
	}
	if err := token.Enrol(cmd.Context(), m.client, m.signer, csvfile.Name(j.name)); err != nil {
		return safeToRepeat(err)
	}
	_, err := fmt.Fprintf(cmd.OutOrStdout(), "Host %x is a machine of owner %x.%s\n", m.signer.Public(), token.Owner, j.nextStep(" Start `assay host`."))
	return err
}

// joinedNetwork is where `assay host join` keeps the network file.
func (f *hostFlags) joinedNetwork() string { return setup.Layout(f.dir).Network() }

// preferJoinedNetwork has a command and its subcommands use that file, if it exists and no flag, variable or setting names another.
func (f *hostFlags) preferJoinedNetwork(top *cobra.Command) {
	configure := top.PersistentPreRunE
	top.PersistentPreRunE = func(cmd *cobra.Command, args []string) error {
		if err := configure(cmd, args); err != nil {
			return err
		}
		f.useJoinedNetwork(cmd)
		return nil
	}
}

func (f *hostFlags) useJoinedNetwork(cmd *cobra.Command) {
	if _, err := os.Stat(f.joinedNetwork()); err == nil && !cmd.Flags().Changed("network") {
		f.network.path = f.joinedNetwork()
	}
}
