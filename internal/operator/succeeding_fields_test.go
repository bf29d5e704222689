package operator

import (
	"crypto/ed25519"
	"crypto/sha256"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"

	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/setup/keys"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// notCopied names the fields that a refounding drops or converts. It must copy every other.
var notCopied = map[protoreflect.Name]string{
	"Checkpoint": "epoch index stamp hold_epoch totals fact_count facts_hash previous_hash due_at cutoffs usage " + // of the old record
		"roster next_roster dealing next_dealing backups backups_closed listed_backups backup_words upgrade_epoch ready_keepers " + // of the old keepers
		"payments_key grants recovery", // a backup may lack their revocation
	"Account":     "staked unpaid weighted_epoch misled_epoch",
	"Ban":         "key from_epoch",
	"Absence":     "leased_until paused_until next_pause awaited_until",
	"Shadow":      "live_epoch",
	"Recovery":    "next next_at takeover_at keepers_at",
	"RecoveryKey": "index appointer appointment",
	"PastOrder":   "epoch",
	"Grant":       "rights limit until quota role",
}

// fullBooks sets each field that is to be copied, in at least one place.
func fullBooks() *pb.Checkpoint {
	key := func(name string) []byte {
		seed := sha256.Sum256([]byte(name))
		return keys.Public(ed25519.NewKeyFromSeed(seed[:]))
	}
	origin := &pb.TableOrigin{Params: protocol.DefaultParams(), CarriedEpochs: 1, PeakPace: 2, PeakWeight: 3}
	return &pb.Checkpoint{
		Version: protocol.Version, Epoch: 9, Params: protocol.DefaultParams(), TableOrigin: origin, Module: []byte("main"), PayoutDelayMs: 3,
		Classes:      []*pb.Class{{Name: "gpu", Params: protocol.DefaultParams(), TableOrigin: origin, Module: []byte("gpu")}},
		Orders:       []*pb.PastOrder{{Id: "a", ContentHash: key("a"), Epoch: 4, Short: []uint32{1}, CouldNotDebit: true, Role: "debit", AmountsHash: key("b")}},
		Shadow:       &pb.Shadow{ListHash: key("list"), Length: 2, Rows: []*pb.ImportRow{{Host: key("owner"), Balance: 1, Weight: 2}}},
		AddressKeys:  []*pb.AddressKey{ledgertest.AddressKey(1)},
		FormerGrants: []*pb.Grant{{Key: key("revoked"), Spent: []*pb.Spending{{Hour: 1, Amount: 2, LastAt: 3}}}},
		Accounts: slices.SortedFunc(slices.Values([]*pb.Account{{
			Key: key("machine"), Name: "machine", Balance: 1, Bond: 2, Weight: 3, Earnings: 4, Class: "gpu",
			Owner: key("owner"), Signer: key("signer"), Allowance: 5, Absence: &pb.Absence{ExcusedWeight: 6, Unscaled: true},
		}, {
			Key: key("banned"), Ban: &pb.Ban{Reason: "fraud", Until: 1, FromEpoch: 10},
		}, {
			Key: key("owner"), Nonce: 1, LastOrder: key("order"),
			Recovery: &pb.Recovery{Key: &pb.RecoveryKey{Key: key("recovery"), DelayMs: 3_600_000}},
			Tokens:   []*pb.Token{{Key: key("token"), Machines: 1, Allowance: 2, Until: 3}},
			Payee: &pb.Payee{
				Address: ledgertest.Tag("a"), Encrypted: ledgertest.Encrypted(1), NextAddress: ledgertest.Tag("b"), NextEncrypted: ledgertest.Encrypted(1),
				NextWaitMs: 1, Withdrawal: 2, Held: []*pb.Held{{Amount: 3, WaitMs: 4}},
				Closed: true, Frozen: true, LastInstruction: key("instruction"), LastCredit: 5,
			},
		}}), func(a, b *pb.Account) int { return slices.Compare(a.GetKey(), b.GetKey()) }),
	}
}

// compareFields also notes of each field whether it was set anywhere. Settings pass on whole.
func compareFields(t *testing.T, was, is protoreflect.Message, set map[protoreflect.FullName]bool) {
	fields := was.Descriptor().Fields()
	for i := range fields.Len() {
		f := fields.Get(i)
		if slices.Contains(strings.Fields(notCopied[was.Descriptor().Name()]), string(f.Name())) {
			continue
		}
		set[f.FullName()] = set[f.FullName()] || was.Has(f)
		hasParts := was.Has(f) && f.Message() != nil && f.Message().Name() != "Params"
		switch a, b := was.Get(f), is.Get(f); {
		case hasParts && !f.IsList():
			compareFields(t, a.Message(), b.Message(), set)
		case hasParts && a.List().Len() == b.List().Len():
			for at := range a.List().Len() {
				compareFields(t, a.List().Get(at).Message(), b.List().Get(at).Message(), set)
			}
		case !a.Equal(b):
			t.Errorf("a refounding loses %s", f.FullName())
		}
	}
}

func TestARefoundingCopiesEveryFieldThatIsNotListed(t *testing.T) {
	genesis, err := Succeeding(fullBooks()).Genesis(ledgertest.Roster(1, 3), t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	set := map[protoreflect.FullName]bool{}
	compareFields(t, fullBooks().ProtoReflect(), genesis.ProtoReflect(), set)
	for name, isSet := range set {
		if !isSet {
			t.Errorf("set %s in fullBooks, or list it in notCopied", name)
		}
	}
}

func TestAKeysSpendingOutlastsARefounding(t *testing.T) {
	for version, want := range map[uint32]uint64{protocol.Version5: 0, protocol.Version6: 70} {
		last, key := fullBooks(), make([]byte, 32)
		last.Version, last.FormerGrants = version, nil
		last.Grants = []*pb.Grant{{Key: key, Rights: []pb.Right{pb.Right_RIGHT_DEBIT}, Limit: 100, Spent: []*pb.Spending{{Amount: 70}}}}
		genesis, err := Succeeding(last).Genesis(ledgertest.Roster(1, 3), t.TempDir())
		former := protocol.FindGrant(genesis.GetFormerGrants(), nil, key)
		if err != nil || protocol.Spent(former, 1) != want || len(former.GetRights())+len(genesis.GetGrants()) > 0 {
			t.Errorf("under rules %d, the grants are %v and the key had %v: %v", version, genesis.GetGrants(), former, err)
		}
	}
}
