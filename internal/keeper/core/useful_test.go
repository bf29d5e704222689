package core

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestOnlyPostsAndRulingsThatChangeTheRecordAreUseful(t *testing.T) {
	claim := &pb.Command{Kind: &pb.Command_Claim{Claim: &pb.Claim{Score: 1}}}
	ruling := &pb.Command{Kind: &pb.Command_Ruling{Ruling: &pb.Ruling{Keeper: 1}}}
	heartbeat := &pb.Command{Kind: &pb.Command_Heartbeat{Heartbeat: &pb.Heartbeat{Until: 1}}}
	backup := &pb.Command{Kind: &pb.Command_Backup{Backup: &pb.Backup{Keeper: 1}}}
	order := &pb.Command{Kind: &pb.Command_Order{Order: &pb.Order{Id: "unfunded"}}}
	changes := ledger.Result{Changes: true}
	got := usefulBytes([]*pb.Command{claim, claim, ruling, heartbeat, backup, order}, []ledger.Result{changes, {}, changes, changes, changes, {Voids: true}})
	if want := proto.Size(claim) + proto.Size(ruling) + proto.Size(order); got != want {
		t.Errorf("%d bytes are useful, want %d", got, want)
	}
}
