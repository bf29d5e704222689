// Package explain says in plain sentences what happened to a host in an epoch,
// and why. Sentences are plain text, in which hosts' names are quoted.
package explain

import (
	"context"
	"encoding/hex"
	"fmt"
	"iter"
	"time"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// API is the part of client.Client that an explanation is read from.
type API interface {
	GetEpoch(context.Context, *pb.GetEpochRequest) (*pb.GetEpochResponse, error)
	GetHost(context.Context, *pb.GetHostRequest) (*pb.GetHostResponse, error)
	GetCommittee(context.Context, *pb.GetCommitteeRequest) (*pb.GetCommitteeResponse, error)
	Claimants(ctx context.Context, epoch uint64, claims []uint32) iter.Seq2[*pb.HostRecord, error]
}

// Explanation is one host's part in one epoch.
type Explanation struct {
	Epoch uint64 `json:"epoch"`
	// Key is in hex.
	Key        string   `json:"key"`
	Name       string   `json:"name"`
	Claim      []string `json:"claim"`
	Duties     []string `json:"duties"`
	Settlement []string `json:"settlement"`
}

// Host explains the part of a host, given by name or key, in a sealed epoch. Epoch 0 is the open one.
func Host(ctx context.Context, api API, number uint64, name string) (*Explanation, error) {
	found, err := api.GetHost(ctx, &pb.GetHostRequest{Epoch: number, Host: name})
	if err != nil {
		return nil, err
	}
	host := found.GetHost()
	summary, err := api.GetEpoch(ctx, &pb.GetEpochRequest{Epoch: host.GetEpoch()})
	if err != nil {
		return nil, err
	}
	epoch := summary.GetEpoch()
	x := &Explanation{Epoch: epoch.GetNumber(), Key: hex.EncodeToString(host.GetKey()), Name: host.GetName(), Settlement: Settlement(epoch, host)}
	var slots [2][]*pb.Slot
	for _, round := range Rounds(host.GetClaim()) {
		committee, err := api.GetCommittee(ctx, &pb.GetCommitteeRequest{Epoch: x.Epoch, Host: x.Key, Round: round})
		if err != nil {
			return nil, err
		}
		slots[round-protocol.FirstRound] = committee.GetSlots()
	}
	x.Claim = Claim(epoch, host, slots[0], slots[1])
	x.Duties, err = Duties(epoch, host, func(claims []uint32) iter.Seq2[*pb.HostRecord, error] { return api.Claimants(ctx, x.Epoch, claims) })
	return x, err
}

// text collects sentences.
type text []string

func (t *text) say(format string, args ...any) { *t = append(*t, fmt.Sprintf(format, args...)) }

// who names a host as a look-up would.
func who(name string, key []byte) string {
	if name == "" {
		return hex.EncodeToString(key)
	}
	return fmt.Sprintf("%q", name)
}

// count returns a number with its noun, which takes an s in the plural.
func count[N int | uint32 | uint64](n N, noun string) string {
	if n == 1 {
		return "1 " + noun
	}
	return fmt.Sprintf("%d %ss", n, noun)
}

// when gives a record time by the moment from which validation runs.
func when(epoch *pb.Epoch, stamp int64) string {
	return fmt.Sprint(time.Duration(stamp-epoch.GetSeedAt())*time.Millisecond, " after the seed")
}

func roundName(round uint32) string {
	if round == protocol.FirstRound {
		return "first"
	}
	return "second"
}
