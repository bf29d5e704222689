package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/internal/inspect/explain"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/operator/backup"
	"kestrelgrid.example/assay/internal/operator/csvfile"
	"kestrelgrid.example/assay/internal/operator/enrol"
	"kestrelgrid.example/assay/internal/setup"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle/load"
)

type initFlags struct {
	remains
	dir, name, hosts string
	// newBackups has the places of the new network's own backups.
	newBackups          []string
	waived              waiver
	deal, force, shadow bool
	relays              []string
	sites               []string
	params              *paramChanges
	totals              csvfile.Totals
}

func init() { root.AddCommand(initCommand()) }

func initCommand() *cobra.Command {
	var f initFlags
	cmd := &cobra.Command{
		Use:   "init [--hosts FILE.csv] INVITATION...",
		Short: "Found a network",
		Long: `Found a network of the keepers that wait in "assay keeper init". They generate the
group key among themselves. Epoch 1 is held until "assay release".

Six keepers, two in each of three sites, outlast a lost site, and one that lies cannot
fork their record. Other numbers run too, and the command says what yours bears.

The hosts file has the columns name and weight, and may have key and balance. A host
with no key gets one in DIR/hosts. One with no balance gets two bonds and a fee for a score
of its weight, so give either balances, or weights in units of score.
With no file, the network starts empty, and keepers check all claims while hosts are few.
The default fee follows --min-score and --reward-per-unit.

With --shadow, the network checks and weighs work with no money, beside a market's old
system, until "assay go-live". The file then only says which hosts may claim.

With --deal, give each keeper's HOST:PORT, or HOST:PORT,PEERHOST:PORT, in place of an
invitation. All secrets are then made here, which suits a network on one machine.
--backup then starts a backup, lists it, and has the keepers feed it. Give two, and
the keepers feed them in turn, so that none need be able to write both.

With --from-backup, the new network takes over the accounts, weights, settings and
order IDs of one whose keepers are lost. The backup's log is replayed, or a survivor's
where that is longer, and the claims of the open epoch are refunded. It says how far
the copy reaches. That is refused if it lacks a debit in --receipts or an order in
--confirmed, or ends over 20 s before --ended. Nothing else shows that a copy is
the last, so it needs one of the first two, or --waive evidence. Its balances must
follow from what the keepers of its network have signed. To show which network that
is, it needs --old-network-id, the files of its payouts in --receipts, or two survivors.`,
		Example: `  assay init --dir market --hosts hosts.csv --sites ams,ams,fra,fra,lon,lon $(cat k[1-6].invitation)
  assay init --dir trial --hosts hosts.csv --deal 127.0.0.1:74{1..6}0`,
		Args: cobra.RangeArgs(1, protocol.MaxKeepers),
		RunE: f.run,
	}
	flags := cmd.Flags()
	flags.StringVar(&f.dir, "dir", ".", "the `folder` for the network file and the operator's keys")
	flags.StringVar(&f.name, "name", "assay", "the network's name")
	flags.StringVar(&f.hosts, "hosts", "", "today's hosts and weights, as a CSV `file`")
	flags.StringVar(&f.backup, "from-backup", "", "take the hosts and settings from the backup at a `place`, which is a folder or s3://...")
	f.addSurvivorFlags(cmd)
	flags.TimeVar(&f.ended, "ended", time.Time{}, []string{time.RFC3339}, "with --from-backup, the `time` at which the old network failed, as in 2027-01-31T14:05:00Z (default: now, if keepers streamed to a backup)")
	f.addEvidenceFlags(cmd)
	f.waived.addFlag(cmd)
	flags.StringArrayVar(&f.newBackups, "backup", nil, "with --deal, start a backup that payments wait for at an empty `place`, which is a folder or s3://...; may be repeated")
	flags.BoolVar(&f.shadow, "shadow", false, "run with no funds, fees or rewards until assay go-live")
	flags.BoolVar(&f.deal, "deal", false, "make the keepers' secrets on this machine")
	flags.StringArrayVar(&f.relays, "relay", nil, "with --deal, also list a relay at `HOST:PORT` and make its keys; may be repeated")
	flags.StringSliceVar(&f.sites, "sites", nil, "the `names` of the keepers' sites, one for each in their order, and then one for each --relay")
	flags.BoolVar(&f.force, "force", false, "found a network in which a claim can cost more than it earns")
	f.totals = csvfile.Totals{}
	totalFlag(cmd, f.totals, csvfile.TotalFlag, "weights")
	totalFlag(cmd, f.totals, csvfile.BalanceFlag, "balances")
	cmd.MarkFlagsMutuallyExclusive("from-backup", csvfile.TotalFlag)
	cmd.MarkFlagsMutuallyExclusive("from-backup", csvfile.BalanceFlag)
	f.params = paramFlags(cmd, protocol.DefaultParams())
	cmd.MarkFlagsMutuallyExclusive("hosts", "from-backup")
	cmd.MarkFlagsMutuallyExclusive("shadow", "from-backup")
	cmd.MarkFlagsMutuallyExclusive("shadow", csvfile.BalanceFlag)
	return cmd
}

func (f *initFlags) run(cmd *cobra.Command, keepers []string) error {
	if err := protocol.CheckName(f.name); err != nil {
		return fmt.Errorf("--name: %w", err)
	}
	if len(f.relays) > 0 && !f.deal {
		return errors.New("--relay needs --deal; otherwise run `assay relays add` once the keepers are up")
	}
	if len(f.newBackups) > 0 && !f.deal {
		return errors.New("--backup needs --deal; otherwise start the keepers with --backup, and run `assay backups add`")
	}
	if len(f.receipts)+len(f.confirmed)+len(f.networkID) > 0 && f.backup == "" {
		return errors.New("--old-network-id, --receipts or --confirmed needs --from-backup")
	}
	if (len(f.survivors) > 0 || !f.ended.IsZero()) && f.backup == "" || len(f.totals) > 0 && f.hosts == "" {
		return errors.New("--ended or --survivor needs --from-backup, and a control total needs --hosts")
	}
	if f.bucket != "" && len(f.survivors) == 0 {
		return errors.New("--bucket needs --survivor; new keepers take theirs from `assay keeper --bucket`")
	}
	if f.lastEntry > 0 && len(f.survivors) == 0 {
		return errors.New("--last-entry needs --survivor")
	}
	start, report, err := f.start(cmd)
	if err != nil {
		return err
	}
	if objection := operator.CheckPay(start.Params); objection != nil && !f.force {
		return fmt.Errorf("%w; add --force if you mean it", objection)
	}
	firsts, err := backup.PlanFirst(f.newBackups, len(keepers))
	if err != nil {
		return fmt.Errorf("--backup: %w", err)
	}
	for _, first := range firsts {
		start.Backups = append(start.Backups, first.ID)
	}
	layout := setup.Layout(f.dir)
	plan := setup.Plan{Name: f.name, Genesis: func(roster *pb.Roster) (*pb.Checkpoint, error) {
		return start.Genesis(roster, layout.Hosts())
	}}
	plan.Relays, plan.Sites = f.relays, f.sites
	found := foundInvited
	if f.deal {
		found = f.foundHere
	}
	founded, err := found(cmd.Context(), layout, plan, keepers)
	if err != nil {
		return err
	}
	for _, first := range firsts {
		if err := first.Begin(cmd.Context(), founded.Network, founded.Genesis); err != nil {
			return fmt.Errorf("--backup: %w; found the network again, in another --dir", err)
		}
	}
	f.print(cmd.OutOrStdout(), founded, start, report)
	return nil
}

// start returns the first state, and sentences on how far it reaches if it comes from a backup.
func (f *initFlags) start(cmd *cobra.Command) (start *operator.Start, report string, err error) {
	if f.backup == "" {
		params := protocol.DefaultParams()
		if f.hosts == "" || f.shadow {
			params.SmallBelow = protocol.DefaultSmallBelow
		}
		module, badParams := f.params.apply(cmd.Context(), params, load.From(nil))
		if !cmd.Flags().Changed("fee") {
			params.Fee = protocol.DefaultFee(params)
		}
		start, err = f.startFromHosts(cmd, params)
		if err := errors.Join(err, badParams); err != nil {
			return nil, "", err
		}
		start.Module = module
		return start, "", nil
	}
	needed, err := f.waived.leaves()
	if err != nil {
		return nil, "", err
	}
	f.onTrust = !slices.Contains(needed, operator.Evidence)
	books, err := f.replay(cmd.Context())
	if err != nil {
		return nil, "", badIfDamaged(err)
	}
	start, report, err = f.takeOver(books)
	if err := cmp.Or(err, f.checkHasEvidence(books)); err != nil {
		return nil, "", err
	}
	kind := start.Params.GetPuzzle()
	module, err := f.params.apply(cmd.Context(), start.Params, load.From(start.Module))
	if start.Params.GetPuzzle() != kind {
		start.Module = module
	}
	return start, report, err
}

func (f *initFlags) startFromHosts(cmd *cobra.Command, params *pb.Params) (*operator.Start, error) {
	switch {
	case f.hosts == "" && f.shadow:
		return operator.InShadow(nil, params), nil
	case f.hosts == "":
		return operator.FromTable(nil, params)
	case f.shadow:
		rows, ignored, err := csvfile.ReadMarketFile(f.hosts, false, f.totals)
		if err != nil {
			return nil, err
		}
		printIgnored(cmd, f.hosts, ignored)
		return operator.InShadow(rows, params), nil
	}
	rows, ignored, err := csvfile.ReadHostsFile(f.hosts, f.totals)
	if err != nil {
		return nil, err
	}
	printIgnored(cmd, f.hosts, ignored)
	start, err := operator.FromTable(rows, params)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", f.hosts, err)
	}
	return start, nil
}

func foundInvited(ctx context.Context, layout setup.Layout, plan setup.Plan, keepers []string) (*setup.Dealt, error) {
	invitations := make([]enrol.Invitation, len(keepers))
	for i, text := range keepers {
		var err error
		if invitations[i], err = enrol.ParseInvitation(text); err != nil {
			return nil, fmt.Errorf("%w; for keepers that share this machine, add --deal", err)
		}
	}
	return operator.Found(ctx, layout, plan, invitations)
}

func (f *initFlags) foundHere(_ context.Context, layout setup.Layout, plan setup.Plan, keepers []string) (*setup.Dealt, error) {
	for _, text := range keepers {
		api, peer, _ := strings.Cut(text, ",")
		at, err := setup.ParseAddresses(api, peer)
		if err != nil {
			return nil, err
		}
		plan.Keepers = append(plan.Keepers, at)
	}
	plan.Configure = func(id uint64) error {
		home := dealtHome(layout, id)
		if count := uint64(len(f.newBackups)); count > 0 {
			home.Backup = f.newBackups[(id-1)%count]
		}
		return home.WriteConfig()
	}
	return setup.Deal(string(layout), plan)
}

func dealtHome(layout setup.Layout, id uint64) enrol.Home {
	return enrol.Home{Dir: layout.Keeper(id), Public: layout, Data: layout.Data(id)}
}

func (f *initFlags) print(w io.Writer, founded *setup.Dealt, start *operator.Start, report string) {
	layout := founded.Layout
	fmt.Fprintf(w, "Founded %q with %d hosts, who hold %d in all.\n%s", f.name, len(start.Accounts), founded.Genesis.GetTotals().GetCredited(), report)
	if protocol.InShadow(founded.Genesis.GetShadow()) {
		fmt.Fprintln(w, explain.Shadow)
	}
	for _, k := range founded.Network.GetKeepers() {
		fmt.Fprintf(w, "  keeper %d at %s", k.GetId(), k.GetAddress())
		if f.deal {
			fmt.Fprint(w, ": assay keeper --config ", dealtHome(layout, k.GetId()).ConfigFile())
		}
		fmt.Fprintln(w)
	}
	fmt.Fprintln(w, operator.Bearing{
		Keepers: setup.IDs(founded.Network.GetKeepers()), Relays: founded.Network.GetRelays(), Rules: founded.Genesis.GetVersion(),
	})
	for _, note := range []struct {
		hosts int
		text  string
	}{
		{start.MadeKeys, "had no key: give each its folder from " + layout.Hosts() + ", then delete your copy"},
		{start.Funded, "had no balance, and got two bonds and a fee each: credit any that should score more than its weight"},
		{start.Short, "have less than two bonds and a fee: credit them, or they cannot claim their present weight"},
	} {
		if note.hosts > 0 {
			fmt.Fprintf(w, "%d of the hosts %s.\n", note.hosts, note.text)
		}
	}
	const noBackup = "It has no backup yet, so it pays nothing. Start half of the keepers with one --backup and half with another"
	switch {
	case len(f.newBackups) > 0:
	case founded.Genesis.GetVersion() < protocol.Version7:
		fmt.Fprintln(w, noBackup+". Under its rules they list those themselves.")
	default:
		fmt.Fprintln(w, noBackup+", and run: assay backups add --network", layout.Network())
	}
	fmt.Fprintf(w, "Hosts join by the network's ID: %x\n", protocol.NetworkID(founded.Network))
	fmt.Fprintf(w, "Publish %s. Keep %s and %s secret, and back them up.\nOnce keepers and hosts run, begin epoch 1 with: assay release --network %[1]s\n",
		layout.Network(), layout.OperatorKey(), layout.AuthorityKey())
}
