package upgrade_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/inspect/audit"
	"kestrelgrid.example/assay/internal/inspect/results"
	"kestrelgrid.example/assay/internal/lab/upgrade"
	"kestrelgrid.example/assay/internal/support/testmode"
	"kestrelgrid.example/assay/proof"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// It is not parallel, because it changes the working folder.
func TestReleasedExportsAuditAsBefore(t *testing.T) {
	for _, format := range upgrade.Formats {
		ours := get(client.ReadNetwork(unpackPhase(t, format, "waiting").layout.Network()))
		cheats := get(client.ReadNetwork(filepath.Join(unpackFolder(t, format, "cheats"), "network.json")))
		for _, c := range []struct {
			fixture, exports, report string
			options                  audit.Options
		}{
			{"answers", "exports", "audit.json", audit.Options{Network: ours}},
			{"answers", "pruned", "audit-pruned.json", audit.Options{Network: ours, WithoutOpenings: true}},
			{"cheats", "exports", "audit.json", audit.Options{Network: cheats}},
		} {
			t.Run(fmt.Sprintf("format-%d/%s/%s", format, c.fixture, c.exports), func(t *testing.T) {
				t.Chdir(upgrade.Unpack(t, format, c.fixture)) // a report names its files
				report := cleanAudit(t, c.fixture+"/"+c.exports, c.options)
				if format < protocol.Version4 {
					// These releases said that a proof would do for the ending, which it does not.
					report.Unchecked[0] = strings.Replace(report.Unchecked[0], "takes epoch 3.", "takes epoch 3, or a proof of its settlement.", 1)
				}
				expectAnswer(t, get(json.Marshal(report)), filepath.Join(c.fixture, c.report))
				for _, e := range report.Epochs {
					if e.Rules != format || e.Upgraded {
						t.Errorf("the audit reports %+v", e)
					}
				}
			})
		}
	}
}

func TestReleasedProofsAndReceiptsAreBorneOut(t *testing.T) {
	testmode.Full(t)
	eachFormat(t, func(t *testing.T, format uint32) {
		s, answers := unpackPhase(t, format, "waiting"), unpackFolder(t, format, "answers")
		options := audit.Options{Network: get(client.ReadNetwork(s.layout.Network())), Receipts: s.receipts}
		options.WithoutOpenings = true
		for _, path := range glob(answers, "proofs", "*") {
			options.Proofs = append(options.Proofs, readMessage(path, new(pb.Proof)))
		}
		for _, exports := range []string{"exports", "pruned"} {
			for _, e := range cleanAudit(t, filepath.Join(answers, exports), options).Epochs {
				// Each proof holds a verdict and a settlement.
				if e.Receipts != len(scores) || e.Proven != 2 {
					t.Errorf("%s: the audit reports %+v", exports, e)
				}
			}
		}
	})
}

func TestKeepersAnswerForReleasedEpochsAsBefore(t *testing.T) {
	eachFormat(t, func(t *testing.T, format uint32) {
		s := unpackPhase(t, format, "waiting")
		n := startKeepers(t, s.layout, s.atMs)
		n.awaitUpgrade()
		n.expectReleasedAnswers(format)
	})
}

func TestAnOutdatedHostIsToldToUpgrade(t *testing.T) {
	testmode.Full(t)
	eachFormat(t, func(t *testing.T, format uint32) {
		s := unpackPhase(t, format, "work")
		n := startKeepers(t, s.layout, s.atMs)
		n.awaitUpgrade()
		key := get(n.client.GetAccount(n.ctx, &pb.GetAccountRequest{Host: "alice"})).GetAccount().GetKey()
		_, err := n.client.Watch(n.ctx, &pb.WatchRequest{Host: key, AfterRevision: 1, WaitMs: 1000, KnownGeneration: 2})
		if pb.ReasonOf(err) != pb.Reason_REASON_OUTDATED || !strings.Contains(err.Error(), "upgrade assay") {
			t.Errorf("a watch that names no rules gets %v", err)
		}
	})
}

// expectReleasedAnswers asks a held network all that the release of a format was asked.
func (n *network) expectReleasedAnswers(format uint32) {
	t, answers := n.t, unpackFolder(n.t, format, "answers")
	watcher := proof.NewWatcher(n.Network)
	watcher.Remember(get(proof.RecallHead(n.Network, string(get(os.ReadFile(filepath.Join(answers, "watch.head")))))))
	for _, k := range n.GetKeepers() {
		at := n.client.PatientlyAt(k.GetId()) // on a busy machine a keeper goes out of service now and then
		n.await("every keeper has caught up", func(*pb.GetStatusResponse) bool {
			_, err := at.GetEpoch(n.ctx, &pb.GetEpochRequest{Epoch: openEpoch})
			return err == nil
		})
		for number := uint64(1); number <= lastSettled; number++ {
			name := epochName(number)
			whole, pruned := at.Export(n.ctx, number), at.ExportWithoutOpenings(n.ctx, number)
			expectReleasedExport(t, exportBytes(t, whole), filepath.Join(answers, "exports", name))
			expectReleasedExport(t, exportBytes(t, pruned), filepath.Join(answers, "pruned", name))
			var rows bytes.Buffer
			check(t, results.WriteLines(&rows, at.Hosts(n.ctx, number)))
			expectAnswer(t, rows.Bytes(), filepath.Join(answers, "results", name+".jsonl"))
		}
		_, err := watcher.Check(n.ctx, k, at)
		check(t, err)
	}
	if kinds, _ := n.expectStatementsAddUp(lastSettled); kinds[pb.LineKind_LINE_KIND_CREDIT] == 0 || kinds[pb.LineKind_LINE_KIND_DEBIT] == 0 {
		t.Errorf("the statements have %v", kinds)
	}
	for _, path := range glob(answers, "accounts", "*") {
		want := readMessage(path, new(pb.Account))
		want.Balance, want.Unpaid = want.GetBalance()+want.GetUnpaid(), 0 // the upgrade has paid it
		got := get(n.client.GetAccount(n.ctx, &pb.GetAccountRequest{Host: want.GetName()})).GetAccount()
		if format < protocol.Version3 {
			want.Earnings = uint64(n.unpaidByStatements()[string(want.GetKey())]) // these releases kept none
		}
		if !proto.Equal(got, want) {
			t.Errorf("an account is %v, and was %v", got, want)
		}
	}
	for _, path := range glob(answers, "proofs", "*") {
		n.expectStillProven(readMessage(path, new(pb.Proof)))
	}
}

// expectStillProven checks an old proof, and has the keepers prove its facts again.
func (n *network) expectStillProven(old *pb.Proof) {
	n.t.Helper()
	_, err := proof.Verify(n.Network, old)
	check(n.t, err)
	for _, fact := range proof.Facts(old) {
		answer, err := n.client.GetProof(n.ctx, &pb.GetProofRequest{Facts: []uint64{fact.GetSeq()}})
		check(n.t, err)
		if now := proof.Facts(answer.GetProof())[0]; !proto.Equal(now, fact) {
			n.t.Errorf("a fact is %v, and was %v", now, fact)
		}
	}
}
