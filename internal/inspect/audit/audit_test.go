package audit

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

func TestHonestEpochsHaveNoDiscrepancy(t *testing.T) {
	w := newWorld(t, ledger.CombineBLS)
	files := []*file{w.play(), w.play()}
	report := expect(t, Options{Network: w.Network, Receipts: []*pb.Receipt{w.receipts["host-1"]}}, files)
	for _, e := range report.Epochs {
		if n := e.Counts; n.GetPassed() != 4 || n.GetFailed() != 1 || n.GetUpheld() != 1 || n.GetAbandoned() != 1 || e.Openings != 6 || e.Rulings < 7 || e.Payouts != 7 {
			t.Errorf("recomputed %+v", e)
		}
	}
	if len(report.Epochs) != 2 || report.Epochs[1].Receipts != 1 || len(report.Unchecked) != 1 || !strings.Contains(report.Unchecked[0], "ending of epoch 2") {
		t.Errorf("the report is %+v", report)
	}
	if gaps := strings.Join(expect(t, Options{}, files[1:]).Unchecked, "\n"); !strings.Contains(gaps, "Whose network") || !strings.Contains(gaps, "takes epoch 1") {
		t.Errorf("an unpinned, unlinked epoch leaves unchecked only: %s", gaps)
	}
}

func TestEachPlantedChangeIsNamed(t *testing.T) {
	testmode.Full(t)
	w := newWorld(t, ledger.CombineBLS)
	honest := w.play()
	for name, c := range map[string]struct {
		plant func(*file)
		want  []string
	}{
		"flipped verdict, with its counts and hashes": {func(f *file) {
			verdict := f.host(faker).GetClaim().GetVerdict()
			verdict.Outcome, f.facts[verdict.GetSeq()] = pb.Outcome_OUTCOME_PASSED, verdict
			f.summary.Counts.Passed, f.summary.Counts.Failed = 5, 0
			f.rechain()
		}, []string{`verdict on host "host-5"`, "OUTCOME_PASSED, but the log makes it OUTCOME_FAILED"}},
		"flipped resolution": {func(f *file) {
			f.facts[f.host(slow).GetClaim().GetResolution().GetSeq()].Outcome = pb.Outcome_OUTCOME_REJECTED
		}, []string{`resolution for host "host-4"`}},
		"wrong payout": {func(f *file) { f.host(1).Payout.Reward++ }, []string{`"host-1"`, "payout.reward"}},
		"wrong payout, with its totals and hashes": {func(f *file) {
			f.host(1).Payout.Reward++
			f.host(1).Payout.Balance++
			f.after.Accounts[slices.Index(f.hosts, f.host(1))].Balance++
			f.after.Totals.Rewarded++
			f.rechain()
		}, []string{"the settlement", "digest"}},
		"altered next weight":  {func(f *file) { f.after.Accounts[2].Weight++ }, []string{"last checkpoint", "accounts[2].weight"}},
		"altered first weight": {func(f *file) { f.before.Accounts[2].Weight++ }, []string{"genesis"}},
		"altered slot":         {func(f *file) { f.host(0).Claim.FirstVotes[9] = 0 }, []string{"claim.first_votes[9] as 0"}},
		"altered seed":         {func(f *file) { f.summary.Seal.Seed[5]++ }, []string{"seal.seed"}},
		"false seed shares": {func(f *file) {
			for _, c := range f.commands() {
				if s := c.GetShare(); s.GetPurpose() == pb.Purpose_PURPOSE_SEED {
					s.Partial = w.shares[s.GetKeeper()-1].Sign([]byte("another message"))
				}
			}
			w.signAgain(f)
		}, []string{"no valid challenge or seed"}},
		"forged vote":            {func(f *file) { first(f, (*pb.Command).GetBallot).Votes[5] ^= 1 }, []string{"a ballot of validator", "signature"}},
		"raised claim":           {func(f *file) { first(f, (*pb.Command).GetClaim).Score++ }, []string{"the claim of host", "signature"}},
		"altered output":         {func(f *file) { first(f, (*pb.Command).GetOpening).Outputs[0]++ }, []string{"the opening of host", "committed"}},
		"altered proof":          {func(f *file) { first(f, (*pb.Command).GetOpening).Proof[0]++ }, []string{"the opening of host", "committed"}},
		"altered digest":         {func(f *file) { first(f, (*pb.Command).GetOpening).ProofDigest[0]++ }, []string{"the opening of host", "digest"}},
		"altered list of a call": {func(f *file) { f.host(slow).Claim.Listed[5] = 0 }, []string{"claim.listed"}},
		"invalid vote marked valid": {func(f *file) {
			for _, h := range f.hosts {
				h.Claim.FirstVotes = bytes.ReplaceAll(h.Claim.FirstVotes, []byte{protocol.SlotInvalid}, []byte{protocol.SlotValid})
			}
		}, []string{"claim.first_votes", "as 255, but the log makes it 254"}},
		"dropped votes": {func(f *file) {
			f.drop(isBallot)
			w.signAgain(f)
		}, []string{"before the epoch is settled"}},
		"dropped host":    {func(f *file) { f.hosts = f.hosts[:6] }, []string{"lacks the record"}},
		"added fact":      {func(f *file) { f.facts = append(f.facts, f.facts[0]) }, []string{"after the settlement"}},
		"added entry":     {func(f *file) { f.entries = append(f.entries, f.entries[0]) }, []string{"after the settlement"}},
		"swapped entries": {func(f *file) { f.entries[4], f.entries[5] = f.entries[5], f.entries[4] }, []string{"cannot follow"}},
		"dropped keeper":  {func(f *file) { f.network.Keepers = f.network.Keepers[1:] }, []string{"list of keepers"}},
		"other network":   {func(f *file) { f.network.Name += "2" }, []string{"is of network"}},
	} {
		t.Run(name, func(t *testing.T) {
			f := honest.clone()
			c.plant(f)
			expect(t, Options{Network: w.Network}, []*file{f}, c.want...)
		})
	}
}

func TestOneFaultyKeeperChangesNoBatchOfAnExport(t *testing.T) {
	w := newWorld(t, ledger.CombineBLS)
	honest := w.play()
	at := slices.IndexFunc(honest.entries, func(e *pb.Entry) bool { return onlyCommand(e).GetOpening() != nil })
	for name, plant := range map[string]func(*pb.Batch){
		"its origin":    func(b *pb.Batch) { b.Keeper = 3 },
		"its nonce":     func(b *pb.Batch) { b.Nonce++ },
		"its commands":  func(b *pb.Batch) { b.Commands = nil },
		"its witness":   func(b *pb.Batch) { b.Witnesses[0].Keeper = 3 },
		"its signature": func(b *pb.Batch) { b.Version, b.Signature, b.Witnesses = protocol.Version4, nil, nil },
	} {
		t.Run(name, func(t *testing.T) {
			f := honest.clone()
			plant(f.entries[at].GetBatch())
			expect(t, Options{}, []*file{f}, "one that keepers skip")
			expect(t, Options{WithoutOpenings: true}, []*file{f.prune()}, "one that keepers skip")
		})
	}
}

// forged returns two honest epochs, of which the second is then changed and made consistent with the keepers' keys.
func forged(t *testing.T, plant func(*world, *file)) (w *world, both []*file) {
	w = newWorld(t, ledger.CombineBLS)
	both = []*file{w.play(), w.play()}
	plant(w, both[1])
	if err := w.reforge(both[1]); err != nil {
		t.Fatal(err)
	}
	return w, both
}

func TestReforgingAloneChangesNothing(t *testing.T) {
	w, both := forged(t, func(*world, *file) {})
	expect(t, Options{Receipts: []*pb.Receipt{w.receipts["host-1"]}}, both)
}

func TestKeepersCannotForgeAVote(t *testing.T) {
	_, both := forged(t, func(_ *world, f *file) {
		b := first(f, (*pb.Command).GetBallot)
		b.Votes[5] ^= 1
		validator := b.GetValidator()
		protocol.Signer{Network: protocol.NetworkID(f.network), Key: ledgertest.Key("keeper-1")}.Ballot(b).Validator = validator
	})
	expect(t, Options{}, both, "epoch 2", "a ballot of validator", "signature")
}

func TestKeepersCannotFlipAVerdictByFalseRulings(t *testing.T) {
	t.Run("against an honest claim", func(t *testing.T) {
		_, both := forged(t, func(_ *world, f *file) { f.accuse() })
		if got := both[1].host(1).GetClaim().GetResolution().GetOutcome(); got != pb.Outcome_OUTCOME_REJECTED {
			t.Fatalf("the forgery made the claim %v", got)
		}
		expect(t, Options{}, both, "keeper 1's ruling", "it finds sample 3 wrong", "re-run finds it right")
		expect(t, Options{WithoutOpenings: true}, []*file{both[1].prune()}, "it finds sample 3 wrong")
	})
	t.Run("for a fake", func(t *testing.T) {
		_, both := forged(t, func(_ *world, f *file) {
			for _, c := range f.commands() {
				if r := c.GetRuling(); r.GetWrong() {
					r.Wrong, r.Clean = false, vote.All().Append(nil)
				}
			}
		})
		expect(t, Options{}, both, "it finds sample 0 right", "re-run finds it wrong")
	})
}

func onlyCommand(e *pb.Entry) *pb.Command {
	if len(e.GetBatch().GetCommands()) == 0 {
		return nil
	}
	return e.GetBatch().GetCommands()[0]
}

func TestOnlyItsReceiptShowsAVoteThatKeepersDropped(t *testing.T) {
	w, both := forged(t, func(w *world, f *file) {
		f.drop(func(c *pb.Command) bool { return bytes.Equal(c.GetBallot().GetValidator(), w.Hosts[1].Public()) })
	})
	expect(t, Options{}, both)
	expect(t, Options{Receipts: []*pb.Receipt{w.receipts["host-1"]}}, both, "keeper 2 signed a receipt", "does not hold that ballot")
}

func TestReceiptShowsAVoteThatKeepersMadeLate(t *testing.T) {
	w, both := forged(t, func(w *world, f *file) {
		entry := f.entries[w.receipts["host-1"].GetIndex()-f.before.GetIndex()-1]
		last := f.entries[len(f.entries)-1]
		last.Batch.Commands, entry.Batch.Commands = append(last.Batch.Commands, entry.Batch.Commands...), nil
	})
	expect(t, Options{Receipts: []*pb.Receipt{w.receipts["host-1"]}}, both, "signed a receipt", "with index as")
}

func TestKeepersCannotAlterAWeight(t *testing.T) {
	raise := func(f *file) {
		f.before.Accounts[slices.Index(f.hosts, f.host(1))].Weight++
	}
	_, both := forged(t, func(_ *world, f *file) { raise(f) })
	expect(t, Options{}, both[1:], "the claim of host", "challenge that the log has not made")

	w, both := forged(t, func(_ *world, f *file) {
		raise(f)
		f.drop(func(c *pb.Command) bool { return c.GetShare() == nil && c.GetHeartbeat() == nil })
	})
	expect(t, Options{}, both, "but epoch 1 ends in")
	expect(t, Options{Receipts: []*pb.Receipt{w.receipts["host-1"]}}, both[1:], "does not hold that ballot")
}

func TestKeepersCannotDropAClaimAndKeepTheVotes(t *testing.T) {
	_, both := forged(t, func(w *world, f *file) {
		f.drop(func(c *pb.Command) bool { return bytes.Equal(c.GetClaim().GetHost(), w.Hosts[absent].Public()) })
	})
	expect(t, Options{}, both, "does not fit the recomputed seal")
}

func TestSharesOfAnotherGroupKeyAreRefused(t *testing.T) {
	w, both := forged(t, func(w *world, f *file) {
		group, shares := deal(2)
		f.before.Roster.Commits, w.shares = group.Commits, shares
		f.drop(func(c *pb.Command) bool { return c.GetShare() == nil && c.GetHeartbeat() == nil })
	})
	expect(t, Options{Network: w.Network}, both[1:], "not of the network's group key")
}

func TestEvidenceThatProvesNothingIsAnError(t *testing.T) {
	w := newWorld(t, ledger.CombineBLS)
	data := w.play().bytes()
	unsigned, elsewhere := proto.CloneOf(w.receipts["host-1"]), proto.CloneOf(w.receipts["host-1"])
	unsigned.Index++
	elsewhere.Epoch++
	elsewhere = protocol.Signer{Network: w.Operator.Network, Key: ledgertest.Key("keeper-2")}.Receipt(2, elsewhere)
	for want, options := range map[string]Options{
		"not signed by a keeper": {Receipts: []*pb.Receipt{unsigned}},
		"not among the exports":  {Receipts: []*pb.Receipt{elsewhere}},
		"proof is not valid":     {Proofs: []*pb.Proof{{}}},
	} {
		if _, err := auditBytes(t, options, ledger.CombineBLS, data); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestPrunedExportIsRecountedOnlyOnRequest(t *testing.T) {
	w := newWorld(t, ledger.CombineBLS)
	whole := w.play()
	f := whole.prune()
	if _, err := auditBytes(t, Options{}, ledger.CombineBLS, f.bytes()); !errors.Is(err, ErrPruned) {
		t.Errorf("got %v, want ErrPruned", err)
	}
	options := Options{WithoutOpenings: true, Receipts: []*pb.Receipt{w.receipts["host-0"]}}
	report := expect(t, options, []*file{f})
	if e := report.Epochs[0]; !e.Pruned || e.Rulings == 0 || e.Openings != 0 || e.Receipts != 1 || !strings.Contains(strings.Join(report.Unchecked, ""), "Opening proofs") {
		t.Errorf("the report is %+v", report)
	}
	if e := expect(t, options, []*file{whole}).Epochs[0]; e.Pruned || e.Rulings == 0 {
		t.Errorf("an export with openings was only recounted: %+v", e)
	}
	f.facts[0].ValidSlots++
	expect(t, options, []*file{f}, "valid_slots")
}

func TestFolderIsAuditedInOrderOfEpoch(t *testing.T) {
	w, dir := newWorld(t, ledger.CombineBLS), t.TempDir()
	write := func(name string, data []byte) {
		if err := os.WriteFile(filepath.Join(dir, name), data, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	refuses := func(want string) {
		t.Helper()
		if _, err := Run(t.Context(), dir, Options{}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	refuses("holds no export")
	one := w.play().bytes()
	write("b", one)
	write("a", w.play().bytes())
	if report := must(Run(t.Context(), dir, Options{})); len(report.Epochs) != 2 || report.Epochs[0].After != report.Epochs[1].Before {
		t.Errorf("the report is %+v", report)
	}
	write("c", one)
	refuses("both of epoch 1")
	write("c", []byte("some notes"))
	refuses("not an export")
}

func TestExportCutShortIsBadInput(t *testing.T) {
	testmode.Full(t)
	data := newWorld(t, ledgertest.Combine).play().bytes()
	for size := len(data) - 1; size > 0; size -= 1 + (len(data)-size)/4 {
		if report, err := auditBytes(t, Options{}, ledgertest.Combine, data[:size]); err == nil {
			t.Fatalf("the first %d of %d bytes give %+v", size, len(data), report)
		}
	}
	f := newWorld(t, ledgertest.Combine).play()
	last := proto.Size(&pb.ExportResponse{Item: &pb.ExportResponse_After{After: f.after}})
	data = f.bytes()
	if report, err := auditBytes(t, Options{}, ledgertest.Combine, data[:len(data)-protowire.SizeBytes(last)]); err == nil {
		t.Errorf("all but the last item give %+v", report)
	}
}

func TestAStrayCommandNamesItsKeeperAndHidesNothing(t *testing.T) {
	for name, stray := range map[string]func(*ledgertest.Host) *pb.Command{
		"a claim for an invented challenge": func(h *ledgertest.Host) *pb.Command {
			command := h.ClaimCommand(h.Work(score, score))
			command.GetClaim().Challenge = bytes.Repeat([]byte{1}, len(command.GetClaim().GetChallenge()))
			h.Signer.Claim(command.GetClaim())
			return command
		},
		"a ballot before the seal": func(h *ledgertest.Host) *pb.Command {
			hash := make([]byte, 32)
			return h.BallotCommand(&pb.Ballot{Epoch: 1, Round: 1, SealId: hash, BriefsHash: hash, Votes: make([]byte, vote.Size)})
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, ledger.CombineBLS)
			w.Log(stray(w.Hosts[faker]))
			both := []*file{w.play(), w.play()}
			report := expect(t, Options{}, both, "epoch 1", "keeper 1 logged", "changes no result")
			if len(report.Epochs) != 2 {
				t.Errorf("%d epochs were recomputed, want both", len(report.Epochs))
			}
			both[1].host(1).Payout.Reward++
			expect(t, Options{}, both, "epoch 2", "reward")
			both[0].host(1).Payout.Reward++
			expect(t, Options{}, both, "epoch 1", "reward", "keeper 1 logged")
		})
	}
}
