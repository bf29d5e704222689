package epochs

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/storage/basis"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

// played is a settled epoch with its log.
type played struct {
	ledger.Record
	network []byte
	entries []*pb.Entry
}

// unpacked is stored as an epoch of rules 4 is.
type unpacked struct{ ledger.Details }

func (p played) storeAs(epoch ledger.Record) (*Store, *memdisk.Disk) {
	d := memdisk.New()
	s := NewStore(get(archive.Open(d)), p.network)
	get(0, s.Write(epoch, func(yield func(*pb.Entry, error) bool) {
		for _, entry := range p.entries {
			yield(entry, nil)
		}
	}))
	return s, d
}

// playBadEpoch has a raised claim, a false and an unopened one, a guesser, a stray vote, small ballots and a second committee.
func playBadEpoch(tb testing.TB) (p played) {
	const hosts, score = 12, 256
	n := ledgertest.New(tb, ledgertest.Config{Weights: slices.Repeat([]uint64{score}, hosts)})
	n.OnEntry = func(entry *pb.Entry) { p.entries = append(p.entries, proto.CloneOf(entry)) }
	n.Stalled = true
	absent, cheat, guesser, slow := n.Hosts[0], n.Hosts[1], n.Hosts[2], n.Hosts[3]
	for _, h := range n.Hosts {
		get(0, h.Claim(score, score).Err)
	}
	get(0, cheat.Claim(2*score, 0).Err)
	n.Seal()
	for _, h := range n.Hosts[1:] {
		get(0, h.Open().Err)
	}
	n.Vote([]*ledgertest.Host{guesser}, protocol.FirstRound, ledgertest.Guessing)
	stray := vote.Vote{Place: slow.Places(protocol.FirstRound)[0]}
	get(0, absent.Cast(absent.BallotOf(protocol.FirstRound, stray)).Err)
	get(0, absent.Cast(absent.BallotOf(protocol.FirstRound, vote.Vote{Place: committee.Place{Claim: hosts}})).Err)
	for votes := range slices.Chunk(slow.Votes(protocol.FirstRound, n.Honest), 20) {
		get(0, slow.Cast(slow.BallotOf(protocol.FirstRound, votes...)).Err)
	}
	n.Vote(n.Hosts[6:], protocol.FirstRound, n.Honest)
	get(0, n.Call(slow.In(n.Open()).GetClaim().GetIndex()).Err)
	n.Vote(n.Hosts[3:], protocol.SecondRound, n.Honest)
	n.Stalled = false
	p.Record, p.network = n.Settle(), protocol.NetworkID(n.Network)
	if len(slow.In(p).GetClaim().GetSecondVotes()) == 0 {
		tb.Fatal("no second committee sat")
	}
	return p
}

var keptParts = []archive.File{{Epoch: 1, Part: archive.Index}, record(1)}

func TestAPackedEpochHasTheRowsOfAPlainOne(t *testing.T) {
	p := playBadEpoch(t)
	compare := func() (recordBytes int) {
		t.Helper()
		packed, d := p.storeAs(p.Record)
		plain, _ := p.storeAs(unpacked{p.Record.(ledger.Details)})
		get(0, plain.archive.WriteTable(keptParts[0], indexRows(p.Record)))
		for _, f := range keptParts {
			get(0, packed.archive.Verify(f))
			if !bytes.Equal(get(packed.FingerprintOfOwn(f)), get(plain.FingerprintOfOwn(f))) {
				t.Errorf("the packed %s says something else", f.Part)
			}
		}
		return len(get(disk.ReadFile(d, record(1).Name())))
	}
	stripped := compare()

	const unknownField = 1999
	p.entries[1].ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, unknownField, protowire.VarintType), 1))
	if whole := compare(); whole < stripped*3/2 {
		t.Errorf("with a field that this release does not know, the record was stripped: it has %d bytes, against %d", whole, stripped)
	}
}

func TestARecordKeepsNothingThatFollowsFromItsBasis(t *testing.T) {
	p := playBadEpoch(t)
	s, _ := p.storeAs(p.Record)
	var votes, voteBytes int
	for _, entry := range p.entries {
		for _, command := range entry.GetBatch().GetCommands() {
			votes += len(command.GetBallot().GetVotes()) / vote.Size
		}
	}
	hashes := 0
	for entry, err := range (stored{store: s, number: 1}).skim() {
		for _, command := range get(entry, err).GetBatch().GetCommands() {
			voteBytes += len(command.GetBallot().GetVotes())
			hashes += (len(command.GetBallot().GetBriefsHash()) + len(command.GetOpening().GetOutputs()) + len(command.GetClaim().GetRoot())) / sha256.Size
		}
		for _, witness := range entry.GetBatch().GetWitnesses() {
			hashes += len(witness.GetOpenings()[0]) / sha256.Size
		}
	}
	// The tags stay of one validator in eight, and on two claims in twelve. So do the raised root, and the ballot on no claim.
	if hashes != 2 || voteBytes > 3*votes {
		t.Errorf("it keeps %d hashes, and %d bytes for %d votes", hashes, voteBytes, votes)
	}
}

func TestAnIndexKnowsJustTheBallotsOfItsEpoch(t *testing.T) {
	p := playBadEpoch(t)
	s, _ := p.storeAs(p.Record)
	for hash, want := range p.Record.(ledger.Details).LoggedBallots() {
		other := [32]byte(hash)
		other[len(other)-1]++
		if !proto.Equal(get(s.LoggedBallot(1, [32]byte(hash))), want) || get(s.LoggedBallot(1, other)) != nil {
			t.Errorf("ballot %x is missing, or one like it is found", hash)
		}
	}
}

// The files are those of playBadEpoch. Keepers store such files for good, so they are never made again.
func TestStoredFilesUnpackAsWhenTheyWereWritten(t *testing.T) {
	files, sum := archive.View(get(disk.OS("testdata"))), sha256.New()
	for _, f := range keptParts {
		get(0, files.Check(f, func(table *archive.Table) error {
			for row, err := range table.Scan(nil) {
				hashField(sum, get(row, err).Key)
				hashField(sum, row.Value)
			}
			return nil
		}))
	}
	if got := hex.EncodeToString(sum.Sum(nil)); got != "a668fe1d88a283878b4b4a52e05b94d35ab1ab1ca2beab66983e9a49fd9d9ea5" {
		t.Errorf("their rows now have the hash %s: the draw, a tag, a hash or the packing has changed", got)
	}
}

func TestEveryDamagedByteOfAPackedFileIsFound(t *testing.T) {
	testmode.Full(t)
	const stride = 13
	for _, f := range keptParts {
		sound := get(disk.ReadFile(get(disk.OS("testdata")), f.Name()))
		for offset := 0; offset < len(sound); offset += stride {
			d, damaged := memdisk.New(), slices.Clone(sound)
			damaged[offset] ^= 1
			get(0, disk.WriteFile(d, f.Name(), damaged))
			if _, found := errors.AsType[*disk.CorruptError](archive.View(d).Verify(f)); !found {
				t.Fatalf("damage to byte %d of the %s is not found", offset, f.Part)
			}
		}
	}
}

// A faulty keeper can send any basis with any entries.
func FuzzRestore(f *testing.F) {
	p := playBadEpoch(f)
	s, _ := p.storeAs(p.Record)
	packing := get(s.packings(p.Record))[archive.Record]
	for entry, err := range (stored{store: s, number: 1}).skim() {
		f.Add(get(proto.Marshal(&pb.ExportResponse{Item: &pb.ExportResponse_Entry{Entry: get(entry, err)}})), uint16(0), []byte{})
	}
	f.Fuzz(func(t *testing.T, item []byte, offset uint16, patch []byte) {
		encoded := slices.Clone(packing.Basis)
		copy(encoded[int(offset)%len(encoded):], patch)
		b, err := basis.Parse(packing.Keys, encoded)
		if err == nil {
			_, err = b.NewEditor().Restore([]archive.Row{{Value: item}}, func(int) bool { return true })
		}
		if err != nil && !errors.Is(err, basis.ErrMalformed) {
			t.Fatal(err)
		}
	})
}
