package results

import (
	"crypto/ed25519"
	"encoding/csv"
	"errors"
	"regexp"
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/operator/csvfile"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func only(host *pb.HostRecord, err error) Hosts {
	return func(yield func(*pb.HostRecord, error) bool) { yield(host, err) }
}

func TestANameStaysTextInCSV(t *testing.T) {
	for _, c := range [][2]string{
		{"=1+1", "'=1+1"}, {" @SUM(A1)", "' @SUM(A1)"}, {"-2", "'-2"}, {"'x", "''x"}, {`a,"b"`, `a,"b"`}, {"rack-7", "rack-7"}, {"", ""},
	} {
		name, want := c[0], c[1]
		var out strings.Builder
		if err := WriteCSV(&out, only(&pb.HostRecord{Name: name}, nil)); err != nil {
			t.Fatal(err)
		}
		rows, err := csv.NewReader(strings.NewReader(out.String())).ReadAll()
		if err != nil || rows[0][2] != "name" || rows[1][2] != want {
			t.Errorf("%q became %q: %v", name, rows, err)
		}
	}
}

func TestResultsReadBackThoughWeightAndScoreLookLikeOneNumber(t *testing.T) {
	var out strings.Builder
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))[ed25519.SeedSize:]
	host := &pb.HostRecord{Key: key, Name: "a", Seat: &pb.Seat{Weight: 256}, Claim: &pb.ClaimRecord{Score: 500}}
	if err := WriteCSV(&out, only(host, nil)); err != nil {
		t.Fatal(err)
	}
	if rows, err := csvfile.Read(strings.NewReader(out.String()), nil); err != nil || rows[0].Weight != 256 {
		t.Errorf("%q gives %v, %v", &out, rows, err)
	}
}

func TestNoSeparatorMakesAFormulaOfAName(t *testing.T) {
	for _, name := range []string{"a;=1+1", "=1;=2", `a;"=1+1"`, "a; +1", "a|@SUM(A1)", "a,-1", "a;;=1", "\u00a0=1"} {
		var out strings.Builder
		if err := WriteCSV(&out, only(&pb.HostRecord{Name: name}, nil)); err != nil {
			t.Fatal(err)
		}
		for _, cell := range regexp.MustCompile(`[,;|]`).Split(out.String(), -1) {
			if strings.IndexAny(strings.TrimLeft(cell, "\" \u00a0"), "=+-@") == 0 {
				t.Errorf("%q gives the cell %q", name, cell)
			}
		}
	}
}

func TestARowHasTheOutcomesInWordsAndAmountsInFull(t *testing.T) {
	var out strings.Builder
	err := WriteLines(&out, only(&pb.HostRecord{
		Epoch: 3, Key: []byte{0xab}, Name: "=a", Seat: &pb.Seat{Weight: 5},
		Claim: &pb.ClaimRecord{
			Score: 6, Verdict: &pb.Fact{Outcome: pb.Outcome_OUTCOME_UNDECIDED, ValidSlots: 80, InvalidSlots: 1},
			Resolution: &pb.Fact{Outcome: pb.Outcome_OUTCOME_UPHELD},
		},
		Payout: &pb.Payout{
			Offence: pb.Offence_OFFENCE_FALSE_ACCUSATION, SlotsOwed: 9, SlotsDone: 8, Fee: 2, Burnt: 7,
			Balance: 1<<63 - 1, Earned: 60, Unpaid: 10, Left: true, Pace: 4, Weight: 3, BackPay: 11,
		},
	}, nil))
	want := `{"epoch":3,"host":"ab","name":"=a","settled":true,"weight":5,"score":6,"verdict":"undecided","valid_slots":80,"invalid_slots":1,` +
		`"resolution":"upheld","offence":"false_accusation","slots_owed":9,"slots_done":8,"fee":2,"reward":0,"burnt":7,"next_weight":0,` +
		`"balance":9223372036854775807,"bond":0,"earned":60,"unpaid":10,"left":true,"accepted":true,"pace":4,"scaled_weight":3,"back_pay":11}` + "\n"
	if err != nil || out.String() != want {
		t.Errorf("got %s%v", &out, err)
	}
}

func TestAFailedReadIsNotPassedOffAsAnEmptyTable(t *testing.T) {
	var out strings.Builder
	broken := errors.New("no quorum")
	if err := WriteCSV(&out, only(nil, broken)); !errors.Is(err, broken) || out.Len() > 0 {
		t.Errorf("wrote %q, with error %v", out.String(), err)
	}
}

func TestARowOfRules1SaysWhatItsRewardWasPartOf(t *testing.T) {
	passed := &pb.ClaimRecord{Score: 6, Verdict: &pb.Fact{Outcome: pb.Outcome_OUTCOME_PASSED}}
	summary := func(number uint64) (*pb.Epoch, error) {
		return &pb.Epoch{Number: number, Params: &pb.Params{RewardPerUnit: 10}}, nil
	}
	for want, payout := range map[uint64]*pb.Payout{
		60: {Reward: 30, SlotsOwed: 2, SlotsDone: 1},
		0:  {Offence: pb.Offence_OFFENCE_FORFEIT},
	} {
		var row Row
		hosts := WithEarned(only(&pb.HostRecord{Epoch: 1, Claim: passed, Payout: payout}, nil), summary)
		err := Each(hosts, func(r Row) error { row = r; return nil })
		if err != nil || row.Earned != want || payout.GetEarned() != 0 {
			t.Errorf("%v earned %d, want %d (%v)", payout, row.Earned, want, err)
		}
	}
}
