package keys

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"regexp"
	"strconv"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/beacon"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/support/canon"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// handoverVersion is the format version of handovers.
const handoverVersion = 1

// CeremonyIdentity returns a keeper's secret for ceremonies, which follows from its signing key.
func CeremonyIdentity(signing ed25519.PrivateKey) beacon.Identity {
	return beacon.Identity(canon.New("ceremony-identity").Bytes(signing.Seed()).Sum())
}

// Ceremony returns the ceremony that gives a roster's keepers their shares: a
// resharing of the old commits or, with none, the making of a new key.
func Ceremony(roster *pb.Roster, oldCommits [][]byte) beacon.Ceremony {
	c := beacon.Ceremony{
		Context: protocol.RosterHash(&pb.Roster{Generation: roster.GetGeneration(), Keepers: roster.GetKeepers()}),
		Keepers: map[uint64][]byte{}, Old: beacon.Group{Commits: oldCommits},
	}
	for _, k := range roster.GetKeepers() {
		c.Keepers[k.GetId()] = k.GetIdentity()
	}
	return c
}

// NewHandover adds up the deals for a roster, and returns them with the roster and its commits.
func NewHandover(roster *pb.Roster, oldCommits, deals [][]byte) (*pb.Handover, error) {
	group, err := Ceremony(roster, oldCommits).Group(deals)
	if err != nil {
		return nil, err
	}
	roster = &pb.Roster{Generation: roster.GetGeneration(), Keepers: roster.GetKeepers(), Commits: group.Commits, Successions: roster.GetSuccessions()}
	return &pb.Handover{Version: handoverVersion, Roster: roster, OldCommits: oldCommits, Deals: deals}, nil
}

// Open returns the keeper's share from a handover, checked against its roster.
func (i *Identity) Open(h *pb.Handover) (beacon.Share, error) {
	if h.GetVersion() != handoverVersion {
		return beacon.Share{}, fmt.Errorf("the handover has format version %d, and this program reads version %d",
			h.GetVersion(), handoverVersion)
	}
	group, share, err := Ceremony(h.GetRoster(), h.GetOldCommits()).Finish(i.ID(), CeremonyIdentity(i.Signing), h.GetDeals())
	if err == nil && !bytes.Equal(group.Hash(), beacon.Group{Commits: h.GetRoster().GetCommits()}.Hash()) {
		return beacon.Share{}, errors.New("the deals do not add up to the roster's commits")
	}
	return share, err
}

// SaveHandover stores a handover. Those of two tries at one generation do not collide.
func (f Folder) SaveHandover(h *pb.Handover) error {
	data, err := proto.Marshal(h)
	if err != nil {
		return err
	}
	if err := writeBlock(f.Path(handoverName(h.GetRoster())), blockHandover, data); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

// Handover reads the handover of a roster. If there is none, the error matches fs.ErrNotExist.
func (f Folder) Handover(roster *pb.Roster) (*pb.Handover, error) {
	return load(f.Path(handoverName(roster)), parseHandover)
}

func parseHandover(text []byte) (*pb.Handover, error) {
	data, err := decodeBlock(text, blockHandover)
	if err != nil {
		return nil, err
	}
	h := new(pb.Handover)
	return h, proto.Unmarshal(data, h)
}

func handoverName(roster *pb.Roster) string {
	return fmt.Sprintf("handover-%d-%.8x.pem", roster.GetGeneration(), protocol.RosterHash(roster))
}

// generationFile also matches the hidden drafts that a crash leaves.
var generationFile = regexp.MustCompile(`^\.?(?:share|handover)-(\d+)[-.]`)

// Retire destroys the shares and handovers that a roster has made obsolete.
func (f Folder) Retire(roster *pb.Roster) error {
	dir, err := disk.OS(string(f))
	if err != nil {
		return err
	}
	names, err := dir.List()
	if err != nil {
		return err
	}
	for _, name := range names {
		match := generationFile.FindStringSubmatch(name)
		if match == nil || name == handoverName(roster) || f.Path(name) == f.sharePath(roster.GetGeneration()) {
			continue
		}
		if generation, err := strconv.ParseUint(match[1], 10, 64); err == nil && generation <= roster.GetGeneration() {
			if err := destroy(dir, name); err != nil {
				return err
			}
		}
	}
	return dir.Sync()
}

// destroy overwrites a file before it removes it, since removal leaves the
// blocks readable. It renames it first, so a crash leaves nothing that looks
// like a damaged share, and the next Retire finishes the job.
func destroy(dir disk.FS, former string) error {
	name := former + ".old"
	if err := errors.Join(dir.Rename(former, name), dir.Sync()); err != nil {
		return err
	}
	secret, err := disk.ReadFile(dir, name)
	if err != nil {
		return err
	}
	file, err := dir.Edit(name)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(make([]byte, len(secret)), 0)
	return errors.Join(err, file.Sync(), file.Close(), dir.Remove(name))
}
