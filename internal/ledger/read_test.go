package ledger_test

import (
	"bytes"
	"cmp"
	"testing"

	"pgregory.net/rapid"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

// Readers file early tags before the log says which vote of a slot comes first, or whether its entry counts at all.
func TestTheFirstVoteInTheLogCountsInWhateverOrderEntriesAreRead(t *testing.T) {
	testmode.Full(t)
	rapid.Check(t, func(random *rapid.T) {
		tr := sealedTrial(t, score)
		v := tr.validators[0]
		opening, err := ledger.NewVerifier(tr.Network).Verify(tr.claimant.OpeningCommand())
		accept(t, ledger.Result{Err: err})
		right, wrong := v.BallotCommand(tr.ballot(v, first, tr.right())), v.BallotCommand(tr.ballot(v, first, &vote.Outputs{}))
		skipped := v.BallotCommand(tr.ballot(v, first, vote.Opened(bytes.Repeat([]byte{1}, len(vote.Outputs{})))))
		logged := rapid.Permutation([]*pb.Command{right, wrong, skipped, opening.Command()}).Draw(random, "log")

		readings, firstIndex := make([]*ledger.Reading, len(logged)), tr.Open().Index()+1
		read := func(i int) {
			if readings[i] == nil {
				readings[i] = tr.Open().ReadUnchecked(&pb.Entry{Index: firstIndex + uint64(i), Stamp: tr.Now, Batch: &pb.Batch{Commands: logged[i : i+1]}})
			}
		}
		marks := map[*pb.Command]byte{right: protocol.SlotValid, wrong: protocol.SlotInvalid}
		var want byte
		for i, command := range logged {
			for _, ahead := range rapid.SliceOfN(rapid.IntRange(i, len(logged)-1), 0, len(logged)).Draw(random, "read ahead") {
				read(ahead)
			}
			read(i)
			if command == skipped {
				continue
			}
			_, err := tr.ApplyRead(readings[i])
			accept(t, ledger.Result{Err: err})
			want = cmp.Or(want, marks[command])
		}
		if got := bytes.Trim(tr.claim().GetFirstVotes(), "\x00"); !bytes.Equal(got, []byte{want}) {
			random.Fatalf("the votes are %v, want one of %d", got, want)
		}
	})
}

// The first opening to be read gets the claim's room for outputs, though another may be the one that counts.
func TestAnOpeningThatIsReadAndNeverAppliedMarksNoVote(t *testing.T) {
	tr := sealedTrial(t, score)
	other := tr.claimant.OpeningCommand()
	other.GetOpening().Outputs = bytes.Repeat([]byte{1}, len(vote.Outputs{}))
	tr.Open().ReadUnchecked(&pb.Entry{Batch: &pb.Batch{Commands: []*pb.Command{other}}})
	accept(t, tr.claimant.Open())
	v := tr.validators[0]
	accept(t, tr.Post(v.BallotCommand(tr.ballot(v, first, tr.right()))))
	equal(t, "the votes", string(bytes.Trim(tr.claim().GetFirstVotes(), "\x00")), string([]byte{protocol.SlotValid}))
}
