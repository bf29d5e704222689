package protocol

import (
	"bytes"
	"encoding/json"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/support/canon"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/vectors"
)

type hasher func(network, message []byte) ([]byte, error)

// signed adapts a hash that covers the network to a message in JSON.
func signed[M any, P interface {
	*M
	proto.Message
}](hash func([]byte, P) []byte) hasher {
	return func(network, message []byte) ([]byte, error) {
		m := P(new(M))
		err := protojson.Unmarshal(message, m)
		return hash(network, m), err
	}
}

var hashers = map[string]hasher{
	"claim": signed(ClaimHash), "opening": signed(OpeningHash), "ballot": signed(BallotHash), "receipt": signed(ReceiptHash),
	"order": signed(OrderHash), "snapshot": signed(SnapshotHash), "seal": signed(SealID), "beacon": signed(BeaconMessage), "fact": signed(FactHash),
	"goodbye": signed(GoodbyeHash), "ordered-roster": signed(OrderedRosterHash), "consent": signed(ConsentHash), "owner-order": signed(OwnerOrderHash),
	"approval": signed(ApprovalHash), "whole-opening": signed(WholeOpeningHash), "witness": signed(WitnessHash),
	"batch": signed(func(id []byte, b *pb.Batch) []byte {
		hash, _ := BatchHash(id, b)
		return hash
	}),
	"in-force":    signed(func(id []byte, r *pb.Roster) []byte { return InForceHash(id, r, r.GetInForce().GetNextGeneration()) }),
	"succession":  signed(func(id []byte, s *pb.Succession) []byte { return SuccessionHash(id, 2, s.GetKey()) }),
	"instruction": signed(InstructionHash), "enrolment": signed(EnrolmentHash),
	"prepared":         signed(func(network []byte, r *pb.Roster) []byte { return PreparedHash(network, r, nil) }),
	"appointment":      signed(func(id []byte, s *pb.Succession) []byte { return AppointmentHash(id, s.GetKey()) }),
	"recovered":        signed(func(id []byte, s *pb.Succession) []byte { return RecoveredHash(id, 2, s.GetKey()) }),
	"countersignature": signed(func(id []byte, o *pb.Order) []byte { return CountersignatureHash(OrderHash(id, o)) }),
	"joint-signature":  signed(func(id []byte, j *pb.JointKey) []byte { return MemberHash(JointKeyOf(j), id) }),
	"prepared-dealing": signed(func(id []byte, o *pb.Order) []byte { return PreparedHash(id, o.GetRoster(), o.GetDealing()) }),
	"amounts":          signed(func(_ []byte, o *pb.Order) []byte { return AmountsHash(o) }),
	"network":          signed(func(_ []byte, n *pb.Network) []byte { return NetworkID(n) }),
	"params":           signed(func(_ []byte, p *pb.Params) []byte { return ParamsHash(p) }),
	"roster":           signed(func(_ []byte, r *pb.Roster) []byte { return RosterHash(r) }),
	"checkpoint":       signed(func(_ []byte, c *pb.Checkpoint) []byte { return CheckpointHash(c) }),
	"claims":           signed(func(_ []byte, c *pb.Claim) []byte { return ClaimsHash([]*pb.Claim{c}) }),
	"fact-chain":       signed(func(id []byte, f *pb.Fact) []byte { return ChainFact(id, id, f) }),
	"payout":           signed(func(id []byte, p *pb.Payout) []byte { return ChainPayout(nil, id, p) }),
}

func TestHashesMatchVectors(t *testing.T) {
	var v struct {
		Note    string
		Network vectors.Hex
		Hashes  []struct {
			Kind    string
			Message json.RawMessage
			Hash    vectors.Hex
		}
		// Brief is of rules 2, whose package checks it.
		Brief json.RawMessage
	}
	if err := vectors.Load("protocol.json", &v); err != nil || len(v.Hashes) < len(hashers) {
		t.Fatalf("%d vectors: %v", len(v.Hashes), err)
	}
	for _, c := range v.Hashes {
		if got, err := hashers[c.Kind](v.Network, c.Message); err != nil || !bytes.Equal(got, c.Hash) {
			t.Errorf("%s: hash %x, error %v", c.Kind, got, err)
		}
	}
}

func TestFieldsCannotRunTogether(t *testing.T) {
	seen := map[string]int{}
	for i, frame := range []canon.Frame{
		canon.New("t").Text("p1").Uint(11), canon.New("t").Text("p11").Uint(1),
		canon.New("t").Text("p1").Text("11"), canon.New("t").Text("p11").Text("1"),
		canon.New("tp").Text("1").Text("11"), canon.New("t").Text("p111"), canon.New("t").Text("p111").Text(""),
	} {
		if twin, collides := seen[string(frame.Sum())]; collides {
			t.Errorf("frames %d and %d hash alike", twin, i)
		}
		seen[string(frame.Sum())] = i
	}
}

func TestABitPastTheEndOfABitmapIsNotSet(t *testing.T) {
	b := NewBitmap(9)
	b.Add(8)
	for claim, want := range map[uint32]bool{7: false, 8: true, 9: false, 16: false, 1<<32 - 1: false} {
		if b.Has(claim) != want {
			t.Errorf("claim %d: got %t", claim, !want)
		}
	}
}

func TestASettingOutOfRangeIsNamed(t *testing.T) {
	if err := CheckParams(DefaultParams()); err != nil {
		t.Fatal(err)
	}
	for name, spoil := range map[string]func(*pb.Params){
		"cost":             func(p *pb.Params) { p.Cost = 0 },
		"work_ms":          func(p *pb.Params) { p.WorkMs = -1 },
		"period_ms":        func(p *pb.Params) { p.PeriodMs = -1 },
		"bond_per_unit":    func(p *pb.Params) { p.BondPerUnit = MaxRate + 1 },
		"escalation_slots": func(p *pb.Params) { p.EscalationSlots = 127 },
	} {
		p := DefaultParams()
		spoil(p)
		if err := CheckParams(p); err == nil || !strings.Contains(err.Error(), name) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func FuzzParseNetwork(f *testing.F) {
	key := make([]byte, 32)
	text, err := FormatNetwork(&pb.Network{
		Version: Version, GroupKey: key, OperatorKey: key, GenesisHash: key,
		Keepers: []*pb.Keeper{{Id: 1, Address: "a:1", PeerAddress: "a:2", Key: key}},
	})
	if err != nil {
		f.Fatal(err)
	}
	f.Add(text)
	f.Fuzz(func(t *testing.T, text []byte) {
		n, err := ParseNetwork(text)
		if err != nil {
			return
		}
		text, _ = FormatNetwork(n)
		if again, err := ParseNetwork(text); err != nil || !proto.Equal(n, again) {
			t.Fatalf("a network file does not survive a round trip: %v", err)
		}
	})
}
