package keeper

import (
	"cmp"
	"runtime"
	"strings"
	"time"

	"kestrelgrid.example/assay/internal/keeper/admit"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/listen"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	api "kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
	"kestrelgrid.example/assay/protocol"
)

// docs/limits.md states the values in this file.
const (
	kib = 1 << 10
	mib = 1 << 20

	maxConnections = 100_000
	maxStreams     = 4096

	maxWait         = 30 * time.Second
	defaultPageSize = 100
	maxPageSize     = 1000
	// maxHistoryEpochs bounds the epochs searched for one page of a host's history.
	maxHistoryEpochs = 1000
	factsPerMessage  = 512

	// requestCost stands for a request's goroutine, stream and headers.
	requestCost = 16 * kib
	leastGrowth = 2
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

	// reflectionPath starts the paths of gRPC's reflection.
	reflectionPath = "/grpc.reflection."
)

// lane is the memory for one kind of request, so that no kind crowds out another.
type lane struct {
	*admit.Budget
	name     string
	capacity int64
	// maxBytes bounds one request, with room for its JSON form.
	maxBytes int64
	// A request costs overhead, and its body growth times over: at least once
	// decoded and once in a batch, and more where small fields decode to large values.
	// They default to requestCost and leastGrowth.
	overhead, growth int64
	// retryAfter is the least that a refused client is told to wait.
	retryAfter time.Duration
	// longAnswers is set if a client can make an answer last by not reading it.
	longAnswers bool
	// dialogue is set if a request's body stays open while it is answered.
	dialogue bool

	retry admit.Backoff
}

func (l *lane) cost(bodyBytes int64) int64 { return l.overhead + l.growth*bodyBytes }

func (l *lane) tooLarge() error {
	return pb.Refuse(pb.Reason_REASON_LIMIT, "the request is too large: %s may have %d bytes", l.name, l.maxBytes)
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
	lookups, downloads, reflection *lane
	// arrivals holds requests whose bodies are still on their way.
	arrivals *lane
	// newcomers bounds their part of the lanes for claims and openings.
	newcomers *lane
	// answers holds large answers until the client has read them.
	answers     *lane
	connections *listen.Connections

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
		byPath: map[string]*lane{}, connections: listen.Limit(maxConnections),
		verifiers: admit.NewGate(cores), readers: admit.NewGate(cores),
		bulk: admit.NewGate(bulkWindow), ballots: admit.NewGate(ballotWindow),
		ledger: admit.NewRelay(int(min(cores, maxLedgerReaders)), readLedger),
	}
	const soon, later, muchLater = 250 * time.Millisecond, time.Second, 5 * time.Second
	l.add(&lane{name: "ballots", capacity: 192 * mib, maxBytes: 128 * kib, growth: 10, retryAfter: soon},
		api.NodeServicePostBallotProcedure)
	l.add(&lane{name: "openings", capacity: 256 * mib, maxBytes: 256 * kib, retryAfter: later},
		api.NodeServicePostOpeningProcedure)
	l.add(&lane{name: "claims", capacity: 128 * mib, maxBytes: 2 * kib, retryAfter: soon},
		api.NodeServicePostClaimProcedure, api.NodeServicePostGoodbyeProcedure)
	l.add(&lane{name: "orders", capacity: 288 * mib, maxBytes: 2 * mib, growth: 64, retryAfter: later},
		api.NodeServicePostOrderProcedure)
	l.add(&lane{name: "polls", capacity: 1536 * mib, maxBytes: 64 * kib, growth: 4, retryAfter: later},
		api.NodeServiceWatchProcedure, api.NodeServiceGetBriefsProcedure,
		api.NodeServiceGetOutputsProcedure, api.NodeServiceGetProgressProcedure)
	l.add(&lane{name: "probes", capacity: 128 * mib, maxBytes: 2 * kib, retryAfter: soon},
		api.RecordServiceGetStatusProcedure, api.AdminServiceVouchProcedure, livePath, readyPath, metricsPath)
	l.add(&lane{name: "operator's calls", capacity: 16 * mib, maxBytes: 64 * kib, retryAfter: later},
		api.OperatorServiceReshareProcedure, api.OperatorServicePrepareProcedure)
	l.add(&lane{
		name: "subscriptions", capacity: 256 * mib, maxBytes: 2 * kib, overhead: 128 * kib, retryAfter: later,
		longAnswers: true,
	}, api.RecordServiceStreamFactsProcedure)
	l.add(&lane{
		name: "exports", capacity: 256 * mib, maxBytes: 2 * kib, overhead: 16 * mib, retryAfter: muchLater,
		longAnswers: true,
	}, api.RecordServiceExportProcedure)
	l.downloads = l.add(&lane{
		name: "downloads", capacity: 256 * mib, maxBytes: 2 * kib, overhead: 16 * mib, retryAfter: muchLater,
		longAnswers: true,
	})
	l.reflection = l.add(&lane{
		name: "reflections", capacity: 8 * mib, maxBytes: 4 * kib, retryAfter: later, dialogue: true,
	})
	l.lookups = l.add(&lane{name: "look-ups", capacity: 64 * mib, maxBytes: 4 * kib, retryAfter: soon})
	l.arrivals = l.add(&lane{name: "arriving requests", capacity: 256 * mib, retryAfter: soon})
	l.newcomers = l.add(&lane{name: "newcomers' posts", capacity: 96 * mib, retryAfter: later})
	l.answers = l.add(&lane{name: "unread answers", capacity: 256 * mib, retryAfter: later})
	return l
}

// add completes a lane, and leads the given paths to it.
func (l *limits) add(added *lane, paths ...string) *lane {
	added.Budget = admit.NewBudget(added.capacity)
	added.overhead = cmp.Or(added.overhead, requestCost)
	added.growth = cmp.Or(added.growth, leastGrowth)
	added.retry.Least = added.retryAfter
	l.lanes = append(l.lanes, added)
	for _, path := range paths {
		l.byPath[path] = added
	}
	return added
}

func (l *limits) laneOf(path string) *lane {
	switch {
	case l.byPath[path] != nil:
		return l.byPath[path]
	case strings.HasPrefix(path, downloadsPath):
		return l.downloads
	case strings.HasPrefix(path, reflectionPath):
		return l.reflection
	}
	return l.lookups
}

var errKeyBusy = overloaded(100*time.Millisecond, "this key has too many posts under way")
