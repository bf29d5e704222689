// Package explain says in plain sentences what happened to a host in an epoch,
// and why. Sentences are plain text, in which hosts' names are quoted.
package explain

import (
	"context"
	"encoding/hex"
	"fmt"
	"iter"
	"slices"
	"time"

	"kestrelgrid.example/assay/client"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// API is the part of client.Client that an explanation is read from.
type API interface {
	ScoreAPI
	GetCommittee(context.Context, *pb.GetCommitteeRequest) (*pb.GetCommitteeResponse, error)
	Network() *pb.Network
	Module(ctx context.Context, kind string) ([]byte, error)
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

// Host explains the part of a host, given by name or key, in a sealed epoch, or why it has none. Epoch 0 is the open one.
func Host(ctx context.Context, api API, number uint64, name string) (*Explanation, error) {
	found, err := api.GetHost(ctx, &pb.GetHostRequest{Epoch: number, Host: name})
	if pb.ReasonOf(err) == pb.Reason_REASON_NOT_FOUND {
		return absentHost(ctx, api, number, name, err)
	} else if err != nil {
		return nil, err
	}
	host := found.GetHost()
	summary, err := api.GetEpoch(ctx, &pb.GetEpochRequest{Epoch: host.GetEpoch()})
	if err != nil {
		return nil, err
	}
	epoch := protocol.InClass(summary.GetEpoch(), host.GetClass())
	x := &Explanation{Epoch: epoch.GetNumber(), Key: hex.EncodeToString(host.GetKey()), Name: host.GetName(), Settlement: Settlement(epoch, host)}
	var slots [2][]*pb.Slot
	for _, round := range Rounds(host.GetClaim()) {
		committee, err := api.GetCommittee(ctx, &pb.GetCommitteeRequest{Epoch: x.Epoch, Host: x.Key, Round: round})
		if err != nil {
			return nil, err
		}
		slots[round-protocol.FirstRound] = committee.GetSlots()
	}
	reasons, err := Score(ctx, api, epoch, host)
	if err != nil {
		return nil, err
	}
	failure, err := moduleFailure(ctx, api, epoch, host)
	if err != nil {
		return nil, err
	}
	x.Claim = slices.Concat(Claim(epoch, host, slots[0], slots[1]), failure, reasons)
	x.Duties, err = Duties(epoch, host, func(claims []uint32) iter.Seq2[*pb.HostRecord, error] { return api.Claimants(ctx, x.Epoch, claims) })
	return x, err
}

// absentHost explains why a host that has held funds has no part in an epoch. For any other it returns notFound.
func absentHost(ctx context.Context, api API, number uint64, name string, notFound error) (*Explanation, error) {
	summary, err := api.GetEpoch(ctx, &pb.GetEpochRequest{Epoch: number})
	if err != nil {
		return nil, err
	}
	epoch := summary.GetEpoch()
	if epoch.GetSeal() == nil {
		return nil, notFound // the open epoch is now a later one
	}
	host, err := Absent(ctx, api, epoch, name, notFound)
	if err != nil {
		return nil, err
	}
	reasons, err := Score(ctx, api, epoch, host)
	return &Explanation{
		Epoch: epoch.GetNumber(), Key: hex.EncodeToString(host.GetKey()), Name: host.GetName(),
		Claim:      append(Claim(epoch, host, nil, nil), reasons...),
		Duties:     []string{"It has no weight, so it sits on no committee."},
		Settlement: Settlement(epoch, host),
	}, err
}

// Absent returns the key and name of a host that has no part in a sealed epoch, if it had held funds by then, or is admitted to a shadow.
// Otherwise it wraps notFound.
func Absent(ctx context.Context, api ScoreAPI, epoch *pb.Epoch, name string, notFound error) (*pb.HostRecord, error) {
	if epoch.GetParams().GetShadow() {
		return admitted(ctx, api, epoch, name, notFound)
	}
	ask := &pb.ListStatementRequest{Host: name, LastEpoch: epoch.GetNumber(), PageSize: 1}
	for last, err := range client.StatementPages(ctx, ask, api.ListStatement) {
		if pb.ReasonOf(err) == pb.Reason_REASON_NOT_FOUND {
			break
		}
		return &pb.HostRecord{Key: last.GetHost(), Name: last.GetName()}, err
	}
	return nil, fmt.Errorf("%w, and had never been given the funds that a claim needs", notFound)
}

// admitted is Absent for a shadow, which has no funds, and so no statements.
func admitted(ctx context.Context, api ScoreAPI, epoch *pb.Epoch, name string, notFound error) (*pb.HostRecord, error) {
	if last, err := lastRecord(ctx, api, name, epoch.GetNumber()); err != nil || last != nil {
		return &pb.HostRecord{Key: last.GetKey(), Name: last.GetName()}, err
	}
	found, err := api.GetAccount(ctx, &pb.GetAccountRequest{Host: name})
	if pb.ReasonOf(err) == pb.Reason_REASON_NOT_FOUND {
		return nil, fmt.Errorf("%w, and has no account", notFound)
	}
	return &pb.HostRecord{Key: found.GetAccount().GetKey(), Name: found.GetAccount().GetName()}, err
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
