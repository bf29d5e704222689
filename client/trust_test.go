package client

import (
	"context"
	"fmt"
	"math/bits"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoregistry"

	"kestrelgrid.example/assay/internal/support/knownbug"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func TestTheTableSaysWhoseWordEachCallTakes(t *testing.T) {
	var calls []string
	for file := range protoregistry.GlobalFiles.RangeFiles {
		for i := range file.Services().Len() {
			for methods, j := file.Services().Get(i).Methods(), 0; file.Package() == "assay.v1" && j < methods.Len(); j++ {
				calls = append(calls, strings.TrimSuffix(string(methods.Get(j).Input().Name()), "Request"))
			}
		}
	}
	for _, call := range calls {
		if _, listed := trustLevels[call]; !listed {
			t.Errorf("the table of trust levels lacks %s", call)
		}
	}
	for call := range trustLevels {
		if !slices.Contains(calls, call) {
			t.Errorf("the schema lacks %s", call)
		}
	}
}

// says has a mock give one answer to every look-up that has that type.
func (m *mock) says(answer proto.Message) { m.reads(func(*pb.AsOf) proto.Message { return answer }) }

// reads is says for an answer that changes.
func (m *mock) reads(answer func(*pb.AsOf) proto.Message) { m.answer.Store(&answer) }

func scripted[R proto.Message](m *mock, asOf *pb.AsOf) (answer R, is bool) {
	if given := m.answer.Load(); given != nil {
		answer, is = (*given)(asOf).(R)
	}
	return answer, is
}

func (m *mock) GetEpoch(ctx context.Context, r *pb.GetEpochRequest) (*pb.GetEpochResponse, error) {
	if answer, is := scripted[*pb.GetEpochResponse](m, r.GetAsOf()); is {
		return answer, nil
	}
	return m.UnimplementedRecordServiceHandler.GetEpoch(ctx, r)
}

func (m *mock) GetHost(ctx context.Context, r *pb.GetHostRequest) (*pb.GetHostResponse, error) {
	if answer, is := scripted[*pb.GetHostResponse](m, r.GetAsOf()); is {
		return answer, nil
	}
	return m.UnimplementedRecordServiceHandler.GetHost(ctx, r)
}

func TestSoundKeepersThatAreUnequallyFarAgree(t *testing.T) {
	virtual(t, func(t *testing.T) {
		c, first, others := liarFirst(t)
		for i, m := range append(others, first) {
			n := uint64(10 + i)
			m.says(&pb.GetSettingsResponse{
				Index: n, Epoch: &pb.Epoch{ServedUntil: int64(n), Counts: &pb.Counts{Claims: uint32(n)}}, Usage: []*pb.Usage{{Rows: n}},
				Backups: []*pb.Backup{{Id: 1, Index: n}}, Grants: []*pb.Grant{{Spent: []*pb.Spending{{Amount: n, LastAt: int64(n)}}}},
			})
		}
		for _, lost := range others[:3] {
			lost.paused.Store(true)
			if got, err := c.GetSettings(t.Context(), new(pb.GetSettingsRequest)); err != nil || got.GetIndex() < 11 || got.GetIndex() > 13 {
				t.Errorf("the client has %v (%v)", got, err)
			}
		}
	})
}

func TestOneFaultyKeeperSwallowsNoHoldRosterOrRevocation(t *testing.T) {
	virtual(t, func(t *testing.T) {
		c, _, sound := liarFirst(t)
		for _, m := range sound {
			m.books.conflicts = true
		}
		for _, order := range []*pb.Order{{HoldEpoch: new(uint64(2))}, {Roster: new(pb.Roster)}, {HoldEpoch: new(uint64(2)), Grants: []*pb.Grant{{}}}} {
			if _, err := c.PostOrder(t.Context(), &pb.PostOrderRequest{Order: order}); pb.ReasonOf(err) != pb.Reason_REASON_CONFLICT {
				t.Errorf("only one keeper took %v, and the client has %v", order, err)
			}
		}
	})
}

func TestOnlyAPlainHoldPassesThroughOneKeeper(t *testing.T) {
	virtual(t, func(t *testing.T) {
		c, only, others := liarFirst(t)
		var warnedOf []uint64
		c = c.Share(Options{Unconfirmed: func(keeper uint64) { warnedOf = append(warnedOf, keeper) }})
		for _, m := range others {
			m.stop()
		}
		hold := &pb.Order{Id: "hold", Epoch: 1, HoldEpoch: new(uint64(2))}
		must[*pb.GetSettingsResponse](t)(c.GetSettingsForHold(t.Context()))
		must[*pb.PostOrderResponse](t)(c.PostOrder(t.Context(), &pb.PostOrderRequest{Order: hold}))
		if !slices.Equal(warnedOf, []uint64{only.id, only.id}) {
			t.Errorf("the caller was warned of keepers %v", warnedOf)
		}
		hold.Grants = []*pb.Grant{{}}
		if _, err := c.PostOrder(t.Context(), &pb.PostOrderRequest{Order: hold}); !Retryable(err) {
			t.Errorf("a hold with a revocation gives %v", err)
		}
		if _, err := c.GetSettings(t.Context(), new(pb.GetSettingsRequest)); !Retryable(err) {
			t.Errorf("the settings give %v", err)
		}
	})
}

// A faulty leader can keep the others from serving for a while. Their statuses still show no hold, and no such date.
func TestKeepersThatCannotServeStillDenyAFalseHold(t *testing.T) {
	virtual(t, func(t *testing.T) {
		c, liar, others := liarFirst(t)
		liar.says(&pb.GetSettingsResponse{Index: 900})
		for _, m := range others {
			m.books.unserved = true
		}
		if got, err := c.GetSettingsForHold(t.Context()); !Retryable(err) {
			t.Errorf("the date is %v (%v)", got, err)
		}
		if _, err := c.PostOrder(t.Context(), &pb.PostOrderRequest{Order: &pb.Order{HoldEpoch: new(uint64(2))}}); !Retryable(err) {
			t.Errorf("the hold gives %v", err)
		}
		must[*pb.PostOrderResponse](t)(c.PostOrder(t.Context(), &pb.PostOrderRequest{Order: &pb.Order{HoldEpoch: new(uint64)}}))
	})
}

// duringAChange returns a client whose file lists a roster that waits for its last keeper, which is to replace some of the first.
func duringAChange(t *testing.T, inForce, leaving int) (*Client, []*mock, *pb.GetSettingsResponse) {
	network, mocks := startMocks(t, inForce+1)
	all := network.GetKeepers()
	now := &pb.GetSettingsResponse{Roster: &pb.Roster{Generation: 1, Keepers: all[:inForce]}, NextRoster: orderedRoster(network, 2, all[leaving:]...)}
	for _, m := range mocks {
		m.roster = certified(network, now.GetRoster(), 2)
		m.says(now)
	}
	mocks[inForce].stop()
	c, _ := newClient(t, WithRoster(network, now.GetNextRoster()), mocks, Options{})
	return c, mocks, now
}

func TestAKeeperThatIsLeavingConfirmsADebit(t *testing.T) {
	virtual(t, func(t *testing.T) {
		c, mocks, _ := duringAChange(t, 5, 1)
		mocks[4].stop()
		must[*pb.PostOrderResponse](t)(c.PostOrder(t.Context(), aDebit))
		mocks[3].stop()
		if _, err := c.PostOrder(t.Context(), aDebit); !Retryable(err) {
			t.Errorf("with three keepers of five, a debit gives %v", err)
		}
	})
}

func TestALoneKeeperThatWaitsForASecondIsBelieved(t *testing.T) {
	virtual(t, func(t *testing.T) {
		c, _, _ := duringAChange(t, 1, 0)
		must[*pb.GetSettingsResponse](t)(c.GetSettings(t.Context(), new(pb.GetSettingsRequest)))
		must[*pb.PostOrderResponse](t)(c.PostOrder(t.Context(), aCredit))
	})
}

func TestOneKeeperCannotNameItsOwnWitness(t *testing.T) {
	virtual(t, func(t *testing.T) {
		c, mocks, now := duringAChange(t, 3, 1)
		mocks[2].stop()
		mocks[1].roster = now.GetRoster()
		if _, err := c.GetSettings(t.Context(), new(pb.GetSettingsRequest)); !Retryable(err) {
			t.Errorf("only keeper 2 says that there is a keeper 1, and the settings give %v", err)
		}
		c.Learn(mocks[0].roster)
		must[*pb.GetSettingsResponse](t)(c.GetSettings(t.Context(), new(pb.GetSettingsRequest)))
	})
}

func TestOnlyACertificateForItsWaitProvesAKeeperThatTheFileHasDropped(t *testing.T) {
	virtual(t, func(t *testing.T) {
		for _, nextGeneration := range []uint64{2, 0} {
			c, mocks, now := duringAChange(t, 3, 1)
			mocks[1].roster = certified(c.Network(), now.GetRoster(), nextGeneration)
			mocks[2].stop()
			if _, err := c.PostOrder(t.Context(), aCredit); (err == nil) != (nextGeneration == 2) {
				t.Errorf("with a certificate that awaits generation %d, a credit gives %v", nextGeneration, err)
			}
		}
	})
}

func TestAClientFollowsOnlyARosterThatIsCertifiedInForce(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, mocks := startMocks(t, 4)
		all := network.GetKeepers()
		first, second := &pb.Roster{Generation: 1, Keepers: all[:3]}, orderedRoster(network, 2, all[1:]...)
		frozen := protocol.Signer{Network: protocol.NetworkID(network), Key: operatorKey}
		thief := protocol.Signer{Network: frozen.Network, Key: mocks[0].signer.Key}
		unlogged := frozen.HandOver(&pb.Roster{Generation: 1, Keepers: all[:1]}, thief)
		thief.Successions = unlogged.GetSuccessions()
		borrowed := frozen.HandOver(certified(network, first, 0), thief)
		unsigned := certified(network, &pb.Roster{Generation: 3, Keepers: all[:1]}, 0)

		c, _ := newClient(t, WithRoster(network, first), mocks, Options{})
		follows := func(shown, want *pb.Roster, what string) {
			t.Helper()
			c.Learn(shown)
			if c.Keepers()[0].GetId() != want.GetKeepers()[0].GetId() || len(c.Keepers()) != 3 || len(c.Successions()) != 0 {
				t.Errorf("after %s it follows %v, with %d successions", what, c.Keepers(), len(c.Successions()))
			}
		}
		follows(second, first, "a roster that is only ordered")
		follows(unlogged, first, "a succession that was never logged")
		follows(borrowed, first, "a succession with the certificate of the roster before")
		follows(unsigned, first, "a roster that the operator has not signed")
		c.cluster.learnRelays(thief.Relays(&pb.RelayList{Generation: 1_000_000}))
		follows(certified(network, second, 0), second, "a thief's list of relays and a true change")
		follows(certified(network, first, 2), second, "an old certificate")
	})
}

func TestKnownIssueAFrozenKeysListOfRelaysIsFollowed(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, mocks := startMocks(t, 3)
		frozen := protocol.Signer{Network: protocol.NetworkID(network), Key: operatorKey}
		for _, m := range mocks {
			m.relays = frozen.Relays(&pb.RelayList{Generation: 1})
		}
		mocks[0].relays = frozen.Relays(&pb.RelayList{Generation: 2})
		c, _ := newClient(t, network, mocks, Options{})
		must[*pb.WatchResponse](t)(c.At(1).Watch(t.Context(), new(pb.WatchRequest)))
		knownbug.Want(t, c.Relays().GetGeneration() < 2, "it follows a list that only one keeper of three has")
	})
}

func TestAClientResumesARosterThatAnEarlierReleaseStored(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, mocks := startMocks(t, 2)
		c, _ := newClient(t, network, mocks, Options{})
		c.Follow(&pb.Followed{Roster: &pb.Roster{Generation: 3, Keepers: network.GetKeepers()[:1]}})
		c.Follow(&pb.Followed{Roster: orderedRoster(network, 2, network.GetKeepers()[1])})
		if keepers := c.Keepers(); len(keepers) != 1 || keepers[0].GetId() != 2 {
			t.Errorf("it follows %v", keepers)
		}
	})
}

func TestAnAgreementTakesInKeepersThatTheFileLacks(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, mocks := startMocks(t, 5)
		all := network.GetKeepers()
		for _, m := range mocks[:2] {
			m.stop()
		}
		c, _ := newClient(t, WithRoster(network, &pb.Roster{Generation: 1, Keepers: all[:3]}), mocks, Options{})
		time.AfterFunc(5*time.Second, func() { c.Learn(signedRoster(network, 3, all[2:]...)) }) // as a relay's first answer does
		must[*pb.GetAccountsResponse](t)(c.Identify(t.Context(), new(pb.GetAccountsRequest)))
	})
}

func (m *mock) PostGoodbye(ctx context.Context, _ *pb.PostGoodbyeRequest) (*pb.PostGoodbyeResponse, error) {
	_, err := m.PostOrder(ctx, nil)
	return new(pb.PostGoodbyeResponse), err
}

func TestOneFaultyKeeperSwallowsNoGoodbye(t *testing.T) {
	virtual(t, func(t *testing.T) {
		c, _, sound := liarFirst(t)
		for _, m := range sound {
			m.books.conflicts = true
		}
		if _, err := c.PostGoodbye(t.Context(), new(pb.PostGoodbyeRequest)); pb.ReasonOf(err) != pb.Reason_REASON_CONFLICT {
			t.Errorf("only one keeper took the goodbye, and the client has %v", err)
		}
	})
}

func TestOneKeeperInventsNoLeaver(t *testing.T) {
	virtual(t, func(t *testing.T) {
		c, _, _ := liarFirst(t)
		naming := func(address string) *pb.NetworkStatus_Report {
			return &pb.NetworkStatus_Report{Status: &pb.GetStatusResponse{Leaving: []*pb.Keeper{{Id: 9, Address: address}, {Id: 9, Address: address}}}}
		}
		survey := &pb.NetworkStatus{Leaving: []*pb.NetworkStatus_Report{{Keeper: 9, Status: new(pb.GetStatusResponse)}}}
		for _, address := range []string{"invented:1", "true:1"} {
			survey.Keepers = append(survey.Keepers, naming(address))
			if got := c.ConfirmedLeavers(survey); len(got) > 0 {
				t.Errorf("one keeper's word gives %v", got)
			}
		}
		survey.Keepers = append(survey.Keepers, naming("true:1"))
		if got := c.ConfirmedLeavers(survey); len(got) != 1 || got[0].GetAddress() != "true:1" {
			t.Errorf("two keepers' word gives %v", got)
		}
	})
}

func TestOneKeeperWithholdsNoExport(t *testing.T) {
	virtual(t, func(t *testing.T) {
		c, liar, _ := liarFirst(t)
		liar.books.refuses = true
		for _, err := range c.ExportMessages(t.Context(), &pb.ExportRequest{Epoch: 1}) {
			if err != nil {
				t.Error(err)
			}
		}
	})
}

func TestOneFaultyKeeperConfirmsNoOrderAsTheOthersCarrier(t *testing.T) {
	for _, denies := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			t.Cleanup(func() { time.Sleep(time.Hour) })
			network, mocks := startMocks(t, 5)
			mocks[0].denies = func() bool { return denies }
			c, _ := newClient(t, network, mocks, Options{Dial: dialMocks(mocks[:1])})
			if _, err := c.PostOrder(t.Context(), aCredit); !Retryable(err) {
				t.Errorf("a credit on one keeper's word gives %v", err)
			}
		})
	}
}

func TestKeepersThatHangLeaveNoLookUpToOneKeepersWord(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	// The client's choices have every order of one liar, two keepers that hang and two sound ones.
	const keepers = 5
	for liar := range keepers {
		for hung := range uint(1 << keepers) {
			if bits.OnesCount(hung) == 2 && hung&(1<<liar) == 0 {
				t.Run(fmt.Sprintf("liar %d, hung %05b", liar, hung), func(t *testing.T) {
					virtual(t, func(t *testing.T) { lookUpBesideHungKeepers(t, liar, hung) })
				})
			}
		}
	}
}

func lookUpBesideHungKeepers(t *testing.T, liar int, hung uint) {
	network, mocks := startMocks(t, 5)
	c, preferred := newClient(t, network, mocks, Options{})
	for i, m := range preferred {
		m.says(&pb.GetEpochResponse{Epoch: &pb.Epoch{Number: 1}})
		m.delay.Store(1e6)
		m.paused.Store(hung&(1<<i) != 0)
	}
	preferred[liar].says(&pb.GetEpochResponse{Epoch: &pb.Epoch{Number: 9}})
	preferred[liar].delay.Store(0)
	var warnings int
	c.options.Unconfirmed = func(uint64) { warnings++ }
	ctx, cancel := context.WithTimeout(t.Context(), loneWait/2)
	defer cancel()
	if got, err := c.GetEpoch(ctx, new(pb.GetEpochRequest)); got.GetEpoch().GetNumber() != 1 || warnings > 0 {
		t.Errorf("with two keepers hung, the client has %v after %d warnings (%v)", got, warnings, err)
	}
	for i, m := range preferred {
		m.paused.Store(i != liar)
	}
	if got, err := c.GetEpoch(t.Context(), new(pb.GetEpochRequest)); got.GetEpoch().GetNumber() != 9 || warnings != 1 {
		t.Errorf("with four keepers hung, the client has %v after %d warnings (%v)", got, warnings, err)
	}
}

func TestTheOnlyKeeperThatAnswersIsBelievedThoughItIsTheLastChoice(t *testing.T) {
	virtual(t, func(t *testing.T) {
		c, first, others := liarFirst(t)
		for _, m := range []*mock{first, others[0], others[1], others[2]} {
			m.paused.Store(true)
		}
		others[3].says(new(pb.GetEpochResponse))
		must[*pb.GetEpochResponse](t)(c.GetEpoch(t.Context(), new(pb.GetEpochRequest)))
	})
}
