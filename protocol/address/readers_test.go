package address

import (
	"reflect"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func public(name string) []byte { return publicOf(keyOf(name)) }

func paying() Rights {
	grant := &pb.Grant{Key: public("granted"), Rights: []pb.Right{pb.Right_RIGHT_DEBIT}, Until: 100}
	return Rights{FirstOperatorKey: public("operator"), Grants: []*pb.Grant{grant}, PaymentsKey: public("payments"), Now: 99}
}

// losses has, for each field of Rights, a change to it that ends a reader's right.
var losses = map[string]struct {
	reader string
	change func(*Rights)
}{
	"FirstOperatorKey": {"operator", func(r *Rights) { r.FirstOperatorKey = public("founder") }},
	"Successions":      {"operator", func(r *Rights) { r.Successions = []*pb.Succession{{Key: public("next")}} }},
	"Recovery":         {"operator", func(r *Rights) { r.Recovery = &pb.Recovery{TakeoverAt: 1} }},
	"Grants":           {"granted", func(r *Rights) { r.Grants = nil }},
	"PaymentsKey":      {"payments", func(r *Rights) { r.PaymentsKey = nil }},
	"Now":              {"granted", func(r *Rights) { r.Now = 100 }},
}

func TestEveryLossOfARightIsSeenWhicheverKeyIsTheSpare(t *testing.T) {
	for field := range reflect.TypeFor[Rights]().Fields() {
		loss, isTried := losses[field.Name]
		if !isTried {
			t.Fatalf("no loss of a right by %s is tried", field.Name)
		}
		for _, spare := range []string{"spare", "payments", "granted", "operator", "unnamed"} {
			key := get(OpenRing(nil).NextKey(Spare{public(spare), public("operator")}, public("operator"), public("granted"), public("payments")))
			if spare == "unnamed" {
				key.Earlier = nil // as version 7 made it
			}
			rights := paying()
			if err := rights.CheckReaders(key); err != nil {
				t.Errorf("with the spare %q, sound readers give %v", spare, err)
			}
			loss.change(&rights)
			if err := rights.CheckReaders(key); err == nil && spare != loss.reader {
				t.Errorf("with the spare %q, a loss by %s is not seen", spare, field.Name)
			}
		}
	}
}

func TestTheSpareEndsWithTheOperatorsKey(t *testing.T) {
	key, rights := get(OpenRing(nil).NextKey(Spare{public("spare"), public("operator")}, public("payments"))), paying()
	losses["Successions"].change(&rights)
	for _, key.Earlier = range [][][]byte{key.GetEarlier(), nil} {
		if former := rights.FormerReaders(key); len(former) != 1 || !slices.Equal(former[0], public("spare")) {
			t.Errorf("with %d entries, the former readers are %x", len(key.GetEarlier()), former)
		}
	}
}

// A new field in these may be a new way to lose a right. Have Rights.MayDebit heed it, and add it to the losses, before you list it here.
func TestNothingElseBearsOnARight(t *testing.T) {
	for message, want := range map[proto.Message][]string{
		new(pb.Grant):    {"key", "limit", "quota", "rights", "role", "spent", "until"},
		new(pb.Recovery): {"keepers_at", "key", "next", "next_at", "takeover_at"},
	} {
		var names []string
		fields := message.ProtoReflect().Descriptor().Fields()
		for i := range fields.Len() {
			names = append(names, string(fields.Get(i).Name()))
		}
		slices.Sort(names)
		if !slices.Equal(names, want) {
			t.Errorf("%T has the fields %v", message, names)
		}
	}
}
