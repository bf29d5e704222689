package observer

import (
	"context"
	"encoding/hex"
	"time"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/lab/history"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const (
	readerCount = 4
	// readLimit keeps a paused keeper from holding a reader for long.
	readLimit = time.Second
	// Each reader makes about visitsAWindow visits in a validation window, within these pauses.
	visitsAWindow = 400
	shortestPause = 25 * time.Millisecond
	longestPause  = 250 * time.Millisecond
	// secondRoundEvery is how seldom the larger committee is asked for.
	secondRoundEvery = 7
	// statementEvery is the same for a statement and a weight. No usual number of keepers divides it, so each is asked.
	statementEvery = 11
)

// read visits one keeper after another until ctx ends.
func (o *observer) read(ctx context.Context, reader int) {
	pause := min(max(o.Scenario.Timing.Validation.Duration/visitsAWindow, shortestPause), longestPause)
	shown := map[uint64]uint64{}
	for visit := reader; client.Pause(ctx, pause, nil) == nil; visit++ {
		keepers := o.Client.Keepers()
		keeper := keepers[visit%len(keepers)].GetId()
		round := uint32(protocol.FirstRound)
		if visit%secondRoundEvery == 0 {
			round = protocol.SecondRound
		}
		limited, cancel := context.WithTimeout(ctx, readLimit)
		o.readVerdict(limited, keeper, o.targets.pick())
		o.readCommittee(limited, keeper, o.targets.pick(), round)
		if visit%statementEvery == 0 {
			o.readNewestLines(limited, keeper, o.targets.pick())
			o.readWeight(limited, keeper, o.targets.pick())
		}
		shown[keeper] = o.readEpoch(limited, keeper, shown[keeper])
		cancel()
	}
}

func (o *observer) readVerdict(ctx context.Context, keeper uint64, t target) {
	e := &history.Event{AtUs: o.record.Now(), Epoch: t.epoch, Keeper: keeper}
	response, err := o.Client.At(keeper).GetVerdict(ctx, &pb.GetVerdictRequest{Epoch: t.epoch, Host: hex.EncodeToString(t.host)})
	e.Kind = &history.Event_VerdictRead{VerdictRead: history.NewVerdictRead(t.host, response)}
	o.record.Finish(e, err)
}

// readWeight records the proof of the weight that a host had in its target's epoch, which the epoch before left it.
func (o *observer) readWeight(ctx context.Context, keeper uint64, t target) {
	if t.epoch <= 1 {
		return
	}
	if p, _, err := o.Client.At(keeper).ProveWeight(ctx, t.epoch-1, hex.EncodeToString(t.host)); err == nil {
		o.record.Write(&history.Event{AtUs: o.record.Now(), Keeper: keeper, Kind: &history.Event_WeightProof{WeightProof: p.GetWeight()}})
	}
}

func (o *observer) readCommittee(ctx context.Context, keeper uint64, t target, round uint32) {
	e := &history.Event{AtUs: o.record.Now(), Epoch: t.epoch, Keeper: keeper}
	response, err := o.Client.At(keeper).GetCommittee(ctx, &pb.GetCommitteeRequest{Epoch: t.epoch, Host: hex.EncodeToString(t.host), Round: round})
	e.Kind = &history.Event_CommitteeRead{CommitteeRead: history.NewCommitteeRead(t.host, round, response)}
	o.record.Finish(e, err)
}

// readEpoch records a keeper's view of the open epoch unless its revision is
// the one last shown, and returns the revision.
func (o *observer) readEpoch(ctx context.Context, keeper, shown uint64) uint64 {
	began := o.record.Now()
	status, err := o.Client.At(keeper).GetStatus(ctx, new(pb.GetStatusRequest))
	epoch := status.GetEpoch()
	if err != nil || epoch == nil || epoch.GetRevision() == shown {
		return shown
	}
	o.targets.sawEpoch(epoch.GetNumber())
	o.record.Finish(&history.Event{
		AtUs: began, Epoch: epoch.GetNumber(), Keeper: keeper,
		Kind: &history.Event_EpochRead{EpochRead: &history.EpochRead{Summary: epoch, Now: status.GetNow()}},
	}, nil)
	return epoch.GetRevision()
}
