package ledger_test

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const claimedScore, notedScore = 256, 300

// dueSeal is a network whose seal is due, and whose first host has a claim.
type dueSeal struct {
	*ledgertest.Net
	host *ledgertest.Host
}

func newDueSeal(t *testing.T, config ledgertest.Config) dueSeal {
	config.Weights = []uint64{claimedScore, claimedScore}
	n := ledgertest.New(t, config)
	n.Hosts[0].Claim(claimedScore, claimedScore)
	sealAt := n.Open().Summary().GetSealAt()
	n.RunTo(sealAt - ledger.TickMs(n.Open().Summary().GetParams()) - 1)
	n.Now = sealAt
	return dueSeal{n, n.Hosts[0]}
}

func (d dueSeal) logAs(keeper uint64, claims ...*pb.Claim) ledger.Result {
	return d.LogAs(keeper, d.NotesCommand(keeper, claims...))[0]
}

func (d dueSeal) standing() *pb.Standing { return d.Open().Standing(d.host.Public()) }

func TestANoteCountsOnceTwoKeepersHaveLoggedIt(t *testing.T) {
	for name, c := range map[string]struct {
		log    func(d dueSeal, note *pb.Claim)
		counts bool
	}{
		"two keepers":      {func(d dueSeal, note *pb.Claim) { d.logAs(1, note); d.logAs(2, note) }, true},
		"one keeper":       {func(d dueSeal, note *pb.Claim) { d.logAs(1, note) }, false},
		"one keeper twice": {func(d dueSeal, note *pb.Claim) { d.logAs(1, note, note); d.logAs(1, note) }, false},
		"another root":     {func(d dueSeal, note *pb.Claim) { d.logAs(1, d.dummy(notedScore)); d.logAs(2, note) }, false},
		"a higher dummy":   {func(d dueSeal, note *pb.Claim) { d.logAs(1, d.dummy(notedScore+1)); d.logAs(2, note) }, false},
		"a keeper's second": {func(d dueSeal, note *pb.Claim) {
			d.logAs(1, d.dummy(notedScore+1), note)
			d.logAs(2, note)
		}, true},
		"a keeper's third": {func(d dueSeal, note *pb.Claim) {
			d.logAs(1, d.dummy(notedScore+2), d.dummy(notedScore+1), note)
			d.logAs(2, note)
		}, false},
		"a seal_at still to come": {func(d dueSeal, note *pb.Claim) {
			for keeper := uint64(1); keeper <= 2; keeper++ {
				command := d.NotesCommand(keeper, note)
				command.GetNotes().SealAt++
				d.LogAs(keeper, command)
			}
		}, false},
		"in another's name": {func(d dueSeal, note *pb.Claim) { d.logAs(1, note); d.LogAs(1, d.NotesCommand(2, note)) }, false},
		"after the freeze":  {func(d dueSeal, note *pb.Claim) { d.logAs(1, note); d.Beat(); d.logAs(2, note) }, false},
		"beyond its funds": {func(d dueSeal, note *pb.Claim) {
			d.logAs(1, note)
			d.Order(&pb.Order{Id: "debit", Transfers: []*pb.Transfer{{Host: note.GetHost(), Debit: d.standing().GetAccount().GetBalance()}}})
			d.logAs(2, note)
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDueSeal(t, ledgertest.Config{Keepers: 5})
			c.log(d, d.host.Note(notedScore))
			d.Seal()
			if score := d.standing().GetScore(); score != map[bool]uint64{false: claimedScore, true: notedScore}[c.counts] {
				t.Errorf("the sealed score is %d", score)
			}
		})
	}
}

// dummy returns a signed claim with no work behind it.
func (d dueSeal) dummy(score uint64) *pb.Claim {
	return d.host.ClaimCommand(d.host.Work(score, 0)).GetClaim()
}

func TestASoleKeepersNoteCounts(t *testing.T) {
	d := newDueSeal(t, ledgertest.Config{Keepers: 1})
	d.logAs(1, d.host.Note(notedScore))
	if score := d.standing().GetScore(); score != notedScore {
		t.Errorf("the score is %d", score)
	}
}

func TestANoteMakesNoClaim(t *testing.T) {
	d := newDueSeal(t, ledgertest.Config{Keepers: 5})
	d.LogNotes(d.Hosts[1].Note(notedScore))
	if score := d.Open().Standing(d.Hosts[1].Public()).GetScore(); score != 0 {
		t.Errorf("a host with no claim has a score of %d", score)
	}
}

func TestANoteIsPaidInFullHoweverLongTheLogTakesAndNeedsNoRoomAmongPosts(t *testing.T) {
	d := newDueSeal(t, ledgertest.Config{Keepers: 5})
	for raise := range uint64(protocol.MaxRaises + 1) {
		d.host.Claim(claimedScore+1+raise, 0)
	}
	note := d.host.Note(notedScore)
	d.Now += 30_000
	d.LogNotes(note)
	d.Seal()
	d.host.Open()
	d.Vote(d.Hosts, protocol.FirstRound, d.Honest)
	if pace := d.host.In(d.Settle()).GetPayout().GetPace(); pace != notedScore {
		t.Errorf("its pace is %d", pace)
	}
}

func TestANoteCountsAtTheSealThatItsKeepersName(t *testing.T) {
	d := newDueSeal(t, ledgertest.Config{Keepers: 5})
	note := d.host.Note(notedScore)
	first, second := d.NotesCommand(1, note), d.NotesCommand(2, note)
	d.Now -= 100
	d.Outage(5000)
	d.logAs(3, note) // by then it had more time
	d.Log(first)
	if score := d.standing().GetScore(); score != claimedScore {
		t.Fatalf("keepers that name different times have raised the score to %d", score)
	}
	d.Log(second)
	if pace := d.standing().GetPace(); pace != notedScore {
		t.Errorf("its pace is %d", pace)
	}
}

func TestAFaultyKeeperGetsNoTimeWhileTheFreezeWaitsForNotes(t *testing.T) {
	ledgertest.Since(t, protocol.Version7)
	const lateMs, high = 1000, 10_000
	for noting, forgiven := range map[uint64]bool{2: true, 3: false} {
		d := newDueSeal(t, ledgertest.Config{Keepers: 5})
		d.Hosts[1].Claim(claimedScore, 0)
		for keeper := range noting {
			d.logAs(keeper+1, d.Hosts[1].Note(notedScore))
		}
		d.Now += lateMs
		d.LogAs(5, d.host.ClaimCommand(d.host.Work(high, 0)))
		workMs := uint64(d.Open().Summary().GetParams().GetWorkMs())
		want := map[bool]uint64{true: high, false: high * workMs / (workMs + lateMs)}[forgiven]
		if pace := d.standing().GetPace(); pace != want {
			t.Errorf("after the notes of %d keepers, a late claim has a pace of %d, not %d", noting, pace, want)
		}
	}
}

func TestNotesGoWithTheKeyThatSignedThem(t *testing.T) {
	d := newDueSeal(t, ledgertest.Config{Keepers: 5})
	owner := d.NewOwner("owner", ledgertest.Funds)
	machine := d.NewHost("machine")
	owner.Give(owner.Adoption(machine, ledgertest.Funds/2))
	machine.Claim(claimedScore, claimedScore)
	stolen := machine.Note(notedScore)
	d.logAs(1, stolen)
	next := machine.Successor("next")
	owner.Give(ledgertest.Replacement(next))
	next.Claim(claimedScore, claimedScore)
	d.LogNotes(stolen)
	d.logAs(4, next.Note(notedScore))
	if score := d.Open().Standing(machine.Public()).GetScore(); score != claimedScore {
		t.Errorf("the score is %d", score)
	}
}

func TestABatchWithAForgedNoteIsSkipped(t *testing.T) {
	d := newDueSeal(t, ledgertest.Config{Keepers: 5})
	note := d.host.Note(notedScore)
	d.logAs(1, note)
	note.Score++
	wantRefusal(t, d.logAs(2, note), pb.Reason_REASON_BAD_SIGNATURE)
}

func TestARepeatOfNotesChangesNothing(t *testing.T) {
	d := newDueSeal(t, ledgertest.Config{Keepers: 5})
	note := d.host.Note(notedScore)
	if first, again := d.logAs(1, note), d.logAs(1, note); !first.Changes || again.Changes {
		t.Errorf("got %+v, and then %+v", first, again)
	}
}

func TestRules6SkipNotes(t *testing.T) {
	d := newDueSeal(t, ledgertest.Config{Keepers: 5, Rules: protocol.Version6})
	batch := &pb.Batch{Version: protocol.Version6, Keeper: 1, Commands: []*pb.Command{d.NotesCommand(1, d.host.Note(notedScore))}}
	data, err := proto.Marshal(batch)
	if err != nil || ledger.DecodeEntry(1, 1, data).GetBatch() != nil {
		t.Errorf("the batch was read: %v", err)
	}
}
