package setup

import (
	"bytes"
	"errors"
	"os"
	"strings"
	"sync"
	"testing"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/consensus/pki"
	"kestrelgrid.example/assay/internal/setup/keys"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Each reader returns what a file stands for, which no damage may change unnoticed.
func TestNoFlippedBitChangesWhatAFoundingFileStandsFor(t *testing.T) {
	testmode.Full(t)
	dealt := get(Deal(t.TempDir(), three))
	layout, network, folder := dealt.Layout, dealt.Network, dealt.Layout.Keys(1)
	certified := func(path string, loadErr error) ([]byte, error) {
		public, err := pki.PublicKey(get(os.ReadFile(path)))
		return public, errors.Join(loadErr, err)
	}
	for path, read := range map[string]func(path string) ([]byte, error){
		layout.Genesis(): func(path string) ([]byte, error) {
			genesis, err := LoadGenesis(path, network)
			return protocol.CheckpointHash(genesis), err
		},
		layout.OperatorKey(): func(path string) ([]byte, error) {
			operator, err := LoadOperator(path, network)
			return operator.Key, err
		},
		layout.AuthorityKey(): func(path string) ([]byte, error) {
			return certified(path, failure(LoadAuthority(path, network)))
		},
		folder.Path(keys.TLSKeyFile): func(path string) ([]byte, error) {
			return certified(path, failure(folder.Identity()))
		},
		folder.Path("share-1.key"): func(string) ([]byte, error) {
			share, err := folder.Share(dealt.Genesis.GetRoster())
			if err != nil {
				return nil, err
			}
			return share.MarshalBinary()
		},
	} {
		whole, want := get(os.ReadFile(path)), get(read(path))
		for i := range whole {
			flipped := bytes.Clone(whole)
			flipped[i] ^= 1 << (i % 8)
			get(0, os.WriteFile(path, flipped, 0o600))
			if got, err := read(path); err == nil && !bytes.Equal(got, want) {
				t.Errorf("%s: damage to byte %d goes unnoticed", path, i)
			}
		}
		get(0, os.WriteFile(path, whole, 0o600))
	}
}

func TestOfTwoFoundingsInOneFolderOneIsWhole(t *testing.T) {
	testmode.Full(t)
	for range 10 {
		dir, errs := t.TempDir(), make([]error, 2)
		var founders sync.WaitGroup
		for i := range errs {
			founders.Go(func() { _, errs[i] = Deal(dir, three) })
		}
		founders.Wait()
		if (errs[0] == nil) == (errs[1] == nil) {
			t.Fatalf("the founders got %v", errs)
		}
		layout := Layout(dir)
		network := get(client.ReadNetwork(layout.Network()))
		get(LoadOperator(layout.OperatorKey(), network))
		get(LoadAuthority(layout.AuthorityKey(), network))
		get(layout.Keys(1).Identity())
		get(layout.Keys(1).Share(get(LoadGenesis(layout.Genesis(), network)).GetRoster()))
	}
}

func TestADataFolderIsRaisedToTheNewestFormatAndALaterOneIsNamed(t *testing.T) {
	d, network := memdisk.New(), &pb.Network{Name: "test"}
	first := owner{format: 1, keeper: 7, network: protocol.NetworkID(network)}
	get(0, disk.WriteFile(d, ownerFile, []byte(first.String())))
	if _, err := OpenData(d, network, 8); err == nil || string(get(disk.ReadFile(d, ownerFile))) != first.String() {
		t.Errorf("another keeper got %v, and left %q", err, get(disk.ReadFile(d, ownerFile)))
	}
	get(0, get(OpenData(d, network, 7)).Log.Close())
	if raised := string(get(disk.ReadFile(d, ownerFile))); !strings.HasPrefix(raised, "format 3, keeper 7, ") {
		t.Errorf("the folder says %q", raised)
	}
	get(0, disk.WriteFile(d, ownerFile, []byte("format 4; laid out in another way")))
	_, err := OpenData(d, network, 7)
	if other, ok := errors.AsType[*disk.VersionError](err); !ok || other.Found != 4 {
		t.Errorf("a later format gives %v", err)
	}
}

func TestARestoredFolderIsOnlyForKeepersOfItsNetwork(t *testing.T) {
	path, ours, other := t.TempDir(), &pb.Network{Name: "ours"}, &pb.Network{Name: "other"}
	dir := get(disk.OS(path))
	get(0, ClaimForRestore(path, ours))
	get(0, ClaimForRestore(path, ours))
	for _, err := range []error{ClaimForRestore(path, other), failure(OpenData(dir, other, 7))} {
		if err == nil || !strings.Contains(err.Error(), "another network's") {
			t.Errorf("another network gets %v", err)
		}
	}
	get(0, get(OpenData(dir, ours, 7)).Log.Close())
	if _, err := OpenData(dir, ours, 8); err == nil {
		t.Error("a second keeper takes the folder")
	}
}
