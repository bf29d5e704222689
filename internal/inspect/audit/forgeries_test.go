package audit

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

// evidence is what an auditor has beside the forged export. Each kind includes those before it.
type evidence int

const (
	prunedExport evidence = iota
	wholeExport
	networkFile
	epochBefore
	receipts
	proofs
	nothing
)

// forgery changes the second epoch of a network. The keepers' keys then make the rest fit.
type forgery struct {
	plant func(*forger)
	// took reports whether the forged epoch ends as the forger wanted.
	took func(*forger) bool
	// caughtBy is the least evidence that shows it, and says is part of the discrepancy.
	caughtBy evidence
	says     string
}

type forger struct {
	*world
	*file
	honest *file
	// own is a key of the forger's, and known the network file.
	own   protocol.Signer
	known *pb.Network
	// afterwards makes a change that the rules would not replay.
	afterwards func()
}

// as returns the forger's key, posing as the first key of a host or of the operator.
func (f *forger) as(key []byte) protocol.Signer {
	posing := f.own
	posing.For = key
	return posing
}

// log adds a command to the first entry that has one of a kind.
func (f *forger) log(beside func(*pb.Command) bool, command *pb.Command) {
	for _, entry := range f.file.entries {
		if slices.ContainsFunc(entry.GetBatch().GetCommands(), beside) {
			entry.Batch.Commands = append(entry.Batch.Commands, command)
			return
		}
	}
	panic("the epoch has no such command")
}

func isShare(c *pb.Command) bool  { return c.GetShare() != nil }
func isClaim(c *pb.Command) bool  { return c.GetClaim() != nil }
func isBallot(c *pb.Command) bool { return c.GetBallot() != nil }

// startAnew drops all that hosts signed for the true first checkpoint.
func (f *forger) startAnew() {
	f.drop(func(c *pb.Command) bool { return c.GetShare() == nil && c.GetHeartbeat() == nil })
}

func (f *forger) dropOf(host int, part func(*pb.Command) []byte) {
	f.drop(func(c *pb.Command) bool { return bytes.Equal(part(c), f.Hosts[host].Public()) })
}

func voter(c *pb.Command) []byte { return c.GetBallot().GetValidator() }

func (f *forger) order(by protocol.Signer, transfer *pb.Transfer) *pb.Order {
	order := by.Order(&pb.Order{Id: "forged", Epoch: 2, Transfers: []*pb.Transfer{transfer}})
	f.log(isShare, &pb.Command{Kind: &pb.Command_Order{Order: order}})
	return order
}

func (f *forger) creditItself() *pb.Order {
	return f.order(f.as(f.Network.GetOperatorKey()), &pb.Transfer{Host: f.own.Public(), Credit: ledgertest.Funds})
}

func credited(f *forger) bool {
	return f.after.GetTotals().GetCredited() > f.honest.after.GetTotals().GetCredited()
}

// accuse has two keepers find a sample of host 1's claim wrong, each beside its first ruling.
func (f *file) accuse() {
	for keeper := uint64(1); keeper <= 2; keeper++ {
		at := slices.IndexFunc(f.entries, func(e *pb.Entry) bool { return onlyCommand(e).GetRuling().GetKeeper() == keeper })
		f.entries[at].Batch.Commands = append(f.entries[at].Batch.Commands, accusation(f, keeper))
	}
}

func accusation(f *file, keeper uint64) *pb.Command {
	ruling := &pb.Ruling{Epoch: 2, Claim: f.host(1).GetClaim().GetIndex(), Keeper: keeper, Clean: vote.Samples{}.Append(nil), Wrong: true, Sample: 3}
	return &pb.Command{Kind: &pb.Command_Ruling{Ruling: ruling}}
}

func burnt(f *forger) bool { return f.host(1).GetPayout().GetBurnt() > 0 }

func paidLess(f *forger) bool {
	return f.host(1).GetPayout().GetReward() < f.honest.host(1).GetPayout().GetReward()
}

func startsElsewhere(f *forger) bool { return !proto.Equal(f.before, f.honest.before) }

func (f *forger) account(host int) *pb.Account {
	accounts := f.before.GetAccounts()
	return accounts[slices.IndexFunc(accounts, func(a *pb.Account) bool { return bytes.Equal(a.GetKey(), f.Hosts[host].Public()) })]
}

// sayGoodbye has the forger's key take host 1 out of the network.
func (f *forger) sayGoodbye() *pb.Goodbye {
	goodbye := f.as(f.Hosts[1].Public()).Goodbye(&pb.Goodbye{Epoch: 2})
	f.log(isShare, &pb.Command{Kind: &pb.Command_Goodbye{Goodbye: goodbye}})
	return goodbye
}

func left(f *forger) bool { return f.host(1).GetPayout().GetLeft() }

// forgeries has the rows of "What a forger can do" in docs/verify.md. TestEachPlantedChangeIsNamed has the first.
var forgeries = map[string]forgery{
	// This one and the next four take keepers that all apply the command unchecked.
	"a vote that backs a fake in an honest validator's name": {func(f *forger) {
		at := slices.IndexFunc(f.commands(), func(c *pb.Command) bool { return bytes.Equal(voter(c), f.Hosts[1].Public()) })
		ballot, fake := f.commands()[at].GetBallot(), f.host(faker).GetClaim().GetIndex()
		opened, round := vote.Opened(f.openingOf(faker).GetOutputs()), vote.NewRound(f.summary, protocol.FirstRound)
		key, votes := round.Key(ballot.GetValidator()), []byte(nil)
		for i := range len(ballot.GetVotes()) / vote.Size {
			v := vote.Vote{Place: round.PlaceAt(ballot.GetVotes(), i), Tag: vote.TagAt(ballot.GetVotes(), i)}
			if v.Claim == fake {
				var tagger vote.Tagger
				tagger.Add(round, &key, v.Place, vote.All(), opened)
				v.Tag = tagger.Tags()[0]
			}
			votes = round.Append(votes, v)
		}
		ballot.Votes = votes
	}, burnt, prunedExport, "signature"},
	"a claim that its host did not sign": {func(f *forger) {
		claim := proto.CloneOf(first(f.file, (*pb.Command).GetClaim))
		claim.Host = f.Hosts[1].Public()
		claim.Score++
		f.drop(func(c *pb.Command) bool { return c.GetShare() == nil && c.GetHeartbeat() == nil && !isClaim(c) })
		f.log(isClaim, &pb.Command{Kind: &pb.Command_Claim{Claim: claim}})
	}, func(f *forger) bool { return f.host(1).GetClaim().GetScore() == score+1 }, prunedExport, "signature"},
	"an opening that its host did not sign": {func(f *forger) {
		opening := proto.CloneOf(f.openingOf(1))
		opening.Host, opening.Root = f.Hosts[absent].Public(), f.host(absent).GetClaim().GetRoot()
		f.log(func(c *pb.Command) bool { return c.GetOpening() != nil }, &pb.Command{Kind: &pb.Command_Opening{Opening: opening}})
	}, func(f *forger) bool { return f.host(absent).GetClaim().GetOpenedAt() != 0 }, prunedExport, "the opening of host"},
	"a goodbye that its host did not sign":    {func(f *forger) { f.sayGoodbye().Signer = nil }, left, prunedExport, "signature"},
	"an order that the operator did not sign": {func(f *forger) { f.creditItself().Signer = nil }, credited, prunedExport, "signature"},

	"a false ruling against an honest claim": {(*forger).accuse, burnt, prunedExport, "re-run finds it right"},
	"a false ruling for a fake": {func(f *forger) {
		for _, c := range f.commands() {
			if r := c.GetRuling(); r.GetWrong() {
				r.Wrong, r.Clean = false, vote.All().Append(nil)
			}
		}
	}, func(f *forger) bool { return f.host(faker).GetPayout().GetReward() > 0 }, prunedExport, "re-run finds it wrong"},
	"a false ruling that does not count": {func(f *forger) {
		last := f.file.entries[len(f.file.entries)-2].GetBatch()
		last.Commands = append(last.Commands, accusation(f.file, last.GetKeeper()))
	}, func(f *forger) bool { return proto.Equal(f.after, f.honest.after) }, prunedExport, "re-run finds it right"},
	"a ruling on outputs that were altered to fit it": {func(f *forger) {
		vote.Opened(f.openingOf(1).GetOutputs()).At(3)[0] ^= 1
		f.drop(isBallot)
		f.accuse()
	}, burnt, wholeExport, "committed"},

	"an operator's key that nobody appointed": {func(f *forger) {
		f.before.Roster.Successions = []*pb.Succession{{Key: f.own.Public()}}
		f.startAnew()
		f.creditItself()
	}, credited, prunedExport, "not duly appointed"},
	"an operator's key that a stolen one appointed": {func(f *forger) {
		rightful := protocol.Signer{Network: f.own.Network, Key: ledgertest.Key("successor")}
		f.known.Successions = f.Operator.HandOver(f.before.GetRoster(), rightful).GetSuccessions()
		f.before.Roster = f.Operator.HandOver(f.before.GetRoster(), f.own)
		f.startAnew()
		f.creditItself()
	}, credited, networkFile, "than the network file says"},
	"a signer with no owner": {func(f *forger) {
		f.afterwards = func() { f.account(1).Signer = f.own.Public() }
	}, startsElsewhere, prunedExport, "no owner"},
	"a host's owner and signer": {func(f *forger) {
		f.account(1).Owner, f.account(1).Signer = f.own.Public(), f.own.Public()
		f.before.Accounts = append(f.before.Accounts, &pb.Account{Key: f.own.Public(), Nonce: 1})
		slices.SortFunc(f.before.Accounts, func(a, b *pb.Account) int { return bytes.Compare(a.GetKey(), b.GetKey()) })
		f.startAnew()
		f.sayGoodbye()
	}, left, epochBefore, "but epoch 1 ends in"},
	"a payments key": {func(f *forger) {
		f.before.PaymentsKey = f.own.Public()
		f.startAnew()
		f.order(f.as(f.Network.GetOperatorKey()), &pb.Transfer{Host: f.Hosts[1].Public(), Debit: 7})
	}, func(f *forger) bool { return f.after.GetTotals().GetDebited() == 7 }, epochBefore, "but epoch 1 ends in"},
	"a setting": {func(f *forger) {
		f.before.Params.Fee++
		f.startAnew()
	}, startsElsewhere, epochBefore, "but epoch 1 ends in"},
	"a balance": {func(f *forger) {
		f.account(1).Balance--
		f.account(2).Balance++
		f.startAnew()
	}, startsElsewhere, epochBefore, "but epoch 1 ends in"},
	"a weight, with the claims kept": {func(f *forger) { f.account(1).Weight++ }, startsElsewhere, prunedExport, "challenge that the log has not made"},

	"an acknowledged vote dropped": {func(f *forger) { f.dropOf(1, voter) }, paidLess, receipts, "does not hold that ballot"},
	"an acknowledged vote made late": {func(f *forger) {
		entry, last := f.file.entries[f.receipts["host-1"].GetIndex()-f.before.GetIndex()-1], f.file.entries[len(f.file.entries)-1]
		last.Batch.Commands, entry.Batch.Commands = append(last.Batch.Commands, entry.Batch.Commands...), nil
	}, func(f *forger) bool { return len(f.host(1).GetRefusedVotes()) > 0 }, receipts, "with index as"},
	"an opening dropped with votes that have a receipt": {func(f *forger) {
		f.dropOf(1, func(c *pb.Command) []byte { return c.GetOpening().GetHost() })
		f.drop(isBallot)
	}, paidLess, receipts, "does not hold that ballot"},
	"another settlement than the proven one": {func(f *forger) { f.dropOf(2, voter) },
		func(f *forger) bool { return !proto.Equal(f.host(2).GetPayout(), f.honest.host(2).GetPayout()) }, proofs, "keepers signed fact"},
	"an order dropped": {func(f *forger) { f.drop(func(c *pb.Command) bool { return c.GetOrder() != nil }) },
		func(f *forger) bool {
			return f.after.GetTotals().GetCredited() < f.honest.after.GetTotals().GetCredited()
		}, proofs, "keepers signed line"},
}

// unseen are the forgeries that only receipts or proofs of the true epoch could show. Their victims have none.
var unseen = map[string]forgery{
	"votes that are ignored from the start": {plant: func(f *forger) { f.dropOf(1, voter) }, took: paidLess},
	"an opening that is ignored": {plant: func(f *forger) {
		f.dropOf(1, func(c *pb.Command) []byte { return c.GetOpening().GetHost() })
	}, took: func(f *forger) bool {
		return f.host(1).GetClaim().GetResolution().GetOutcome() == pb.Outcome_OUTCOME_ABANDONED
	}},
	"a claim dropped before the seal": {plant: func(f *forger) {
		f.dropOf(1, func(c *pb.Command) []byte { return c.GetClaim().GetHost() })
		f.drop(func(c *pb.Command) bool { return c.GetShare() == nil && c.GetHeartbeat() == nil && !isClaim(c) })
	}, took: func(f *forger) bool { return f.host(1).GetClaim() == nil }},
	"stamps": {plant: func(f *forger) {
		for _, entry := range f.file.entries {
			entry.Stamp++
		}
		for _, command := range f.commands() {
			if h := command.GetHeartbeat(); h != nil {
				h.Until++
			}
		}
	}, took: func(f *forger) bool { return f.summary.GetSettledAt() > f.honest.summary.GetSettledAt() }},
}

func (f *forger) openingOf(host int) *pb.Opening {
	commands := f.commands()
	return commands[slices.IndexFunc(commands, func(c *pb.Command) bool { return bytes.Equal(c.GetOpening().GetHost(), f.Hosts[host].Public()) })].GetOpening()
}
