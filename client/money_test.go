package client

import (
	"context"
	"slices"
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// books is what a mock says of money.
type books struct {
	givesNoReason bool
	short         []uint32
	refuses       bool
	// unserved makes it give nothing but its status.
	unserved bool
	// conflicts makes it say that an order's nonce is taken.
	conflicts bool
	payee     *pb.Account
	settings  *pb.GetSettingsResponse
}

func (m *mock) PostOrder(_ context.Context, r *pb.PostOrderRequest) (*pb.PostOrderResponse, error) {
	if answer, is := scripted[*pb.PostOrderResponse](m, nil); is {
		return answer, nil
	}
	if r.GetRecall() != nil { // as from a keeper of version 6
		return nil, refuse(&pb.Refusal{Reason: pb.Reason_REASON_MALFORMED})
	}
	if m.books.unserved {
		return nil, refuse(&pb.Refusal{Reason: pb.Reason_REASON_UNAVAILABLE})
	}
	if m.books.givesNoReason {
		return nil, refuse(&pb.Refusal{Message: "no"})
	}
	if m.books.conflicts {
		return nil, refuse(&pb.Refusal{Reason: pb.Reason_REASON_CONFLICT})
	}
	if m.books.refuses {
		return nil, refuse(&pb.Refusal{Reason: pb.Reason_REASON_UNFUNDED})
	}
	return &pb.PostOrderResponse{Short: m.books.short}, nil
}

func (m *mock) ListAccounts(_ context.Context, r *pb.ListAccountsRequest) (*pb.ListAccountsResponse, error) {
	if answer, is := scripted[*pb.ListAccountsResponse](m, r.GetAsOf()); is {
		return answer, nil
	}
	return &pb.ListAccountsResponse{Accounts: []*pb.Account{m.books.payee}}, nil
}

func (m *mock) GetAccounts(_ context.Context, r *pb.GetAccountsRequest) (*pb.GetAccountsResponse, error) {
	if answer, is := scripted[*pb.GetAccountsResponse](m, r.GetAsOf()); is {
		return answer, nil
	}
	return &pb.GetAccountsResponse{Accounts: []*pb.Account{m.books.payee}}, nil
}

func (m *mock) GetAccount(_ context.Context, r *pb.GetAccountRequest) (*pb.GetAccountResponse, error) {
	if m.books.unserved {
		return nil, refuse(&pb.Refusal{Reason: pb.Reason_REASON_UNAVAILABLE})
	}
	if answer, is := scripted[*pb.GetAccountResponse](m, r.GetAsOf()); is {
		return answer, nil
	}
	return &pb.GetAccountResponse{Account: m.books.payee}, nil
}

var (
	aDebit  = &pb.PostOrderRequest{Order: &pb.Order{Transfers: []*pb.Transfer{{Debit: 1}, {Debit: 2}}}}
	aCredit = &pb.PostOrderRequest{Order: &pb.Order{Transfers: []*pb.Transfer{{Credit: 1}}}}
)

// liarFirst returns a client of five keepers, with its first choice and the others, which are slower.
func liarFirst(t *testing.T) (c *Client, liar *mock, sound []*mock) {
	network, mocks := startMocks(t, 5)
	c, preferred := newClient(t, network, mocks, Options{})
	for _, m := range preferred[1:] {
		m.delay.Store(1e6)
	}
	return c, preferred[0], preferred[1:]
}

func TestOneFaultyKeeperAcknowledgesNoDebit(t *testing.T) {
	virtual(t, func(t *testing.T) {
		c, _, sound := liarFirst(t)
		for _, m := range sound {
			m.books.short = []uint32{1}
		}
		if answer, err := c.PostOrder(t.Context(), aDebit); err != nil || !slices.Equal(answer.GetShort(), []uint32{1}) {
			t.Errorf("the keepers left a row out, and the client has %v, %v", answer, err)
		}
	})
}

func TestALargeOrderIsSentAgainToAKeeperThatDoesNotRecallIt(t *testing.T) {
	virtual(t, func(t *testing.T) {
		c, _, sound := liarFirst(t)
		large := &pb.PostOrderRequest{Order: &pb.Order{Transfers: slices.Repeat(aCredit.GetOrder().GetTransfers(), leastRecalled)}}
		must[*pb.PostOrderResponse](t)(c.PostOrder(t.Context(), large))
		for _, m := range sound {
			m.books.refuses = true
		}
		if _, err := c.PostOrder(t.Context(), large); pb.ReasonOf(err) != pb.Reason_REASON_UNFUNDED {
			t.Errorf("the sound keepers refuse it, and the client has %v", err)
		}
	})
}

func TestOneFaultyKeeperAcknowledgesNoRefusedOrder(t *testing.T) {
	virtual(t, func(t *testing.T) {
		c, _, sound := liarFirst(t)
		for _, m := range sound {
			m.books.refuses = true
		}
		settings, hold := &pb.Order{Params: new(pb.Params)}, &pb.Order{HoldEpoch: new(uint64)}
		holdAndCredit := &pb.Order{HoldEpoch: new(uint64), Transfers: aCredit.GetOrder().GetTransfers()}
		for _, order := range []*pb.PostOrderRequest{aDebit, aCredit, {Order: settings}, {Order: hold}, {Order: holdAndCredit}} {
			if _, err := c.PostOrder(t.Context(), order); pb.ReasonOf(err) != pb.Reason_REASON_UNFUNDED {
				t.Errorf("the keepers refused %v, and the client has %v", order, err)
			}
		}
	})
}

func TestOneFaultyKeeperRefusesNoOrder(t *testing.T) {
	virtual(t, func(t *testing.T) {
		c, liar, _ := liarFirst(t)
		liar.books.refuses = true
		if _, err := c.PostOrder(t.Context(), aDebit); err != nil {
			t.Errorf("the keepers carried the order out, and the client has %v", err)
		}
	})
}

func TestOneFaultyLeadersTwoHistoriesConfirmNoDebit(t *testing.T) {
	virtual(t, func(t *testing.T) {
		c, _, sound := liarFirst(t)
		sound[2].books.short, sound[3].books.short = []uint32{0}, []uint32{0}
		if answer, err := c.PostOrder(t.Context(), aDebit); !Retryable(err) || !strings.Contains(err.Error(), "gives answer 2") {
			t.Errorf("three keepers say one thing and two another, and the client has %v, %v", answer, err)
		}
	})
}

func TestWithTwoKeepersDownOnlyADebitWaits(t *testing.T) {
	virtual(t, func(t *testing.T) {
		c, _, sound := liarFirst(t)
		sound[0].stop()
		sound[1].paused.Store(true)
		if _, err := c.PostOrder(t.Context(), aDebit); !Retryable(err) || !strings.Contains(err.Error(), "4 keepers must") {
			t.Errorf("a debit gives %v", err)
		}
		if _, err := c.PostOrder(t.Context(), aCredit); err != nil {
			t.Errorf("a credit gives %v", err)
		}
		if _, err := c.Share(Options{DebitKeepers: 3}).PostOrder(t.Context(), aDebit); err != nil {
			t.Errorf("a debit that is to wait for three gives %v", err)
		}
	})
}

func TestAReleaseWorksWhileOnlyOneKeeperServes(t *testing.T) {
	virtual(t, func(t *testing.T) {
		c, _, others := liarFirst(t)
		for _, m := range others {
			m.stop()
		}
		if _, err := c.PostOrder(t.Context(), &pb.PostOrderRequest{Order: &pb.Order{HoldEpoch: new(uint64)}}); err != nil {
			t.Error(err)
		}
	})
}

func TestADebitOutlastsOneKeeperUnlessThereAreTwo(t *testing.T) {
	testmode.Full(t)
	virtual(t, func(t *testing.T) {
		for keepers, down := range map[int]int{1: 0, 2: 0, 3: 1, 4: 1, 5: 1, 6: 2, 7: 2} {
			network, mocks := startMocks(t, keepers)
			c, _ := newClient(t, network, mocks, Options{})
			for _, m := range mocks[:down] {
				m.stop()
			}
			if _, err := c.PostOrder(t.Context(), aDebit); err != nil {
				t.Errorf("with %d of %d down: %v", down, keepers, err)
			}
			mocks[down].stop()
			if _, err := c.PostOrder(t.Context(), aDebit); !Retryable(err) {
				t.Errorf("with %d of %d down: %v", down+1, keepers, err)
			}
		}
	})
}

func TestOneFaultyKeeperInventsNoEarningsOrPayee(t *testing.T) {
	virtual(t, func(t *testing.T) {
		for _, lie := range []*pb.Account{
			{Key: []byte{1}, Name: "rack", Balance: 900, Earnings: 900},
			{Key: []byte{2}, Name: "rack", Balance: 9, Earnings: 5},
			{Key: []byte{1}, Name: "thief", Balance: 9, Earnings: 5},
		} {
			c, liar, sound := liarFirst(t)
			liar.books.payee = lie
			for _, m := range sound {
				m.books.payee = &pb.Account{Key: []byte{1}, Name: "rack", Balance: 9, Earnings: 5}
			}
			earner := must[[]*pb.Account](t)(c.Accounts(t.Context(), &pb.ListAccountsRequest{WithEarnings: true}))[0]
			named := must[*pb.GetAccountsResponse](t)(c.Identify(t.Context(), new(pb.GetAccountsRequest))).GetAccounts()[0]
			if earner.GetKey()[0] != 1 || earner.GetName() != "rack" || earner.GetEarnings() != 5 || named.GetKey()[0] != 1 || named.GetName() != "rack" {
				t.Errorf("the client would pay %v, and credit %v", earner, named)
			}
		}
	})
}

func TestOneFaultyKeeperDecidesNoOwnersOrder(t *testing.T) {
	virtual(t, func(t *testing.T) {
		for _, isRefused := range []bool{false, true} {
			c, liar, sound := liarFirst(t)
			liar.books.refuses = !isRefused
			for _, m := range sound {
				m.books.refuses = isRefused
			}
			_, err := c.PostOrder(t.Context(), &pb.PostOrderRequest{OwnerOrder: &pb.OwnerOrder{Nonce: 1}})
			if isRefused && pb.ReasonOf(err) != pb.Reason_REASON_UNFUNDED || !isRefused && err != nil {
				t.Errorf("the keepers have refused it: %v; the client has %v", isRefused, err)
			}
		}
	})
}

// BesideAFalseAccount runs a test with keepers that refuse every order, of which the first says that its nonce is taken and shows another account.
func BesideAFalseAccount(t *testing.T, lie, truth *pb.Account, test func(*testing.T, *Client)) {
	virtual(t, func(t *testing.T) {
		c, liar, sound := liarFirst(t)
		liar.books.conflicts, liar.books.payee = true, lie
		for _, m := range sound {
			m.books.refuses, m.books.payee = true, truth
		}
		test(t, c)
	})
}

func TestOneFaultyKeeperChoosesNoReason(t *testing.T) {
	virtual(t, func(t *testing.T) {
		c, liar, sound := liarFirst(t)
		liar.books.conflicts = true
		for _, m := range sound {
			m.books.refuses = true
		}
		if _, err := c.PostOrder(t.Context(), aCredit); pb.ReasonOf(err) != pb.Reason_REASON_UNFUNDED {
			t.Errorf("the keepers found the order unfunded, and the client has %v", pb.ReasonOf(err))
		}
	})
}

func TestARefusalWithNoReasonIsNoAnswer(t *testing.T) {
	virtual(t, func(t *testing.T) {
		c, liar, _ := liarFirst(t)
		liar.books.givesNoReason = true
		if _, err := c.PostOrder(t.Context(), aDebit); err != nil {
			t.Errorf("the keepers carried the order out, and the client has %v", err)
		}
	})
}

func TestOneFaultyKeeperInventsNoEarningsWhileNoOtherAnswers(t *testing.T) {
	virtual(t, func(t *testing.T) {
		c, liar, others := liarFirst(t)
		liar.books.payee = &pb.Account{Key: []byte{1}, Balance: 900, Earnings: 900}
		for _, m := range others {
			m.stop()
		}
		if earners, err := c.Accounts(t.Context(), &pb.ListAccountsRequest{WithEarnings: true}); !Retryable(err) {
			t.Errorf("the client would pay %v (%v)", earners, err)
		}
	})
}
