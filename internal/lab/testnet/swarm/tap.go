package swarm

import (
	"sync"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/lab/testnet/history"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// The first tappedHosts hosts of a scenario each keep up to tappedBytes of the answers that they get in an epoch.
const tappedHosts, tappedBytes = 16, 256 << 10

// tap writes down what one host is told, so that the checkers can search it for outputs.
type tap struct {
	record *history.Writer
	host   uint32

	mu    sync.Mutex
	epoch uint64
	kept  int
}

func (t *tap) observe(a client.Attempt) {
	if a.Response == nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if watched, ok := a.Response.(*pb.WatchResponse); ok && watched.GetEpoch().GetNumber() > t.epoch {
		t.epoch, t.kept = watched.GetEpoch().GetNumber(), 0
	}
	if t.kept >= tappedBytes {
		return
	}
	content, _ := proto.Marshal(a.Response) // it has just been decoded
	t.kept += len(content)
	received := &history.Received{Source: string(proto.MessageName(a.Response)), Content: content}
	t.record.Write(&history.Event{Epoch: t.epoch, Host: t.host, Keeper: a.Keeper, Kind: &history.Event_Received{Received: received}})
}
