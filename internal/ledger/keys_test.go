package ledger_test

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/legacy/rules4"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

const wrongKey = pb.Reason_REASON_WRONG_KEY

// keyring is a network in which every kind of key has been replaced once.
type keyring struct {
	*ledgertest.Net
	owner *ledgertest.Owner
	// machine has its owner's third key for it, and plain has no owner.
	machine, plain *ledgertest.Host
	// keys holds every key that a test may try, by its role.
	keys map[string]protocol.Signer
}

func orderCommand(o *pb.Order) *pb.Command { return &pb.Command{Kind: &pb.Command_Order{Order: o}} }

// replaceOperator hands the operator's key over to the one that a label stands for.
func replaceOperator(t *testing.T, n *ledgertest.Net, label string) {
	t.Helper()
	next := protocol.Signer{Network: n.Operator.Network, Key: ledgertest.Key(label), For: n.Network.GetOperatorKey()}
	accept(t, n.Order(&pb.Order{Id: label, Roster: n.Operator.HandOver(n.Open().Roster(), next)}))
	next.Successions = n.Open().Roster().GetSuccessions()
	n.Operator = next
}

func newKeyring(t *testing.T) *keyring {
	t.Helper()
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{1000, 1000}})
	k := &keyring{Net: n, owner: n.NewOwner("acme", ledgertest.Funds), plain: n.Hosts[1], keys: map[string]protocol.Signer{}}
	k.keys["owner"], k.keys["another owner"] = k.owner.Signer, n.NewOwner("rival", ledgertest.Funds).Signer
	k.keys["host with no owner"], k.keys["stranger"], k.keys["keeper"] = k.plain.Signer, n.NewHost("stranger").Signer, n.NewHost("keeper-1").Signer

	k.keys["first machine key"] = n.Hosts[0].Signer
	accept(t, k.owner.Give(k.owner.Adoption(n.Hosts[0], ledgertest.Funds)))
	for _, role := range []string{"replaced machine key", "machine key"} {
		k.machine = n.Hosts[0].Successor(role)
		k.keys[role] = k.machine.Signer
		accept(t, k.owner.Give(ledgertest.Replacement(k.machine)))
	}
	for _, role := range []string{"replaced payments key", "payments key"} {
		k.keys[role] = n.NewHost(role).Signer
		accept(t, n.Order(&pb.Order{Id: role, PaymentsKey: k.keys[role].Public()}))
	}
	k.keys["first operator key"] = n.Operator
	for _, role := range []string{"replaced operator key", "operator key"} {
		replaceOperator(t, n, role)
		k.keys[role] = n.Operator
	}
	return k
}

// signing returns a key that signs in the name of a first key.
func signing(key protocol.Signer, first []byte) protocol.Signer {
	key.For = first
	return key
}

// asOrder makes a kind of order that the operator may give.
func asOrder(order func(k *keyring, by protocol.Signer) *pb.Order) func(*keyring, protocol.Signer) *pb.Command {
	return func(k *keyring, key protocol.Signer) *pb.Command {
		by := signing(key, k.Network.GetOperatorKey())
		o := order(k, by)
		o.Id, o.Epoch, o.SeenIndex = "tried", k.Open().Number(), k.Open().Index()
		return orderCommand(by.Order(o))
	}
}

func transfers(rows ...*pb.Transfer) func(*keyring, protocol.Signer) *pb.Command {
	return asOrder(func(k *keyring, _ protocol.Signer) *pb.Order {
		o := new(pb.Order)
		for _, row := range rows {
			row = proto.CloneOf(row)
			row.Host = k.plain.Public()
			o.Transfers = append(o.Transfers, row)
		}
		return o
	})
}

// withDebit makes an order that has more than a debit.
func withDebit(add func(k *keyring, by protocol.Signer, o *pb.Order)) func(*keyring, protocol.Signer) *pb.Command {
	return asOrder(func(k *keyring, by protocol.Signer) *pb.Order {
		o := &pb.Order{Transfers: []*pb.Transfer{{Host: k.plain.Public(), Debit: 1}}}
		add(k, by, o)
		return o
	})
}

// asOwners makes an order about the owner's machine, in the name of the key that signs it.
func asOwners(order *pb.OwnerOrder) func(*keyring, protocol.Signer) *pb.Command {
	return func(k *keyring, key protocol.Signer) *pb.Command {
		o, by := proto.CloneOf(order), signing(key, nil)
		o.Machine, o.Epoch, o.Nonce = k.machine.Public(), k.Open().Number(), k.AccountOf(by.Public()).GetNonce()+1
		o.SeenIndex = k.Open().Index()
		return &pb.Command{Kind: &pb.Command_OwnerOrder{OwnerOrder: by.OwnerOrder(o)}}
	}
}

// asPost makes a host's post, after so many of these steps: the host's own claim, the seal, its opening, and the first rulings.
func asPost(ofMachine bool, steps int, post func(h *ledgertest.Host, k *keyring) *pb.Command) func(*keyring, protocol.Signer) *pb.Command {
	return func(k *keyring, key protocol.Signer) *pb.Command {
		h := k.plain
		if ofMachine {
			h = k.machine
		}
		for _, step := range []func(){func() { h.Claim(score, score) }, k.Seal, func() { h.Open() }, func() { k.RuleOn(vote.Spot()) }}[:steps] {
			step()
		}
		impostor := *h
		impostor.Signer = signing(key, h.Public())
		return post(&impostor, k)
	}
}

type kindOfCommand struct {
	name string
	make func(*keyring, protocol.Signer) *pb.Command
	// allowed are the roles that may sign it.
	allowed []string
}

func kindsOfCommand() []kindOfCommand {
	operator, payers := []string{"operator key"}, []string{"operator key", "payments key"}
	kinds := []kindOfCommand{
		{"debit", transfers(&pb.Transfer{Debit: 1}), payers},
		{"debit that skips short rows", withDebit(func(_ *keyring, _ protocol.Signer, o *pb.Order) { o.SkipShort = true }), payers},
		{"credit", transfers(&pb.Transfer{Credit: 1}), operator},
		{"credit beside a debit", transfers(&pb.Transfer{Debit: 1}, &pb.Transfer{Credit: 1}), operator},
		{"credit and debit in one row", transfers(&pb.Transfer{Credit: 2, Debit: 1}), operator},
		{"empty order", transfers(), operator},
		{"name", asOrder(func(k *keyring, _ protocol.Signer) *pb.Order {
			return &pb.Order{Transfers: []*pb.Transfer{{Host: k.keys["stranger"].Public(), Name: "new"}}}
		}), operator},
		{"params", withDebit(func(_ *keyring, _ protocol.Signer, o *pb.Order) { o.Params = ledgertest.Params() }), operator},
		{"params at once", withDebit(func(_ *keyring, _ protocol.Signer, o *pb.Order) { o.Params, o.AtOnce = ledgertest.Params(), true }), operator},
		{"hold", withDebit(func(_ *keyring, _ protocol.Signer, o *pb.Order) { o.HoldEpoch = new(uint64(9)) }), operator},
		{"release", withDebit(func(_ *keyring, _ protocol.Signer, o *pb.Order) { o.HoldEpoch = new(uint64) }), operator},
		{"roster", withDebit(func(k *keyring, _ protocol.Signer, o *pb.Order) {
			o.Roster = ledgertest.Roster(2, 4)
			o.Dealing = ledgertest.DealingFor(k.Open(), o.GetRoster())
		}), operator},
		{"payments key", withDebit(func(_ *keyring, by protocol.Signer, o *pb.Order) { o.PaymentsKey = by.SigningKey() }), operator},
		{"revocation", withDebit(func(_ *keyring, _ protocol.Signer, o *pb.Order) { o.PaymentsKey = []byte{} }), operator},
		{"operator's next key", withDebit(func(k *keyring, by protocol.Signer, o *pb.Order) {
			known := proto.CloneOf(k.Open().Roster())
			known.Successions = by.Successions
			o.Roster = by.HandOver(known, k.NewHost("next").Signer)
		}), operator},
		{"allowance", asOwners(&pb.OwnerOrder{Allowance: new(uint64)}), []string{"owner"}},
		{"machine's next key", asOwners(&pb.OwnerOrder{NewSigner: protocol.Signer{Key: ledgertest.Key("next")}.Public()}), []string{"owner"}},
		{"order in the owner's name", func(k *keyring, key protocol.Signer) *pb.Command {
			cmd := k.owner.Command(&pb.OwnerOrder{Machine: k.machine.Public(), Allowance: new(uint64)})
			signing(key, k.owner.Public()).OwnerOrder(cmd.GetOwnerOrder())
			return cmd
		}, []string{"owner"}},
		{"consent", func(k *keyring, key protocol.Signer) *pb.Command {
			adoption := k.owner.Adoption(k.plain, 0)
			signing(key, k.plain.Public()).Consent(adoption.GetConsent())
			return k.owner.Command(adoption)
		}, []string{"host with no owner"}},
	}
	for role, ofMachine := range map[string]bool{"machine key": true, "host with no owner": false} {
		add := func(name string, steps int, post func(*ledgertest.Host, *keyring) *pb.Command) {
			kinds = append(kinds, kindOfCommand{name + " that is for the " + role, asPost(ofMachine, steps, post), []string{role}})
		}
		add("claim", 0, func(h *ledgertest.Host, _ *keyring) *pb.Command { return h.ClaimCommand(h.Work(score, score)) })
		add("opening", 2, func(h *ledgertest.Host, _ *keyring) *pb.Command { return h.OpeningCommand() })
		add("ballot", 4, func(h *ledgertest.Host, k *keyring) *pb.Command { return h.BallotCommand(h.Draft(first, k.Honest)) })
		add("goodbye", 0, func(h *ledgertest.Host, k *keyring) *pb.Command {
			return &pb.Command{Kind: &pb.Command_Goodbye{Goodbye: h.Goodbye(&pb.Goodbye{Epoch: k.Open().Number()})}}
		})
	}
	return kinds
}

// refuseEverywhere fails unless a keeper refuses a command, and the log too if its signatures are sound.
func (k *keyring) refuseEverywhere(t *testing.T, role string, cmd *pb.Command) {
	t.Helper()
	results := []ledger.Result{k.Post(cmd)}
	if verified, err := ledger.NewVerifier(k.Network).Verify(cmd); err == nil {
		results = append(results, k.Log(verified.Command())...)
	}
	// A key with no account is told so, and one that names its own machine is malformed.
	reasons := []pb.Reason{wrongKey, pb.Reason_REASON_BAD_SIGNATURE}
	if cmd.GetOwnerOrder() != nil {
		reasons = append(reasons, pb.Reason_REASON_UNFUNDED, pb.Reason_REASON_MALFORMED)
	}
	for _, r := range results {
		if r.Changes || !slices.Contains(reasons, pb.ReasonOf(r.Err)) {
			t.Errorf("signed by the %s, it gives %+v", role, r)
		}
	}
}

func TestWrongReplacedAndUnderPrivilegedKeysAreRefusedForEachKindOfOrderAndPost(t *testing.T) {
	testmode.Full(t)
	for _, kind := range kindsOfCommand() {
		for _, allowed := range kind.allowed {
			for when, settles := range map[string]bool{"in the epoch of the replacements": false, "after a checkpoint": true} {
				t.Run(kind.name+" by the "+allowed+" "+when, func(t *testing.T) {
					k := newKeyring(t)
					if settles {
						k.Settle()
					}
					for role, key := range k.keys {
						if !slices.Contains(kind.allowed, role) {
							k.refuseEverywhere(t, role, kind.make(k, key))
						}
					}
					equal(t, "it counts", k.Post(kind.make(k, k.keys[allowed])).Changes, true)
				})
			}
		}
	}
}

func TestARevokedPaymentsKeyLearnsThatItsOrderWasCarriedOut(t *testing.T) {
	k := newKeyring(t)
	debit := transfers(&pb.Transfer{Debit: 1})(k, k.keys["payments key"])
	accept(t, k.Post(debit))
	accept(t, k.Order(&pb.Order{Id: "revoke", PaymentsKey: []byte{}}))
	retry := k.Post(debit)
	accept(t, retry)
	equal(t, "the retry changes something", retry.Changes, false)
	wantRefusal(t, k.Post(transfers(&pb.Transfer{Debit: 2})(k, k.keys["payments key"])), wrongKey)
	repeat := k.Post(transfers(&pb.Transfer{Debit: 1})(k, k.Operator))
	accept(t, repeat)
	equal(t, "the operator's repeat of it changes something", repeat.Changes, false)
}

func TestThePaymentsKeyNamesNoAccount(t *testing.T) {
	k := newKeyring(t)
	key := k.keys["stranger"].Public()
	accept(t, k.Order(&pb.Order{Id: "open", Transfers: []*pb.Transfer{{Host: key, Credit: 5}}}))
	naming := asOrder(func(*keyring, protocol.Signer) *pb.Order {
		return &pb.Order{Transfers: []*pb.Transfer{{Host: key, Name: "new", Debit: 1}}}
	})
	wantRefusal(t, k.Post(naming(k, k.keys["payments key"])), wrongKey)
}

func TestTheOperatorsKeyIsReplacedOnlyByASoundSuccession(t *testing.T) {
	k := newKeyring(t)
	next, inForce := k.NewHost("next").Signer, k.Open().Roster()
	spoilt := func(spoil func(last *pb.Succession)) *pb.Roster {
		r := k.Operator.HandOver(inForce, next)
		spoil(r.GetSuccessions()[len(r.GetSuccessions())-1])
		return r
	}
	otherKeepers := ledgertest.Roster(2, 3)
	otherKeepers.Successions = inForce.GetSuccessions()
	for name, c := range map[string]struct {
		roster *pb.Roster
		want   pb.Reason
	}{
		"no acceptance":      {spoilt(func(s *pb.Succession) { s.Acceptance = s.GetSignature() }), pb.Reason_REASON_BAD_SIGNATURE},
		"no signature":       {spoilt(func(s *pb.Succession) { s.Signature = s.GetAcceptance() }), pb.Reason_REASON_BAD_SIGNATURE},
		"the first key":      {k.Operator.HandOver(inForce, k.keys["first operator key"]), pb.Reason_REASON_MALFORMED},
		"a replaced key":     {k.Operator.HandOver(inForce, k.keys["replaced operator key"]), pb.Reason_REASON_MALFORMED},
		"other keepers too":  {k.Operator.HandOver(otherKeepers, next), pb.Reason_REASON_CONFLICT},
		"two keys in one go": {next.HandOver(k.Operator.HandOver(inForce, next), k.plain.Signer), pb.Reason_REASON_CONFLICT},
	} {
		t.Run(name, func(t *testing.T) { wantRefusal(t, k.Order(&pb.Order{Id: name, Roster: c.roster}), c.want) })
	}
	for n := len(inForce.GetSuccessions()); n < protocol.MaxSuccessions; n++ {
		replaceOperator(t, k.Net, string(bytes.Repeat([]byte("k"), n)))
	}
	wantRefusal(t, k.Order(&pb.Order{Id: "one more", Roster: k.Operator.HandOver(k.Open().Roster(), next)}), pb.Reason_REASON_LIMIT)
}

func TestACommandOfOlderRulesCannotNameASigner(t *testing.T) {
	k := newKeyring(t)
	for _, cmd := range []*pb.Command{k.machine.ClaimCommand(k.machine.Work(score, score)), orderCommand(k.Operator.Order(&pb.Order{Id: "a"}))} {
		accept(t, ledger.Result{Err: rules4.NewVerifier(k.Network, protocol.Version3).VerifySigned(cmd)})
		wantRefusal(t, ledger.Result{Err: rules4.NewVerifier(k.Network, protocol.Version2).VerifySigned(cmd)}, pb.Reason_REASON_MALFORMED)
	}
}

func TestALargeCreditIsRefusedForItsFirstUnusableKey(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{1}})
	transfers := make([]*pb.Transfer, 1000)
	for i := range transfers {
		seed := sha256.Sum256([]byte{byte(i), byte(i >> 8)})
		transfers[i] = &pb.Transfer{Host: ed25519.NewKeyFromSeed(seed[:]).Public().(ed25519.PublicKey), Credit: 1}
	}
	// Both are points of small order.
	transfers[600].Host, transfers[900].Host = make([]byte, 32), append([]byte{1}, make([]byte, 31)...)
	r := n.Order(&pb.Order{Id: "large", Transfers: transfers})
	wantRefusal(t, r, pb.Reason_REASON_MALFORMED)
	if !strings.Contains(r.Err.Error(), strings.Repeat("0", 64)) {
		t.Errorf("the refusal says %v", r.Err)
	}
}
