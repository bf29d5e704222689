package client

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func (m *mock) ListFigures(ctx context.Context, r *pb.ListFiguresRequest) (*pb.ListFiguresResponse, error) {
	if m.figures != nil {
		return &pb.ListFiguresResponse{Figures: []*pb.Figures{{Books: m.figures(r.GetEpochs()[0])}}}, nil
	}
	if answer, is := scripted[*pb.ListFiguresResponse](m, r.GetAsOf()); is {
		return answer, nil
	}
	return m.UnimplementedRecordServiceHandler.ListFigures(ctx, r)
}

func (m *mock) ListOrders(ctx context.Context, r *pb.ListOrdersRequest) (*pb.ListOrdersResponse, error) {
	if answer, is := scripted[*pb.ListOrdersResponse](m, r.GetAsOf()); is {
		return answer, nil
	}
	return m.UnimplementedRecordServiceHandler.ListOrders(ctx, r)
}

func (m *mock) ListStatement(ctx context.Context, r *pb.ListStatementRequest) (*pb.ListStatementResponse, error) {
	if answer, is := scripted[*pb.ListStatementResponse](m, r.GetAsOf()); is {
		return answer, nil
	}
	return m.UnimplementedRecordServiceHandler.ListStatement(ctx, r)
}

// keepBusy has the record move on between any two reads of some mocks. Its result reports whether one of them has given an answer.
func keepBusy(mocks []*mock, stateAt func(entry uint64) proto.Message) (wasGiven func(proto.Message) bool) {
	var mu sync.Mutex
	var given []proto.Message
	rules := uint32(protocol.Version6)
	if slices.ContainsFunc(mocks, func(m *mock) bool { return m.old }) {
		rules--
	}
	for i, m := range mocks {
		m.delay.Store(int64(i+1) * int64(7*time.Millisecond))
		m.reads(func(asOf *pb.AsOf) proto.Message {
			mu.Lock()
			defer mu.Unlock()
			latest := uint64(100 + len(given))
			given = append(given, stateAt(latest))
			if m.old || asOf == nil {
				return given[len(given)-1]
			}
			entry := cmp.Or(asOf.GetIndex(), latest)
			answer := proto.Clone(given[min(entry, latest)-100])
			pb.SetAsOf(answer.(pb.Dated), &pb.AsOf{Index: min(entry, latest), Rules: rules})
			return answer
		})
	}
	return func(answer proto.Message) bool {
		mu.Lock()
		defer mu.Unlock()
		return slices.ContainsFunc(given, func(g proto.Message) bool { return proto.Equal(g, answer) })
	}
}

// accountsAt returns 41 accounts. Each entry is an order that moves funds among all but the first.
func accountsAt(entry uint64) (accounts []*pb.Account) {
	for i := range 41 {
		accounts = append(accounts, &pb.Account{Key: []byte{byte(i)}, Balance: 1e6, Earnings: 2e6})
	}
	random := rand.New(rand.NewPCG(1, 2))
	for range 10 * entry {
		from, to, amount := accounts[1+random.IntN(40)], accounts[1+random.IntN(40)], 1+random.Uint64N(900)
		from.Balance -= amount
		to.Balance += amount
		from.Nonce, from.LastOrder = from.GetNonce()+1, fmt.Append(nil, random.Uint64())
	}
	return accounts
}

func TestALookUpInABusyRecordGivesOneKeepersWholeAnswer(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	list := func(n uint64) proto.Message { return &pb.ListAccountsResponse{Accounts: accountsAt(n)[n%100/4%40:]} }
	figures := func(n uint64) proto.Message {
		return &pb.ListFiguresResponse{Figures: []*pb.Figures{{Books: &pb.Books{Stamp: int64(n), Totals: &pb.Totals{Credited: n}}}}}
	}
	for name, test := range map[string]struct {
		stateAt func(uint64) proto.Message
		lookUp  func(context.Context, *Client) (proto.Message, error)
	}{
		"accounts": {
			func(n uint64) proto.Message { return &pb.GetAccountsResponse{Accounts: accountsAt(n)} },
			func(ctx context.Context, c *Client) (proto.Message, error) {
				return c.GetAccounts(ctx, new(pb.GetAccountsRequest))
			},
		},
		"two balances": {
			twoBalances,
			func(ctx context.Context, c *Client) (proto.Message, error) {
				return c.GetAccounts(ctx, new(pb.GetAccountsRequest))
			},
		},
		"weights": {list, func(ctx context.Context, c *Client) (proto.Message, error) {
			return c.AllAccounts(ctx, new(pb.ListAccountsRequest))
		}},
		"earnings": {list, func(ctx context.Context, c *Client) (proto.Message, error) {
			return c.AllAccounts(ctx, &pb.ListAccountsRequest{WithEarnings: true})
		}},
		"figures": {figures, func(ctx context.Context, c *Client) (proto.Message, error) {
			return c.ListFigures(ctx, &pb.ListFiguresRequest{Epochs: []uint64{0}})
		}},
		"books": {figures, func(ctx context.Context, c *Client) (proto.Message, error) {
			books, err := c.Books(ctx, 0)
			return &pb.ListFiguresResponse{Figures: []*pb.Figures{{Books: books}}}, err
		}},
		"votes": {
			func(n uint64) proto.Message {
				return &pb.GetHostResponse{Host: &pb.HostRecord{Claim: &pb.ClaimRecord{FirstVotes: fmt.Append(nil, n)}}}
			},
			func(ctx context.Context, c *Client) (proto.Message, error) {
				return c.GetHost(ctx, new(pb.GetHostRequest))
			},
		},
		"orders": {
			func(n uint64) proto.Message {
				return &pb.ListOrdersResponse{Orders: slices.Repeat([]*pb.OrderSummary{{Epoch: 1}}, int(n))}
			},
			func(ctx context.Context, c *Client) (proto.Message, error) {
				return c.ListOrders(ctx, new(pb.ListOrdersRequest))
			},
		},
		"newest lines": {
			func(n uint64) proto.Message {
				page := &pb.ListStatementResponse{NextPageToken: fmt.Sprint("1.", n-20)}
				for i := range uint64(20) {
					page.Lines = append(page.Lines, &pb.Line{Epoch: 1, Index: uint32(n - i), Amount: int64((n - i) * 7919 % 101)})
				}
				return page
			},
			func(ctx context.Context, c *Client) (proto.Message, error) {
				return c.ListStatement(ctx, new(pb.ListStatementRequest))
			},
		},
	} {
		for _, up := range []int{5, 3, 2} {
			t.Run(fmt.Sprint(name, " from ", up), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					t.Cleanup(func() { time.Sleep(time.Hour) })
					c, first, others := liarFirst(t)
					for _, m := range others[up-1:] {
						m.stop()
					}
					wasGiven := keepBusy(append(others, first), test.stateAt)
					for _, asker := range slices.Repeat([]*Client{c, c.Wary()}, 3) {
						if got, err := test.lookUp(t.Context(), asker); err != nil || !wasGiven(got) {
							t.Fatalf("the client has %.200s, which no keeper gave (%v)", fmt.Sprint(got), err)
						}
					}
				})
			})
		}
	}
}

func TestOneFaultyKeeperFalsifiesNothingThatABusyRecordRulesOut(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	t.Run("version 6", func(t *testing.T) { falsifyABusyList(t, false) })
	t.Run("version 5", func(t *testing.T) { falsifyABusyList(t, true) })
}

func falsifyABusyList(t *testing.T, old bool) {
	type accounts = []*pb.Account
	for name, lie := range map[string]func(accounts) accounts{
		"a quiet balance raised":  func(a accounts) accounts { a[0].Balance++; return a },
		"a quiet balance lowered": func(a accounts) accounts { a[0].Balance--; return a },
		"a busy balance doubled":  func(a accounts) accounts { a[1].Balance *= 2; return a },
		"a busy balance emptied":  func(a accounts) accounts { a[1].Balance = 0; return a },
		"a count raised":          func(a accounts) accounts { a[1].Nonce += 1e4; return a },
		"a quiet hash":            func(a accounts) accounts { a[0].LastOrder = []byte{1}; return a },
		"an address":              func(a accounts) accounts { a[1].Payee = &pb.Payee{Address: "thief"}; return a },
		"one left out":            func(a accounts) accounts { return a[1:] },
		"one twice":               func(a accounts) accounts { return append(a, a[40]) },
		"one invented":            func(a accounts) accounts { return append(a, &pb.Account{Key: []byte{99}}) },
		"two swapped":             func(a accounts) accounts { a[0], a[1] = a[1], a[0]; return a },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				t.Cleanup(func() { time.Sleep(time.Hour) })
				c, liar, sound := liarFirst(t)
				for _, m := range sound {
					m.old = old
				}
				wasGiven := keepBusy(sound, func(n uint64) proto.Message { return &pb.ListAccountsResponse{Accounts: accountsAt(n)} })
				liar.reads(func(asOf *pb.AsOf) proto.Message {
					truth, _ := scripted[*pb.ListAccountsResponse](sound[0], asOf)
					return &pb.ListAccountsResponse{Accounts: lie(proto.CloneOf(truth).GetAccounts()), AsOf: truth.GetAsOf()}
				})
				for down, next := range sound {
					got, err := c.Wary().AllAccounts(t.Context(), new(pb.ListAccountsRequest))
					if mayFail := old || down == len(sound)-1; err == nil && !wasGiven(got) || err != nil && !mayFail {
						t.Errorf("with %d down, the client has %.200s (%v)", down, fmt.Sprint(got), err)
					}
					next.stop()
				}
			})
		})
	}
}

// twoBalances returns two accounts, which always hold a million together.
func twoBalances(entry uint64) proto.Message {
	return &pb.GetAccountsResponse{Accounts: []*pb.Account{{Balance: 100 * entry}, {Balance: 1e6 - 100*entry}}}
}

func TestOneFaultyKeeperInventsNoStateBetweenTwoTrueOnes(t *testing.T) {
	virtual(t, func(t *testing.T) {
		c, liar, sound := liarFirst(t)
		for i, m := range sound[:2] { // the second is one transfer ahead
			m.reads(func(asOf *pb.AsOf) proto.Message {
				entry := cmp.Or(asOf.GetIndex(), uint64(1+i))
				answer := twoBalances(entry)
				if asOf != nil {
					pb.SetAsOf(answer.(pb.Dated), &pb.AsOf{Index: entry})
				}
				return answer
			})
		}
		sound[2].stop()
		sound[3].stop()
		liar.says(&pb.GetAccountsResponse{Accounts: []*pb.Account{{Balance: 190}, {Balance: 1e6 - 110}}})
		if got, err := c.Wary().GetAccounts(t.Context(), new(pb.GetAccountsRequest)); !proto.Equal(got, twoBalances(2)) {
			t.Errorf("the client has %v (%v)", got, err)
		}
	})
}

func TestOneFaultyKeeperMisstatesNothingThatIsChanging(t *testing.T) {
	t.Parallel()
	type answer = *pb.GetAccountsResponse
	for name, lie := range map[string]func(answer){
		"between two states":     func(a answer) { a.Accounts[0].Balance += 50 },
		"as if of version 5":     func(a answer) { a.Accounts[0].Balance += 50; a.AsOf = nil },
		"as of an entry to come": func(a answer) { a.Accounts[0].Balance += 50; a.AsOf.Index += 1e6 },
		"true but stale":         func(a answer) { a.Accounts, a.AsOf.Index = twoBalances(100).(answer).GetAccounts(), 100 },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				t.Cleanup(func() { time.Sleep(time.Hour) })
				c, liar, sound := liarFirst(t)
				keepBusy(sound, twoBalances)
				sound[1].delay.Store(int64(2 * time.Second))
				sound[2].stop()
				sound[3].stop()
				scripted[answer](sound[0], nil) // entry 100 is past
				liar.reads(func(asOf *pb.AsOf) proto.Message {
					told, _ := scripted[answer](sound[0], cmp.Or(asOf, new(pb.AsOf)))
					lie(told)
					return told
				})
				for _, asker := range []*Client{c, c.Wary()} {
					got := must[answer](t)(asker.GetAccounts(t.Context(), new(pb.GetAccountsRequest))).GetAccounts()
					if got[0].GetBalance()+got[1].GetBalance() != 1e6 || got[0].GetBalance() <= 100*100 {
						t.Errorf("the client has %v", got)
					}
				}
			})
		})
	}
}

func TestALookUpThatChangesAtEveryReadNeedsTwoKeepersOfVersion6(t *testing.T) {
	t.Parallel()
	for upgraded := range 3 {
		synctest.Test(t, func(t *testing.T) {
			t.Cleanup(func() { time.Sleep(time.Hour) })
			c, first, others := liarFirst(t)
			all := slices.Concat(others, []*mock{first})
			for _, m := range all[upgraded:] {
				m.old = true
			}
			wasGiven := keepBusy(all, twoBalances)
			c.options.Unconfirmed = func(keeper uint64) { t.Errorf("with %d upgraded, it takes the word of keeper %d", upgraded, keeper) }
			for _, asker := range []*Client{c, c.Wary()} {
				got, err := asker.GetAccounts(t.Context(), new(pb.GetAccountsRequest))
				if fails := upgraded < 2; Retryable(err) != fails || wasGiven(got) == fails {
					t.Errorf("with %d upgraded, the client has %v (%v); it is wary: %v", upgraded, got, err, asker.wary)
				}
			}
		})
	}
}

func TestBesideKeepersOfVersion5ABusyLookUpShowsNoLie(t *testing.T) {
	testmode.Full(t)
	virtual(t, func(t *testing.T) {
		c, liar, sound := liarFirst(t)
		for _, m := range sound {
			m.old = true
		}
		wasGiven := keepBusy(sound, twoBalances)
		liar.reads(func(*pb.AsOf) proto.Message {
			truth, _ := scripted[*pb.GetAccountsResponse](sound[0], nil)
			return &pb.GetAccountsResponse{Accounts: []*pb.Account{truth.GetAccounts()[0], {Balance: 1e12}}}
		})
		for range 40 {
			if got, err := c.GetAccounts(t.Context(), new(pb.GetAccountsRequest)); !wasGiven(got) && !Retryable(err) {
				t.Fatalf("the client has %v (%v)", got, err)
			}
		}
	})
}

func TestOneKeeperLowersNoCountOfAWaryWatch(t *testing.T) {
	virtual(t, func(t *testing.T) {
		c, liar, sound := liarFirst(t)
		claims := func(count uint32) proto.Message {
			return &pb.WatchResponse{Epoch: &pb.Epoch{Counts: &pb.Counts{Claims: count}}}
		}
		liar.says(claims(1))
		sound[0].says(claims(900))
		sound[1].says(claims(900))
		sound[1].delay.Store(int64(2 * time.Second))
		sound[2].stop()
		sound[3].stop()
		got := must[*pb.WatchResponse](t)(c.Wary().Watch(t.Context(), new(pb.WatchRequest))).GetEpoch().GetCounts().GetClaims()
		if got != 900 {
			t.Errorf("two sound keepers count 900 claims, and the client has %d", got)
		}
	})
}

func TestPagesThatEndEarlyAgreeAsFarAsTheyGo(t *testing.T) {
	testmode.Full(t)
	virtual(t, func(t *testing.T) {
		c, first, others := liarFirst(t)
		for _, m := range others[1:] {
			m.stop()
		}
		orders := func(token string, count int) *pb.ListOrdersResponse {
			return &pb.ListOrdersResponse{Orders: []*pb.OrderSummary{{Epoch: 1}, {Epoch: 3}, {Epoch: 3}}[:count], NextPageToken: token}
		}
		figures := []*pb.Figures{{Accepted: 1}, {Accepted: 2}}
		for _, pair := range [][2]*mock{{first, others[0]}, {others[0], first}} {
			quick, slow := pair[0], pair[1]
			quick.says(orders("", 3))
			for page, isTrue := range map[*pb.ListOrdersResponse]bool{
				orders("2.0", 1): true, orders("3.0", 1): true, orders("4.0", 3): true,
				orders("4.0", 1): false, orders("3.1", 1): false, orders("1.0", 0): false, orders("", 1): false, orders("x", 0): false,
			} {
				slow.says(page)
				if got, err := c.ListOrders(t.Context(), new(pb.ListOrdersRequest)); proto.Equal(got, page) != isTrue {
					t.Errorf("one keeper gives %v, and the client has %v (%v)", page, got, err)
				}
			}
			quick.says(&pb.ListFiguresResponse{Figures: figures})
			slow.says(&pb.ListFiguresResponse{Figures: figures[:1]})
			if got, err := c.ListFigures(t.Context(), &pb.ListFiguresRequest{Epochs: []uint64{1, 2}}); len(got.GetFigures()) != 1 {
				t.Errorf("the client has the figures %v (%v)", got, err)
			}
		}
	})
}

func TestALookUpInABusyRecordNeedsNoPatience(t *testing.T) {
	virtual(t, func(t *testing.T) {
		c, first, others := liarFirst(t)
		keepBusy(append(others, first), func(n uint64) proto.Message { return &pb.GetAccountsResponse{Accounts: accountsAt(n)} })
		must[*pb.GetAccountsResponse](t)(c.Share(Options{Patience: time.Nanosecond}).GetAccounts(t.Context(), new(pb.GetAccountsRequest)))
	})
}

func TestTwoKeepersThatReadOneEntryAreTooFewForADebit(t *testing.T) {
	virtual(t, func(t *testing.T) {
		c, first, others := liarFirst(t)
		keepBusy(append(others, first), func(n uint64) proto.Message { return &pb.GetSettingsResponse{Index: n} })
		others[0].stop()
		others[1].stop()
		if err := c.CheckDebitKeepers(t.Context(), aDebit.GetOrder()); !Retryable(err) {
			t.Errorf("with three keepers of five, the check gives %v", err)
		}
	})
}
