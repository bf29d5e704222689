package swarm

import (
	"sync"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/lab/history"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// The first loggedHosts hosts of a scenario each keep up to loggedBytes of the answers that they get in an epoch.
const loggedHosts, loggedBytes = 16, 256 << 10

// answerLog writes down what one host is told, so that the checkers can search it for outputs.
type answerLog struct {
	record *history.Writer
	host   uint32

	mu    sync.Mutex
	epoch uint64
	kept  int
}

func (l *answerLog) observe(a client.Attempt) {
	if a.Response == nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if watched, ok := a.Response.(*pb.WatchResponse); ok && watched.GetEpoch().GetNumber() > l.epoch {
		l.epoch, l.kept = watched.GetEpoch().GetNumber(), 0
	}
	if l.kept >= loggedBytes {
		return
	}
	content, _ := proto.Marshal(a.Response) // it has just been decoded
	l.kept += len(content)
	received := &history.Received{Source: string(proto.MessageName(a.Response)), Content: content}
	l.record.Write(&history.Event{Epoch: l.epoch, Host: l.host, Keeper: a.Keeper, Kind: &history.Event_Received{Received: received}})
}
