package host

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// The host reaches its limit after 80% of the phase, while the record is down.
func TestAnOutageOverTheSealCostsACappedHostNoPay(t *testing.T) {
	testmode.Full(t)
	for _, cappedBy := range []string{"max-score", "funds"} {
		for _, beginsAfter := range []time.Duration{10 * time.Second, 44 * time.Second} {
			t.Run(fmt.Sprint(cappedBy, " from ", beginsAfter), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					r := timedRecord(t)
					e, plan := r.until(working), steadyPlan()
					limit := uint64(unitsPerMs*e.GetParams().GetWorkMs()) * 4 / 5
					if cappedBy == "funds" {
						r.leaveFunds(t, protocol.Stake(e.GetParams(), limit))
					} else {
						plan.Target = limit
					}
					r.start(0, plan, oneCore)
					r.sleepUntil(e.GetWorkAt() + beginsAfter.Milliseconds())
					r.outage(55 * time.Second)
					settled := r.settle()
					pace := r.net.Hosts[0].In(settled).GetPayout().GetPace()
					if pace < limit-limit/200 || pace > limit || settled.Summary().GetAttempt() > 0 {
						t.Errorf("its pace is %d, and %d in a calm epoch: {%v}", pace, limit, settled.Summary())
					}
				})
			})
		}
	}
}

// leaveFunds debits all but some of the first host's free balance.
func (r *record) leaveFunds(t *testing.T, funds uint64) {
	r.write(func() {
		h := r.net.Hosts[0]
		debit := &pb.Transfer{Host: h.Public(), Debit: r.net.View().Account(h.Name).GetBalance() - funds}
		if err := r.net.Order(&pb.Order{Id: "debit", Transfers: []*pb.Transfer{debit}}).Err; err != nil {
			t.Error(err)
		}
	})
}
