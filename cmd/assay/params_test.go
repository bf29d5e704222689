package main

import (
	"io"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestAChangeOfParamsKeepsOneThatOvertakesIt(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	overtaken := false
	after, err := c.AsOperator().ChangeParams(t.Context(), func(p *pb.Params) error {
		if !overtaken {
			overtaken = true
			expectOn(t, c, paramsCommand(), 0, "", "--fee", "7")
		}
		p.BondFixed = 9
		return nil
	})
	if next := after.GetNextParams(); err != nil || next.GetFee() != 7 || next.GetBondFixed() != 9 {
		t.Errorf("the next epoch has %v (%v)", next, err)
	}
}

func TestAHarmfulChangeNeedsForceAndCanBeUndoneAtOnce(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	c.Play()
	expectOn(t, c, paramsCommand(), exitBadInput, "locks out 100.0% of the weight", "--cost", "655360000")
	expectOn(t, c, paramsCommand(), exitBadInput, "looks like a typo", "--validation", "168h")
	expectOn(t, c, paramsCommand(), 0, "7m0s", "--period", "7m", "--dry-run", "--operator-key", "none is needed")
	now, err := c.Client.GetSettings(t.Context(), new(pb.GetSettingsRequest))
	if err != nil || !proto.Equal(now.GetNextParams(), now.GetEpoch().GetParams()) {
		t.Fatalf("the next epoch has %v (%v)", now.GetNextParams(), err)
	}

	expectOn(t, c, paramsCommand(), 0, "168h", "--validation", "168h", "--force")
	c.Play()
	wrong := c.Seal(c.Hosts...)
	expectOn(t, c, paramsCommand(), 0, "40s", "--validation", "40s", "--at-once")
	if right := c.Epoch(); wrong.GetDeadline()-right.GetDeadline() < (167 * time.Hour).Milliseconds() {
		t.Errorf("the deadline moved from %d to %d", wrong.GetDeadline(), right.GetDeadline())
	}
}

func TestLockoutsAreListedFromEveryPageOfAccounts(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Hosts: 1012, Newcomers: 1})
	var notes strings.Builder
	cmd := paramsCommand()
	cmd.SetOut(io.Discard)
	cmd.SetErr(&notes)
	cmd.SetArgs([]string{"--max-claims", "1000", "--network", c.Layout.Network()})
	if err := cmd.Execute(); err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{"12 of 1012 hosts, with 1.2% of the weight", "  host-", "and 2 smaller ones"} {
		if !strings.Contains(notes.String(), want) {
			t.Errorf("it says %q, without %q", &notes, want)
		}
	}
}
