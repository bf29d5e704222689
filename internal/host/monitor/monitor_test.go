package monitor

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/host"
	"kestrelgrid.example/assay/internal/support/version"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

type still struct {
	status   host.Status
	counters host.Counters
}

func (s *still) Status() host.Status      { return s.status }
func (s *still) Counters() *host.Counters { return &s.counters }

func wantAll(t *testing.T, text string, phrases ...string) {
	t.Helper()
	for _, phrase := range phrases {
		if strings.Count(text, phrase) != 1 {
			t.Errorf("want %q once in:\n%s", phrase, text)
		}
	}
}

func TestMetricsShowAHostThatIsBehind(t *testing.T) {
	h := &still{status: host.Status{Epoch: &pb.Epoch{Number: 7}, Duties: 600, Behind: true, RestartCost: "votes"}}
	h.counters.Checks.Add(12)
	page := httptest.NewRecorder()
	New(h).Handler().ServeHTTP(page, httptest.NewRequest("GET", "/metrics", nil))
	wantAll(t, page.Body.String(), "\nassay_host_epoch 7\n", "\nassay_host_duties 600\n", "\nassay_host_behind 1\n",
		"\nassay_host_restart_safe 0\n", "\nassay_host_checks_total 12\n")
}

type oneRecord struct{ *pb.HostRecord }

func (r oneRecord) GetHost(context.Context, *pb.GetHostRequest) (*pb.GetHostResponse, error) {
	return &pb.GetHostResponse{Host: r.HostRecord}, nil
}

func (r oneRecord) ListHistory(context.Context, *pb.ListHistoryRequest) (*pb.ListHistoryResponse, error) {
	return new(pb.ListHistoryResponse), nil
}

func TestProgressTellsEachStepOfAnEpochOnce(t *testing.T) {
	var text strings.Builder
	record := &pb.HostRecord{Claim: &pb.ClaimRecord{Verdict: &pb.Fact{Outcome: pb.Outcome_OUTCOME_UNDECIDED}}}
	p := progress{record: oneRecord{record}, burnt: new(atomic.Uint64), log: slog.New(slog.NewTextHandler(&text, nil))}
	show := func(epoch uint64, phase pb.Phase, s host.Status) {
		s.Epoch = &pb.Epoch{Number: epoch, Phase: phase, Params: &pb.Params{WorkMs: 1 << 30}}
		p.show(t.Context(), s)
		p.show(t.Context(), s)
	}
	show(1, pb.Phase_PHASE_WORK, host.Status{Units: 90, RestartCost: "work stops"})
	show(1, pb.Phase_PHASE_VALIDATION, host.Status{Score: 300, Opened: true, Duties: 9, Voted: 9})
	if strings.Contains(text.String(), "accepted") {
		t.Errorf("an undecided claim was given an outcome:\n%s", &text)
	}
	record.Claim.Resolution, record.Payout = &pb.Fact{Outcome: pb.Outcome_OUTCOME_UPHELD}, &pb.Payout{Reward: 3000}
	show(2, pb.Phase_PHASE_WAITING, host.Status{})
	wantAll(t, text.String(), "units=90", `cost="work stops"`, "done=9 duties=9", "a restart is safe", `is accepted" epoch=1 outcome=upheld`, "reward=3000", "phase=waiting")
}

func TestProgressTellsOfLeavingAndThenFallsSilent(t *testing.T) {
	var text strings.Builder
	record := &pb.HostRecord{Payout: &pb.Payout{Reward: 3000, Left: true}}
	p := progress{record: oneRecord{record}, burnt: new(atomic.Uint64), log: slog.New(slog.NewTextHandler(&text, nil))}
	show := func(epoch uint64, s host.Status) {
		s.Epoch = &pb.Epoch{Number: epoch, Phase: pb.Phase_PHASE_WORK}
		p.show(t.Context(), s)
	}
	show(1, host.Status{Leaving: true, Account: &pb.Account{Weight: 300}})
	show(2, host.Status{Leaving: true, Gone: true})
	show(3, host.Status{Leaving: true, Gone: true})
	show(4, host.Status{})
	wantAll(t, text.String(), "leaving: no new claim", "reward=3000", "the key has left", "taking part again", "msg=working")
	if strings.Contains(text.String(), "epoch=3") {
		t.Errorf("a host that has left went on logging:\n%s", &text)
	}
}

func TestAHostIsReadyOnlyWhileItFollowsTheRecord(t *testing.T) {
	epoch := &pb.Epoch{Number: 7}
	for reason, s := range map[string]host.Status{
		"ok":          {Epoch: epoch, Silence: 30 * time.Second},
		"record yet":  {},
		"for 2m0s":    {Epoch: epoch, Silence: 2 * time.Minute},
		"other rules": {Epoch: epoch, Outdated: true},
	} {
		get := func(path string) *httptest.ResponseRecorder {
			page := httptest.NewRecorder()
			New(&still{status: s}).Handler().ServeHTTP(page, httptest.NewRequest("GET", path, nil))
			return page
		}
		ready := get("/readyz")
		if (ready.Code == http.StatusOK) != (reason == "ok") || get("/livez").Code != http.StatusOK {
			t.Errorf("%s: /readyz answers %d, and /livez %d", reason, ready.Code, get("/livez").Code)
		}
		wantAll(t, ready.Body.String(), reason)
		wantAll(t, get("/status").Body.String(), `"version":"`+version.String()+`"`)
	}
}

// burningRecord burns 10 in every epoch, and answers only while it is up.
type burningRecord struct{ up bool }

func (r *burningRecord) GetHost(context.Context, *pb.GetHostRequest) (*pb.GetHostResponse, error) {
	if !r.up {
		return nil, pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "no quorum")
	}
	return &pb.GetHostResponse{Host: &pb.HostRecord{Payout: &pb.Payout{Burnt: 10}}}, nil
}

// ListHistory has epoch 2 as the host's last, behind an empty page.
func (r *burningRecord) ListHistory(ctx context.Context, ask *pb.ListHistoryRequest) (*pb.ListHistoryResponse, error) {
	found, err := r.GetHost(ctx, nil)
	if err != nil {
		return nil, err
	}
	if ask.GetPageToken() != "2" {
		return &pb.ListHistoryResponse{NextPageToken: "2"}, nil
	}
	found.Host.Epoch = 2
	return &pb.ListHistoryResponse{Hosts: []*pb.HostRecord{found.GetHost()}, NextPageToken: "1"}, nil
}

func TestEachBurnCountsOnceThroughARestartAndAnOutage(t *testing.T) {
	record := new(burningRecord)
	p := progress{record: record, burnt: new(atomic.Uint64), log: slog.New(slog.DiscardHandler)}
	for _, step := range []struct {
		up           bool
		epoch, burnt uint64
	}{{false, 5, 0}, {true, 5, 0}, {true, 5, 10}, {true, 5, 10}, {false, 6, 10}, {true, 8, 40}, {true, 8, 40}} {
		record.up = step.up
		p.show(t.Context(), host.Status{Epoch: &pb.Epoch{Number: step.epoch}, Opened: true})
		if p.burnt.Load() != step.burnt {
			t.Fatalf("after %+v it counts %d", step, p.burnt.Load())
		}
	}
}

func TestOnlyEpochsWithNeitherClaimNorExcuseCountAsUnclaimed(t *testing.T) {
	record := new(pb.HostRecord)
	p := progress{record: oneRecord{record}, burnt: new(atomic.Uint64), log: slog.New(slog.DiscardHandler)}
	accepted := &pb.ClaimRecord{Resolution: &pb.Fact{Outcome: pb.Outcome_OUTCOME_UPHELD}}
	paused := host.Status{Account: &pb.Account{Absence: &pb.Absence{PausedUntil: 6}}}
	for i, step := range []struct {
		status    host.Status
		lastClaim *pb.ClaimRecord
		want      uint64
	}{{}, {want: 1}, {want: 2}, {lastClaim: accepted}, {status: paused}, {status: paused}, {}, {want: 1}, {status: host.Status{Leaving: true}}} {
		record.Claim, step.status.Epoch = step.lastClaim, &pb.Epoch{Number: uint64(i + 1)}
		p.show(t.Context(), step.status)
		if p.unclaimed != step.want {
			t.Errorf("in epoch %d it counts %d, want %d", i+1, p.unclaimed, step.want)
		}
	}
}
