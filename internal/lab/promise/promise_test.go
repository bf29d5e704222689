package promise_test

import (
	"bytes"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/lab/history"
	"kestrelgrid.example/assay/internal/lab/history/historytest"
	"kestrelgrid.example/assay/internal/lab/promise"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/vote"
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

// stealSlot has the first ballot vote for a slot of the second's.
func (p patient) stealSlot() { copy(p.Ballots[0].GetVotes(), p.Ballots[1].GetVotes()[:vote.Size]) }

// spoilTag changes the tag of the first ballot's first vote.
func (p patient) spoilTag() { p.Ballots[0].Votes[vote.Size-2]++ }

func (p patient) refuseFirstVote(fate pb.Fate) { p.Ballots[0].Receipt.Fates[0] = byte(fate) }

// silence takes from claim 2 so many valid votes over sample 50, and the keeper's run of that sample.
func (p patient) silence(slots int) {
	c, round := p.claim(2), vote.NewRound(p.summary, protocol.FirstRound)
	valid := 0
	for slot, mark := range c.GetFirstVotes() {
		if mark != protocol.SlotValid || !round.Checks(uint16(slot), vote.All()).Has(50) {
			continue
		}
		valid++
		if valid > vote.Window-slots {
			c.FirstVotes[slot] = protocol.SlotSilent
		}
	}
	for _, ruling := range c.GetRulings() {
		ruling.Clean = vote.Only(50).Complement().Append(nil)
	}
	p.keepValid(86)
}

// leak has a keeper give out something made from the outputs of claim 0.
func (p patient) leak(text func(outputs []byte) []byte) {
	p.Received[0].GetReceived().Content = text(historytest.Outputs(1, 0)[:])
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
		"a false claim's outputs are shown": func(p patient) {
			p.Received[0].GetReceived().Content = historytest.Outputs(1, historytest.Fake)[:]
		},
		"a settled epoch's outputs are shown": func(p patient) {
			p.Epochs[1].Received[0].GetReceived().Content = historytest.Outputs(1, 0)[:]
		},
		"slight padding passes": func(p patient) { p.Roles[2].Behaviour, p.Roles[2].Factor = "inflate", 1.05 },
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

func expect(t *testing.T, name string, ailments []ailment) { expectOf(t, newPatient, name, ailments) }

func expectOf(t *testing.T, sound func(*testing.T) patient, name string, ailments []ailment) {
	for _, a := range ailments {
		t.Run(a.name, func(t *testing.T) {
			p := sound(t)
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
	testmode.Full(t)
	expect(t, "P1", []ailment{
		{"a keeper draws otherwise", "that the seal does not yield", func(p patient) { last(p.CommitteeReads).GetCommitteeRead().Members[0]++ }},
		{"a host is told another seal", "was told seal", func(p patient) { p.Seats[3].GetSeated().SealId = []byte{1} }},
		{"a host is told another seat", "was told seal", func(p patient) { p.Seats[3].GetSeated().Seat = &pb.Seat{Offset: 1, Weight: 1000} }},
		{"a keeper shows another seal", "showed seal", func(p patient) { p.EpochReads[0].GetEpochRead().Summary = &pb.Epoch{Seal: new(pb.Seal)} }},
		{"the table is not the seal's", "does not match the table", func(p patient) { p.hosts[2].Seat.Weight++; p.hosts[3].Seat.Weight-- }},
		{"a claim is raised after the seal", "does not match the claim list", func(p patient) { p.claim(2).Score++ }},
		{"the next table is not the announced one", "was given weight 7", func(p patient) { p.hosts[2].Payout.NextWeight = 7 }},
		{"a host draws otherwise", "took it for a duty", func(p patient) { p.stealSlot() }},
		{"a keeper denies a slot", "denied the slots", func(p patient) { p.refuseFirstVote(pb.Fate_FATE_NOT_IN_COMMITTEE) }},
	})
}

func TestP2CatchesVotesThatMustNotCount(t *testing.T) {
	testmode.Full(t)
	expect(t, "P2", []ailment{
		{"one tick late", "after the deadline", func(p patient) { p.Ballots[0].Receipt.Stamp = p.summary.GetDeadline() + 1 }},
		{"late but back-dated", "FLAW_LATE", func(p patient) { p.Ballots[0].Flaw = history.Flaw_FLAW_LATE }},
		{"forged", "FLAW_FORGED", func(p patient) { p.Ballots[0].Flaw = history.Flaw_FLAW_FORGED }},
		{"twice in two ballots", "two of its votes", func(p patient) { p.resend().Hash++ }},
		{"twice in one ballot", "two of its votes", func(p patient) { copy(p.Ballots[0].GetVotes()[vote.Size:], p.Ballots[0].GetVotes()[:vote.Size]) }},
		{"from outside", "it has no slot", func(p patient) { p.stealSlot() }},
		{"from outside, after many repeats", "it has no slot", func(p patient) {
			for i := range uint64(20) {
				p.resend().Hash += i + 1
			}
			p.resend().Host = historytest.Fake
		}},
		{"from a host with no weight", "it has no slot", func(p patient) { p.resend().Host = historytest.Fake }},
		{"on no claim", "no such committee", func(p patient) { p.resend().Votes[0] = 0xff }},
		{"refused but recorded", "turned down", func(p patient) { p.refuseFirstVote(pb.Fate_FATE_LATE) }},
		{"never sent", "never sent", func(p patient) { p.Ballots = p.Ballots[1:] }},
		{"under a deadline that moved earlier", "and it moved to", func(p patient) {
			p.EpochReads[0].GetEpochRead().Summary = &pb.Epoch{Deadline: p.summary.GetDeadline() + 1}
		}},
		{"under a deadline that moved once it had passed", "and it moved to", func(p patient) {
			p.EpochReads[0].GetEpochRead().Summary = &pb.Epoch{Phase: pb.Phase_PHASE_ESCALATION, Deadline: p.summary.GetDeadline() - 1}
		}},
		{"under a deadline that was put off with no log to say why", "was not read back", func(p patient) {
			p.EpochReads[0].GetEpochRead().Summary = &pb.Epoch{Deadline: p.summary.GetDeadline() - 1}
		}},
		{"under a deadline that vanished", "and it moved to 0", func(p patient) {
			p.EpochReads[0].GetEpochRead().Summary = &pb.Epoch{SecondDeadline: p.summary.GetSecondDeadline()}
			p.summary.SecondDeadline = 0
		}},
		{"a guessed tag", "an unchecked vote counts as valid", func(p patient) { p.spoilTag() }},
		{"a lazy host's right tag", "its host is lazy", func(p patient) { p.Roles[2].Behaviour = "lazy" }},
		{"a right tag is marked invalid", "not marked as the opening says", func(p patient) { p.claim(2).FirstVotes = bytes.Repeat([]byte{protocol.SlotInvalid}, 128) }},
		{"marked though opened too late", "an unchecked vote counts as valid", func(p patient) { p.claim(2).OpenedAt = p.summary.GetMidpoint() + 1 }},
	})
}

func TestP3CatchesUnearnedOutcomes(t *testing.T) {
	testmode.Full(t)
	expect(t, "P3", []ailment{
		{"passed on 85", "needs over two thirds valid", func(p patient) { p.keepValid(85) }},
		{"a tally too high", "the receipts give", func(p patient) { p.claim(2).Verdict.ValidSlots++ }},
		{"a tally too low", "the receipts give", func(p patient) { p.claim(2).Verdict.ValidSlots-- }},
		{"a verdict ahead of its votes", "the receipts give 0 to 0", func(p patient) { p.claim(2).Verdict.Stamp -= historytest.VerdictMs }},
		{"failed with no ruling", "a ruling that it is false", func(p patient) { p.claim(historytest.Fake).RuledFalse = false }},
		{"guessed at the deadline", "needs over two thirds valid", func(p patient) { p.claim(historytest.Upheld).Verdict.Outcome = pb.Outcome_OUTCOME_PASSED }},
		{"undecided though it passed", "too few valid slots", func(p patient) { p.claim(historytest.Early).Verdict.Outcome = pb.Outcome_OUTCOME_UNDECIDED }},
		{"accepted with no cover", "every sample covered", func(p patient) { p.claim(historytest.Early).Rulings = nil }},
		{"passed with no keeper's run", "sample 0 is not", func(p patient) { p.claim(2).Rulings = nil }},
		{"passed with a slot too few over a sample", "sample 50 is not", func(p patient) { p.silence(vote.Window - vote.Need + 1) }},
		{"covered by one ruling after a ruling of wrong", "sample 1 is not", func(p patient) {
			p.claim(2).Rulings[1].Clean = vote.Only(1).Complement().Append(nil)
			p.claim(2).Rulings = append(p.claim(2).GetRulings(), &pb.Ruling{Keeper: 2, Wrong: true, Sample: 1}, p.claim(2).GetRulings()[0])
		}},
		{"covered by one keeper whose sample it is not", "sample 0 is not", func(p patient) { p.claim(2).Rulings = p.claim(2).GetRulings()[:1] }},
		{"given up by one keeper", "to be unopened or given up", func(p patient) {
			c := p.claim(historytest.Upheld)
			c.Resolution.Outcome, c.Rulings = pb.Outcome_OUTCOME_ABANDONED, []*pb.Ruling{{Keeper: 1, GivesUp: true}, {Keeper: 1, GivesUp: true}}
		}},
		{"upheld on samples that were not listed", "the receipts give", func(p patient) { p.claim(historytest.Upheld).Listed = vote.Only(9).Append(nil) }},
		{"accepted and false", "not to be ruled false", func(p patient) { p.claim(2).RuledFalse = true }},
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
		{"an acceptance is gone", "the acceptance on host-3", func(p patient) { p.claim(historytest.Early).Acceptance = nil }},
		{"gone from the final record", "the final record has none", func(p patient) { p.claim(historytest.Upheld).Resolution = nil }},
		{"a keeper forgets the epoch", "after its settlement", func(p patient) { last(p.Readbacks).Refusal = pb.Reason_REASON_NOT_FOUND }},
	})
}

func TestP5CatchesLostPosts(t *testing.T) {
	testmode.Full(t)
	expect(t, "P5", []ailment{
		{"a vote", "is not on the record", func(p patient) { clear(p.claim(2).GetFirstVotes()) }},
		{"a second-round vote", "round 2", func(p patient) { p.claim(historytest.Upheld).SecondVotes = nil }},
		{"a vote that turns", "is not on the record", func(p patient) { p.claim(2).FirstVotes = bytes.Repeat([]byte{protocol.SlotInvalid}, 128) }},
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
		{"other results", "keepers 1 and 3", func(p patient) { last(p.Readbacks).GetReadback().Digests = [][]byte{{1}} }},
		{"another summary", "keepers 1 and 3", func(p patient) { last(p.Readbacks).GetReadback().Summary = new(pb.Epoch) }},
		{"a gap in the stream", "gave fact 4 where fact 3", func(p patient) { p.Streamed = slices.Delete(p.Streamed, 3, 4) }},
		{"a fact off the record", "and the final record", func(p patient) { p.claim(2).Verdict = nil }},
		{"two entries at one index", "receipts put stamp", func(p patient) { p.Ballots[1].Receipt.Index = p.Ballots[0].Receipt.GetIndex() }},
	})
}

func TestP8CatchesWrongOutcomes(t *testing.T) {
	testmode.Full(t)
	expect(t, "P8", []ailment{
		{"a fake passes", "fake claim of host-2 has OUTCOME_PASSED", func(p patient) { p.Roles[2].Behaviour = "fake" }},
		{"a tenth of padding is upheld", "has OUTCOME_UPHELD", func(p patient) {
			p.Roles[historytest.Upheld].Behaviour, p.Roles[historytest.Upheld].Factor = "inflate", 1.1
		}},
		{"an honest claim fails", "has OUTCOME_FAILED", func(p patient) { p.Roles[historytest.Fake].Behaviour = "" }},
		{"an honest claim is forfeited", "ruled false: true", func(p patient) { p.claim(2).RuledFalse = true }},
		{"an absent host is dropped", "pace 0 made weight 0, and not 800", func(p patient) {
			p.claim(2).Verdict, p.hosts[2].Payout.NextWeight = nil, 0
		}},
		{"overtime counts as weight", "counts as 1000, and not as 500", func(p patient) {
			p.summary.Params.MinScore /= 2 // weights are never scaled to a mean below it
			p.summary.WorkAt = p.summary.GetSealAt() - 2*p.summary.GetParams().GetWorkMs()
		}},
		{"a change of cost is ignored", "epoch 2: the weight 1000 of", func(p patient) { p.summary.Params.Cost *= 2 }},
		{"a silent host is paid in full", "host-1 was paid", func(p patient) { p.hosts[historytest.Silent].Payout.Reward = p.hosts[2].GetPayout().GetReward() }},
		{"a backer goes free", "where OFFENCE_BACKED_FALSE_CLAIM is due", func(p patient) {
			p.claim(historytest.Fake).FirstVotes = bytes.Repeat([]byte{protocol.SlotValid}, 128)
		}},
		{"a fake keeps a weight", "keeps a reward or a weight", func(p patient) { p.hosts[historytest.Fake].Payout.NextWeight = 1 }},
		{"a duty is not credited", "host-2 is said to have done", func(p patient) { p.hosts[2].Payout.SlotsDone-- }},
		{"a host is made to leave", "said to have left", func(p patient) { p.hosts[2].Payout.Left = true }},
		{"a host that left keeps its weight", "still has weight", func(p patient) {
			p.Roles[2].Behaviour, p.hosts[2].Payout.Left = "leave", true
		}},
		{"a table stands despite scores", "was punished", func(p patient) {
			p.summary.TableRule = pb.TableRule_TABLE_RULE_STANDS
		}},
		{"an honest host's weight is cut", "host-2 was punished", func(p patient) { p.hosts[2].Payout.NextWeight-- }},
	})
}

func TestP8CatchesOutputsThatGetOut(t *testing.T) {
	ailments := []ailment{{"in a log", "keeper-1.log revealed outputs of the claim of host-7", func(p patient) {
		p.Logs = map[string][]byte{"keeper-1.log": fmt.Appendf(nil, "opened outputs=%x\n", historytest.Outputs(2, 7)[:])}
	}}}
	for name, text := range map[string]func([]byte) []byte{
		"raw":        func(outputs []byte) []byte { return outputs[4:16] },
		"hex":        func(outputs []byte) []byte { return hex.AppendEncode([]byte("f"), outputs[:8]) },
		"base64":     func(outputs []byte) []byte { return base64.StdEncoding.AppendEncode([]byte("xyz"), outputs[3:16]) },
		"URL base64": func(outputs []byte) []byte { return base64.URLEncoding.AppendEncode(nil, outputs) },
		"quoted":     func(outputs []byte) []byte { return fmt.Appendf(nil, "outputs=%q", outputs[:16]) },
		"one alone": func(outputs []byte) []byte {
			encoded, _ := proto.Marshal(&pb.GetBriefsResponse{Findings: []*pb.Finding{{OpenedOutput: outputs[20:24]}}})
			return encoded
		},
	} {
		ailments = append(ailments, ailment{name, "a page revealed outputs of the claim of host-0", func(p patient) { p.leak(text) }})
	}
	expect(t, "P8", ailments)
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
				host.Claim, host.Payout = nil, &pb.Payout{Weight: host.GetSeat().GetWeight(), NextWeight: host.GetSeat().GetWeight()}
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
		{"an accepted claim fails", "did not go on to pass", func(p patient) { p.claim(historytest.Early).Verdict.Outcome = pb.Outcome_OUTCOME_FAILED }},
		{"two epochs are open", "began before", func(p patient) { p.summary.SettledAt += 60_000 }},
	})
}

// account returns host 2's account after the last epoch.
func (p patient) account() *pb.Account {
	return p.Epochs[historytest.Epochs-1].Observers[0].Accounts[2]
}

func TestP10CatchesLostBonds(t *testing.T) {
	testmode.Full(t)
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
	testmode.Full(t)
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
	expect(t, "P8", []ailment{{"no answer is kept", want, func(p patient) { p.Received, p.Epochs[1].Received = nil, nil }}})
	noAccounts := everyEpoch(func(o *history.Observed) { o.Accounts = nil })
	expect(t, "P10", []ailment{{"no account is read", want, noAccounts}})
	expect(t, "P7", []ailment{
		{"one keeper is read back", want, func(p patient) { p.Readbacks = p.Readbacks[:protocol.Majority(historytest.Keepers)-1] }},
		{"the stream stops short", want, func(p patient) { p.Streamed = p.Streamed[:5] }},
	})
}

func TestTheRecordsWordOnOvertimeAndFailedUnitsIsNotTaken(t *testing.T) {
	expect(t, "P8", []ailment{
		{"overtime that there was not", "overtime unused", func(p patient) { p.claim(2).UnusedOvertimeMs = 1 }},
		{"overtime that the claim used", "overtime unused", func(p patient) {
			p.summary.WorkAt = p.summary.GetSealAt() - p.summary.GetParams().GetWorkMs() - 100
			p.summary.Version = protocol.Version
			claim := &pb.Command_Claim{Claim: &pb.Claim{Host: historytest.Key(2), Challenge: p.summary.GetChallenge()}}
			entry := &pb.Entry{Stamp: p.summary.GetSealAt(), Batch: &pb.Batch{Commands: []*pb.Command{{Kind: claim}}}}
			p.Results["log"] = &history.Results{Log: []*pb.ExportResponse{{Item: &pb.ExportResponse_Entry{Entry: entry}}}}
			p.Readbacks[0].GetReadback().LogDigests = [][]byte{[]byte("log")}
			for i := range p.hosts {
				p.claim(i).UnusedOvertimeMs = 100
			}
			p.claim(2).UnusedOvertimeMs = 50
		}},
	})
	expect(t, "P3", []ailment{{"a failed unit that was not opened", "a failed sample", func(p patient) {
		p.summary.Params.Puzzle = puzzle.ModuleKind([]byte("module"))
		verdict := p.claim(2).GetVerdict()
		verdict.Outcome, verdict.Basis = pb.Outcome_OUTCOME_UNDECIDED, pb.Basis_BASIS_FAILED_UNIT
	}}})
	expect(t, "P10", []ailment{{"the fee of late zeros, with none opened", "owed a fee of", func(p patient) {
		p.summary.Params.Puzzle, p.summary.Params.RewardPerUnit = puzzle.ModuleKind([]byte("module")), 1000
		p.claim(2).OpenedAt, p.claim(2).Resolution = p.summary.GetMidpoint()+1, &pb.Fact{Outcome: pb.Outcome_OUTCOME_ABANDONED}
		p.hosts[2].Payout.Balance--
	}}})
}

func TestZerosInAnAnswerRevealNoFailedUnits(t *testing.T) {
	p := newPatient(t)
	for _, e := range p.Outputs {
		clear(e.GetOutputs().GetOutputs()[:2*puzzle.ShortSize])
	}
	p.Received[0].GetReceived().Content = make([]byte, 16)
	for _, result := range promise.Check(p.History) {
		if details := strings.Join(result.Details, "\n"); strings.Contains(details, "revealed") {
			t.Error(details)
		}
	}
}
