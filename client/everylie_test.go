package client

import (
	"context"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/support/testmode"
	"kestrelgrid.example/assay/internal/wire/agree"
	"kestrelgrid.example/assay/internal/wire/wiretest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func scriptedOnly[R proto.Message](m *mock) (R, error) {
	answer, is := scripted[R](m, nil)
	if !is {
		return answer, connect.NewError(connect.CodeUnimplemented, io.EOF)
	}
	return answer, nil
}

func (m *mock) GetVerdict(context.Context, *pb.GetVerdictRequest) (*pb.GetVerdictResponse, error) {
	return scriptedOnly[*pb.GetVerdictResponse](m)
}

func (m *mock) GetCommittee(context.Context, *pb.GetCommitteeRequest) (*pb.GetCommitteeResponse, error) {
	return scriptedOnly[*pb.GetCommitteeResponse](m)
}

func (m *mock) ListHistory(context.Context, *pb.ListHistoryRequest) (*pb.ListHistoryResponse, error) {
	return scriptedOnly[*pb.ListHistoryResponse](m)
}

func (m *mock) SumLines(context.Context, *pb.SumLinesRequest) (*pb.SumLinesResponse, error) {
	return scriptedOnly[*pb.SumLinesResponse](m)
}

// everyLie is one way to ask for an answer of some type.
type everyLie struct {
	name string
	// truth has a value in each field, so that each can be hidden.
	truth proto.Message
	ask   func(context.Context, *Client) (proto.Message, error)
}

func filled[R proto.Message](empty R, mend ...func(R)) R {
	for _, lie := range wiretest.Lies(empty) {
		if strings.HasSuffix(lie.Name, "altered") {
			lie.Tell(empty)
		}
	}
	for _, change := range mend {
		change(empty)
	}
	return empty
}

func lookingUp[Q, R proto.Message](name string, method func(*Client, context.Context, Q) (R, error), request Q, truth R) everyLie {
	return everyLie{name, truth, func(ctx context.Context, c *Client) (proto.Message, error) { return method(c, ctx, request) }}
}

func allLookUps() []everyLie {
	accounts := filled(new(pb.ListAccountsResponse), func(a *pb.ListAccountsResponse) {
		a.NextPageToken = ""
		a.Accounts[0].Balance += protocol.AllHeld(a.GetBooks().GetTotals()) - protocol.Total(a.GetAccounts()[0])
	})
	facts := filled(new(pb.StreamFactsResponse), func(a *pb.StreamFactsResponse) { a.Facts[0].Seq = 0 })
	return []everyLie{
		lookingUp("GetSettings", (*Client).GetSettings, new(pb.GetSettingsRequest), filled(new(pb.GetSettingsResponse))),
		lookingUp("Watch", (*Client).Watch, new(pb.WatchRequest), filled(new(pb.WatchResponse))),
		lookingUp("GetEpoch", (*Client).GetEpoch, new(pb.GetEpochRequest), filled(new(pb.GetEpochResponse))),
		lookingUp("GetAccount", (*Client).GetAccount, new(pb.GetAccountRequest), filled(new(pb.GetAccountResponse))),
		lookingUp("GetAccount to judge", (*Client).ConfirmAccount, new(pb.GetAccountRequest), filled(new(pb.GetAccountResponse))),
		lookingUp("GetAccounts", (*Client).GetAccounts, new(pb.GetAccountsRequest), filled(new(pb.GetAccountsResponse))),
		lookingUp("GetAccounts to pay", (*Client).Identify, new(pb.GetAccountsRequest), filled(new(pb.GetAccountsResponse))),
		lookingUp("GetHost", (*Client).GetHost, new(pb.GetHostRequest), filled(new(pb.GetHostResponse))),
		lookingUp("GetVerdict", (*Client).GetVerdict, new(pb.GetVerdictRequest), filled(new(pb.GetVerdictResponse))),
		lookingUp("GetCommittee", (*Client).GetCommittee, new(pb.GetCommitteeRequest), filled(new(pb.GetCommitteeResponse))),
		lookingUp("ListHosts", (*Client).ListHosts, new(pb.ListHostsRequest), filled(new(pb.ListHostsResponse))),
		lookingUp("ListHistory", (*Client).ListHistory, new(pb.ListHistoryRequest), filled(new(pb.ListHistoryResponse))),
		lookingUp("ListStatement", (*Client).ListStatement, new(pb.ListStatementRequest), filled(new(pb.ListStatementResponse))),
		lookingUp("SumLines", (*Client).SumLines, new(pb.SumLinesRequest), filled(new(pb.SumLinesResponse))),
		lookingUp("ListFigures", (*Client).ListFigures, &pb.ListFiguresRequest{Epochs: []uint64{1, 2}}, filled(new(pb.ListFiguresResponse))),
		lookingUp("ListOrders", (*Client).ListOrders, new(pb.ListOrdersRequest), filled(new(pb.ListOrdersResponse), func(a *pb.ListOrdersResponse) { a.NextPageToken = "" })),
		lookingUp("ListAccounts", (*Client).AllAccounts, new(pb.ListAccountsRequest), accounts),
		lookingUp("ListAccounts of all", (*Client).AllAccounts, &pb.ListAccountsRequest{All: true}, accounts),
		lookingUp("ListAccounts with earnings", (*Client).AllAccounts, &pb.ListAccountsRequest{WithEarnings: true}, accounts),
		lookingUp("ListAccounts with addresses", (*Client).AllAccounts, &pb.ListAccountsRequest{WithAddress: true}, accounts),
		{"ListFigures as books", filled(new(pb.ListFiguresResponse), func(a *pb.ListFiguresResponse) {
			a.Figures[0] = &pb.Figures{Books: a.GetFigures()[0].GetBooks()}
			a.Figures[0].Books.Settled = false
		}), func(ctx context.Context, c *Client) (proto.Message, error) {
			books, err := c.Books(ctx, 0)
			return &pb.ListFiguresResponse{Figures: []*pb.Figures{{Books: books}}}, err
		}},
		{"StreamFacts", facts, func(ctx context.Context, c *Client) (proto.Message, error) {
			for fact, err := range c.Facts(ctx, 0) {
				return &pb.StreamFactsResponse{Facts: []*pb.Fact{fact}}, err
			}
			return nil, nil
		}},
		{"PostOrder", &pb.PostOrderResponse{Short: []uint32{1}}, func(ctx context.Context, c *Client) (proto.Message, error) {
			answer, err := c.PostOrder(ctx, aDebit)
			return &pb.PostOrderResponse{Short: answer.GetShort()}, err
		}},
	}
}

func TestTheWalkOfLiesHasEveryCallThatTwoKeepersConfirm(t *testing.T) {
	walked := map[string]bool{}
	for _, lookUp := range allLookUps() {
		walked[strings.Fields(lookUp.name)[0]] = true
	}
	for _, empty := range []proto.Message{new(pb.PostGoodbyeResponse), new(pb.PostInstructionResponse), new(pb.PostEnrolmentResponse)} {
		walked[strings.TrimSuffix(string(proto.MessageName(empty).Name()), "Response")] = len(wiretest.Lies(empty)) == 0
	}
	for call, level := range trustLevels {
		if (level == twoKeepers || level == twoIfReachable || level == twoIfReachableOrWary) && !walked[call] {
			t.Errorf("no lie is told about %s", call)
		}
	}
}

// The quickest keeper falsifies each field of each answer in turn. It has the lowest ID, or is asked first.
func TestOneFaultyKeeperFalsifiesNoFieldOfALookUp(t *testing.T) {
	testmode.Full(t)
	for _, lookUp := range allLookUps() {
		t.Run(lookUp.name, func(t *testing.T) {
			t.Parallel()
			want, _ := agree.Undated(lookUp.truth)
			synctest.Test(t, func(t *testing.T) { lookUp.withstands(t, lookUp.truth, want) })
			synctest.Test(t, func(t *testing.T) { lookUp.withstands(t, want, want) }) // keepers of version 5 give no date
		})
	}
}

func (l everyLie) withstands(t *testing.T, truth, want proto.Message) {
	t.Cleanup(func() { time.Sleep(time.Hour) })
	network, mocks := startMocks(t, 5)
	c, _ := newClient(t, network, mocks, Options{Unconfirmed: func(uint64) { t.Error("it takes a lone word") }})
	c.route.move(c.route.current(), c.cluster.members.Load().find(1))
	for _, m := range mocks {
		m.serveFacts = func(ctx context.Context, _ *pb.StreamFactsRequest, send func(*pb.StreamFactsResponse) error) error {
			facts, _ := scripted[*pb.StreamFactsResponse](m, nil)
			_ = send(facts) // the reader may have left
			<-ctx.Done()
			return nil
		}
	}
	for _, m := range mocks[1:] {
		m.delay.Store(1e6)
		m.says(truth)
	}
	for _, lie := range wiretest.Lies(truth) {
		told := proto.Clone(truth)
		lie.Tell(told)
		mocks[0].says(told)
		c.route.move(c.route.current(), c.cluster.members.Load().find(1))
		if got, err := l.ask(t.Context(), c); err != nil || !proto.Equal(got, want) {
			t.Fatalf("%s, and the client has %v (%v)", lie.Name, got, err)
		}
	}
}

func TestOneFaultyKeeperSetsNoDeadline(t *testing.T) {
	virtual(t, func(t *testing.T) {
		c, liar, sound := liarFirst(t)
		truth := &pb.WatchResponse{Now: 1000, Hosts: 5, Epoch: &pb.Epoch{Revision: 1, Midpoint: 61_000, Params: protocol.DefaultParams()}}
		liar.says(&pb.WatchResponse{Now: 1, Hosts: 1e6, Epoch: &pb.Epoch{Revision: 99, Midpoint: 1e9, Params: &pb.Params{ValidationMs: 1e9}}})
		for _, m := range sound {
			m.says(truth)
		}
		for _, asker := range []*Client{c, c.Wary(), c.At(liar.id)} {
			must[*pb.WatchResponse](t)(asker.Watch(t.Context(), new(pb.WatchRequest)))
			if terms := c.terms(new(pb.PostOpeningRequest)); terms.Hosts != 5 || terms.Left > time.Minute || terms.Left < 59*time.Second {
				t.Errorf("an opening goes by %+v", terms)
			}
		}
	})
}

func TestALookUpTakesALoneWordOnlyAfterAllKeepersWereAsked(t *testing.T) {
	testmode.Full(t)
	for keepers := 1; keepers <= 7; keepers++ {
		// The sound keeper is the client's last choice, and is far.
		for _, soundServes := range []bool{true, false} {
			synctest.Test(t, func(t *testing.T) {
				t.Cleanup(func() { time.Sleep(time.Hour) })
				var warnings int
				network, mocks := startMocks(t, keepers)
				c, preferred := newClient(t, network, mocks, Options{Unconfirmed: func(uint64) { warnings++ }})
				for i, m := range preferred {
					m.books.unserved = i > 0 && (i < keepers-1 || !soundServes)
				}
				preferred[keepers-1].delay.Store(int64(300 * time.Millisecond))
				start := time.Now()
				must[*pb.GetAccountResponse](t)(c.GetAccount(t.Context(), new(pb.GetAccountRequest)))
				if isLone := keepers > 1 && !soundServes; (warnings > 0) != isLone || time.Since(start) > loneWait {
					t.Errorf("%d keepers, of which the last serves: %v; %d warnings after %v", keepers, soundServes, warnings, time.Since(start))
				}
			})
		}
	}
}

func TestOneFaultyKeeperLengthensNoPageThatAnotherEndsEarly(t *testing.T) {
	virtual(t, func(t *testing.T) {
		c, liar, sound := liarFirst(t)
		figures := []*pb.Figures{{Accepted: 1}, {Accepted: 2}}
		liar.says(&pb.ListFiguresResponse{AsOf: &pb.AsOf{Index: 9}, Figures: []*pb.Figures{figures[0], {Accepted: 666}}})
		sound[0].reads(func(asOf *pb.AsOf) proto.Message {
			if asOf.GetIndex() == 9 {
				return &pb.ListFiguresResponse{AsOf: asOf, Figures: figures[:1]}
			}
			return &pb.ListFiguresResponse{AsOf: &pb.AsOf{Index: 8}, Figures: figures}
		})
		for _, m := range sound[1:] {
			m.stop()
		}
		if got, err := c.ListFigures(t.Context(), &pb.ListFiguresRequest{Epochs: []uint64{1, 2}}); len(got.GetFigures()) != 1 {
			t.Errorf("the client has %v (%v)", got, err)
		}
	})
}

// Its network file may be from before the network grew.
func TestAHostTakesNoLoneStandingHoweverFewKeepersItKnows(t *testing.T) {
	for keepers := 1; keepers <= 3; keepers++ {
		synctest.Test(t, func(t *testing.T) {
			t.Cleanup(func() { time.Sleep(time.Hour) })
			network, mocks := startMocks(t, keepers)
			c, _ := newClient(t, network, mocks, Options{})
			for _, m := range mocks[1:] {
				m.stop()
			}
			session := &HostSession{Client: c, news: c.subscribe()}
			_, err := session.lookAtAll(t.Context(), &pb.WatchRequest{Host: []byte{1}})
			if Retryable(err) != (keepers > 1) {
				t.Errorf("one keeper of %d answers, and the host has %v", keepers, err)
			}
		})
	}
}

func TestAFrozenKeeperHoldsNoNewsUpForTheWholeWait(t *testing.T) {
	for keepers := 2; keepers <= 7; keepers++ {
		synctest.Test(t, func(t *testing.T) {
			t.Cleanup(func() { time.Sleep(time.Hour) })
			network, mocks := startMocks(t, keepers)
			c, preferred := newClient(t, network, mocks, Options{})
			settle(t, c)
			preferred[1].paused.Store(true)
			start, limit := time.Now(), time.Second
			if keepers == 2 {
				limit += loneWait + catchUpWait
			}
			if _, err := c.Watch(t.Context(), &pb.WatchRequest{WaitMs: 25_000}); err != nil || time.Since(start) > limit {
				t.Errorf("among %d keepers, news took %v (%v)", keepers, time.Since(start), err)
			}
		})
	}
}

func TestOneKeeperDoesNotDecideWhetherAnOrderIsARepeat(t *testing.T) {
	known := books{
		settings: &pb.GetSettingsResponse{Order: &pb.PastOrder{ContentHash: protocol.OrderContentHash(aCredit.GetOrder())}},
		payee:    &pb.Account{Nonce: 2},
	}
	fresh := books{payee: &pb.Account{Nonce: 1}}
	virtual(t, func(t *testing.T) {
		for _, order := range []*pb.PostOrderRequest{aCredit, {OwnerOrder: &pb.OwnerOrder{Nonce: 2}}} {
			for isRepeat, told := range map[bool]struct{ truth, lie books }{true: {known, fresh}, false: {fresh, known}} {
				c, liar, sound := liarFirst(t)
				liar.books = told.lie
				liar.says(&pb.PostOrderResponse{Repeated: !isRepeat})
				for _, m := range sound {
					m.books = told.truth
				}
				if answer := must[*pb.PostOrderResponse](t)(c.PostOrder(t.Context(), order)); answer.GetRepeated() != isRepeat {
					t.Errorf("repeated is %v for %v", answer.GetRepeated(), order)
				}
			}
		}
	})
}
