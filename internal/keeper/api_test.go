package keeper_test

import (
	"bytes"
	"encoding/base64"
	"encoding/hex"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"connectrpc.com/grpcreflect"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	api "kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

func TestCommitteeBeforeTheSealIsNotSealed(t *testing.T) {
	t.Parallel()
	c, ctx := keepertest.New(t, keepertest.Options{}), t.Context()
	get(c.Client.PostClaim(ctx, c.Hosts[0].Claim(c.Epoch())))
	for _, epoch := range []uint64{0, 1, 2, 1<<64 - 1} {
		wantReason(t, pb.Reason_REASON_NOT_SEALED, failure(c.Client.GetCommittee(ctx, &pb.GetCommitteeRequest{Epoch: epoch, Host: "host-0"})))
		wantReason(t, pb.Reason_REASON_NOT_SEALED, failure(c.Client.ListHosts(ctx, &pb.ListHostsRequest{Epoch: epoch})))
	}
	c.Seal()
	if slots := get(c.Client.GetCommittee(ctx, &pb.GetCommitteeRequest{Epoch: 1, Host: "host-0"})).GetSlots(); len(slots) != committee.Slots {
		t.Errorf("after the seal the committee has %d slots", len(slots))
	}
	wantReason(t, pb.Reason_REASON_NOT_FOUND, failure(c.Client.GetCommittee(ctx, &pb.GetCommitteeRequest{Epoch: 1, Host: "host-1"})))
}

func TestSubscriberResumesAmid14000Verdicts(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	const claims = 14_000
	c, ctx := keepertest.New(t, keepertest.Options{Hosts: claims}), t.Context()
	e := c.Epoch()
	var posts errgroup.Group
	posts.SetLimit(512)
	for _, h := range c.Hosts {
		posts.Go(func() error {
			claim := &pb.Claim{Epoch: 1, Challenge: e.GetChallenge(), Score: keepertest.Score, Root: make([]byte, 32)}
			return failure(c.Client.PostClaim(ctx, &pb.PostClaimRequest{Claim: h.Signer.Claim(claim)}))
		})
	}
	if err := posts.Wait(); err != nil {
		t.Fatal(err)
	}
	var seen []*pb.Fact
	readTo := func(count int) {
		for fact, err := range c.Client.At(1).Facts(ctx, uint64(len(seen))) {
			if seen = append(seen, get(fact, err)); len(seen) == count {
				return
			}
		}
	}
	// No claim is opened, so each is undecided and then abandoned.
	c.RunTo(1, pb.Phase_PHASE_ESCALATION)
	readTo(7_001)
	readTo(9_999)
	c.RunTo(2, pb.Phase_PHASE_WORK)
	c.Stop(1)
	c.Start(1)
	c.Leader()
	readTo(2*claims + 1)

	outcomes, judged := map[pb.Outcome]int{}, map[uint32]bool{}
	for seq, fact := range seen {
		if outcomes[fact.GetOutcome()]++; fact.GetSeq() != uint64(seq) {
			t.Fatalf("fact %d came in place %d", fact.GetSeq(), seq)
		}
		if protocol.IsVerdict(fact.GetOutcome()) {
			judged[fact.GetClaim()] = true
		}
	}
	if len(judged) != claims || outcomes[pb.Outcome_OUTCOME_ABANDONED] != claims || outcomes[pb.Outcome_OUTCOME_SETTLED] != 1 {
		t.Errorf("saw verdicts on %d claims, and %v", len(judged), outcomes)
	}
}

func TestSubscriberFollowsFactsAcrossEpochs(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c, ctx := keepertest.New(t, keepertest.Options{}), t.Context()
	followed := make(chan []*pb.Fact, 1)
	read := func(cursor uint64) (facts []*pb.Fact) {
		for fact, err := range c.Client.At(1).Facts(ctx, cursor) {
			facts = append(facts, get(fact, err))
			if fact.GetEpoch() == 3 && fact.GetOutcome() == pb.Outcome_OUTCOME_SETTLED {
				break
			}
		}
		return facts
	}
	go func() { followed <- read(0) }()
	for range 3 {
		c.Play()
	}
	all := <-followed
	if made := c.Epoch().GetFirstFact(); uint64(len(all)) != made {
		t.Fatalf("it saw %d facts of %d", len(all), made)
	}
	for cursor := range all {
		wantEqual(t, &pb.StreamFactsResponse{Facts: read(uint64(cursor))}, &pb.StreamFactsResponse{Facts: all[cursor:]})
	}
	for _, err := range c.Client.Facts(ctx, uint64(len(all))+1) {
		wantReason(t, pb.Reason_REASON_TOO_EARLY, err)
	}
}

func TestArchivedEpochAnswersAsTheOpenOneDid(t *testing.T) {
	t.Parallel()
	c, ctx := keepertest.New(t, keepertest.Options{Hosts: 5, Newcomers: 2}), t.Context()
	e := c.Seal(c.Hosts...)
	c.Open(e, c.Hosts...)
	c.Vote(e, c.Hosts...)
	c.Until("every claim has passed", func() bool { return c.Epoch().GetCounts().GetPassed() == 7 })
	ask := func() (answers []proto.Message) {
		for _, host := range []string{"host-0", "host-6", hex.EncodeToString(c.Hosts[3].Public())} {
			record := get(c.Client.GetHost(ctx, &pb.GetHostRequest{Epoch: 1, Host: host})).GetHost()
			record.Payout = nil
			answers = append(answers, record, get(c.Client.GetVerdict(ctx, &pb.GetVerdictRequest{Epoch: 1, Host: host})),
				get(c.Client.GetCommittee(ctx, &pb.GetCommitteeRequest{Epoch: 1, Host: host})),
				get(c.Client.GetCommittee(ctx, &pb.GetCommitteeRequest{Epoch: 1, Host: host, Round: 2})))
		}
		wantReason(t, pb.Reason_REASON_NOT_FOUND, failure(c.Client.GetVerdict(ctx, &pb.GetVerdictRequest{Epoch: 1, Host: "nobody"})))
		for page := (&pb.ListHostsResponse{NextPageToken: strings.Repeat("0", 64)}); page.GetNextPageToken() != ""; {
			page = get(c.Client.ListHosts(ctx, &pb.ListHostsRequest{Epoch: 1, PageSize: 3, PageToken: page.GetNextPageToken()}))
			for _, host := range page.GetHosts() {
				answers = append(answers, host.GetClaim())
			}
		}
		return answers
	}
	open := ask()
	c.RunTo(2, pb.Phase_PHASE_WORK)
	get(exportOf(t, c, 1, 1))
	if archived := ask(); len(open) != 3*4+7 || !slices.EqualFunc(open, archived, proto.Equal) {
		t.Errorf("the open epoch gave %v, and the archive %v", open, archived)
	}
}

func TestClaimantsAreListedAsAskedWhileOpenAndOnceArchived(t *testing.T) {
	t.Parallel()
	c, ctx := keepertest.New(t, keepertest.Options{}), t.Context()
	c.Seal(c.Hosts...)
	claims := slices.Repeat([]uint32{3, 0, 2}, protocol.MaxClaimants/2)
	check := func() {
		var got []uint32
		for host, err := range c.Client.Claimants(ctx, 1, claims) {
			got = append(got, get(host, err).GetClaim().GetIndex())
		}
		if !slices.Equal(got, claims) {
			t.Errorf("the claims are %v", got)
		}
		wantReason(t, pb.Reason_REASON_NOT_FOUND, failure(c.Client.ListHosts(ctx, &pb.ListHostsRequest{Epoch: 1, Claims: []uint32{0, 4}})))
		wantReason(t, pb.Reason_REASON_MALFORMED, failure(c.Client.ListHosts(ctx, &pb.ListHostsRequest{Epoch: 1, Claims: claims})))
	}
	check()
	c.RunTo(2, pb.Phase_PHASE_WORK)
	// An export begins once its epoch is in the archive.
	for item, err := range c.Client.Export(ctx, 1) {
		get(item, err)
	}
	check()
}

func TestNoCachedTableServesAnotherEpochsCommittee(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	committee := func(epoch uint64) *pb.GetCommitteeResponse {
		return get(c.Client.GetCommittee(t.Context(), &pb.GetCommitteeRequest{Epoch: epoch, Host: "host-0"}))
	}
	var whileOpen []*pb.GetCommitteeResponse
	for range 2 {
		// The last host makes no claim, so only the first epoch's table has it.
		e := c.Seal(c.Hosts[:3]...)
		c.Open(e, c.Hosts[:3]...)
		c.Vote(e, c.Hosts...)
		whileOpen = append(whileOpen, committee(e.GetNumber()))
		c.RunTo(e.GetNumber()+1, pb.Phase_PHASE_WORK)
	}
	get(exportOf(t, c, 1, 2)) // which waits for the archive
	for _, epoch := range []uint64{1, 2, 1} {
		wantEqual(t, committee(epoch), whileOpen[epoch-1])
	}
}

func TestAccountsComeInTheOrderAskedForOrNotAtAll(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	ask := func(hosts ...string) (*pb.GetAccountsResponse, error) {
		return c.Client.GetAccounts(t.Context(), &pb.GetAccountsRequest{Hosts: hosts})
	}
	if got := get(ask("host-2", "host-0")).GetAccounts(); len(got) != 2 || got[0].GetName() != "host-2" || got[1].GetName() != "host-0" {
		t.Errorf("the accounts are %v", got)
	}
	longest := slices.Repeat([]string{strings.Repeat("x", protocol.MaxNameSize)}, protocol.MaxAccounts)
	wantReason(t, pb.Reason_REASON_NOT_FOUND, failure(ask(longest...)))
	wantReason(t, pb.Reason_REASON_NOT_FOUND, failure(ask("host-1", "nobody")))
	wantReason(t, pb.Reason_REASON_MALFORMED, failure(ask(append(longest, "host-1")...)))
	wantReason(t, pb.Reason_REASON_MALFORMED, failure(ask()))
}

func TestHistoryPagesNewestFirstOverEpochsWithAPart(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c, ctx := keepertest.New(t, keepertest.Options{Newcomers: 1}), t.Context()
	c.RunTo(2, pb.Phase_PHASE_WORK)
	c.Play()
	c.Play()
	var numbers []uint64
	for token, more := "", true; more; more = token != "" {
		page := get(c.Client.ListHistory(ctx, &pb.ListHistoryRequest{Host: "host-4", PageSize: 1, PageToken: token}))
		for _, record := range page.GetHosts() {
			numbers = append(numbers, record.GetEpoch())
		}
		token = page.GetNextPageToken()
	}
	if !slices.Equal(numbers, []uint64{3, 2}) {
		t.Errorf("the newcomer's history is epochs %v", numbers)
	}
}

func TestRetryGetsTheSameReceiptAndForgeryGetsNone(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c, ctx := keepertest.New(t, keepertest.Options{Keepers: 3}), t.Context()
	e := c.Seal(c.Hosts...)
	c.Open(e, c.Hosts...)
	ballot := c.Hosts[0].Ballot(e)
	forged := proto.CloneOf(ballot)
	forged.GetBallot().GetSignature()[0]++
	wantReason(t, pb.Reason_REASON_BAD_SIGNATURE, failure(c.Client.PostBallot(ctx, forged)))

	first := get(c.Client.PostBallot(ctx, ballot)).GetReceipt()
	if first.GetIndex() == 0 || slices.ContainsFunc(first.GetFates(), func(f pb.Fate) bool { return f != pb.Fate_FATE_COUNTED }) {
		t.Fatalf("the first receipt is %v", first)
	}
	for id := uint64(1); id <= 3; id++ {
		again := get(c.Client.At(id).PostBallot(ctx, ballot)).GetReceipt()
		if network := c.Operator.Network; !bytes.Equal(protocol.ReceiptHash(network, again), protocol.ReceiptHash(network, first)) {
			t.Errorf("keeper %d answers the retry with %v, not %v", id, again, first)
		}
	}
	wantReason(t, pb.Reason_REASON_BAD_SIGNATURE, failure(c.Client.PostBallot(ctx, forged)))
}

func TestOnlyWhatCountsEntersTheLog(t *testing.T) {
	t.Parallel()
	c, ctx := keepertest.New(t, keepertest.Options{}), t.Context()
	e := c.Epoch()
	wantReason(t, pb.Reason_REASON_UNFUNDED, failure(c.Client.PostClaim(ctx, c.NewHost("stranger").Claim(e))))
	wantReason(t, pb.Reason_REASON_MALFORMED, failure(c.Client.PostClaim(ctx, new(pb.PostClaimRequest))))
	order := c.Hosts[0].Order(&pb.Order{Id: "theft", Epoch: 1, Transfers: []*pb.Transfer{{Host: c.Hosts[0].Public(), Credit: 1}}})
	wantReason(t, pb.Reason_REASON_BAD_SIGNATURE, failure(c.Client.PostOrder(ctx, &pb.PostOrderRequest{Order: order})))
	padded := c.Hosts[0].Claim(e)
	padded.GetClaim().ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, 99, protowire.BytesType), make([]byte, 1000)))
	get(c.Client.PostClaim(ctx, padded))
	get(c.Client.PostClaim(ctx, padded))
	opening := c.Hosts[0].Opening(c.Seal())
	opening.GetOpening().GetOutputs()[0]++
	wantReason(t, pb.Reason_REASON_BAD_PROOF, failure(c.Client.PostOpening(ctx, opening)))

	c.RunTo(2, pb.Phase_PHASE_WORK)
	logged := new(pb.Batch)
	for _, item := range get(exportOf(t, c, 1, 1)) {
		logged.Commands = append(logged.Commands, item.GetEntry().GetBatch().GetCommands()...)
	}
	// A keeper may propose a batch twice, but nothing else.
	logged.Commands = slices.CompactFunc(slices.DeleteFunc(logged.Commands, func(c *pb.Command) bool { return c.GetShare() != nil || c.GetHeartbeat() != nil }),
		func(a, b *pb.Command) bool { return proto.Equal(a, b) })
	wantEqual(t, logged, &pb.Batch{Commands: []*pb.Command{{Kind: &pb.Command_Claim{Claim: c.Hosts[0].Claim(e).GetClaim()}}}})
}

func TestOrderIsCarriedOutOnce(t *testing.T) {
	t.Parallel()
	c, ctx := keepertest.New(t, keepertest.Options{}), t.Context()
	credit := []*pb.Transfer{{Host: c.NewHost("new").Public(), Name: "new", Credit: 7}}
	order := &pb.PostOrderRequest{Order: c.Operator.Order(&pb.Order{Id: "gift", Epoch: 1, Transfers: credit})}
	if get(c.Client.PostOrder(ctx, order)).GetRepeated() || !get(c.Client.PostOrder(ctx, order)).GetRepeated() {
		t.Error("only the second post is a repeat")
	}
	if account := get(c.Client.GetAccount(ctx, &pb.GetAccountRequest{Host: "new"})).GetAccount(); account.GetBalance() != 7 {
		t.Errorf("the account is %v", account)
	}
}

// putsOffTheSeal reports whether an epoch is still unsealed, and its work has been prolonged or begun again.
func putsOffTheSeal(before, now *pb.Epoch) bool {
	return now.GetSeal() == nil && (now.GetSealAt() != before.GetSealAt() || now.GetAttempt() != before.GetAttempt())
}

func TestLongPollsEndWhenTheirChangeComes(t *testing.T) {
	t.Parallel()
	c, ctx := keepertest.New(t, keepertest.Options{Newcomers: 1}), t.Context()
	known := c.Epoch()
	watch := &pb.WatchRequest{AfterRevision: known.GetRevision(), WaitMs: 1, Rules: protocol.HostRules, Host: c.Hosts[0].Public()}
	if got := get(c.Client.Watch(ctx, watch)); got.GetEpoch().GetRevision() != watch.GetAfterRevision() || got.GetRoster() == nil {
		t.Errorf("with no change, Watch gives %v", got)
	}
	watch.WaitMs, watch.KnownGeneration = 1<<62, 1
	watched := make(chan *pb.WatchResponse, 1)
	go func() {
		// On a busy machine keepers report outages, and each of those is a change too.
		got := get(c.Client.Watch(ctx, watch))
		for putsOffTheSeal(known, got.GetEpoch()) {
			known = got.GetEpoch()
			watch.AfterRevision = known.GetRevision()
			got = get(c.Client.Watch(ctx, watch))
		}
		watched <- got
	}()
	e := c.Seal(c.Hosts...)
	if got := <-watched; got.GetEpoch().GetSeal() == nil || got.GetStanding().GetSeat() == nil || got.GetRoster() != nil {
		t.Errorf("at the seal, Watch gives %v", got)
	}

	// Only a host that was accepted in the last epoch is briefed before its opening.
	newcomer := get(c.Client.Watch(ctx, &pb.WatchRequest{Rules: protocol.HostRules, Host: c.Hosts[4].Public()})).GetStanding()
	ask := &pb.GetBriefsRequest{Epoch: 1, Round: 1, Claims: []uint32{0, 1, 2, 3, 4}, WaitMs: 1 << 62}
	if got := get(c.Client.GetBriefs(ctx, ask)); len(got.GetBriefs()) != 4*vote.BriefSize(1) {
		t.Errorf("before any opening, GetBriefs gives %v", got)
	}
	ask.Claims = []uint32{newcomer.GetClaimIndex()}
	briefed := make(chan []byte, 1)
	go func() { briefed <- get(c.Client.GetBriefs(ctx, ask)).GetBriefs() }()
	c.Open(e, c.Hosts[4])
	if got := <-briefed; !bytes.Contains(got, c.Hosts[4].Public()) {
		t.Errorf("after the newcomer's opening, its brief is %x", got)
	}
}

func TestPlainHTTPClientsWork(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	client, url := web(t, c, false)
	for _, test := range []struct {
		path, body string
		code       int
		contains   string
	}{
		{api.RecordServiceGetAccountProcedure, `{"host": "host-1"}`, http.StatusOK, `"host-1"`},
		{api.RecordServiceGetEpochProcedure + "?encoding=json&message=%7B%7D", "", http.StatusOK, "PHASE_WORK"},
		{api.RecordServiceGetAccountProcedure, `{"host": "nobody"}`, http.StatusNotFound, "REASON_NOT_FOUND"},
		{api.RecordServiceGetAccountProcedure, `{}`, http.StatusBadRequest, "name or its key"},
		{api.RecordServiceListHostsProcedure, `{"page_token": "x"}`, http.StatusBadRequest, "page_token"},
		{api.NodeServicePostClaimProcedure, "{" + strings.Repeat(" ", 4096) + "}", http.StatusBadRequest, "claims may have 2048"},
		{api.RecordServiceGetEpochProcedure, `{"epoc": 7}`, http.StatusBadRequest, "epoc"},
		{api.RecordServiceGetEpochProcedure + "?encoding=json&message=%7B%22epoc%22:7%7D", "", http.StatusBadRequest, "epoc"},
		{"/livez", "", http.StatusOK, "ok"},
		{"/readyz", "", http.StatusOK, "ok"},
		{"/metrics", "", http.StatusOK, `assay_keeper_requests_total{method="GetAccount",result="not_found"} 1`},
		{"/debug/pprof/", "", http.StatusNotFound, ""},
	} {
		if code, text := fetch(client, url+test.path, test.body); code != test.code || !strings.Contains(text, test.contains) {
			t.Errorf("%s gives %d %.300s, want %d with %s", test.path, code, text, test.code, test.contains)
		}
	}
}

func TestContentTypesThatPeopleSend(t *testing.T) {
	t.Parallel()
	client, url := web(t, keepertest.New(t, keepertest.Options{}), true)
	for contentType, want := range map[string]string{
		"application/x-www-form-urlencoded": "curl --json",
		"application/json; charset=utf-8":   "unknown field",
	} {
		response, err := client.Post(url+api.RecordServiceGetEpochProcedure, contentType, strings.NewReader(`{"epoc": 7}`))
		if err != nil {
			t.Fatal(err)
		}
		text := string(get(io.ReadAll(response.Body)))
		response.Body.Close()
		if response.StatusCode == http.StatusOK || !strings.Contains(text, want) {
			t.Errorf("%s gives %d %s, want %s", contentType, response.StatusCode, text, want)
		}
	}
}

func TestAnExportEndsWithItsStatusOverGRPC(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	c.Play()
	client, url := web(t, c, true)
	export := func(epoch uint64) (last *pb.ExportResponse, _ error) {
		stream := get(api.NewRecordServiceClient(client, url, connect.WithGRPC()).Export(t.Context(), &pb.ExportRequest{Epoch: epoch}))
		defer stream.Close()
		for stream.Receive() {
			last = stream.Msg()
		}
		return last, stream.Err()
	}
	if last, err := export(1); err != nil || last.GetAfter().GetEpoch() != 2 {
		t.Errorf("the export ends with %v, %v", last, err)
	}
	if last, err := export(2); last != nil || err == nil || !strings.Contains(err.Error(), "only a settled epoch") {
		t.Errorf("the open epoch's export ends with %v, %v", last, err)
	}
}

func TestAnExportOf75000AccountsFitsGRPCsDefaultLimit(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	const accounts, grpcLimit = 75_000, 4 << 20
	c := keepertest.New(t, keepertest.Options{Hosts: accounts})
	c.RunTo(2, pb.Phase_PHASE_WORK)
	if size := proto.Size(c.Genesis); size <= grpcLimit {
		t.Fatalf("a checkpoint has only %d bytes", size)
	}
	if underRaceDetector() { // it makes so large an archive take longer than an export waits
		awaitExport(t, c, 1, 1)
	}
	client, url := web(t, c, true)
	records := api.NewRecordServiceClient(client, url, connect.WithGRPC(), connect.WithReadMaxBytes(grpcLimit))
	stream := get(records.Export(t.Context(), &pb.ExportRequest{Epoch: 1}))
	defer stream.Close()
	streamed := 0
	for stream.Receive() {
		streamed += len(stream.Msg().GetPart().GetAccounts())
	}
	if stream.Err() != nil || streamed != 2*accounts {
		t.Errorf("the stream gave %d accounts, and ended with %v", streamed, stream.Err())
	}
	items := get(exportOf(t, c, 1, 1))
	if !proto.Equal(items[1].GetBefore(), c.Genesis) || len(items[len(items)-1].GetAfter().GetAccounts()) != accounts {
		t.Error("the client does not give the checkpoints whole")
	}
}

func TestGRPCClientsAndReflectionWork(t *testing.T) {
	t.Parallel()
	c, ctx := keepertest.New(t, keepertest.Options{}), t.Context()
	client, url := web(t, c, true)
	nodes := api.NewNodeServiceClient(client, url, connect.WithGRPC())
	claim := c.Hosts[0].Claim(c.Epoch())
	get(nodes.PostClaim(ctx, claim))
	claim.GetClaim().Root = make([]byte, 4096)
	if _, err := nodes.PostClaim(ctx, claim); connect.CodeOf(err) != connect.CodeOutOfRange {
		t.Errorf("an oversized claim gives %v", err)
	}
	unstated := io.MultiReader(bytes.NewReader(get(proto.Marshal(claim))))
	response, err := client.Post(url+api.NodeServicePostClaimProcedure, "application/proto", unstated)
	get(0, err)
	defer response.Body.Close()
	if text := get(io.ReadAll(response.Body)); !bytes.Contains(text, []byte("REASON_LIMIT")) {
		t.Errorf("an oversized claim of unstated length gives %s", text)
	}
	reflection := grpcreflect.NewClient(client, url, connect.WithGRPC()).NewStream(ctx)
	if services := get(reflection.ListServices()); !slices.Contains(services, api.RecordServiceName) {
		t.Errorf("reflection lists %v", services)
	}
	if files := get(reflection.FileContainingSymbol(api.NodeServiceName)); len(files) == 0 {
		t.Error("reflection gives no schema")
	}
	get(reflection.Close())
}

func TestAKeyFromAJSONAnswerCanBeLookedUp(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	c.Play()
	client, url := web(t, c, true)
	host := `"host": "` + base64.StdEncoding.EncodeToString(c.Hosts[0].Public()) + `"`
	for procedure, epoch := range map[string]string{
		api.RecordServiceGetAccountProcedure:   "",
		api.RecordServiceListHistoryProcedure:  "",
		api.RecordServiceGetVerdictProcedure:   `"epoch": 1, `,
		api.RecordServiceGetHostProcedure:      `"epoch": 1, `,
		api.RecordServiceGetCommitteeProcedure: `"epoch": 1, `,
	} {
		_, want := fetch(client, url+procedure, "{"+epoch+`"host": "host-0"}`)
		if code, got := fetch(client, url+procedure, "{"+epoch+host+"}"); code != http.StatusOK || got != want {
			t.Errorf("%s gives %d %.200s", procedure, code, got)
		}
	}
}
