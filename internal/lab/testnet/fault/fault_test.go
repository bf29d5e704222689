package fault

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/lab/testnet/monitor"
	"kestrelgrid.example/assay/internal/lab/testnet/process"
	"kestrelgrid.example/assay/internal/lab/testnet/proxy"
	"kestrelgrid.example/assay/internal/lab/testnet/scenario"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestMomentsFollowWhatTheRecordAnnounces(t *testing.T) {
	ten := scenario.Duration{Duration: 10 * time.Second}
	timing := scenario.Timing{Work: ten, Validation: ten, Escalation: ten}
	epochs := map[uint64]*pb.Epoch{
		1: {WorkAt: 100_000, SealAt: 110_000, SealedAt: 112_000, Deadline: 123_000},
		2: {WorkAt: 124_000, SealAt: 134_000},
		4: {DueAt: 200_000, WorkAt: 200_100, SealAt: 210_100, Deadline: 220_200, Params: &pb.Params{PeriodMs: 60_000}},
	}
	const unknown = -1
	for _, c := range []struct {
		epoch uint64
		at    string
		want  int64
	}{
		{1, "work-1s", 0}, {1, "work+2s", 102_000}, {1, "seal+300ms", 112_300}, {1, "deadline-3s", 120_000}, {1, "settle", 133_000},
		{2, "work-1s", 122_000}, {2, "seal-1s", 133_000}, {2, "deadline-15s", 129_000}, {2, "deadline-3s", unknown},
		{3, "work", unknown}, {3, "work-1s", unknown}, {5, "work-1s", 259_000},
	} {
		var at scenario.Moment
		if err := at.UnmarshalText([]byte(c.at)); err != nil {
			t.Fatal(err)
		}
		got, known := due(timing, func(n uint64) *pb.Epoch { return epochs[n] }, c.epoch, at)
		if !known {
			got = unknown
		}
		if got != c.want {
			t.Errorf("epoch %d, %s: got %d, want %d", c.epoch, c.at, got, c.want)
		}
	}
}

func member(name string, keeper uint64) *Member {
	return &Member{Node: &process.Node{Name: name}, Keeper: keeper, Links: map[uint64]*proxy.Link{1: {}, 2: {}, 3: {}}}
}

func threeKeepers() *Player {
	return &Player{
		Keepers: []*Member{member("1", 1), member("2", 2), member("3", 3)},
		Hosts:   []*Member{member("a", 0), member("b", 0)},
	}
}

func impaired(p *Player) (links string) {
	for _, from := range slices.Concat(p.Keepers, p.Hosts) {
		for to := uint64(1); to <= 3; to++ {
			if from.Links[to].Condition() != (proxy.Condition{}) {
				links += fmt.Sprintf("%s%d ", from.Name, to)
			}
		}
	}
	return links
}

func TestFaultsReachOnlyTheirOwnLinks(t *testing.T) {
	p := threeKeepers()
	hosts := scenario.Target{Kind: scenario.HostShare}
	for _, c := range []struct {
		fault   scenario.Fault
		victims []*Member
		want    string
	}{
		{scenario.Fault{Action: scenario.Partition}, p.Keepers[:1], "12 13 21 31 "},
		{scenario.Fault{Action: scenario.Partition}, p.Keepers[:2], "13 23 31 32 "},
		{scenario.Fault{Action: scenario.Isolate}, p.Keepers[:2], "12 13 21 23 31 32 a1 a2 b1 b2 "},
		{scenario.Fault{Action: scenario.Isolate, Target: hosts}, p.Hosts[:1], "a1 a2 a3 "},
		{scenario.Fault{Action: scenario.Loss, Rate: 0.1}, p.Keepers, "12 13 21 23 31 32 "},
		{scenario.Fault{Action: scenario.Partition, Target: hosts}, p.Hosts[1:], "b1 b2 b3 "},
	} {
		undo := p.impair(c.fault, c.victims)
		if got := impaired(p); got != c.want {
			t.Errorf("%s of %s reached %q", c.fault.Action, names(c.victims), got)
		}
		if err := undo(); err != nil || impaired(p) != "" {
			t.Errorf("%q are still impaired: %v", impaired(p), err)
		}
	}
}

func TestLeaderIsOfTheHighestTermAndAlive(t *testing.T) {
	p, rng := threeKeepers(), rand.New(rand.NewPCG(1, 1))
	view := monitor.View{Keepers: map[uint64]*pb.GetStatusResponse{
		1: {Leader: 3, Term: 5, Recovering: true}, 2: {Leader: 2, Term: 4}, 3: {Leader: 3, Term: 5},
	}}
	for range 20 {
		if got := names(p.rank(view, rng)); got != "3, 2, 1" {
			t.Fatalf("ranked %s", got)
		}
	}
	p.Keepers[2].Kill()
	if got := p.rank(view, rng); got != nil {
		t.Errorf("with the leader dead, ranked %s", names(got))
	}
}

func TestOnlyDiskFaultsChangeTheDataFolder(t *testing.T) {
	for action, want := range map[scenario.Action]string{scenario.Kill: "new", scenario.Rollback: "old", scenario.Wipe: ""} {
		m := member("1", 1)
		m.Data = filepath.Join(t.TempDir(), "data")
		for dir, name := range map[string]string{m.Data: "new", copyPath(m, 0): "old"} {
			if err := os.MkdirAll(filepath.Join(dir, name), 0o700); err != nil {
				t.Fatal(err)
			}
		}
		if err := spoilDisk(m, 0, action); err != nil {
			t.Fatal(err)
		}
		entries, err := os.ReadDir(m.Data)
		got := ""
		for _, entry := range entries {
			got += entry.Name()
		}
		if err != nil || got != want {
			t.Errorf("%s left %q, %v", action, got, err)
		}
	}
}
