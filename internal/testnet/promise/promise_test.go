package promise_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/testnet/history"
	"kestrelgrid.example/assay/internal/testnet/history/historytest"
	"kestrelgrid.example/assay/internal/testnet/promise"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// patient is a sound history, with handles on its first epoch.
type patient struct {
	*history.History
	*history.Epoch
	*history.Observed
	summary *pb.Epoch
	hosts   []*pb.HostRecord
}

func newPatient(t *testing.T) patient {
	h := historytest.New(t)
	summary, hosts := h.Epochs[0].Settled()
	return patient{h, h.Epochs[0], h.Epochs[0].Observers[0], summary, hosts}
}

func (p patient) claim(i int) *pb.ClaimRecord { return p.hosts[i].GetClaim() }

// resend adds a copy of the first ballot that is answered in the same way.
func (p patient) resend() *history.Ballot {
	b := *p.Ballots[0]
	b.Sent, b.Receipt = proto.CloneOf(b.Sent), proto.CloneOf(b.Receipt)
	p.Ballots = append(p.Ballots, &b)
	return &b
}

// outsider returns a ballot, and a claim on whose committee its sender has no slot.
func (p patient) outsider(t *testing.T) (*history.Ballot, uint64) {
	for _, b := range p.Ballots[:historytest.Validators-1] {
		for claim := range uint64(historytest.Upheld) {
			if !slices.Contains(b.GetClaims(), claim) {
				return b, claim
			}
		}
	}
	t.Fatal("every validator sits on every committee")
	return nil, 0
}

// keepValid has claim 2 pass on so many slots, and loses the receipts that would show more.
func (p patient) keepValid(slots int) {
	for _, b := range p.Ballots {
		b.Receipt = nil
	}
	c := p.claim(2)
	c.Verdict.ValidSlots = uint32(slots)
}

func last(events []*history.Event) *history.Event { return events[len(events)-1] }

func TestSoundHistoriesPass(t *testing.T) {
	for name, doctor := range map[string]func(patient){
		"as written":                func(patient) {},
		"a receipt is lost":         func(p patient) { p.Ballots[0].Receipt = nil },
		"a retry gets its receipt":  func(p patient) { p.resend() },
		"a ballot at the deadline":  func(p patient) { p.summary.Deadline = p.Ballots[historytest.Validators-2].Receipt.GetStamp() },
		"a claim is displaced":      func(p patient) { p.Claims[0].Refusal, p.summary.Counts.Displaced = 0, 1 },
		"a claim before a restart":  func(p patient) { p.Claims[0].Refusal, p.Claims[0].Kind = 0, &history.Event_Claimed{} },
		"a keeper has no quorum":    func(p patient) { e := last(p.VerdictReads); e.Kind, e.Refusal = nil, pb.Reason_REASON_UNAVAILABLE },
		"a slow read finds nothing": func(p patient) { p.VerdictReads[0].TookUs = 5e6 },
		"a cheat loses its bond":    func(p patient) { p.hosts[historytest.Colluder].Payout.Burnt = 1 },
		"a host is credited":        func(p patient) { p.account().Balance++ },
		"slight padding passes":     func(p patient) { p.Roles[2].Behaviour, p.Roles[2].Factor = "inflate", 1.05 },
	} {
		t.Run(name, func(t *testing.T) {
			p := newPatient(t)
			doctor(p)
			for _, result := range promise.Check(p.History) {
				if result.Violations > 0 || result.Checked == 0 {
					t.Errorf("%s checked %d and found %q", result.Promise, result.Checked, result.Details)
				}
			}
		})
	}
}

// ailment is a change to a sound history, and words that the promise's checker must then use.
type ailment struct {
	name, want string
	doctor     func(patient)
}

func expect(t *testing.T, name string, ailments []ailment) {
	for _, a := range ailments {
		t.Run(a.name, func(t *testing.T) {
			p := newPatient(t)
			a.doctor(p)
			results := promise.Check(p.History)
			found := results[slices.IndexFunc(results, func(r promise.Result) bool { return r.Promise == name })]
			if !strings.Contains(strings.Join(found.Details, "\n"), a.want) {
				t.Errorf("%s found %q, want %q", name, found.Details, a.want)
			}
		})
	}
}

func TestP1CatchesDifferentCommittees(t *testing.T) {
	expect(t, "P1", []ailment{
		{"a keeper draws otherwise", "that the seal does not yield", func(p patient) { last(p.CommitteeReads).GetCommitteeRead().Members[0]++ }},
		{"a host is told another seal", "was told seal", func(p patient) { p.Seats[3].GetSeated().SealId = []byte{1} }},
		{"a host is told another seat", "was told seal", func(p patient) { p.Seats[3].GetSeated().Seat = &pb.Seat{Offset: 1, Weight: 1000} }},
		{"a keeper shows another seal", "showed seal", func(p patient) { p.EpochReads[0].GetEpochRead().Summary = &pb.Epoch{Seal: new(pb.Seal)} }},
		{"the table is not the seal's", "does not match the table", func(p patient) { p.hosts[2].Seat.Weight++; p.hosts[3].Seat.Weight-- }},
		{"a claim is raised after the seal", "does not match the claim list", func(p patient) { p.claim(2).Score++ }},
		{"the next table is not the announced one", "was given weight 7", func(p patient) { p.hosts[2].Payout.NextWeight = 7 }},
		{"a host draws otherwise", "took it for a duty", func(p patient) { b, claim := p.outsider(t); b.Claims[0] = claim }},
		{"a keeper denies a slot", "denied the slots", func(p patient) { p.Ballots[0].Receipt.Fates[0] = pb.Fate_FATE_NOT_IN_COMMITTEE }},
	})
}

func TestP2CatchesVotesThatMustNotCount(t *testing.T) {
	expect(t, "P2", []ailment{
		{"one tick late", "after the deadline", func(p patient) { p.Ballots[0].Receipt.Stamp = p.summary.GetDeadline() + 1 }},
		{"late but back-dated", "FLAW_LATE", func(p patient) { p.Ballots[0].Flaw = history.Flaw_FLAW_LATE }},
		{"forged", "FLAW_FORGED", func(p patient) { p.Ballots[0].Flaw = history.Flaw_FLAW_FORGED }},
		{"twice in two ballots", "two of its votes", func(p patient) { p.resend().Hash++ }},
		{"twice in one ballot", "two of its votes", func(p patient) { p.Ballots[0].Claims[1] = p.Ballots[0].GetClaims()[0] }},
		{"from outside", "it has no slot", func(p patient) { b, claim := p.outsider(t); b.Claims[0] = claim }},
		{"from a host with no weight", "it has no slot", func(p patient) { p.resend().Host = historytest.Fake }},
		{"on no claim", "no such committee", func(p patient) { p.resend().Claims[0] = 1<<64 - 1 }},
		{"refused but recorded", "turned down", func(p patient) { p.Ballots[0].Receipt.Fates[0] = pb.Fate_FATE_LATE }},
		{"never sent", "never sent", func(p patient) { p.Ballots = p.Ballots[1:] }},
		{"under a deadline that moved", "and it moved to", func(p patient) {
			p.EpochReads[0].GetEpochRead().Summary = &pb.Epoch{Deadline: p.summary.GetDeadline() - 1}
		}},
		{"in some slots only", "different votes", func(p patient) { clear(p.claim(2).GetFirstVotes()[:64]) }},
	})
}

func TestP3CatchesUnearnedOutcomes(t *testing.T) {
	expect(t, "P3", []ailment{
		{"passed on 85", "needs over two thirds valid", func(p patient) { p.keepValid(85) }},
		{"a tally too high", "the receipts give", func(p patient) { p.claim(2).Verdict.ValidSlots++ }},
		{"a tally too low", "the receipts give", func(p patient) { p.claim(2).Verdict.ValidSlots-- }},
		{"a verdict ahead of its votes", "the receipts give 0 to 0", func(p patient) { p.claim(2).Verdict.Stamp -= historytest.VerdictMs }},
		{"failed with no ruling", "a ruling that it is false", func(p patient) { p.claim(historytest.Fake).RuledFalse = false }},
		{"guessed at the deadline", "needs over two thirds valid", func(p patient) { p.claim(historytest.Upheld).Verdict.Outcome = pb.Outcome_OUTCOME_PASSED }},
		{"undecided though it passed", "too few valid slots", func(p patient) { p.claim(2).Verdict.Outcome = pb.Outcome_OUTCOME_UNDECIDED }},
		{"upheld with no re-run", "a clean re-run", func(p patient) { p.claim(historytest.Upheld).Resolution.Basis = pb.Basis_BASIS_RERUN }},
		{"abandoned though opened", "to be unopened", func(p patient) { p.claim(historytest.Upheld).Resolution.Outcome = pb.Outcome_OUTCOME_ABANDONED }},
	})
}

func TestP3PassesEightySixSlots(t *testing.T) {
	p := newPatient(t)
	p.keepValid(86)
	if result := promise.Check(p.History)[2]; result.Violations > 0 {
		t.Errorf("%s found %q", result.Promise, result.Details)
	}
}

func TestP4CatchesVerdictsThatDoNotStay(t *testing.T) {
	expect(t, "P4", []ailment{
		{"a stale no verdict", "keeper 3 gave none", func(p patient) { last(p.VerdictReads).GetVerdictRead().Verdict = nil }},
		{"a stale not sealed", "keeper 1 gave none", func(p patient) { p.VerdictReads[0].AtUs += 1e6 }},
		{"another verdict", "gave OUTCOME_FAILED", func(p patient) {
			last(p.VerdictReads).GetVerdictRead().Verdict = &pb.Fact{Outcome: pb.Outcome_OUTCOME_FAILED}
		}},
		{"gone from the final record", "the final record has none", func(p patient) { p.claim(historytest.Upheld).Resolution = nil }},
		{"a keeper forgets the epoch", "after its settlement", func(p patient) { last(p.Readbacks).Refusal = pb.Reason_REASON_NOT_FOUND }},
	})
}

func TestP5CatchesLostPosts(t *testing.T) {
	expect(t, "P5", []ailment{
		{"a vote", "is not on the record", func(p patient) { clear(p.claim(2).GetFirstVotes()) }},
		{"a second-round vote", "round 2", func(p patient) { p.claim(historytest.Upheld).SecondVotes = nil }},
		{"a vote that turns", "is not on the record", func(p patient) { p.claim(2).FirstVotes = bytes.Repeat([]byte{1}, 128) }},
		{"a ballot that is counted anew", "different receipts", func(p patient) { p.resend().Receipt.Index += 1000 }},
		{"a claim", "and the record has 0", func(p patient) { p.Claims[0].Refusal = 0 }},
		{"a raise", "and the record has 999", func(p patient) { p.claim(2).Score-- }},
		{"a goodbye", "the goodbye of host-2", func(p patient) { p.Goodbyes = []*history.Event{{Host: 2}} }},
		{"an opening", "the opening of host-2", func(p patient) { p.claim(2).OpenedAt = 0 }},
	})
}

func TestP6CatchesEarlyCommittees(t *testing.T) {
	expect(t, "P6", []ailment{
		{"an empty list", "does not come from the seal", func(p patient) { p.CommitteeReads[0].Refusal = 0 }},
		{"the true one", "was not sealed", func(p patient) { last(p.CommitteeReads).AtUs -= 1e6 }},
		{"a seed that is not over the snapshot", "not the keepers' signature", func(p patient) { p.summary.Seal.ClaimsHash = nil }},
		{"a seed ahead of the seal", "the seed came at", func(p patient) { p.summary.SeedAt = p.summary.GetSealedAt() - 1 }},
		{"a seal in the work phase", "showed a seal in PHASE_WORK", func(p patient) { p.summary.Phase = pb.Phase_PHASE_WORK }},
	})
}

func TestP7CatchesDivergence(t *testing.T) {
	expect(t, "P7", []ailment{
		{"other results", "keepers 1 and 3", func(p patient) { last(p.Readbacks).GetReadback().Digest = []byte{1} }},
		{"another summary", "keepers 1 and 3", func(p patient) { last(p.Readbacks).GetReadback().Summary = new(pb.Epoch) }},
		{"a gap in the stream", "gave fact 4 where fact 3", func(p patient) { p.Streamed = slices.Delete(p.Streamed, 3, 4) }},
		{"a fact off the record", "and the final record", func(p patient) { p.claim(2).Verdict = nil }},
		{"two entries at one index", "receipts put stamp", func(p patient) { p.Ballots[1].Receipt.Index = p.Ballots[0].Receipt.GetIndex() }},
	})
}

func TestP8CatchesWrongOutcomes(t *testing.T) {
	expect(t, "P8", []ailment{
		{"a fake passes", "fake claim of host-2 has OUTCOME_PASSED", func(p patient) { p.Roles[2].Behaviour = "fake" }},
		{"a tenth of padding is upheld", "has OUTCOME_UPHELD", func(p patient) {
			p.Roles[historytest.Upheld].Behaviour, p.Roles[historytest.Upheld].Factor = "inflate", 1.1
		}},
		{"an honest claim fails", "has OUTCOME_FAILED", func(p patient) { p.Roles[historytest.Fake].Behaviour = "" }},
		{"an honest claim is forfeited", "ruled false: true", func(p patient) { p.claim(2).RuledFalse = true }},
		{"an absent host is dropped from a blend", "from weight 1000 and score 0", func(p patient) {
			p.summary.TableRule, p.hosts[2].Payout.NextWeight = pb.TableRule_TABLE_RULE_BLEND, 0
			p.claim(2).Verdict = nil
		}},
		{"overtime counts as weight", "from weight 1000 and score 500", func(p patient) {
			p.summary.WorkAt = p.summary.GetSealAt() - 2*p.summary.GetParams().GetWorkMs()
		}},
		{"a calm epoch is blended", "where TABLE_RULE_SCORES was due", func(p patient) {
			p.summary.TableRule = pb.TableRule_TABLE_RULE_BLEND
		}},
		{"few take the first table", "where TABLE_RULE_BLEND_SHARES was due", func(p patient) {
			for i := range 5 {
				p.claim(i).Verdict = nil
			}
		}},
		{"few take a later table", "where TABLE_RULE_BLEND was due", func(p patient) {
			_, hosts := p.Epochs[1].Settled()
			for _, h := range hosts[:5] {
				h.Claim.Verdict = nil
			}
		}},
		{"a host is made to leave", "said to have left", func(p patient) { p.hosts[2].Payout.Left = true }},
		{"a host that left keeps its weight", "still has weight", func(p patient) {
			p.Roles[2].Behaviour, p.hosts[2].Payout.Left = "leave", true
		}},
		{"a share is cut", "made weight 799", func(p patient) {
			p.summary.TableRule, p.hosts[2].Payout.NextWeight = pb.TableRule_TABLE_RULE_BLEND_SHARES, 799
		}},
		{"a table stands despite scores", "was punished", func(p patient) {
			p.summary.TableRule = pb.TableRule_TABLE_RULE_STANDS
		}},
		{"an honest host's weight is cut", "host-2 was punished", func(p patient) { p.hosts[2].Payout.NextWeight-- }},
	})
}

func TestP8PassesWithNoClaimsOnlyIfNoneWasMeant(t *testing.T) {
	for behaviour, unproven := range map[string]int{"offline": 0, "": 1, "inflate": 1} {
		h := historytest.New(t)
		for _, role := range h.Roles {
			role.Behaviour = behaviour
		}
		for _, e := range h.Epochs {
			summary, hosts := e.Settled()
			summary.Seal.Claims, summary.TableRule = 0, pb.TableRule_TABLE_RULE_STANDS
			for _, host := range hosts {
				host.Claim, host.Payout = nil, &pb.Payout{NextWeight: host.GetSeat().GetWeight()}
			}
		}
		if result := promise.Check(h)[7]; result.Violations != unproven || result.Unproven != unproven {
			t.Errorf("with %q hosts, %s found %q", behaviour, result.Promise, result.Details)
		}
	}
}

func TestP9CatchesOpenClaims(t *testing.T) {
	expect(t, "P9", []ailment{
		{"no verdict", "still open", func(p patient) { p.claim(2).Verdict = nil }},
		{"no resolution", "still open", func(p patient) { p.claim(historytest.Upheld).Resolution = nil }},
		{"a verdict is overruled", "was not undecided", func(p patient) { p.claim(2).Resolution = p.claim(historytest.Upheld).GetResolution() }},
		{"two epochs are open", "began before", func(p patient) { p.summary.SettledAt += 60_000 }},
	})
}

// account returns host 2's account after the last epoch.
func (p patient) account() *pb.Account {
	return p.Epochs[historytest.Epochs-1].Observers[0].Accounts[2]
}

func TestP10CatchesLostBonds(t *testing.T) {
	ailments := []ailment{
		{"an offence with nothing to burn", "OFFENCE_BAD_CLAIM", func(p patient) {
			p.hosts[2].Payout.Offence = pb.Offence_OFFENCE_BAD_CLAIM
		}},
		{"gone from the payout", "host-2 held 100000", func(p patient) { p.hosts[2].Payout.Bond = 0 }},
		{"taken as a fee", "host-2 held 100000", func(p patient) { p.hosts[2].Payout.Fee++; p.hosts[2].Payout.Bond-- }},
		{"gone between two epochs", "epoch 2: honest host-2 held", func(p patient) { p.hosts[2].Payout.Bond++ }},
		{"gone from the account", "account of honest host-2 holds", func(p patient) { p.account().Bond-- }},
		{"left staked", "account of honest host-2 holds", func(p patient) {
			p.account().Bond--
			p.account().Staked++
		}},
		{"locked by the payout", "is still locked", func(p patient) { p.hosts[2].Payout.NextWeight = 0 }},
		{"locked after a goodbye", "is still locked", func(p patient) { p.hosts[2].Payout.Left = true }},
		{"locked in the account", "2000 still locked", func(p patient) { p.account().Weight = 0 }},
		{"before its host turns cheat", "host-2 had 1 burnt", func(p patient) {
			p.Roles[2].Behaviour, p.Roles[2].Epochs, p.hosts[2].Payout.Burnt = "lazy", []uint64{2}, 1
		}},
	}
	honest := []string{"", "silent", "offline", "slow", "drift", "cannot_claim", "cannot_open", "leave"}
	for _, behaviour := range honest {
		ailments = append(ailments, ailment{"burnt while " + behaviour, "host-2 had 1 burnt", func(p patient) {
			p.Roles[2].Behaviour, p.hosts[2].Payout.Burnt = behaviour, 1
		}})
	}
	expect(t, "P10", ailments)
}

func TestTooLittleObservedDoesNotPass(t *testing.T) {
	const want = "too little was observed"
	everyEpoch := func(drop func(*history.Observed)) func(patient) {
		return func(p patient) {
			for _, e := range p.Epochs {
				drop(e.Observers[0])
			}
		}
	}
	for _, result := range promise.Check(historytest.New(t)) {
		expect(t, result.Promise, []ailment{{"an epoch is not read back", want, func(p patient) { p.Readbacks = nil }}})
	}
	noProbes := ailment{"no committee is asked for", want, everyEpoch(func(o *history.Observed) { o.CommitteeReads = nil })}
	expect(t, "P1", []ailment{noProbes, {"a claim is not listed", want, func(p patient) { p.hosts[2].Claim = nil }}})
	expect(t, "P6", []ailment{noProbes})
	expect(t, "P4", []ailment{{"no verdict is asked for", want, everyEpoch(func(o *history.Observed) { o.VerdictReads = nil })}})
	expect(t, "P5", []ailment{
		{"no receipts", want, func(p patient) { p.Ballots = nil }},
		{"a swarm's file is missing", want, func(p patient) { delete(p.Roles, historytest.Unfunded) }},
	})
	noAccounts := everyEpoch(func(o *history.Observed) { o.Accounts = nil })
	expect(t, "P10", []ailment{{"no account is read", want, noAccounts}})
	expect(t, "P7", []ailment{
		{"one keeper is read back", want, func(p patient) { p.Readbacks = p.Readbacks[:protocol.Majority(historytest.Keepers)-1] }},
		{"the stream stops short", want, func(p patient) { p.Streamed = p.Streamed[:5] }},
	})
}
