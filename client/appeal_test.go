package client

import (
	"bytes"
	"context"
	"iter"
	"reflect"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
)

// overConnect plays a test in virtual time, with mocks that can refuse every call.
func overConnect(t *testing.T, play func(*testing.T)) {
	t.Run(onlyConnect, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			t.Cleanup(func() { time.Sleep(time.Hour) })
			play(t)
		})
	})
}

func firstError[T any](items iter.Seq2[T, error]) (err error) {
	for _, err = range items {
		break
	}
	return err
}

// makeCall makes a call of the schema with an empty request.
func makeCall(ctx context.Context, c *Client, name string) error {
	switch name {
	case "GetModule":
		_, err := c.Module(ctx, puzzle.ModuleKind(largestModule()))
		return err
	case "ListAccounts":
		_, err := c.WeightedAccounts(ctx)
		return err
	case "ProveWeight":
		_, _, err := c.ProveWeight(ctx, 1, "host")
		return err
	case "ListWeights":
		_, _, err := c.Weights(ctx, 1)
		return err
	case "Export":
		return firstError(c.Export(ctx, 1))
	case "StreamFacts":
		return firstError(c.Facts(ctx, 0))
	}
	method := reflect.ValueOf(c).MethodByName(name)
	err, _ := reflect.TypeAssert[error](method.Call([]reflect.Value{reflect.ValueOf(ctx), reflect.New(method.Type().In(1).Elem())})[1])
	return err
}

func TestNoCallEndsOnOneKeepersRefusal(t *testing.T) {
	testmode.Full(t)
	notTheClients := []string{"Ask", "Follow", "Forward", "PassNotes", "StreamBulletins", "ReadClocks", "FollowSigner", "SignClock", "Introduce", "Generate", "Install"}
	for name, taken := range trustLevels {
		// TestOneFaultyKeeperCostsItsHostNoPay has the refusals that a host checks.
		if taken == byItsCaller && name != "PostOrder" && name != "ListAccounts" || slices.Contains(notTheClients, name) {
			continue
		}
		for _, reason := range []pb.Reason{pb.Reason_REASON_DRIFTED, pb.Reason_REASON_OVERLOADED} {
			t.Run(name+"/"+reason.String(), func(t *testing.T) {
				t.Parallel()
				overConnect(t, func(t *testing.T) {
					c, liar, _ := liarFirst(t)
					liar.refusesAll.Store(&pb.Refusal{Reason: reason, RetryAfterMs: time.Hour.Milliseconds()})
					ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
					defer cancel()
					if err := makeCall(ctx, c, name); pb.ReasonOf(err) == reason || ctx.Err() != nil {
						t.Errorf("one keeper says %v, and the client has %v", reason, err)
					}
				})
			})
		}
	}
}

func TestASoundRefusalStandsWhileKeepersAreLost(t *testing.T) {
	overConnect(t, func(t *testing.T) {
		c, first, others := liarFirst(t)
		for _, m := range append(others, first) {
			m.refusesAll.Store(&pb.Refusal{Reason: pb.Reason_REASON_NOT_FOUND})
		}
		for lost, m := range others {
			m.paused.Store(true)
			if err := makeCall(t.Context(), c, "GetVerdict"); pb.ReasonOf(err) != pb.Reason_REASON_NOT_FOUND {
				t.Errorf("with %d lost, a look-up gives %v", lost+1, err)
			}
			if err := makeCall(t.Context(), c, "GetProof"); Retryable(err) != (lost+1 == len(others)) {
				t.Errorf("with %d lost, a proof gives %v", lost+1, err)
			}
		}
	})
}

func TestOneKeepersAnswerOverturnsNoSoundRefusal(t *testing.T) {
	overConnect(t, func(t *testing.T) {
		c, first, others := liarFirst(t)
		for _, m := range append(others[1:], first) {
			m.refusesAll.Store(&pb.Refusal{Reason: pb.Reason_REASON_NOT_FOUND})
		}
		if err := makeCall(t.Context(), c, "GetAccount"); pb.ReasonOf(err) != pb.Reason_REASON_NOT_FOUND {
			t.Errorf("only one keeper knows the account, and the client has %v", err)
		}
	})
}

func TestOneKeepersFalseModuleIsLeft(t *testing.T) {
	virtual(t, func(t *testing.T) {
		c, liar, _ := liarFirst(t)
		liar.serveModule = func(r *pb.GetModuleRequest) *pb.GetModuleResponse {
			return protocol.ModulePart(bytes.Repeat([]byte{1}, 100), r)
		}
		wantLargestModule(t, c)
	})
}
