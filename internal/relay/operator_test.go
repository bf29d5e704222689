package relay_test

import (
	"context"
	"net"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/operator/signing"
	"kestrelgrid.example/assay/internal/relay"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestOnlyTheOperatorRenewsARelaysCertificate(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, keepertest.Options{}, 1)
	stored := func() string { return string(get(n.Layout.Relay(1).Relay()).CertPEM()) }
	old := stored()
	_, err := operator.Operator{Client: n.Client, Signer: n.Hosts[0].Signer}.RenewRelays(t.Context(), n.Authority)
	if pb.ReasonOf(err) != pb.Reason_REASON_BAD_SIGNATURE || stored() != old {
		t.Errorf("a host's key got %v", err)
	}
	if renewed := get(n.AsOperator().RenewRelays(t.Context(), n.Authority)); len(renewed) != 1 || stored() == old {
		t.Errorf("the operator renewed %v", renewed)
	}
}

func TestARelayThatMissedANewKeyTakesNoRenewalFromTheOld(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	n, ctx := newNetwork(t, keepertest.Options{}, 0), t.Context()
	linked, cut := context.WithCancel(ctx)
	defer cut()
	n.addRelayAt(listen(), relay.Config{Dial: func(ctx context.Context, kind, address string) (net.Conn, error) {
		if linked.Err() != nil {
			return nil, net.ErrClosed
		}
		conn, err := new(net.Dialer).DialContext(ctx, kind, address)
		if err == nil {
			context.AfterFunc(linked, func() { _ = conn.Close() })
		}
		return conn, err
	}})
	stored := func() string { return string(get(n.Layout.Relay(1).Relay()).CertPEM()) }
	old, before := n.AsOperator(), stored()
	cut()
	n.Until("the relay is cut off", func() bool {
		_, err := n.Client.ProbeRelay(ctx, n.list.GetRelays()[0])
		return err != nil
	})
	get(old.HandOver(ctx, signing.AtHand(ledgertest.Key("next"))))
	if renewed, err := old.RenewRelays(ctx, n.Authority); pb.ReasonOf(err) != pb.Reason_REASON_UNAVAILABLE || stored() != before {
		t.Errorf("the old key renewed %v: %v", renewed, err)
	}
}

func TestARelayTakesNoRenewalFromAFrozenKey(t *testing.T) {
	t.Parallel()
	n, ctx := newNetwork(t, keepertest.Options{}, 1), t.Context()
	o, recovery := n.AsOperator(), signing.AtHand(ledgertest.Key("recovery"))
	get(o.Appoint(ctx, recovery, time.Hour, signing.Key{}))
	if _, _, err := o.With(recovery).Recover(ctx, false); err != nil {
		t.Fatal(err)
	}
	if renewed, err := o.RenewRelays(ctx, n.Authority); pb.ReasonOf(err) != pb.Reason_REASON_WRONG_KEY {
		t.Errorf("the frozen key renewed %v: %v", renewed, err)
	}
	get(o.Appoint(ctx, recovery, time.Hour, recovery))
	get(o.RenewRelays(ctx, n.Authority))
}
