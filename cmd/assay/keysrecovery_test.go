package main

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/operator/signing"
	"kestrelgrid.example/assay/internal/setup/keys"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// useUpSuccessions replaces the operator's key as often as it can be, each time with a joint key whose signatures are the longest.
func useUpSuccessions(t *testing.T, thief operator.Operator) operator.Operator {
	t.Helper()
	var members []signing.Key
	thief.Courier = func(_ context.Context, d *pb.Draft) error {
		for _, member := range members[max(len(members)-protocol.MaxMembers-1, 0):] {
			signing.Sign(d, member.Private)
		}
		return nil
	}
	var publics [][]byte
	for len(thief.Signer.Successions) < protocol.MaxSuccessions {
		key := ledgertest.Key(fmt.Sprint("thief ", len(members)))
		members, publics = append(members, signing.AtHand(key)), append(publics, keys.Public(key))
		if len(publics) >= protocol.MaxMembers {
			next, err := signing.WriteJointKey(filepath.Join(t.TempDir(), "joint"), protocol.MaxMembers, publics[len(publics)-protocol.MaxMembers:])
			noError(t, err)
			thief, err = thief.HandOver(t.Context(), next)
			noError(t, err)
		}
	}
	return thief
}

func TestARecoveryKeyTakesTheNetworkBackFromAThiefWhoHasReplacedTheKey(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c, ctx := keepertest.New(t, keepertest.Options{Keepers: 3}), t.Context()
	firstFile := textOf(t, c.Layout.Network())
	recovery, public := newKeyFile(t, c)
	expectOn(t, c, keysCommand(), exitBadInput, "not the recovery key", "recover", recovery)
	expectOn(t, c, keysCommand(), exitBadInput, "--force", "recovery", public, "--delay", "59m")
	expectOn(t, c, keysCommand(), 0, "delay of 1h0m0s", "recovery", public, "--delay", "1h")

	thief := useUpSuccessions(t, c.AsOperator())
	_, _, err := thief.ChangeKeepers(ctx, operator.Change{Leave: 3})
	noError(t, err)
	if _, _, err := thief.ChangeKeepers(ctx, operator.Change{Leave: 2}); pb.ReasonOf(err) != pb.Reason_REASON_LIMIT {
		t.Errorf("the thief's second change of keepers gives %v", err)
	}
	c.Stop(3)
	accomplice := signing.AtHand(ledgertest.Key("accomplice"))
	noError(t, thief.Grant(ctx, &pb.Grant{Rights: []pb.Right{pb.Right_RIGHT_HOLD}}, accomplice))
	_, err = thief.Appoint(ctx, signing.Key{}, 0, signing.Key{})
	noError(t, err)
	expectOn(t, c, keysCommand(), 0, "IS REPLACED", "list")

	expectOn(t, c, keysCommand(), 0, "is frozen", "recover", recovery)
	expectOn(t, c, keysCommand(), 0, "is frozen", "recover", recovery)
	for _, o := range []operator.Operator{thief, thief.With(accomplice)} {
		if err := o.Release(ctx); pb.ReasonOf(err) != pb.Reason_REASON_WRONG_KEY {
			t.Errorf("an order of the thief's gives %v", err)
		}
	}
	c.Until("the takeover is due", func() bool {
		c.Advance(shortestUsualDelay / 30) // one long step would be an outage, which does not count
		_, err := c.Client.ConfirmTakeover(ctx, new(pb.ConfirmTakeoverRequest))
		return err == nil
	})
	expectOn(t, c, keysCommand(), 0, "is now "+public, "recover", recovery)
	expectOn(t, c, keysCommand(), 0, "is now "+public, "recover", recovery)
	expectOn(t, c, keysCommand(), 0, "is now", "replace", "--operator-key", recovery)
	expectOn(t, c, keepersCommand(), 0, "to be [1]", "remove", "2", "--operator-key", recovery)
	if old, _ := settingsByFile(t, firstFile); len(old.Keepers()) != 1 || len(old.Successions()) != protocol.MaxSuccessions+2 {
		t.Errorf("a client with the first file follows keepers %v, and %d successions", old.Keepers(), len(old.Successions()))
	}
}

// A thief's keeper may have joined before the key was frozen.
func TestARecoveryAsksNoKeeperThatTheThiefHasAddedForTheSettings(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c, ctx := keepertest.New(t, keepertest.Options{Keepers: 3}), t.Context()
	recovery := signing.AtHand(ledgertest.Key("recovery"))
	_, err := c.AsOperator().Appoint(ctx, recovery, time.Hour, signing.Key{})
	noError(t, err)
	file := proto.CloneOf(c.Network)
	file.Keepers = file.GetKeepers()[:1]
	c.Change(0, 4)
	c.Start(4)
	c.Until("the thief's keeper has joined", func() bool { return len(c.Status(1).GetRoster().GetKeepers()) == 4 })
	own, err := client.New(file, client.Options{Direct: true})
	noError(t, err)
	defer own.Close()
	_, err = own.GetSettings(ctx, new(pb.GetSettingsRequest))
	noError(t, err)
	c.Stop(1)
	_, _, err = operator.Operator{Client: own, Signer: c.Operator}.With(recovery).Recover(ctx, false)
	if len(own.Keepers()) != 4 || err == nil || !strings.Contains(err.Error(), "no keeper of the network file") {
		t.Errorf("with keepers %v known, it gives %v", own.Keepers(), err)
	}
}
