// Package audit recomputes settled epochs from their exports, with no keeper.
// It checks every signature and proof, runs the log through the rules of its
// time, which mark every vote again, re-runs every ruling, and compares the results with those that the
// export states.
package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/proof"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle/runner"
	"kestrelgrid.example/assay/puzzle/trust"
)

// ErrPruned is the error for an export without openings, unless Options.WithoutOpenings is set.
var ErrPruned = errors.New("the export's openings are pruned, so their proofs cannot be checked")

// whyUnsigned has a third cause, since any later keeper answers a ballot that is sent again.
const whyUnsigned = "they are damaged, another network's, or signed by a keeper that joined later, which takes a network file that lists it"

// Options holds what the auditor knows apart from the exports.
type Options struct {
	// Network is the network that the exports must be of. If it is nil, the first export names it.
	Network *pb.Network
	// Receipts and Proofs are keepers' signed words, which the exports must bear out.
	Receipts []*pb.Receipt
	Proofs   []*pb.Proof
	// WithoutOpenings recounts an export whose openings' proofs have been pruned. It is off because that is
	// less than an audit: nothing then ties outputs to their claims. Turn it on for epochs that are
	// older than keepers keep proofs for. journal/archive.md says why they are pruned.
	WithoutOpenings bool
	// Runner, if it has a command, runs a module's samples on which no bond rests. That is far quicker where keepers ran
	// many, and is off because a bug that it shares with them goes unseen. See journal/one-engine.md.
	Runner runner.Config
	// RunnerClass is the class whose module that is.
	RunnerClass string
	// OnOrder, if set, is told of each order that is carried out, with its stamp and the rows that it left out.
	OnOrder func(o *pb.Order, stamp int64, short []uint32)

	trusted *trust.Runner
}

// Report is the result of an audit.
type Report struct {
	// Network is the network's ID, in hex.
	Network string `json:"network"`
	// Epochs lists those whose results follow from their logs.
	Epochs []Epoch `json:"epochs"`
	// Discrepancy is the one at which the audit stopped, or else the first stray command, or nil.
	Discrepancy *Discrepancy `json:"discrepancy"`
	// Unchecked says in sentences what this audit could not establish.
	Unchecked []string `json:"unchecked"`
}

// Epoch counts what was recomputed of one epoch.
type Epoch struct {
	Number     uint64 `json:"epoch"`
	File       string `json:"file"`
	Entries    int    `json:"entries"`
	Signatures int    `json:"signatures"`
	Openings   int    `json:"opening_proofs"`
	Rulings    int    `json:"rulings"`
	Facts      int    `json:"facts"`
	Payouts    int    `json:"payouts"`
	// Weights counts the rows of the signed table of weights that were recomputed.
	Weights int `json:"weight_rows"`
	// These count the auditor's own receipts, proven facts, proven lines and signed heads of weights that it bore out.
	Receipts      int `json:"receipts"`
	Proven        int `json:"proven_facts"`
	ProvenLines   int `json:"proven_lines"`
	ProvenWeights int `json:"proven_weights"`
	// Counts are the recomputed outcomes.
	Counts *pb.Counts `json:"counts"`
	// Before and After are the hashes of its two checkpoints, in hex.
	Before string `json:"before"`
	After  string `json:"after"`
	// Rules is the version that it ended in. Upgraded is set if it began under an earlier one.
	Rules    uint32 `json:"rules"`
	Upgraded bool   `json:"upgraded"`
	// Pruned is set if it lacks opening proofs, and so was only recounted.
	Pruned bool `json:"pruned"`
	// Stray names the first command that counted for nothing and that no honest keeper logs, and the keeper that signed
	// its batch. The audit goes on past it, or one keeper could keep all the rest from being checked.
	Stray string `json:"stray,omitempty"`

	// withoutOutputs is set if it lacks the opened outputs too.
	withoutOutputs   bool
	settlementProven bool
	// nextTable is the hash of the table that its signed weights make, if it has any.
	nextTable  []byte
	usedRunner bool
	// unsignedReceipts counts the auditor's receipts that are damaged, or of another network.
	unsignedReceipts int
}

// Discrepancy is something in an export that does not follow from the rest.
type Discrepancy struct {
	Epoch  uint64 `json:"epoch"`
	File   string `json:"file"`
	Detail string `json:"detail"`
}

func (d *Discrepancy) Error() string { return fmt.Sprintf("epoch %d: %s", d.Epoch, d.Detail) }

func discrepancy(format string, args ...any) error {
	return &Discrepancy{Detail: fmt.Sprintf(format, args...)}
}

// Run audits one export, or a folder of them in order of epoch. A discrepancy
// is in the report. An error means that the audit could not be made.
func Run(ctx context.Context, path string, options Options) (*Report, error) {
	exports, err := list(path)
	if err != nil {
		return nil, err
	}
	return run(ctx, exports, options, ledger.CombineBLS)
}

func run(ctx context.Context, exports []export, options Options, combine ledger.Combine) (*Report, error) {
	report := &Report{Epochs: []Epoch{}, Unchecked: []string{}}
	options.trusted = new(trust.Runner)
	if options.Network == nil {
		options.Network = exports[0].network
		report.unchecked("Whose network this is: the keys are the export's own. Pin them with the network file.")
	}
	report.Network = fmt.Sprintf("%x", protocol.NetworkID(options.Network))
	unsigned, err := options.checkEvidence(exports)
	if err != nil {
		return nil, err
	}
	if unsigned > 0 {
		report.unchecked("%d receipts for other epochs that no known keeper signed: %s.", unsigned, whyUnsigned)
	}
	for _, x := range exports {
		epoch, err := auditEpoch(ctx, x, options, combine, report.find(x.epoch-1))
		if d, found := errors.AsType[*Discrepancy](err); found {
			d.Epoch, d.File, report.Discrepancy = x.epoch, x.name, d
			return report, nil
		} else if err != nil {
			return nil, fmt.Errorf("%s: %w", x.name, err)
		}
		report.Epochs = append(report.Epochs, *epoch)
		unsigned += epoch.unsignedReceipts
		if epoch.Stray != "" && report.Discrepancy == nil {
			report.Discrepancy = &Discrepancy{x.epoch, x.name, epoch.Stray + "; that shows a faulty keeper, but changes no result"}
		}
	}
	if unsigned > 0 && unsigned == len(options.Receipts) {
		return nil, errors.New("the receipts are not signed by a keeper that this audit knows: " + whyUnsigned)
	}
	report.listGaps()
	return report, nil
}

// checkEvidence refuses receipts and proofs that no export would be held to.
// It counts the receipts for other epochs that no keeper signed, since the epoch may be the part that is damaged.
func (o Options) checkEvidence(exports []export) (unsigned int, _ error) {
	given, keepers := map[uint64]bool{}, slices.Clone(o.Network.GetKeepers())
	for _, x := range exports {
		given[x.epoch] = true
		for _, k := range x.network.GetKeepers() {
			if !slices.ContainsFunc(keepers, func(known *pb.Keeper) bool { return proto.Equal(known, k) }) {
				keepers = append(keepers, k)
			}
		}
	}
	id := protocol.NetworkID(o.Network)
	for _, r := range o.Receipts {
		if given[r.GetEpoch()] {
			continue
		}
		if signedByAny(id, keepers, r) {
			return 0, fmt.Errorf("a receipt is for epoch %d, which is not among the exports", r.GetEpoch())
		}
		unsigned++
	}
	for _, p := range o.Proofs {
		if _, err := proof.Verify(o.Network, p); err != nil {
			return 0, fmt.Errorf("a proof is not valid: %w", err)
		}
		for _, epoch := range provenEpochs(p) {
			if !given[epoch] {
				return 0, fmt.Errorf("a proof is for epoch %d, which is not among the exports", epoch)
			}
		}
	}
	return unsigned, nil
}

func provenEpochs(p *pb.Proof) (epochs []uint64) {
	for _, fact := range proof.Facts(p) {
		epochs = append(epochs, fact.GetEpoch())
	}
	for _, line := range p.GetStatement().GetLines() {
		epochs = append(epochs, line.GetEpoch())
	}
	for _, table := range proof.SignedWeights(p) {
		epochs = append(epochs, table.GetHead().GetEpoch())
	}
	return epochs
}

func (r *Report) find(number uint64) *Epoch {
	if i, found := slices.BinarySearchFunc(r.Epochs, number, func(e Epoch, n uint64) int { return cmp.Compare(e.Number, n) }); found {
		return &r.Epochs[i]
	}
	return nil
}

func (r *Report) unchecked(format string, args ...any) {
	r.Unchecked = append(r.Unchecked, fmt.Sprintf(format, args...))
}

// listGaps says what rests on exports or evidence that the audit was not given.
func (r *Report) listGaps() {
	var withoutProofs, withoutOutputs, withRunner []uint64
	for _, e := range r.Epochs {
		if e.Number > 1 && r.find(e.Number-1) == nil {
			r.unchecked("The weights, balances and settings that epoch %d starts from, and which keys may sign for hosts, payments and the operator: "+
				"a majority of keepers signed them, but recomputing them takes epoch %d.", e.Number, e.Number-1)
		}
		switch {
		case r.find(e.Number+1) != nil:
		case e.settlementProven:
			r.unchecked("That the keepers stand behind all of this ending of epoch %d: claimants' and validators' payouts are proven, "+
				"but other accounts, orders and settings take epoch %d.", e.Number, e.Number+1)
		default:
			r.unchecked("That the keepers stand behind this ending of epoch %d: that takes epoch %d.", e.Number, e.Number+1)
		}
		if e.unsignedReceipts > 0 {
			r.unchecked("%d receipts for epoch %d that no known keeper signed: %s.", e.unsignedReceipts, e.Number, whyUnsigned)
		}
		if e.usedRunner {
			withRunner = append(withRunner, e.Number)
		}
		if e.withoutOutputs {
			withoutOutputs = append(withoutOutputs, e.Number)
		} else if e.Pruned {
			withoutProofs = append(withoutProofs, e.Number)
		}
	}
	if len(withRunner) > 0 {
		r.unchecked("Whether the runner shares a rare bug with claimants and keepers, in epochs %v: only it ran the samples on which no bond rests.", withRunner)
	}
	if len(withoutProofs) > 0 {
		r.unchecked("Opening proofs, in the epochs without them, %v: votes and rulings fit the export's outputs, "+
			"but nothing shows that those are the ones that the hosts committed to.", withoutProofs)
	}
	if len(withoutOutputs) > 0 {
		r.unchecked("Opening proofs, rulings and briefs' check values, in the epochs without openings, %v: "+
			"a false ruling there would go unnoticed.", withoutOutputs)
	}
}
