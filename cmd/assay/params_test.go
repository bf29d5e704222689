package main

import (
	"cmp"
	"fmt"
	"io"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestAChangeOfParamsKeepsOneThatOvertakesIt(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	overtaken := false
	after, err := c.AsOperator().ChangeParams(t.Context(), func(p *pb.Params) ([]byte, error) {
		if !overtaken {
			overtaken = true
			expectOn(t, c, paramsCommand(), 0, "", "--fee", "7")
		}
		p.BondFixed = 9
		return nil, nil
	})
	if next := after.GetNextParams(); err != nil || next.GetFee() != 7 || next.GetBondFixed() != 9 {
		t.Errorf("the next epoch has %v (%v)", next, err)
	}
}

func TestAHarmfulChangeNeedsForceAndCanBeUndoneAtOnce(t *testing.T) {
	testmode.Full(t)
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

func TestTheMinimumScoreIsHeldAgainstScoresAndNotWeights(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Newcomers: 4})
	// Keepertest's hosts score the same in any time, so a longer work phase lifts their weights above their scores.
	expectOn(t, c, paramsCommand(), 0, "", "--work", "80s")
	c.Play()
	c.Play()
	veteran, err := c.Client.GetAccount(t.Context(), &pb.GetAccountRequest{Host: "host-0"})
	if weight := veteran.GetAccount().GetWeight(); err != nil || weight <= keepertest.Score+1 {
		t.Fatalf("the weight is %d (%v)", weight, err)
	}
	expectOn(t, c, paramsCommand(), exitBadInput, "locks out 100.0%", "--min-score", fmt.Sprint(keepertest.Score+1))
	// The newcomers' weights are still below their scores.
	expectOn(t, c, paramsCommand(), 0, "", "--min-score", fmt.Sprint(keepertest.Score))
}

func TestSettingsThatDoNotPayNeedForce(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	c.Play()
	expectOn(t, c, paramsCommand(), exitBadInput, "4 of 4 hosts would pay more than they earn", "--reward-per-unit", "0")
	expectOn(t, c, paramsCommand(), exitBadInput, "work for nothing", "--reward-per-unit", "0", "--fee", "0")
	reward := keepertest.Score * c.Epoch().GetParams().GetRewardPerUnit()
	expectOn(t, c, paramsCommand(), exitBadInput, "pay more than they earn", "--fee", fmt.Sprint(reward+1))
	expectOn(t, c, paramsCommand(), 0, "", "--fee", fmt.Sprint(reward))
	expectOn(t, c, paramsCommand(), 0, "", "--reward-per-unit", "0", "--force")
}

func TestRepeatingAChangeAtOnceChangesNothing(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	expectOn(t, c, paramsCommand(), 0, "", "--fee", "7", "--at-once")
	first := c.RunTo(1, pb.Phase_PHASE_WORK)
	expectOn(t, c, paramsCommand(), 0, "", "--fee", "7", "--at-once")
	if again := c.Epoch(); first.GetAttempt() == 0 || again.GetAttempt() != first.GetAttempt() || again.GetSealAt() != first.GetSealAt() {
		t.Errorf("the epoch was %v, and is %v", first, again)
	}
}

func TestADelayedChangeOfSettingsUndoesNoLaterOne(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	setFee := func(fee uint64) operator.Edit {
		return func(p *pb.Params) ([]byte, error) { p.Fee = fee; return nil, nil }
	}
	// The second list leaves the fee as the delayed change found it.
	for _, later := range [][]uint64{{20}, {30, 20}} {
		_, err := c.AsOperator().ChangeParams(t.Context(), func(p *pb.Params) ([]byte, error) {
			for _, fee := range later {
				_, err := c.AsOperator().ChangeParams(t.Context(), setFee(fee))
				noError(t, err)
			}
			later = nil
			return setFee(500)(p)
		})
		now, unread := c.Client.GetSettings(t.Context(), new(pb.GetSettingsRequest))
		noError(t, unread)
		if fee := now.GetNextParams().GetFee(); fee != 20 || pb.ReasonOf(err) != pb.Reason_REASON_CONFLICT {
			t.Errorf("the fee is %d, and the delayed change gives %v", fee, err)
		}
	}
}

func TestADelayedChangeUndoesNoSettingThatALaterOneLeftAsItWas(t *testing.T) {
	t.Parallel()
	for name, later := range map[string][][]string{
		"confirmed beside another": {{"--fee", "20", "--bond-fixed", "9"}},
		"put back beside another":  {{"--fee", "30"}, {"--bond-fixed", "9"}, {"--fee", "20"}},
		"confirmed at once":        {{"--bond-fixed", "9"}, {"--fee", "20", "--at-once"}},
	} {
		c := keepertest.New(t, keepertest.Options{})
		expectOn(t, c, paramsCommand(), 0, "", "--fee", "20")
		_, err := c.AsOperator().ChangeParams(t.Context(), func(p *pb.Params) ([]byte, error) {
			for _, args := range later {
				expectOn(t, c, paramsCommand(), 0, "", args...)
			}
			later, p.Fee = nil, 500
			return nil, nil
		})
		now, unread := c.Client.GetSettings(t.Context(), new(pb.GetSettingsRequest))
		noError(t, unread)
		if fee := now.GetNextParams().GetFee(); fee != 20 || pb.ReasonOf(err) != pb.Reason_REASON_CONFLICT {
			t.Errorf("%s, the fee is %d, and the delayed change gives %v", name, fee, err)
		}
	}
}

func TestADelayedChangeAtOnceBringsNoLaterOneForward(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	later := sync.OnceFunc(func() { expectOn(t, c, paramsCommand(), 0, "", "--bond-fixed", "9") })
	_, err := c.AsOperator().ChangeParamsAtOnce(t.Context(), func(p *pb.Params) ([]byte, error) {
		later()
		p.Fee = 7
		return nil, nil
	})
	if open := c.Epoch().GetParams(); open.GetBondFixed() == 9 || pb.ReasonOf(err) != pb.Reason_REASON_CONFLICT {
		t.Errorf("the open epoch has %v, and the delayed change gives %v", open, err)
	}
}

func TestEachFlagOfASettingNamesItsOwnField(t *testing.T) {
	paramsAsFlags(new(pb.Params)).VisitAll(func(flag *pflag.Flag) {
		given := new(pb.Params)
		changes := paramFlags(new(cobra.Command), given)
		noError(t, changes.flags.Set(flag.Name, cmp.Or(map[string]string{"duration": "1s"}[flag.Value.Type()], "1")))
		if named := changes.named(); len(named) != 1 || named[0] == nil || !given.ProtoReflect().Has(named[0]) {
			t.Errorf("--%s sets {%v}, and names %v", flag.Name, given, named)
		}
	})
}
