package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/internal/operator"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// soundLag is how far a sound disk may end before another, when both stop at once.
const soundLag = 10 * time.Second

func init() { root.AddCommand(vouchCommand()) }

func vouchCommand() *cobra.Command {
	var id uint64
	cmd := &cobra.Command{
		Use:   "vouch --keeper ID",
		Short: "Let a recovering keeper count in quorums, on the operator's word",
		Long: `Tell a recovering keeper that its data folder is the one it last wrote to.

Use it only when "assay status" says that the record waits for it and the missing
keepers cannot be brought back. If the folder is an older copy, such as a disk
snapshot, acknowledged votes and verdicts can be lost. So check first that its disk
reaches to within 5 s of when the keeper stopped. The word holds until it restarts.

Without --force, a disk that ends over 10 s before another keeper's is refused.`,
		Args: cobra.NoArgs,
	}
	f := operatorFlags(cmd)
	cmd.Flags().Uint64Var(&id, "keeper", 0, "the keeper's `ID`")
	force := cmd.Flags().Bool("force", false, "vouch for a disk that ends early, since its keeper stopped early")
	snapshot := cmd.Flags().BytesHex("snapshot", nil, "also trust the leader's snapshot with this `hash`, if the status asks for that")
	cobra.CheckErr(cmd.MarkFlagRequired("keeper"))
	// Only the keeper judges the key: without a quorum it shows no later one, though it may know of it.
	cmd.RunE = f.runWithAnyKey(func(cmd *cobra.Command, o operator.Operator, _ []string) error {
		if id == 0 {
			return errors.New("keeper IDs start at 1")
		}
		c := o.Client
		// The survey also finds a keeper that the network file does not list yet, or no longer.
		survey := c.Survey(cmd.Context(), statusTimeout)
		// After a power cut every host is dialling the few keepers that are up, so a handshake can be slow.
		target := c.PatientlyAt(id)
		status, err := target.GetStatus(cmd.Context(), new(pb.GetStatusRequest))
		if err != nil {
			return err
		}
		if !status.GetRecovering() {
			_, err = fmt.Fprintf(cmd.OutOrStdout(), "Keeper %d has caught up, and needs no vouching.\n", id)
			return err
		}
		disks := append(disksOf(survey), status)
		if gap, lag := diskLag(status, disks); gap > soundLag && status.GetDiskIndex() > 0 && !*force {
			return fmt.Errorf("%s. If it did stop then, add --force", lag)
		}
		vouch := &pb.Paper{Kind: &pb.Paper_Vouch{Vouch: &pb.KeeperStart{Keeper: id, StartId: status.GetStartId(), Snapshot: *snapshot}}}
		if err := o.Sign(cmd.Context(), nil, vouch); err != nil {
			return err
		}
		_, err = target.Vouch(cmd.Context(), &pb.VouchRequest{Signature: vouch.GetSignature(), Successions: c.Successions(), Snapshot: *snapshot})
		if pb.ReasonOf(err) == pb.Reason_REASON_BAD_SIGNATURE {
			return fmt.Errorf("keeper %d refuses the key, unless it has just restarted: %w", id, f.notOperator(o))
		}
		if err != nil {
			return err
		}
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "Keeper %d now counts in quorums.\n", id)
		return err
	})
	return cmd
}
