package epochs

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/storage/disk"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// donor plays a first epoch, and keeps its entries.
type donor struct {
	*ledgertest.Net
	entries []*pb.Entry
}

func newDonor(t *testing.T) *donor {
	d := &donor{Net: ledgertest.New(t, ledgertest.Config{Weights: []uint64{256}})}
	d.OnEntry = func(entry *pb.Entry) {
		if d.Open().Number() == 1 {
			d.entries = append(d.entries, entry)
		}
	}
	return d
}

func (d *donor) begin() {
	d.Join(d.Network)
	d.RunWhile(func() bool { return protocol.MayBeginAnyMoment(d.Open().Summary()) })
	d.Sign()
}

func (d *donor) openAccounts(by protocol.Signer, count int) {
	o := &pb.Order{Id: "accounts", Epoch: 1, SeenIndex: d.Open().Index()}
	for i := range count {
		o.Transfers = append(o.Transfers, &pb.Transfer{Host: d.NewHost(fmt.Sprint("new-", i)).Public(), Credit: 1})
	}
	get(0, d.Post(&pb.Command{Kind: &pb.Command_Order{Order: by.Order(o)}}).Err)
}

// replay checks a record of the donor's entries with the ends of any epoch. It returns how many accounts the replay came to hold.
func (d *donor) replay(t *testing.T, ends ledger.Record, trusted *pb.Checkpoint) (accounts int, _ error) {
	s := NewStore(get(archive.Open(get(disk.OS(t.TempDir())))), protocol.NetworkID(d.Network))
	get(0, s.Write(ends, func(yield func(*pb.Entry, error) bool) {
		for _, entry := range d.entries {
			if !yield(entry, nil) {
				return
			}
		}
	}))
	var replayed *ledger.Ledger
	r := Replay{Store: s, Epoch: 1, NewLedger: func(from *pb.Checkpoint) (_ *ledger.Ledger, err error) {
		replayed, err = ledger.New(d.Network, from, ledgertest.Combine)
		return replayed, err
	}}
	err := s.archive.Check(record(1), func(table *archive.Table) error {
		return r.CheckRecord(t.Context(), table, protocol.CheckpointHash(trusted))
	})
	for replayed != nil && replayed.View().Account(fmt.Sprintf("%x", d.NewHost(fmt.Sprint("new-", accounts)).Public())) != nil {
		accounts++
	}
	return accounts, err
}

func TestADonorCannotSwellAReplay(t *testing.T) {
	const opened, forged = 3, 500
	sound := newDonor(t)
	sound.begin()
	sound.openAccounts(sound.Operator, opened)
	truth := sound.Settle()
	if accounts, err := sound.replay(t, truth, truth.After()); err != nil || accounts != opened {
		t.Fatalf("the sound record opens %d accounts: %v", accounts, err)
	}
	for name, forge := range map[string]func(*donor) (ends ledger.Record){
		"a start in which its own key has a grant": func(d *donor) ledger.Record {
			own := protocol.Signer{Network: d.Operator.Network, Key: ledgertest.Key("donor"), For: d.Operator.Public()}
			d.Genesis = proto.CloneOf(d.Genesis)
			d.Genesis.Grants = []*pb.Grant{{Key: own.SigningKey(), Rights: []pb.Right{pb.Right_RIGHT_DEPOSIT}, Limit: protocol.NoLimit}}
			d.begin()
			d.openAccounts(own, forged)
			return d.Settle()
		},
		"stamps after the epoch's end, which renew quotas": func(d *donor) ledger.Record {
			d.Now += 48 * time.Hour.Milliseconds()
			d.begin()
			d.openAccounts(d.Operator, forged)
			return truth
		},
		"more entries than the epoch had": func(d *donor) ledger.Record {
			d.begin()
			for d.Open().Index() < truth.After().GetIndex() {
				d.Log()
			}
			d.openAccounts(d.Operator, forged)
			return truth
		},
	} {
		d := newDonor(t)
		if accounts, err := d.replay(t, forge(d), truth.After()); err == nil || accounts > 0 {
			t.Errorf("with %s, a donor opens %d accounts: %v", name, accounts, err)
		}
	}
}
