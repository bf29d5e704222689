package envelope

import (
	"time"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	api "kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
)

const (
	kib = 1 << 10

	// MaxBatch is the most questions in one batch.
	MaxBatch = 512
	// MaxRequest is the size of the largest request, which is an order.
	MaxRequest = 2048 * kib
	// FactsWait is the longest that a relay holds a question for facts while there is no new one.
	FactsWait = 5 * time.Second
	// LongestQueue is the longest that a client lets a post wait in a relay.
	LongestQueue = 150 * time.Second
	// FeedBeat is the longest that a keeper's feed to a relay is silent.
	FeedBeat = 250 * time.Millisecond
)

// Kind groups the questions that take about equally long, and so can share a batch.
type Kind int

// The kinds of question.
const (
	// Poll is answered at once from the keeper's memory.
	Poll Kind = iota
	// Post waits for the log, and an Opening for the proof store too.
	Post
	Opening
	// Claim is a small post that must reach a keeper by the seal.
	Claim
	// Order is a post that may be large, and far larger once decoded.
	Order
	// Instruction is a small post that also waits for the backups.
	Instruction
	// LookUp may wait for a quorum or a disk.
	LookUp
	// Page is a look-up whose answer may be large.
	Page
	// Fetch is a look-up that may wait for a bucket. Any look-up becomes one once a keeper has said so.
	Fetch
)

// IsLookUp reports whether questions of the kind read the record, each by itself.
func (k Kind) IsLookUp() bool { return k >= LookUp }

func (k Kind) String() string {
	return [...]string{"polls", "posts", "openings", "claims", "orders", "instructions", "look-ups", "pages", "fetches"}[k]
}

// rule is a procedure's kind, and its largest request.
type rule struct {
	kind    Kind
	largest int
}

var lookUp, page = rule{LookUp, 4 * kib}, rule{Page, 4 * kib}

var rules = map[string]rule{
	api.NodeServiceWatchProcedure:            {Poll, kib},
	api.NodeServiceGetBriefsProcedure:        {Poll, 24 * kib},
	api.NodeServicePostClaimProcedure:        {Claim, kib},
	api.NodeServicePostGoodbyeProcedure:      {Instruction, kib},
	api.NodeServicePostBallotProcedure:       {Post, 64 * kib},
	api.NodeServicePostOrderProcedure:        {Order, MaxRequest},
	api.NodeServicePostInstructionProcedure:  {Instruction, kib},
	api.NodeServicePostEnrolmentProcedure:    {Instruction, kib},
	api.NodeServicePostOpeningProcedure:      {Opening, 256 * kib},
	api.NodeServiceGetProgressProcedure:      lookUp,
	api.RecordServiceGetStatusProcedure:      lookUp,
	api.RecordServiceGetEpochProcedure:       lookUp,
	api.RecordServiceGetAccountProcedure:     lookUp,
	api.RecordServiceGetAccountsProcedure:    lookUp,
	api.RecordServiceGetVerdictProcedure:     lookUp,
	api.RecordServiceGetCommitteeProcedure:   lookUp,
	api.RecordServiceGetHostProcedure:        lookUp,
	api.RecordServiceListHostsProcedure:      page,
	api.RecordServiceListStatementProcedure:  page,
	api.RecordServiceListHistoryProcedure:    page,
	api.RecordServiceListFiguresProcedure:    page,
	api.RecordServiceSumLinesProcedure:       page,
	api.RecordServiceListOrdersProcedure:     page,
	api.RecordServiceStreamFactsProcedure:    page,
	api.ProofServiceGetProofProcedure:        lookUp,
	api.ProofServiceGetHeadProcedure:         lookUp,
	api.ProofServiceProveLinesProcedure:      lookUp,
	api.ProofServiceGetFeedProcedure:         page,
	api.ProofServiceProveWeightProcedure:     lookUp,
	api.ProofServiceListWeightsProcedure:     page,
	api.ProofServiceGetPrefixProcedure:       lookUp,
	api.OperatorServiceGetSettingsProcedure:  lookUp,
	api.OperatorServiceListAccountsProcedure: page,
}

// KindOf returns a question's kind, or refuses one that no keeper answers.
func KindOf(q *pb.Question) (Kind, error) {
	r, found := rules[q.GetProcedure()]
	switch {
	case !found:
		return 0, pb.Refuse(pb.Reason_REASON_MALFORMED, "%.80q cannot be called through a relay", q.GetProcedure())
	case len(q.GetNonce()) != nonceSize:
		return 0, pb.Refuse(pb.Reason_REASON_MALFORMED, "a question's nonce has %d bytes, not %d", nonceSize, len(q.GetNonce()))
	case len(q.GetRequest()) > r.largest:
		return 0, pb.Refuse(pb.Reason_REASON_LIMIT, "the request is too large: %s may have %d bytes", q.GetProcedure(), r.largest)
	}
	return r.kind, nil
}

// ErrUnsealed refuses an opening whose outputs a relay could read, and pass to validators that have done no work.
var ErrUnsealed = pb.Refuse(pb.Reason_REASON_MALFORMED, "an opening that passes through a relay must be sealed to a keeper")
