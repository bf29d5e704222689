package address

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"strings"
	"testing"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func keyOf(name string) ed25519.PrivateKey { return protocol.DeriveKey([]byte(name), false) }

func get[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// market has a record's address keys.
type market struct{ keys []*pb.AddressKey }

func (m *market) rekey(with string, readers ...string) {
	var public [][]byte
	for _, name := range readers {
		public = append(public, publicOf(keyOf(name)))
	}
	m.keys = append(m.keys, get(OpenRing(m.keys, keyOf(with)).NextKey(Spare{public[len(public)-1], publicOf(keyOf("operator"))}, public...)))
}

func (m *market) account(name, text string) *pb.Account {
	key := publicOf(keyOf(name))
	tag, encrypted, err := Encrypt(text, m.keys[len(m.keys)-1], key, key)
	return &pb.Account{Key: key, Payee: &pb.Payee{Address: get(tag, err), Encrypted: encrypted}}
}

func (m *market) readBy(reader string, accounts ...*pb.Account) string {
	var texts []string
	for _, a := range accounts {
		text, _ := OpenRing(m.keys, keyOf(reader)).Read(a)
		texts = append(texts, text)
	}
	return strings.Join(texts, ",")
}

func TestOnlyThePayerAndTheHolderReadAnAddressWhoseFormShowsNothing(t *testing.T) {
	m := new(market)
	m.rekey("", "payer")
	for _, text := range []string{"a", "alice@bank.example", strings.Repeat("x", paddedSize)} {
		a, again := m.account("alice", text), m.account("alice", text)
		p := a.GetPayee()
		if !IsTag(p.GetAddress()) || protocol.CheckAddress(p.GetAddress()) != nil || p.GetAddress() == again.GetPayee().GetAddress() {
			t.Errorf("the tags of %q are %q and %q", text, p.GetAddress(), again.GetPayee().GetAddress())
		}
		if len(p.GetEncrypted().GetForPayer()) != EncryptedSize || len(p.GetEncrypted().GetForHolder()) != EncryptedSize {
			t.Errorf("%q is encrypted as %v", text, p.GetEncrypted())
		}
		if own := get(ReadOwn(keyOf("alice"), a.GetKey(), p.GetAddress(), p.GetEncrypted())); own != text || m.readBy("payer", a) != text {
			t.Errorf("%q is read as %q and %q", text, own, m.readBy("payer", a))
		}
		if _, err := ReadOwn(keyOf("bob"), a.GetKey(), p.GetAddress(), p.GetEncrypted()); !errors.Is(err, ErrUnreadable) || m.readBy("bob", a) != "" {
			t.Errorf("a stranger reads %q: %v", text, err)
		}
	}
}

func TestThePayerRefusesWhatItsHolderWouldNotRead(t *testing.T) {
	m := new(market)
	m.rekey("", "payer")
	alice := m.account("alice", "home")
	copied := &pb.Account{Key: publicOf(keyOf("bob")), Payee: alice.GetPayee()}
	twoFaced := m.account("alice", "home")
	twoFaced.Payee.Encrypted.ForPayer = m.account("alice", "thief").GetPayee().GetEncrypted().GetForPayer()
	forged := func(text string) *pb.Account {
		plain := append(make([]byte, saltSize), text...)
		forPayer := get(encrypt(m.keys[0].GetKey(), infoFor(alice.GetKey()), plain))
		return &pb.Account{Key: alice.GetKey(), Payee: &pb.Payee{
			Address: tagFor(alice.GetKey(), plain), Encrypted: &pb.EncryptedAddress{KeyNumber: 1, ForPayer: forPayer},
		}}
	}
	padded := func(text string) string { return text + strings.Repeat("\x00", paddedSize-len(text)) }
	if m.readBy("payer", forged(padded("sound"))) != "sound" {
		t.Fatal("the forgeries are not made rightly")
	}
	for i, a := range []*pb.Account{copied, twoFaced, forged(padded("a\nid,key,999,b")), forged(padded("a\x00b")), forged(padded("")), forged("short")} {
		if text, err := OpenRing(m.keys, keyOf("payer")).Read(a); !errors.Is(err, ErrUnreadable) {
			t.Errorf("account %d is read as %q, %v", i, text, err)
		}
	}
}

func TestAddressesOutlastTheReplacementAndLossOfReaders(t *testing.T) {
	m := new(market)
	m.rekey("", "first", "spare")
	a := m.account("a", "a")
	m.rekey("first", "second", "spare")
	b := m.account("b", "b")
	m.rekey("spare", "third", "other spare")
	c := m.account("c", "c")
	m.rekey("thief", "thief")
	d := m.account("d", "d")
	m.rekey("third", "fourth")
	e := m.account("e", "e")
	for reader, want := range map[string]string{"first": "a,,,,", "second": "a,b,,,", "third": "a,b,c,,", "thief": ",,,d,", "fourth": "a,b,c,,e"} {
		if read := m.readBy(reader, a, b, c, d, e); read != want {
			t.Errorf("%s reads %q, not %q", reader, read, want)
		}
	}
	if _, err := OpenRing(m.keys, keyOf("fourth")).Read(d); !errors.Is(err, ErrNoSecret) || len(m.keys[4].GetEarlier()) != 2 {
		t.Errorf("the last key has %d entries for its spare and one secret, and the thief's address gives %v", len(m.keys[4].GetEarlier()), err)
	}
}

func TestACopyOfAnotherSecretOpensNothing(t *testing.T) {
	m := new(market)
	m.rekey("", "payer")
	m.rekey("", "payer")
	m.keys[1].Copies = m.keys[0].GetCopies()
	if ring := OpenRing(m.keys, keyOf("payer")); !ring.Has(1) || ring.Has(2) || bytes.Equal(m.keys[0].GetKey(), m.keys[1].GetKey()) {
		t.Error("the first key's secret passes for the second's")
	}
}
