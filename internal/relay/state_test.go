package relay

import (
	"bytes"
	"math"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	"kestrelgrid.example/assay/internal/wire/marks"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func TestARelayTakesNoUnsignedRosterOrListFromItsFeed(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{1}})
	signed := n.Operator.Relays(&pb.RelayList{Generation: 2})
	forged := proto.CloneOf(signed)
	forged.Generation++
	s := &state{network: n.Network}
	for _, message := range []*pb.FollowResponse{
		{Roster: &pb.Roster{Generation: 1000, Keepers: n.Network.GetKeepers()[:1]}},
		{Roster: &pb.Roster{Generation: 1001}},
		{Relays: forged},
		{Relays: signed},
	} {
		var err error
		if s, err = s.after(message, false); err != nil {
			t.Fatal(err)
		}
	}
	if s.roster != nil || s.relays != signed {
		t.Errorf("it has the roster {%v} and the list {%v}", s.roster, s.relays)
	}
}

func TestASealInTheFeedReservesNoMemory(t *testing.T) {
	s, err := new(state).after(&pb.FollowResponse{Epoch: &pb.Epoch{Seal: &pb.Seal{Id: []byte{1}, Claims: math.MaxUint16}}}, false)
	if err != nil || cap(s.hosts) > 0 {
		t.Errorf("it has room for claims that have not come, or fails: %v", err)
	}
}

// A sound table may be that large too, so the relay goes on serving, and copies the next one.
func TestAnEndlessTableIsNotKept(t *testing.T) {
	testmode.Full(t)
	s, rows := new(state), &pb.FollowResponse{TableId: []byte{1}, TableKeys: make([]byte, maxTableRows/4*keySize)}
	claim := func(table byte, keys []byte) *pb.FollowResponse {
		return &pb.FollowResponse{
			Epoch: &pb.Epoch{Seal: &pb.Seal{Id: []byte{table}, Claims: 1}}, TableId: []byte{table}, TableKeys: keys,
			Steps: []int32{1}, Scores: []uint64{1}, Marks: new(pb.MarkChanges),
		}
	}
	for _, message := range []*pb.FollowResponse{rows, rows, rows, rows, rows, rows, claim(1, nil)} {
		var err error
		if s, err = s.after(message, false); err != nil {
			t.Fatal(err)
		}
	}
	if len(s.table) > 0 || s.has(0) {
		t.Errorf("it keeps %d rows and %d claims", len(s.table)/keySize, len(s.scores))
	}
	if s, err := s.after(claim(2, make([]byte, keySize)), false); err != nil || !s.has(0) {
		t.Errorf("it lacks the next epoch's claims: %v", err)
	}
}

func TestAFeedEndsAtMoreClaimsThanAnEpochCanHave(t *testing.T) {
	testmode.Full(t)
	const half = protocol.MaxClaims / 2
	s, claims := new(state), &pb.FollowResponse{Steps: make([]int32, half), Scores: make([]uint64, half), OtherKeys: make([]byte, half*keySize)}
	for _, fits := range []bool{true, true, false} {
		var err error
		if s, err = s.after(claims, false); (err == nil) != fits {
			t.Fatalf("the claims fit: %t, and it says: %v", fits, err)
		}
	}
}

func TestAMarkBeyondTheLastClaimGivesNoBrief(t *testing.T) {
	beyond := marks.New(1)
	beyond.Of(marks.Briefed).Add(7)
	s := &state{hosts: make([]byte, keySize), scores: []uint64{1}, marks: beyond}
	if briefs := s.briefs([]uint32{7}).GetBriefs(); len(briefs) > 0 {
		t.Errorf("it gives %x", briefs)
	}
}

func TestARelayFindsTheHostsOfEveryClass(t *testing.T) {
	key := func(n byte) []byte { return bytes.Repeat([]byte{n}, keySize) }
	s := new(state)
	for _, table := range []struct {
		id       byte
		messages [][]byte
	}{{1, [][]byte{{4, 6}, {8, 2, 5}, {3}}}, {2, [][]byte{{1, 7}}}} {
		for _, rows := range table.messages {
			message := &pb.FollowResponse{TableId: []byte{table.id}}
			for _, n := range rows {
				message.TableKeys, message.TableWeights = append(message.TableKeys, key(n)...), append(message.TableWeights, uint64(n))
			}
			var err error
			if s, err = s.after(message, false); err != nil {
				t.Fatal(err)
			}
		}
		for n := range byte(10) {
			var want uint64
			if slices.Contains(slices.Concat(table.messages...), n) {
				want = uint64(n)
			}
			if weight := s.weightOf(key(n)); weight != want {
				t.Errorf("in table %d host %d has the weight %d", table.id, n, weight)
			}
		}
	}
}
