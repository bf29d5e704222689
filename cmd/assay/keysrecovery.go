package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/operator/signing"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

const (
	defaultRecoveryDelay = 72 * time.Hour
	// shortestUsualDelay is the least in which somebody could answer an alert.
	shortestUsualDelay = time.Hour
)

// appointFlags are those with which the operator or an owner appoints a recovery key.
type appointFlags struct {
	delay       time.Duration
	countersign string
	force       bool
}

func addAppointFlags(cmd *cobra.Command) *appointFlags {
	f := new(appointFlags)
	cmd.Flags().DurationVar(&f.delay, "delay", defaultRecoveryDelay, "how long the key waits before it takes over")
	cmd.Flags().StringVar(&f.countersign, "countersign", "", "the recovery `key` in force, which makes the change count at once, and ends a takeover")
	cmd.Flags().BoolVar(&f.force, "force", false, "allow a delay of under an hour")
	return f
}

// keys returns zero keys for "none", and for no countersigner.
func (f *appointFlags) keys(text string) (key, countersigner signing.Key, _ error) {
	if f.delay < shortestUsualDelay && !f.force {
		return key, countersigner, errors.New("with a delay of under an hour, nobody could answer its alert; add --force if you mean it")
	}
	var badKey, badCountersigner error
	if text != "none" {
		key, badKey = signing.ReadKey(text)
	}
	if f.countersign != "" {
		countersigner, badCountersigner = signing.ReadKey(f.countersign)
	}
	return key, countersigner, errors.Join(badKey, badCountersigner)
}

func recoveryKeyCommand(f *operating) *cobra.Command {
	cmd := &cobra.Command{
		Use: "recovery (KEY | none)", Short: "Appoint the key that can take the place of a lost or stolen operator's key", Args: cobra.ExactArgs(1),
		Long: `KEY is a public key or a joint key's file. Keep it offline, and apart from the operator's key.
The first counts at once. A change waits for the present one's delay, unless that countersigns it.

While there is a recovery key, the keepers change only once in its delay, so that a thief cannot
bring its own. To make another change sooner, appoint the same key again with --countersign.`,
	}
	appoint := addAppointFlags(cmd)
	cmd.RunE = f.run(func(cmd *cobra.Command, o operator.Operator, args []string) error {
		key, countersigner, err := appoint.keys(args[0])
		if err != nil {
			return err
		}
		recovery, err := o.Appoint(cmd.Context(), key, appoint.delay, countersigner)
		if err == nil {
			_, err = fmt.Fprint(cmd.OutOrStdout(), recoveryText(recovery))
		}
		return err
	})
	return cmd
}

func recoverCommand(f *operating) *cobra.Command {
	cmd := &cobra.Command{
		Use: "recover KEY", Short: "Have the recovery key take the place of the operator's", Args: cobra.ExactArgs(1),
		Long: `KEY is the recovery key, as --operator-key takes one. The first run freezes the operator's key,
even if a thief has replaced it, and revokes all grants. Run it again after the delay to finish.`,
	}
	keepGrants := cmd.Flags().Bool("keep-grants", false, "let granted keys go on, since the operator's key is lost and not stolen; give it on both runs")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		return f.connect(cmd, args[0], true, func(o operator.Operator) error {
			o, due, err := o.Recover(cmd.Context(), *keepGrants)
			if err != nil {
				return err
			}
			if !due.IsZero() {
				_, err = fmt.Fprintf(cmd.OutOrStdout(), "The operator's key is frozen. Repeat this command from %s.\n", utcText(due.UnixMilli()))
				return err
			}
			cmd.PrintErrln("Appoint a new recovery key, since this one is used up. After a theft, check the keepers, relays, settings and orders.")
			return f.announceKey(cmd, o, args[0])
		})
	}
	return cmd
}

// recoveryText says in lines which recovery key is in force, and what waits for its delay.
func recoveryText(r *pb.Recovery) string {
	keyText := func(key *pb.RecoveryKey) string {
		if len(key.GetKey()) == 0 {
			return "none"
		}
		return fmt.Sprintf("%x, with a delay of %s", key.GetKey(), time.Duration(key.GetDelayMs())*time.Millisecond)
	}
	text := fmt.Sprintf("recovery  %s\n", keyText(r.GetKey()))
	if r.GetNextAt() != 0 {
		text += fmt.Sprintf("          IS REPLACED at %s, unless it takes over first, by %s\n", utcText(r.GetNextAt()), keyText(r.GetNext()))
	}
	if r.GetTakeoverAt() != 0 {
		text += fmt.Sprintf("          TAKES OVER from %s, and has frozen the key in force\n", utcText(r.GetTakeoverAt()))
	}
	return text
}

func utcText(stamp int64) string { return time.UnixMilli(stamp).UTC().Format(time.RFC3339) }
