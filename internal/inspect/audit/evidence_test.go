package audit

import (
	"slices"
	"strings"
	"testing"

	"golang.org/x/mod/sumdb/tlog"
	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	"kestrelgrid.example/assay/proof"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// history is two true epochs, in the second of which an account with no weight is credited, and the keepers' proof of that one.
type history struct {
	*world
	files []*file
	proof *pb.Proof
	// secondVerifier, unless it is nil, reports whether the other verifier finds a discrepancy.
	secondVerifier func(t *testing.T, options Options, files []*file) bool
}

func newHistory(t *testing.T) history {
	h := history{world: newWorld(t, ledger.CombineBLS)}
	h.files = append(h.files, h.play())
	treasurer := h.NewHost("treasurer").Public()
	must(0, h.Order(&pb.Order{Id: "deposit", Transfers: []*pb.Transfer{{Host: treasurer, Credit: 5}}}).Err)
	h.files = append(h.files, h.play())
	return h.withProof(protocol.Key(treasurer))
}

// withProof has the keepers prove the last settlement, and an account's lines.
func (h history) withProof(account protocol.Key) history {
	id, facts := h.Operator.Network, slices.Concat(h.files[0].facts, h.files[1].facts)
	sign := func(message []byte) []byte {
		return must(ledger.CombineBLS(h.Genesis.GetRoster(), message, map[uint64][]byte{1: h.shares[0].Sign(message), 2: h.shares[1].Sign(message)}))
	}
	var stored []tlog.Hash
	hashes := tlog.HashReaderFunc(func(indexes []int64) (found []tlog.Hash, _ error) {
		for _, index := range indexes {
			found = append(found, stored[index])
		}
		return found, nil
	})
	for seq, fact := range facts {
		stored = append(stored, must(tlog.StoredHashesForRecordHash(int64(seq), proof.Leaf(id, fact), hashes))...)
	}
	size := int64(len(facts))
	settlement := &pb.Inclusion{Fact: facts[size-1]}
	for _, hash := range must(tlog.ProveRecord(size, size-1, hashes)) {
		settlement.Path = append(settlement.Path, hash[:])
	}
	text := proof.Text(id, tlog.Tree{N: size, Hash: must(tlog.TreeHash(size, hashes))})
	lines := ledger.Applied{Settled: h.settled}.Lines(account)
	h.proof = &pb.Proof{
		Version: 1, Inclusions: []*pb.Inclusion{settlement}, Head: must(proof.JoinHead(text, h.Network.GetGroupKey(), sign(proof.GroupMessage(text)), nil)),
		Statement: &pb.SignedLines{Lines: lines, Signature: sign(protocol.LinesHash(id, lines))},
	}
	return h
}

// forge plays a forgery, and audits it with more and more evidence.
func (h history) forge(t *testing.T, c forgery, most evidence) {
	f := &forger{
		world: h.world, file: h.files[1].clone(), honest: h.files[1], known: proto.CloneOf(h.Network),
		own: protocol.Signer{Network: h.Operator.Network, Key: ledgertest.Key("forger")},
	}
	c.plant(f)
	must(0, f.reforge(f.file))
	if f.afterwards != nil {
		f.afterwards()
	}
	if !c.took(f) {
		t.Fatal("the forgery had no effect")
	}
	options, files := Options{WithoutOpenings: true}, []*file{f.prune()}
	for given := prunedExport; given <= min(c.caughtBy, most); given++ {
		switch given {
		case wholeExport:
			options.WithoutOpenings, files[0] = false, f.file
		case networkFile:
			options.Network = f.known
		case epochBefore:
			files = []*file{h.files[0], f.file}
		case receipts:
			options.Receipts = []*pb.Receipt{f.receipts["host-1"]}
		case proofs:
			options.Proofs = []*pb.Proof{h.proof}
		}
		if given == c.caughtBy {
			expect(t, options, files, c.says)
		} else if gaps := strings.Join(expect(t, options, files).Unchecked, " "); given < epochBefore && !strings.Contains(gaps, "which keys may sign") {
			t.Errorf("it passes, and leaves only this unchecked: %s", gaps)
		}
		// The second verifier takes no receipts or proofs, and is run on each side of the line.
		if h.secondVerifier != nil && given <= epochBefore && given+1 >= min(c.caughtBy, receipts) && h.secondVerifier(t, options, files) != (given == c.caughtBy) {
			t.Errorf("the second verifier disagrees, with evidence %d", given)
		}
	}
}

func TestEachForgeryIsCaughtByWhatTheDocsSayAndByNoLess(t *testing.T) {
	testmode.Full(t)
	newHistory(t).forgeAll(t)
}

func (h history) forgeAll(t *testing.T) {
	expect(t, Options{Network: h.Network, Receipts: []*pb.Receipt{h.receipts["host-1"]}, Proofs: []*pb.Proof{h.proof}}, h.files)
	for name, c := range forgeries {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h.forge(t, c, proofs)
		})
	}
	for name, c := range unseen {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c.caughtBy = nothing
			h.forge(t, c, epochBefore)
		})
	}
}

func TestAnEndingThatWasAlteredWithNoKeyIsCaughtByTheNextEpoch(t *testing.T) {
	h := newHistory(t)
	altered := h.files[1].clone()
	altered.drop(func(c *pb.Command) bool { return c.GetOrder() != nil })
	must(0, h.reforge(altered))
	h.proof.Statement = nil
	report := expect(t, Options{Network: h.Network, Proofs: []*pb.Proof{h.proof}}, []*file{h.files[0], altered})
	if len(report.Unchecked) != 1 || !strings.Contains(report.Unchecked[0], "orders and settings take epoch 3") {
		t.Errorf("with a proof of the settlement, it leaves unchecked: %q", report.Unchecked)
	}
	expect(t, Options{}, []*file{altered, h.play()}, "but epoch 2 ends in")
}
