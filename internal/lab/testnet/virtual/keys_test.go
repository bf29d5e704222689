package virtual_test

import (
	"context"
	"flag"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/lab/promise"
	"kestrelgrid.example/assay/internal/lab/testnet/scenario"
	"kestrelgrid.example/assay/internal/lab/testnet/soak"
	"kestrelgrid.example/assay/internal/lab/testnet/stage"
	"kestrelgrid.example/assay/internal/lab/testnet/virtual"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/operator/signing"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/support/testmode"
)

var thefts = flag.Int64("thefts", 2, "how many schedules TestARecoveryOnABadDayCostsHostsNothing plays")

// repeated does a step again for as long as a command would say to repeat it.
func repeated(ctx context.Context, step func() (done bool, _ error)) error {
	for {
		done, err := step()
		if done && err == nil || err != nil && !client.Retryable(err) {
			return err
		}
		if err := client.Pause(ctx, time.Second, err); err != nil {
			return err
		}
	}
}

// theftAndRecovery has a thief replace the operator's key, and the recovery key take over. Each signs the list of relays anew.
func theftAndRecovery(delay time.Duration) virtual.Procedure {
	return func(ctx context.Context, st *stage.Stage, c *client.Client) error {
		first, err := setup.LoadOperator(st.Layout.OperatorKey(), st.Network)
		if err != nil {
			return err
		}
		inForce, recovery := operator.Operator{Client: c, Signer: first}, signing.AtHand(ledgertest.Key("recovery"))
		if _, err := inForce.Appoint(ctx, recovery, delay, signing.Key{}); err != nil {
			return err
		}
		thief, err := inForce.HandOver(ctx, signing.AtHand(ledgertest.Key("thief")))
		if err != nil {
			return err
		}
		signRelays := func(o operator.Operator) (bool, error) {
			_, err := o.ChangeRelays(ctx, operator.RelayChange{})
			return true, err
		}
		if err := repeated(ctx, func() (bool, error) { return signRelays(thief) }); err != nil {
			return err
		}
		return repeated(ctx, func() (bool, error) {
			recovered, due, err := inForce.With(recovery).Recover(ctx, false)
			if err != nil || !due.IsZero() {
				return false, err
			}
			return signRelays(recovered)
		})
	}
}

func TestARecoveryOnABadDayCostsHostsNothing(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*thefts; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s, dir := scenario.GenerateBadDay(seed), t.TempDir()
			// The takeover falls due around the first seal.
			delay := s.Timing.Work.Duration + time.Duration(seed%20-10)*time.Second
			synctest.Test(t, func(t *testing.T) {
				defer time.Sleep(time.Hour) // the last timers and connections end
				r, err := virtual.Play(t.Context(), s, dir, t.Output(), theftAndRecovery(delay))
				if failure := soak.Judge(s, r, err); failure != "" {
					t.Error(failure)
				}
			})
		})
	}
}

func TestKeysKeepToTheirGrantsThroughFaultsAndARecovery(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	const kill = `{epoch = 1, action = "kill", target = "leader", at = %q, for = "5s"},`
	const theftAfter, delay = 35 * time.Second, 10 * time.Second
	const ordersOfTheTheft = 3
	s, dir := withFault(t, 1, 100*time.Millisecond, fmt.Sprintf(kill+kill, "work+10s", "work+30s")), t.TempDir()
	s.Grants = true
	later := func(ctx context.Context, st *stage.Stage, c *client.Client) error {
		time.Sleep(theftAfter)
		return theftAndRecovery(delay)(ctx, st, c)
	}
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Hour) // the last timers and connections end
		r, err := virtual.Play(t.Context(), s, dir, t.Output(), later)
		if failure := soak.Judge(s, r, err); failure != "" {
			t.Fatal(failure)
		}
		judged := r.Promises[slices.IndexFunc(r.Promises, func(p promise.Result) bool { return p.Promise == "grants" })].Checked
		if judged <= ordersOfTheTheft {
			t.Errorf("only %d orders were judged", judged)
		}
	})
}
