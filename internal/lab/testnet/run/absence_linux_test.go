package run_test

import (
	"fmt"
	"testing"

	"kestrelgrid.example/assay/internal/lab/testnet/report"
	"kestrelgrid.example/assay/internal/support/testmode"
)

// Hosts are shut out in epoch 1, in an ordinary epoch, and at a change of cost that multiplies scores by eight.
const massAbsence = `
epochs = 4
keepers = 3
swarms = 2
timing = {work = "4s", validation = "4s", escalation = "6s", period = "4s"}
puzzle = {cost = 8}
hosts = {count = 100, mean_score = 256}
group = [{behaviour = %q, count = 99, epochs = [1, 3, 4]}]
change = [{epoch = 4, cost = 1}]
`

func TestShuttingOutAllButOnePercentBurnsNothingAndHandsNobodyTheTable(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	for _, behaviour := range []string{"cannot_claim", "cannot_open"} {
		t.Run(behaviour, func(t *testing.T) {
			t.Parallel()
			r := mustPlay(t, fmt.Sprintf(massAbsence, behaviour))
			for i, want := range []struct {
				accepted int
				rule     string
			}{{1, "blend_shares"}, {100, "blend"}, {1, "blend"}, {1, "blend"}} {
				e := r.Epochs[i]
				if accepted(e) != want.accepted || e.TableRule != want.rule || e.HonestHostsPunished > 0 {
					t.Errorf("epoch %d: %d accepted, %d punished, and the rule %q; want %+v",
						e.Epoch, accepted(e), e.HonestHostsPunished, e.TableRule, want)
				}
				if share := e.AcceptedWeightShare; want.accepted == 1 && share.After >= 0.02 {
					t.Errorf("epoch %d: the host that got through has the share %+v", e.Epoch, share)
				}
			}
		})
	}
}

func accepted(e report.Epoch) int { return e.Honest.Passed + e.Honest.Upheld }
