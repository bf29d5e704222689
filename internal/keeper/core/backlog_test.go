package core_test

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/consensus/replica"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestAKeeperHasOneWordOfABacklogUnderWayAndOnlyNearTheDeadline(t *testing.T) {
	r := newRecord(t)
	c, now := r.newCore(memdisk.New()), leading
	var stamps []int64
	r.replay(c, func(entry replica.Entry) {
		c.ReportBacklog()
		now.Now += 25 * time.Millisecond
		get(c.Step(now, func(data []byte) error {
			batch := new(pb.Batch)
			get(0, proto.Unmarshal(data, batch))
			for _, command := range batch.GetCommands() {
				if proto.Equal(command.GetBacklog(), &pb.Backlog{Epoch: 2, Keeper: 1}) {
					stamps = append(stamps, entry.Stamp)
				}
			}
			return nil
		}))
	})
	if deadline := r.settled.Summary().GetDeadline(); len(stamps) != 1 || stamps[0] <= deadline-30_000 || stamps[0] > deadline {
		t.Errorf("it gave its word at %v, and the deadline is %d", stamps, deadline)
	}
}
