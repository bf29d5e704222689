package main

import (
	"encoding/hex"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/mod/sumdb/tlog"
	"google.golang.org/protobuf/encoding/protojson"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	"kestrelgrid.example/assay/proof"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
)

func fileHolding(t *testing.T, text string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestAnOutsiderChecksAnEpochFromEndToEnd(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 3})
	e := c.Seal(c.Hosts...)
	expectOn(t, c, verdictCommand(), exitBadInput, "no verdict yet", "--host", "host-0")
	c.Open(e, c.Hosts...)
	posted, err := c.Client.PostBallot(t.Context(), c.Hosts[0].Ballot(e))
	if err != nil {
		t.Fatal(err)
	}
	c.Vote(e, c.Hosts[1:]...)
	c.RunTo(2, pb.Phase_PHASE_WORK)

	expectOn(t, c, explainCommand(), 0, `4 validators voted valid: "host-`, "--epoch", "1", "--host", "host-0")
	expectOn(t, c, explainCommand(), exitBadInput, "", "--epoch", "1", "--host", "nobody")
	proven := expectOn(t, c, verdictCommand(), 0, "OUTCOME_PASSED", "--epoch", "1", "--host", "host-0", "--json")
	folder, pruned := t.TempDir(), filepath.Join(t.TempDir(), "pruned")
	export := filepath.Join(folder, "epoch-1")
	expectOn(t, c, exportCommand(), 0, "Wrote", "--epoch", "1", "--out", export)
	expectOn(t, c, exportCommand(), 0, "Wrote", "--epoch", "1", "--out", pruned, "--without-openings")
	for id := range uint64(3) {
		c.Stop(id + 1)
	}

	expectOn(t, c, verdictCommand(), 0, "Verdict: passed", "--verify", fileHolding(t, proven))
	expectOn(t, c, verdictCommand(), exitBadAnswer, "", "--verify", fileHolding(t, strings.Replace(proven, "PASSED", "FAILED", 1)))
	expectOn(t, c, verdictCommand(), exitBadInput, "", "--verify", export)
	receipt := fileHolding(t, protojson.Format(posted.GetReceipt()))
	if out := expectOn(t, c, auditCommand(), 0, fmt.Sprintf("1 receipts and %d proven facts", strings.Count(proven, "OUTCOME_")), folder, "--receipt", receipt, "--proof", fileHolding(t, proven)); !strings.HasSuffix(out, "Not checked:\n  That the keepers stand behind all of this ending of epoch 1: "+
		"claimants' and validators' payouts are proven, but other accounts, orders and settings take epoch 2.\n") {
		t.Errorf("it leaves something else unchecked:\n%s", out)
	}
	expectOn(t, c, auditCommand(), exitBadInput, "", export, "--receipt", fileHolding(t, ""))
	torn := fileHolding(t, `{"epoch":"1","ballot_h`+protojson.Format(posted.GetReceipt()))
	expectOn(t, c, auditCommand(), 0, "1 torn or damaged receipts", export, "--receipt", torn)
	expectOn(t, c, auditCommand(), exitBadInput, "", pruned)
	expectOn(t, c, auditCommand(), 0, "votes and rulings fit the export's outputs", pruned, "--without-openings")
	whole, err := os.ReadFile(export)
	if err != nil {
		t.Fatal(err)
	}
	expectOn(t, c, auditCommand(), exitBadInput, "damaged or cut short", fileHolding(t, string(whole[:len(whole)-1])), "--json")
}

func TestAnAcceptanceIsProvenBeforeTheVerdictAndRevealsNoOutput(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	e := c.Seal(c.Hosts...)
	c.Open(e, c.Hosts...)
	c.RunPast(e.GetMidpoint())
	c.Until("keepers have covered every claim", func() bool { return c.Epoch().GetCounts().GetAccepted() == 4 })
	said := expectOn(t, c, verdictCommand(), 0, "Acceptance: accepted", "--host", "host-0") +
		expectOn(t, c, resultsCommand(), 0, "(accepted)", "--epoch", "1") +
		expectOn(t, c, explainCommand(), 0, "keepers ran 128", "--host", "host-0")
	for output := range slices.Chunk(c.Hosts[0].Opening(e).GetOpening().GetOutputs(), puzzle.ShortSize) {
		if strings.Contains(said, hex.EncodeToString(output)) {
			t.Errorf("the output %x is in:\n%s", output, said)
		}
	}
	c.RunTo(2, pb.Phase_PHASE_WORK)
	expectOn(t, c, verdictCommand(), 0, "none wrong.\nEpoch 1 is settled", "--epoch", "1", "--host", "host-0")
}

func TestWatchLeavesEvidenceOfASecondHistory(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	c.Play()
	state := filepath.Join(t.TempDir(), "head")
	// A claim has a fact more if it is accepted before its verdict.
	first := int64(c.Epoch().GetFirstFact())
	expectOn(t, c, watchCommand(), 0, fmt.Sprintf("One history of %d facts", first), "--once", "--state", state)
	c.Play()
	second := int64(c.Epoch().GetFirstFact())
	expectOn(t, c, watchCommand(), 0, fmt.Sprintf("One history of %d facts", second), "--once", "--state", state)

	identity, err := c.Layout.Keys(1).Identity()
	if err != nil {
		t.Fatal(err)
	}
	signed := func(size int64) string {
		head, err := proof.SignHead(proof.Text(protocol.NetworkID(c.Network), tlog.Tree{N: size}), 1, identity.Signing)
		if err != nil {
			t.Fatal(err)
		}
		return fileHolding(t, head)
	}
	evidence := expectOn(t, c, watchCommand(), exitBadAnswer, "smaller", "--once", "--state", signed(first+1))
	expectOn(t, c, watchCommand(), 0, fmt.Sprintf("keeper 1 signed a tree of %d facts", first+1), "--verify", fileHolding(t, evidence))
	expectOn(t, c, watchCommand(), exitUnavailable, "", "--once", "--state", signed(second+1))
	expectOn(t, c, watchCommand(), exitBadInput, "", "--once", "--state", fileHolding(t, "some notes"))
}
