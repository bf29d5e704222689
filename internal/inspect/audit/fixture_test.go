package audit

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/beacon"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

const score = 1024

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// world is a network with real threshold signatures, and all its keepers' keys.
type world struct {
	*ledgertest.Net
	shares  []beacon.Share
	combine ledger.Combine
	entries []*pb.Entry
	// settled is the last epoch that was played.
	settled ledger.Record
	// receipts holds the last epoch's, by host.
	receipts map[string]*pb.Receipt
}

// The hosts of a world, by what they do. Those before slow are honest validators.
const (
	slow = iota + 4
	faker
	absent
)

func deal(seed byte) (beacon.Group, []beacon.Share) {
	group, shares, err := beacon.Deal([]uint64{1, 2, 3}, rand.NewChaCha8([32]byte{seed}))
	return must(group, err), shares
}

func newWorld(tb testing.TB, combine ledger.Combine) *world {
	return newTunedWorld(tb, combine, ledgertest.Config{})
}

func newTunedWorld(tb testing.TB, combine ledger.Combine, config ledgertest.Config) *world {
	config.Keepers, config.Weights = 3, []uint64{score, score, score, score, 0, 0, 0}
	w := &world{Net: ledgertest.New(tb, config), combine: combine}
	var group beacon.Group
	group, w.shares = deal(1)
	w.Genesis.Roster.Commits = group.Commits
	w.Start("audit")
	w.Ledger = must(ledger.New(w.Network, w.Genesis, combine))
	w.OnEntry = func(entry *pb.Entry) {
		w.sign(w.Ledger, entry)
		w.entries = append(w.entries, w.WithProofs(entry))
	}
	w.Sign()
	return w
}

// sign makes an entry's shares those that the ledger waits for, and has keepers sign its batch.
func (w *world) sign(l *ledger.Ledger, entry *pb.Entry) {
	for _, command := range entry.GetBatch().GetCommands() {
		if share := l.View().WantedShare(command.GetShare().GetKeeper()); share != nil && share.GetKeeper() <= uint64(len(w.shares)) {
			share.Partial = w.shares[share.GetKeeper()-1].Sign(protocol.BeaconMessage(w.Operator.Network, share))
			command.Kind = &pb.Command_Share{Share: share}
		}
	}
	must(0, ledgertest.SignBatch(w.Operator.Network, l.View().Roster(), entry.GetBatch()))
}

// signAgain has keepers sign a file's batches as they now are.
func (w *world) signAgain(f *file) {
	for _, entry := range f.entries {
		must(0, ledgertest.SignBatch(w.Operator.Network, f.before.GetRoster(), entry.GetBatch()))
	}
}

// play settles an epoch in which claims pass, fail, are upheld by a second
// committee and are abandoned, and in which some votes are invalid.
func (w *world) play() *file {
	for i, h := range w.Hosts {
		if i == faker {
			h.Claim(score, 0)
		} else {
			h.Claim(score, score)
		}
	}
	w.Seal()
	for i, h := range w.Hosts {
		if i != slow && i != absent {
			h.Open()
		}
	}
	w.RuleOn(vote.Spot())
	guesser := w.Hosts[0]
	guesser.Cast(guesser.BallotOf(protocol.FirstRound, guesser.Votes(protocol.FirstRound, ledgertest.Guessing)[:3]...))
	w.receipts = map[string]*pb.Receipt{}
	for _, h := range w.Hosts {
		if ballot := h.Draft(protocol.FirstRound, w.Honest); len(ballot.GetVotes()) > 0 {
			w.receipts[h.Name] = protocol.Signer{Network: h.Network, Key: ledgertest.Key("keeper-2")}.Receipt(2, h.Cast(ballot).Receipt)
		}
	}
	w.RunTo(w.Open().Summary().GetMidpoint() + 1)
	w.Hosts[slow].Open()
	w.RuleOn(vote.Spot())
	w.Call(w.Hosts[slow].In(w.Open()).GetClaim().GetIndex())
	w.Vote(w.Hosts, protocol.SecondRound, w.Honest)
	w.settled = w.Settle()
	return w.fileOf(w.settled)
}

// fileOf exports a settled epoch.
func (w *world) fileOf(e ledger.Record) *file {
	inEpoch := slices.DeleteFunc(slices.Clone(w.entries), func(entry *pb.Entry) bool {
		return entry.GetIndex() <= e.Before().GetIndex() || entry.GetIndex() > e.After().GetIndex()
	})
	return fileOf(w.Network, inEpoch, e)
}

// file is an export that a test may change.
type file struct {
	network       *pb.Network
	before, after *pb.Checkpoint
	entries       []*pb.Entry
	summary       *pb.Epoch
	facts         []*pb.Fact
	hosts         []*pb.HostRecord
}

func fileOf(network *pb.Network, entries []*pb.Entry, e ledger.Record) *file {
	f := &file{network: network, before: e.Before(), after: e.After(), entries: entries, summary: e.Summary(), facts: e.Facts()}
	for position := range e.Hosts() {
		f.hosts = append(f.hosts, e.Host(position))
	}
	return f.clone()
}

func cloneAll[M proto.Message](messages []M) (clones []M) {
	for _, m := range messages {
		clones = append(clones, proto.CloneOf(m))
	}
	return clones
}

func (f *file) clone() *file {
	return &file{
		proto.CloneOf(f.network), proto.CloneOf(f.before), proto.CloneOf(f.after),
		cloneAll(f.entries), proto.CloneOf(f.summary), cloneAll(f.facts), cloneAll(f.hosts),
	}
}

func (f *file) bytes() []byte {
	var out bytes.Buffer
	write := func(item *pb.ExportResponse) { must(protodelim.MarshalTo(&out, item)) }
	write(&pb.ExportResponse{Item: &pb.ExportResponse_Network{Network: f.network}})
	write(&pb.ExportResponse{Item: &pb.ExportResponse_Before{Before: f.before}})
	for _, entry := range f.entries {
		write(&pb.ExportResponse{Item: &pb.ExportResponse_Entry{Entry: entry}})
	}
	write(&pb.ExportResponse{Item: &pb.ExportResponse_Epoch{Epoch: f.summary}})
	for _, fact := range f.facts {
		write(&pb.ExportResponse{Item: &pb.ExportResponse_Fact{Fact: fact}})
	}
	for _, host := range f.hosts {
		write(&pb.ExportResponse{Item: &pb.ExportResponse_Host{Host: host}})
	}
	write(&pb.ExportResponse{Item: &pb.ExportResponse_After{After: f.after}})
	return out.Bytes()
}

func (f *file) host(index int) *pb.HostRecord {
	return f.hosts[slices.IndexFunc(f.hosts, func(h *pb.HostRecord) bool { return h.GetName() == fmt.Sprint("host-", index) })]
}

func (f *file) commands() (all []*pb.Command) {
	for _, entry := range f.entries {
		all = append(all, entry.GetBatch().GetCommands()...)
	}
	return all
}

// first returns the first command's part that is of one kind.
func first[M proto.Message](f *file, part func(*pb.Command) M) M {
	commands := f.commands()
	return part(commands[slices.IndexFunc(commands, func(c *pb.Command) bool { return part(c).ProtoReflect().IsValid() })])
}

func (f *file) drop(unwanted func(*pb.Command) bool) {
	for _, entry := range f.entries {
		entry.Batch.Commands = slices.DeleteFunc(entry.Batch.Commands, unwanted)
	}
}

func (f *file) prune() *file {
	f = f.clone()
	for _, command := range f.commands() {
		if o := command.GetOpening(); o != nil {
			o.Proof = nil
		}
	}
	return f
}

// rechain makes the hashes over a file's facts and payouts fit them again.
func (f *file) rechain() {
	var payouts []byte
	for _, host := range f.hosts {
		payouts = protocol.ChainPayout(payouts, host.GetKey(), host.GetPayout())
	}
	f.facts[len(f.facts)-1].Digest, f.after.FactsHash = payouts, f.before.GetFactsHash()
	for _, fact := range f.facts {
		f.after.FactsHash = protocol.ChainFact(protocol.NetworkID(f.network), f.after.GetFactsHash(), fact)
	}
}

// reforge does all that keepers can to make a changed log consistent: it signs
// new shares, makes the rulings that are now needed, and recomputes every result.
func (w *world) reforge(f *file) error {
	l, err := ledger.New(f.network, f.before, w.combine)
	if err != nil {
		return err
	}
	var entries []*pb.Entry
	for stamp := int64(0); len(entries) < 1000; {
		entry := &pb.Entry{Index: l.View().Index() + 1, Batch: &pb.Batch{Version: protocol.Version}}
		if len(entries) < len(f.entries) {
			entry = f.entries[len(entries)]
		} else {
			entry.Stamp, _ = l.View().NextTick()
			entry.Stamp = max(entry.GetStamp(), stamp)
			entry.Batch.Keeper = 1 + entry.GetIndex()%uint64(len(w.shares))
			entry.Batch.Commands = neededRulings(l.View(), entry.GetBatch().GetKeeper())
		}
		w.sign(l, entry)
		applied, err := l.ApplyRead(l.View().ReadUnchecked(entry))
		if err != nil {
			return err
		}
		entries, stamp = append(entries, entry), entry.GetStamp()
		if applied.Settled != nil {
			*f = *fileOf(f.network, entries, applied.Settled)
			return nil
		}
	}
	return errors.New("the forged epoch does not settle")
}

// neededRulings has a keeper call clean whatever is uncovered.
func neededRulings(e *ledger.View, keeper uint64) (rulings []*pb.Command) {
	for claim := range e.Summary().GetSeal().GetClaims() {
		if samples := e.Cover(claim, keeper).Uncovered; !samples.Empty() {
			ruling := &pb.Ruling{Epoch: e.Number(), Claim: claim, Keeper: keeper, Clean: samples.Append(nil)}
			rulings = append(rulings, &pb.Command{Kind: &pb.Command_Ruling{Ruling: ruling}})
		}
	}
	return rulings
}

func auditBytes(t *testing.T, options Options, combine ledger.Combine, files ...[]byte) (*Report, error) {
	exports := make([]export, len(files))
	for i, data := range files {
		var err error
		if exports[i], err = identify(fmt.Sprint("file-", i), func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(data)), nil }); err != nil {
			return nil, err
		}
	}
	return run(t.Context(), exports, options, combine)
}

// expect audits files, and wants a discrepancy that has each of the phrases, or none if none is given.
func expect(t *testing.T, options Options, files []*file, phrases ...string) *Report {
	t.Helper()
	var encoded [][]byte
	for _, f := range files {
		encoded = append(encoded, f.bytes())
	}
	report, err := auditBytes(t, options, ledger.CombineBLS, encoded...)
	if err != nil {
		t.Fatal(err)
	}
	if (report.Discrepancy == nil) != (len(phrases) == 0) {
		t.Fatalf("the discrepancy is %v, want %q", report.Discrepancy, phrases)
	}
	for _, phrase := range phrases {
		if !strings.Contains(report.Discrepancy.Error(), phrase) {
			t.Errorf("%q does not say %q", report.Discrepancy, phrase)
		}
	}
	return report
}
