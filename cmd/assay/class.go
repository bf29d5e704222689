package main

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"kestrelgrid.example/assay/internal/operator"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// With these places, every class that a network may have fits beside a default main one. A trial's claims are free, and keepers run all their samples.
const classPlaces, trialPlaces = 50_000, protocol.AdvisedSmallBelow

func init() { root.AddCommand(classCommand()) }

func classCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "class",
		Short: "Give other kinds of machine their own benchmark and price",
		Long: `Give other kinds of machine their own benchmark and price.

Each class has its own settings, pool, weights and committees. All share the keepers, the accounts
and the timetable, which "assay params" sets along with the settings of the class "main".`,
		Example: `  assay class add gpu --puzzle matmul.wasm --cost 400 --min-score 1000000 --reward-per-unit 90 --trial
  assay class set gpu --trial=false --max-claims 5000
  assay class list
  assay class retire gpu`,
	}
	f := operatorFlags(cmd)
	cmd.AddCommand(classAddCommand(f), classSetCommand(f), classListCommand(f), classRetireCommand(f))
	return cmd
}

// classAsFlags is paramsAsFlags for the settings that a class has for itself.
func classAsFlags(p *pb.Params) *pflag.FlagSet {
	flags := pflag.NewFlagSet("class", pflag.ContinueOnError)
	flags.SortFlags = false
	paramsAsFlags(p).VisitAll(func(f *pflag.Flag) {
		if !slices.Contains([]string{"work", "validation", "escalation", "period", "surprise", "escalation-slots"}, f.Name) {
			flags.AddFlag(f)
		}
	})
	flags.BoolVar(&p.Trial, "trial", p.Trial, "pay and burn nothing, and leave no weight")
	return flags
}

func newClassParams() *pb.Params {
	p := protocol.DefaultParams()
	p.MaxClaims, p.SmallBelow = classPlaces, protocol.DefaultSmallBelow
	return p
}

func classAddCommand(f *operating) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "add NAME",
		Short: "Add a class from the next epoch, with no hosts",
		Long: fmt.Sprintf(`Add a class from the next epoch, with no hosts.

Unless they are given, the fee and the bond for each unit follow the reward, and a trial has %d places.`, trialPlaces),
		Args: cobra.ExactArgs(1),
	}
	changes := settingFlags(cmd, newClassParams(), classAsFlags)
	force := cmd.Flags().Bool("force", false, "add a class in which a claim can cost more than it earns, or whose reward looks like a typo")
	cmd.RunE = f.run(func(cmd *cobra.Command, o operator.Operator, args []string) error {
		main, err := o.ClassSettings(cmd.Context())
		if err := cmp.Or(protocol.CheckClassName(args[0]), err); err != nil {
			return err
		}
		p := protocol.WithTimetable(newClassParams(), main.GetNextParams())
		module, err := changes.apply(cmd.Context(), p, o.Client.Module)
		if err != nil {
			return err
		}
		followOtherSettings(p, cmd.Flags())
		o.Class, o.Cautious = args[0], !*force
		if err := o.AddClass(cmd.Context(), p, module); err != nil {
			return err
		}
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "Class %s begins with the next epoch. Hosts join it with `assay host --class %[1]s`.\n", o.Class)
		return err
	})
	return cmd
}

// followOtherSettings gives a new class the defaults that depend on its other settings.
func followOtherSettings(p *pb.Params, given *pflag.FlagSet) {
	usual := protocol.DefaultParams()
	if !given.Changed("fee") {
		p.Fee = protocol.DefaultFee(p)
	}
	if !given.Changed("bond-per-unit") {
		p.BondPerUnit = min(p.GetRewardPerUnit()*usual.GetBondPerUnit()/usual.GetRewardPerUnit(), protocol.MaxRate)
	}
	if !given.Changed("max-claims") && p.GetTrial() {
		p.MaxClaims = trialPlaces
	}
}

func classSetCommand(operating *operating) *cobra.Command {
	cmd := &cobra.Command{Use: "set NAME", Short: "Show a class's settings, or change them from the next epoch", Args: cobra.ExactArgs(1)}
	f := &paramsFlags{operating: operating, changes: settingFlags(cmd, new(pb.Params), classAsFlags), asJSON: jsonFlag(cmd)}
	f.addReviewFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		if f.class, err = protocol.ParseClass(args[0]); err != nil {
			return err
		}
		return f.showOrChange(cmd, args)
	}
	return cmd
}

func classRetireCommand(f *operating) *cobra.Command {
	cmd := &cobra.Command{Use: "retire NAME", Short: "End a class with the open epoch, which frees its hosts' bonds", Args: cobra.ExactArgs(1)}
	force := cmd.Flags().Bool("force", false, "retire a class that has hosts")
	cmd.RunE = f.run(func(cmd *cobra.Command, o operator.Operator, args []string) error {
		o.Class, o.Cautious = args[0], !*force
		now, err := o.Client.GetSettings(cmd.Context(), new(pb.GetSettingsRequest))
		if err := cmp.Or(protocol.CheckClassName(o.Class), err); err != nil {
			return err
		}
		retired := protocol.FindClass(now.GetNextClasses(), o.Class) == nil
		// A repeat is sent too, since only its answer shows that the backup has the first.
		if err := o.RetireClass(cmd.Context()); err != nil {
			return err
		}
		if retired && protocol.ClassParams(now.GetEpoch(), o.Class) == nil {
			_, err = fmt.Fprintf(cmd.OutOrStdout(), "There is no class %s. It is retired already, or never was one: see `assay class list`.\n", o.Class)
			return err
		}
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "Class %s ends with the open epoch, whose settlement frees its bonds.\n", o.Class)
		return err
	})
	return cmd
}

func classListCommand(f *operating) *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "Show the classes, with the next epoch's settings", Args: cobra.NoArgs}
	asJSON := jsonFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		c, err := f.network.connect()
		if err != nil {
			return err
		}
		defer c.Close()
		now, err := c.GetSettings(cmd.Context(), new(pb.GetSettingsRequest))
		if err != nil {
			return err
		}
		if *asJSON {
			return printJSON(cmd, now)
		}
		return printClasses(cmd.OutOrStdout(), now)
	}
	return cmd
}

func printClasses(w io.Writer, now *pb.GetSettingsResponse) error {
	table, open := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0), now.GetEpoch()
	fmt.Fprintln(table, "CLASS\tHOSTS\tPUZZLE\tCOST\tMIN SCORE\tREWARD A UNIT\tPOOL\tNOTES")
	row := func(class string, p *pb.Params, notes ...string) {
		if p.GetTrial() {
			notes = append(notes, "trial")
		}
		if protocol.ClassParams(open, class) == nil {
			notes = append(notes, fmt.Sprint("from epoch ", open.GetNumber()+1))
		}
		fmt.Fprintf(table, "%s\t%d\t%.17s\t%d\t%d\t%d\t%d\t%s\n", protocol.ClassName(class), protocol.Validators(open, class),
			p.GetPuzzle(), p.GetCost(), p.GetMinScore(), p.GetRewardPerUnit(), p.GetRewardPool(), strings.Join(notes, ", "))
	}
	row(protocol.MainClass, now.GetNextParams())
	for _, c := range now.GetNextClasses() {
		row(c.GetName(), c.GetParams())
	}
	for _, c := range open.GetClasses() {
		if protocol.FindClass(now.GetNextClasses(), c.GetName()) == nil {
			row(c.GetName(), c.GetParams(), fmt.Sprint("until epoch ", open.GetNumber()))
		}
	}
	return table.Flush()
}
