package keeper

import (
	"runtime"
	"strings"
	"time"

	"kestrelgrid.example/assay/internal/keeper/admit"
	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	api "kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
	"kestrelgrid.example/assay/protocol"
)

// docs/limits.md states the values in this file.
const (
	kib = 1 << 10
	mib = 1 << 20

	maxConnections = 100_000
	// spareFiles are the descriptors that clients may not take from the log and the archive.
	spareFiles = 256
	maxStreams = 4096

	maxWait         = 30 * time.Second
	defaultPageSize = 100
	maxPageSize     = 1000
	// maxHistoryEpochs bounds the epochs searched for one page of a host's history.
	maxHistoryEpochs = 1000
	factsPerMessage  = 512

	// requestCost stands for a request's goroutine, stream and headers.
	requestCost = 16 * kib
	// smallAnswer is the most that an answer may hold without being counted.
	smallAnswer = 32 * kib

	// A window bounds the bytes that this keeper has on their way through the
	// log. A ballot queues behind no more than the bulk windows of all keepers.
	bulkWindow   = 8 * mib
	ballotWindow = 4 * mib
	// A key may have this many ballots, and this many other posts, on their way.
	ballotsPerKey = 16
	postsPerKey   = 4

	maxLedgerReaders = 4
)

// lane is the memory for one kind of request, so that no kind crowds out another.
type lane struct {
	*admit.Budget
	name string
	// maxBytes bounds one request, with room for its JSON form.
	maxBytes int64
	// A request costs overhead, and its body growth times over: at least once
	// decoded and once in a batch, and more where small fields decode to large values.
	overhead, growth int64
	retry            admit.Backoff
}

func (l *lane) cost(bodyBytes int64) int64 { return l.overhead + l.growth*bodyBytes }

// leave gives back what an admitted request took.
func (l *lane) leave(source admit.Source, cost int64) {
	l.Return(source, cost)
	l.retry.Served()
}

func (l *lane) overloaded() error {
	return overloaded(l.retry.Refused(), "this keeper holds too many "+l.name+", or too many of this client's")
}

func overloaded(retry time.Duration, message string) error {
	return &pb.Refusal{Reason: pb.Reason_REASON_OVERLOADED, Message: message, RetryAfterMs: retry.Milliseconds()}
}

// limits holds all that admits or refuses requests.
type limits struct {
	lanes  []*lane
	byPath map[string]*lane
	// lookups takes every path that has no lane of its own.
	lookups *lane
	// newcomers bounds their part of the lanes for claims and openings.
	newcomers *lane
	// answers holds large answers until the client has read them.
	answers     *lane
	connections *admit.Budget

	// verifiers and readers share out the cores.
	verifiers, readers *admit.Gate
	bulk, ballots      *admit.Gate
	underWay           admit.Quota[poster]
	// ledger carries clients' reads to the ledger's lock.
	ledger *admit.Relay[*ledger.Ledger]
}

// poster is a key, with its ballots counted apart from its other posts.
type poster struct {
	key    protocol.Key
	ballot bool
}

func newLimits(readLedger func(func(*ledger.Ledger))) *limits {
	cores := int64(runtime.GOMAXPROCS(0))
	l := &limits{
		byPath: map[string]*lane{}, connections: admit.NewBudget(min(maxConnections, max(openFileLimit()-spareFiles, spareFiles))),
		verifiers: admit.NewGate(cores), readers: admit.NewGate(cores), ledger: admit.NewRelay(int(min(cores, maxLedgerReaders)), readLedger),
		bulk: admit.NewGate(bulkWindow), ballots: admit.NewGate(ballotWindow),
	}
	const soon, later = 250 * time.Millisecond, time.Second
	l.add("ballots", 192*mib, 128*kib, soon, api.NodeServicePostBallotProcedure).growth = 10
	l.add("openings", 256*mib, 256*kib, later, api.NodeServicePostOpeningProcedure)
	l.add("claims", 128*mib, 2*kib, soon, api.NodeServicePostClaimProcedure)
	l.add("orders", 288*mib, 2*mib, later, api.NodeServicePostOrderProcedure).growth = 64
	l.add("polls", 1536*mib, 64*kib, later, api.NodeServiceWatchProcedure, api.NodeServiceGetBriefsProcedure,
		api.NodeServiceGetOutputsProcedure, api.NodeServiceGetProgressProcedure).growth = 4
	l.add("probes", 128*mib, 2*kib, soon, api.RecordServiceGetStatusProcedure, api.AdminServiceVouchProcedure, livePath, readyPath, metricsPath)
	l.add("subscriptions", 256*mib, 2*kib, later, api.RecordServiceStreamFactsProcedure).overhead = 128 * kib
	l.add("exports", 256*mib, 2*kib, 5*later, api.RecordServiceExportProcedure).overhead = 16 * mib
	l.add("operator's calls", 16*mib, 64*kib, later, api.OperatorServiceReshareProcedure, api.OperatorServicePrepareProcedure)
	l.lookups = l.add("look-ups", 64*mib, 4*kib, soon)
	l.newcomers = l.add("newcomers' posts", 96*mib, 0, later)
	l.answers = l.add("unread answers", 256*mib, 0, later)
	return l
}

func (l *limits) add(name string, capacity, maxBytes int64, retry time.Duration, paths ...string) *lane {
	added := &lane{Budget: admit.NewBudget(capacity), name: name, maxBytes: maxBytes, overhead: requestCost, growth: 2, retry: admit.Backoff{Least: retry}}
	l.lanes = append(l.lanes, added)
	for _, path := range paths {
		l.byPath[path] = added
	}
	return added
}

func (l *limits) laneOf(path string) *lane {
	if own := l.byPath[path]; own != nil {
		return own
	}
	if strings.HasPrefix(path, downloadsPath) {
		return l.byPath[api.RecordServiceExportProcedure]
	}
	return l.lookups
}

var errKeyBusy = overloaded(100*time.Millisecond, "this key has too many posts under way")
