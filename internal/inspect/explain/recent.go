package explain

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/assay/client"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// RecentEpochs is how many settled epochs a Recent covers: a day of the default period.
const RecentEpochs = 48

// epochsAtOnce is how many epochs are asked for side by side.
const epochsAtOnce = 8

// Recent is what the last settled epochs paid one host.
type Recent struct {
	// First and Last are 0 until an epoch has settled.
	First uint64 `json:"first_epoch"`
	Last  uint64 `json:"last_epoch"`
	// Accepted counts its claims that were. Score is that of the last, which was in ScoreEpoch.
	Accepted   uint64 `json:"accepted"`
	Score      uint64 `json:"score"`
	ScoreEpoch uint64 `json:"score_epoch"`
	Rewards    uint64 `json:"rewards"`
	Fees       uint64 `json:"fees"`
	Burnt      uint64 `json:"burnt"`
	// Losses has the largest first.
	Losses []RecentLoss `json:"losses"`

	// best is its highest pace so far, in the units of params. A founding weight may be far above what it has ever scored.
	best   uint64
	params *pb.Params
}

// RecentLoss is the pay that one cause has cost a host, measured as for an epoch.
type RecentLoss struct {
	Cause     string `json:"cause"`
	Amount    uint64 `json:"amount"`
	Epochs    uint64 `json:"epochs"`
	LastEpoch uint64 `json:"last_epoch"`
}

// ReadRecent adds up a host's part in the epochs before the open one.
func ReadRecent(ctx context.Context, c *client.Client, key []byte, open uint64) (Recent, error) {
	r := Recent{Last: open - 1, Losses: []RecentLoss{}}
	if r.Last == 0 {
		return r, nil
	}
	r.First = open - min(r.Last, RecentEpochs)
	var records []*pb.HostRecord
	for record, err := range c.History(ctx, hex.EncodeToString(key)) {
		if err != nil {
			return r, err
		}
		if record.GetEpoch() < r.First {
			break
		}
		if record.GetEpoch() < open {
			records = append(records, record)
		}
	}
	epochs := make([]*pb.Epoch, len(records))
	reading, ctx := errgroup.WithContext(ctx)
	reading.SetLimit(epochsAtOnce)
	for i, record := range records {
		reading.Go(func() error {
			found, err := c.GetEpoch(ctx, &pb.GetEpochRequest{Epoch: record.GetEpoch()})
			epochs[i] = found.GetEpoch()
			return err
		})
	}
	if err := reading.Wait(); err != nil {
		return r, err
	}
	for i, record := range slices.Backward(records) {
		r.add(epochs[i], record)
	}
	slices.SortStableFunc(r.Losses, func(a, b RecentLoss) int { return cmp.Compare(b.Amount, a.Amount) })
	return r, nil
}

// add takes the epochs oldest first.
func (r *Recent) add(epoch *pb.Epoch, host *pb.HostRecord) {
	p := host.GetPayout()
	r.Rewards += p.GetReward()
	r.Fees += p.GetFee()
	r.Burnt += p.GetBurnt()
	if p.GetPace() > 0 {
		r.Accepted++
		r.Score, r.ScoreEpoch = host.GetClaim().GetScore(), epoch.GetNumber()
	}
	if now := protocol.ClassParams(epoch, host.GetClass()); !protocol.SameUnits(r.params, now) {
		r.best, r.params = 0, now
	}
	r.best = max(r.best, p.GetPace())
	cause, lost := shortfall(epoch, host, cmp.Or(r.best, math.MaxUint64))
	if lost == 0 && p.GetOffence() == pb.Offence_OFFENCE_UNSPECIFIED {
		return
	}
	cause = cmp.Or(cause, causeOffence)
	at := slices.IndexFunc(r.Losses, func(l RecentLoss) bool { return l.Cause == cause })
	if at < 0 {
		at = len(r.Losses)
		r.Losses = append(r.Losses, RecentLoss{Cause: cause})
	}
	l := &r.Losses[at]
	l.Amount += lost
	l.Epochs++
	l.LastEpoch = epoch.GetNumber()
}

// remedies says what a host's owner can do about a cause. The others need nothing, or are the market's doing.
var remedies = map[string]string{
	causeOffence:   "An honest host does that only on faulty hardware or with a faulty runner: run `assay host test`.",
	causeNoClaim:   "The log says whether it was stopped, cut off, banned or short of funds. Announce maintenance with `assay host pause`.",
	causeUnopened:  "Stop the host only once it logs `a restart is safe`, and check its link.",
	causeUnchecked: "If it happens again, tell the market's operator.",
	causeVotes:     "Keep it running until it logs `a restart is safe`. `assay host test` says whether its cores can do the checks.",
	causeLowScore:  "Look for other load on the machine, a lower --max-score or too small a deposit.",
}

// Advice says what to do about each loss that has a remedy. One of under a hundredth of the rewards is a steady host's noise.
func (r Recent) Advice() []string {
	const noiseDivisor = 100
	var t text
	for _, l := range r.Losses {
		if remedies[l.Cause] != "" && (l.Cause != causeLowScore || l.Amount > r.Rewards/noiseDivisor) {
			t.say("It %s, last in epoch %d. %s", l.Cause, l.LastEpoch, remedies[l.Cause])
		}
	}
	return t
}

// Describe puts a loss in a few words.
func (l RecentLoss) Describe() string {
	return fmt.Sprintf("%d in %s: it %s", l.Amount, count(l.Epochs, "epoch"), l.Cause)
}
