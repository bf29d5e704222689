//go:build external && linux

package deploy

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/keeper"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func TestAKeeperThatWentBackUnderAnActivationAlertsUntilThatIsCancelled(t *testing.T) {
	t.Parallel()
	var signingLog keeper.Replica
	n := newNetwork(t, keepertest.Options{Configure: func(id uint64, config *keeper.Config) {
		new(faults).configure(id, config)
		newReplica := config.NewReplica
		config.NewReplica = func(settings consensus.Config) (_ keeper.Replica, err error) {
			signingLog, err = newReplica(settings)
			return signingLog, err
		}
	}})
	// This is what the keeper would have logged while it ran the next release.
	now := get(n.Client.GetSettings(t.Context(), new(pb.GetSettingsRequest)))
	word := &pb.Readiness{Keeper: 1, Version: protocol.Version + 1, SeenIndex: now.GetIndex()}
	order := n.AsOperator().Signer.Order(&pb.Order{
		Id: "activate", Epoch: now.GetEpoch().GetNumber(), SeenIndex: now.GetIndex(), Upgrade: &pb.Upgrade{Version: word.GetVersion(), Epoch: 1000},
	})
	commands := []*pb.Command{{Kind: &pb.Command_Readiness{Readiness: word}}, {Kind: &pb.Command_Order{Order: order}}}
	get(0, signingLog.Propose(get(proto.Marshal(&pb.Batch{Version: protocol.Version, Keeper: 1, Commands: commands}))))
	n.await(n.nodes[0], "assay_keeper_upgrade_epoch", 1000)
	p := n.prometheus()
	p.scrape(1).wantFiring("AssayKeeperOutdated")

	get(n.AsOperator().CancelUpgrade(t.Context()))
	n.await(n.nodes[0], "assay_keeper_upgrade_epoch", 0)
	p.scrape(1).wantFiring()
}
