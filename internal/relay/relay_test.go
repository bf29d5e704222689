package relay_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/consensus/pki"
	"kestrelgrid.example/assay/internal/inspect/period"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/lab/flood"
	"kestrelgrid.example/assay/internal/support/testmode"
	"kestrelgrid.example/assay/internal/wire/envelope"
	"kestrelgrid.example/assay/internal/wire/speakers"
	"kestrelgrid.example/assay/proof"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	api "kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

func (n *network) spread(i int) string {
	return n.list.GetRelays()[i%len(n.list.GetRelays())].GetAddress()
}

// browser returns a client that checks certificates as curl does.
func (n *network) browser() *http.Client {
	transport := &http.Transport{TLSClientConfig: get(pki.ClientConfig([]byte(n.Network.GetCaPem()))), ForceAttemptHTTP2: true}
	n.t.Cleanup(transport.CloseIdleConnections)
	return &http.Client{Transport: transport}
}

func (n *network) fetch(address, path string) (status int, body string) {
	response, err := n.browser().Do(get(http.NewRequestWithContext(n.t.Context(), http.MethodGet, "https://"+address+path, nil)))
	if err != nil {
		n.t.Fatal(err)
	}
	defer response.Body.Close()
	return response.StatusCode, string(get(io.ReadAll(response.Body)))
}

func TestHostsLoseNothingWhenARelayAndAKeeperStop(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	n := newNetwork(t, keepertest.Options{Keepers: 3, Hosts: 8}, 2)
	players := n.players(n.spread)
	n.play(players, func() {})
	n.play(players, func() {
		n.stops[1]()
		n.Stop(n.Leader().GetKeeper())
	})
}

func TestARelaysOwnBriefsAndProgressAreAKeepers(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	n := newNetwork(t, keepertest.Options{Keepers: 3, Hosts: 6, Newcomers: 3}, 1)
	// One host with weight stays out, one does not open, and so does one newcomer.
	e := n.Seal(n.Hosts[1:]...)
	n.Open(e, n.Hosts[2:8]...)
	request := &pb.GetBriefsRequest{Epoch: 1, Round: protocol.FirstRound, Claims: []uint32{7, 0, 1, 2, 3, 4, 5, 6}}
	agrees := func(relay uint64) func() bool {
		plain := api.NewNodeServiceClient(n.browser(), "https://"+n.address(relay))
		return func() bool {
			want, progress := get(n.Client.GetBriefs(t.Context(), request)), get(n.Client.GetProgress(t.Context(), new(pb.GetProgressRequest)))
			got, _ := plain.GetBriefs(t.Context(), request)
			copied, _ := plain.GetProgress(t.Context(), new(pb.GetProgressRequest))
			return len(want.GetBriefs()) == 7*vote.BriefSize(protocol.FirstRound) && proto.Equal(got, want) && proto.Equal(copied, progress)
		}
	}
	n.Until("the relay agrees", agrees(1))
	n.Until("a relay that starts after the seal agrees", agrees(n.addRelay()))
	// Each relay loses its feed at least once, and misses a change meanwhile.
	for id := range uint64(3) {
		n.Stop(id + 1)
		n.Vote(e, n.Hosts[2*id:2*id+2]...)
		n.Start(id + 1)
		n.Leader()
	}
	n.Until("both relays agree again", func() bool { return agrees(1)() && agrees(2)() })
}

func TestReadersGetWhatKeepersGive(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	n := newNetwork(t, keepertest.Options{Keepers: 3}, 1)
	n.Play()
	reader, ctx := n.connect(n.file(), n.address(1), false), t.Context()

	verdict := &pb.GetVerdictRequest{Epoch: 1, Host: "host-0"}
	if got, want := get(reader.GetVerdict(ctx, verdict)), get(n.Client.GetVerdict(ctx, verdict)); !proto.Equal(got, want) {
		t.Errorf("the verdict is %v, not %v", got, want)
	}
	if _, err := reader.GetAccount(ctx, &pb.GetAccountRequest{Host: "nobody"}); pb.ReasonOf(err) != pb.Reason_REASON_NOT_FOUND {
		t.Errorf("an unknown host gives %v", err)
	}
	get(reader.ProveOutcome(ctx, 1, "host-0"))
	statement := &pb.ListStatementRequest{Host: "host-0", PageSize: 2}
	if got, want := get(reader.ListStatement(ctx, statement)), get(n.Client.ListStatement(ctx, statement)); !proto.Equal(got, want) || len(got.GetLines()) != 2 {
		t.Errorf("the statement is %v, not %v", got, want)
	}
	get(reader.ProveLines(ctx, &pb.ProveLinesRequest{Epoch: 1, Host: n.Hosts[0].Public(), Lines: []uint32{2}}))
	if _, row, err := reader.ProveWeight(ctx, 0, "host-0"); err != nil || row.GetWeight() == 0 {
		t.Errorf("its proven row is %v: %v", row, err)
	}
	if _, rows, err := reader.Weights(ctx, 1); err != nil || len(rows) != len(n.Hosts) {
		t.Errorf("the proven weights are %v: %v", rows, err)
	}
	for fact, err := range reader.Facts(ctx, 0) {
		if get(fact, err).GetOutcome() == pb.Outcome_OUTCOME_SETTLED {
			break
		}
	}
	var last proof.Item
	for page, err := range reader.Feed(ctx, proof.Cursor{}, 1) {
		last = get(page, err)[len(page)-1]
	}
	if books := get(reader.Books(ctx, 1)); !proto.Equal(last.GetBooks(), books) {
		t.Errorf("the feed ends with %v, and the books are %v", last.FeedItem, books)
	}
	get(reader.ListOrders(ctx, new(pb.ListOrdersRequest)))
	if books := get(period.Close(ctx, period.Keepers{Client: reader.Client}, 1, 1, func(uint64) {})); len(books.Accounts) != len(n.Hosts) {
		t.Errorf("the books have the accounts %+v", books.Accounts)
	}
	credit := &pb.Order{Id: "recalled", Epoch: 2, Transfers: []*pb.Transfer{{Host: n.Hosts[0].Public(), Credit: 1}}}
	get(reader.PostOrder(ctx, &pb.PostOrderRequest{Order: n.Operator.Order(credit)}))
	if recall := (&pb.OrderRecall{Id: credit.GetId(), ContentHash: protocol.OrderContentHash(credit)}); !get(reader.PostOrder(ctx, &pb.PostOrderRequest{Recall: recall})).GetRepeated() {
		t.Error("an order is not recalled")
	}
	exports := make([]string, 2)
	for i, c := range []*client.Client{reader.Client, n.Client} {
		for item, err := range c.Export(ctx, 1) {
			exports[i] += string(get(proto.Marshal(get(item, err))))
		}
	}
	if exports[0] != exports[1] {
		t.Error("the export differs from a keeper's")
	}
	facts := get(api.NewRecordServiceClient(n.browser(), "https://"+n.address(1)).StreamFacts(ctx, new(pb.StreamFactsRequest)))
	if opened := facts.Receive(); !opened || !facts.Receive() || len(facts.Msg().GetFacts()) == 0 {
		t.Errorf("the plain stream has no facts: %v", facts.Err())
	}
	_, want := n.fetch(n.Network.GetKeepers()[0].GetAddress(), "/v1/epochs/1/results.csv")
	if status, got := n.fetch(n.address(1), "/v1/epochs/1/results.csv"); status != http.StatusOK || got != want {
		t.Errorf("the download has status %d:\n%s", status, got)
	}

	n.Stop(3)
	n.Until("the survey shows two keepers, and misses the third", func() bool {
		reports := reader.Survey(ctx, patience).GetKeepers()
		return reports[0].GetStatus().GetKeeper() == 1 && reports[1].GetStatus().GetKeeper() == 2 && reports[2].GetError() != ""
	})
}

func TestRunningHostsFollowTheOperatorsList(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	n := newNetwork(t, keepertest.Options{}, 0)
	keeper := n.Network.GetKeepers()[0].GetAddress()
	host := n.connect(n.file(), keeper, true)
	awaitHome := func(address string) {
		t.Helper()
		n.Until("the host calls "+address, func() bool {
			ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
			defer cancel()
			_, err := host.Watch(ctx, new(pb.WatchRequest))
			return err == nil && host.dialled.Load() == address
		})
	}
	first := n.addRelay()
	awaitHome(n.address(first))

	second := n.addRelay()
	n.Stop(1)
	n.Start(1) // its network file lists no relay
	n.Until("the host knows both relays", func() bool {
		get(host.Watch(t.Context(), new(pb.WatchRequest)))
		return len(host.Relays().GetRelays()) == 2
	})
	removed := n.address(first)
	n.removeRelay(first)
	awaitHome(n.address(second))
	n.Until("the removed relay is not ready", func() bool {
		status, body := n.fetch(removed, "/readyz")
		return status == http.StatusServiceUnavailable && strings.Contains(body, "does not list")
	})

	host.Client = host.Share(client.Options{Patience: time.Millisecond})
	n.removeRelay(second)
	awaitHome(keeper)
}

func TestKeepersRefuseWhatNoListedRelayMaySend(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, keepertest.Options{}, 1)
	ctx, opening := t.Context(), n.Hosts[0].Opening(n.Seal(n.Hosts[0]))
	uplink := api.NewUplinkServiceClient(n.browser(), "https://"+n.Network.GetKeepers()[0].GetAddress())
	forward := func(token []byte, q *pb.Question) error {
		stream := get(uplink.Forward(ctx, &pb.ForwardRequest{Token: token, Questions: []*pb.Question{q}}))
		defer stream.Close()
		if !stream.Receive() {
			return stream.Err()
		}
		return envelope.Read(stream.Msg().GetItems()[0].GetAnswer(), nil, new(pb.PostOpeningResponse))
	}
	token, unsealed := get(n.Layout.Relay(1).Relay()).Token, get(envelope.NewQuestion(api.NodeServicePostOpeningProcedure, opening))
	garbled := proto.CloneOf(unsealed)
	garbled.Keeper = 1
	_, plainErr := api.NewNodeServiceClient(n.browser(), "https://"+n.address(1)).PostOpening(ctx, opening)
	_, forgedErr := uplink.OfferRelays(ctx, &pb.OfferRelaysRequest{Relays: n.Hosts[0].Relays(&pb.RelayList{Generation: 9})})
	for want, err := range map[string]error{
		"does not list this relay":   forward([]byte("guess"), unsealed),
		"must be sealed":             forward(token, unsealed),
		"passes through a relay":     plainErr,
		"not sealed to the identity": forward(token, garbled),
		"cannot be called":           forward(token, &pb.Question{Procedure: api.OperatorServiceRenewProcedure}),
		"signature is not by":        forgedErr,
	} {
		if !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	if opened := n.Epoch().GetCounts().GetOpened(); opened != 0 {
		t.Errorf("%d claims are opened", opened)
	}
}

func TestAnOpeningCanBeSealedWithoutARelay(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	n := newNetwork(t, keepertest.Options{Keepers: 3}, 0)
	sealing := n.Client.Share(client.Options{SealOpenings: true, Patience: patience})
	get(sealing.PostOpening(t.Context(), n.Hosts[0].Opening(n.Seal(n.Hosts[0]))))
	if opened := n.Epoch().GetCounts().GetOpened(); opened != 1 {
		t.Errorf("%d claims are opened", opened)
	}
}

func TestAClaimsAnswerSaysWhenAKeeperHadIt(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, keepertest.Options{Hosts: 2}, 1)
	e := n.RunTo(1, pb.Phase_PHASE_WORK)
	direct := get(n.Client.PostClaim(t.Context(), n.Hosts[0].Claim(e)))
	relayed := get(n.connect(n.file(), n.address(1), false).PostClaim(t.Context(), n.Hosts[1].Claim(e)))
	for _, at := range []int64{direct.GetReceivedAt(), relayed.GetReceivedAt()} {
		if at < e.GetWorkAt() || at > e.GetSealAt() {
			t.Errorf("a claim was received at %d, in a work phase from %d to %d", at, e.GetWorkAt(), e.GetSealAt())
		}
	}
}

func TestAnOrderPassesThroughARelayOnce(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, keepertest.Options{}, 1)
	order := &pb.Order{Id: "top-up", Epoch: 1}
	for range protocol.MaxTransfers {
		order.Transfers = append(order.Transfers, &pb.Transfer{Host: n.Hosts[0].Public(), Credit: 1})
	}
	market := n.connect(n.file(), n.address(1), false)
	for _, repeated := range []bool{false, true} {
		if got := get(market.PostOrder(t.Context(), &pb.PostOrderRequest{Order: n.Operator.Order(order)})); got.GetRepeated() != repeated {
			t.Errorf("repeated is %v", got.GetRepeated())
		}
	}
}

func TestAHostAsksNothingAboutSecondCommitteesUntilOneIsCalled(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, keepertest.Options{}, 1)
	n.Seal(n.Hosts...)
	p := n.players(n.spread)[0]
	second := &pb.GetBriefsRequest{Epoch: 1, Round: protocol.SecondRound, Claims: []uint32{0}, WaitMs: 1}
	get(p.await(pb.Phase_PHASE_VALIDATION))
	n.stops[1]()
	if answer := get(p.GetBriefs(t.Context(), second)); proto.Size(answer) > 0 {
		t.Errorf("got %v", answer)
	}
}

func TestAFloodThatFillsOneRelayCostsHostsNothing(t *testing.T) {
	testmode.Full(t)
	n := newNetwork(t, keepertest.Options{Keepers: 3, Hosts: 6}, 2)
	players := n.players(n.spread)
	n.play(players, func() {})

	account := get(n.Client.GetAccount(t.Context(), &pb.GetAccountRequest{Host: "host-0"})).GetAccount()
	noise := &flood.Flood{
		Address: n.address(1), Trust: get(pki.ClientConfig([]byte(n.Network.GetCaPem()))), Connections: 8, Callers: 8,
		Calls: append(flood.Calls(n.Epoch(), account), n.costlyQuestions(account)...),
	}
	ctx, stop := context.WithCancel(t.Context())
	ended := make(chan error, 1)
	go func() { ended <- noise.Run(ctx) }()
	defer func() {
		stop()
		if err := <-ended; err != nil && !errors.Is(err, context.Canceled) {
			t.Error(err)
		}
	}()
	n.Until("the relay turns calls away", func() bool {
		_, metrics := n.fetch(n.address(1), "/metrics")
		return !strings.Contains(metrics, `assay_relay_turned_away_total{lane="questions"} 0`) && strings.Contains(metrics, "assay_relay_ready 1")
	})
	n.play(players, func() {})
}

// costlyQuestions returns a stranger's posts in a known host's name, and a poll that is held.
func (n *network) costlyQuestions(account *pb.Account) (calls []flood.Call) {
	e := n.Epoch()
	claim := &pb.Claim{Epoch: e.GetNumber(), Challenge: e.GetChallenge(), Host: account.GetKey(), Score: 1000, Root: make([]byte, 32)}
	opening := &pb.PostOpeningRequest{Opening: &pb.Opening{Epoch: e.GetNumber(), Host: account.GetKey(), Proof: make([]byte, 200<<10)}}
	for _, q := range []*pb.Question{
		get(envelope.NewQuestion(api.NodeServicePostClaimProcedure, &pb.PostClaimRequest{Claim: claim})),
		get(envelope.NewQuestion(api.NodeServiceWatchProcedure, &pb.WatchRequest{AfterRevision: 1 << 60, WaitMs: 30_000})),
		get(envelope.NewQuestion(api.NodeServicePostOrderProcedure, &pb.PostOrderRequest{Order: &pb.Order{Signature: make([]byte, 1<<20)}})),
		get(envelope.Seal(n.Operator.Network, get(envelope.NewQuestion(api.NodeServicePostOpeningProcedure, opening)), n.Network.GetKeepers()[0])),
	} {
		body := get(proto.Marshal(&pb.AskRequest{Question: q}))
		calls = append(calls, flood.Call{Method: http.MethodPost, Path: api.RelayServiceAskProcedure, ContentType: "application/proto", Body: body})
	}
	return calls
}

func TestOneFaultyKeeperThatIsShunnedAnswersNothingThroughARelay(t *testing.T) {
	n := newNetwork(t, keepertest.Options{Keepers: 3}, 1)
	c := n.connect(n.file(), n.list.GetRelays()[0].GetAddress(), false)
	for shunned := uint64(1); shunned <= 3; shunned++ {
		c.Shun([]uint64{shunned})
		for range 20 {
			ctx, heard := speakers.With(t.Context())
			keeper := get(c.GetStatus(ctx, new(pb.GetStatusRequest))).GetKeeper()
			if keeper == shunned || !slices.Contains(heard.Keepers(), keeper) {
				t.Fatalf("with keeper %d shunned, keeper %d answers, and the client has heard %v", shunned, keeper, heard.Keepers())
			}
		}
	}
}

func TestAHostLearnsWhoBriefedItThroughARelayAndCanAskAnother(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	n := newNetwork(t, keepertest.Options{Keepers: 3}, 1)
	n.Seal(n.Hosts...)
	session := n.connect(n.file(), n.address(1), false).ForHost(t.Context(), n.Hosts[0].Signer)
	request := &pb.GetBriefsRequest{Epoch: 1, Round: protocol.FirstRound, Claims: []uint32{0}, Validator: n.Hosts[0].Public()}
	var asked []uint64
	n.Until("each keeper has answered in turn", func() bool {
		source := client.BriefSource{Avoid: asked}
		_, err := session.GetBriefs(client.WithBriefSource(t.Context(), &source), request)
		if err == nil && source.Keeper != 0 && !slices.Contains(asked, source.Keeper) {
			asked = append(asked, source.Keeper)
		}
		return len(asked) == 3
	})
}
