package keys

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/beacon"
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

// HandoverFor returns the part of a roster's dealing on the record that one keeper needs, or nil if there is no dealing.
func HandoverFor(keeper uint64, roster *pb.Roster, d *pb.Dealing) *pb.Handover {
	if d == nil {
		return nil
	}
	h := &pb.Handover{Version: handoverVersion, Roster: roster, OldCommits: d.GetOldCommits(), Deals: d.GetDeals()}
	for _, e := range d.GetEscrows() {
		if e.GetKeeper() == keeper {
			h.Escrows = append(h.Escrows, e.GetPiece())
		}
	}
	return h
}

// DealingOf returns a handover's deals as the record keeps them, with no escrows.
func DealingOf(h *pb.Handover) *pb.Dealing {
	return &pb.Dealing{OldCommits: h.GetOldCommits(), Deals: h.GetDeals()}
}

// Open returns the keeper's share from a handover, checked against its roster.
func (i *Identity) Open(h *pb.Handover) (beacon.Share, error) {
	if h.GetVersion() != handoverVersion {
		return beacon.Share{}, fmt.Errorf("the handover has format version %d, and this program reads version %d",
			h.GetVersion(), handoverVersion)
	}
	group, share, err := Ceremony(h.GetRoster(), h.GetOldCommits()).Finish(i.ID(), CeremonyIdentity(i.Signing), h.GetDeals(), h.GetEscrows()...)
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
	if err := writeBlock(f.Path(HandoverName(h.GetRoster())), blockHandover, data); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

// OpenHandover returns a keeper's share of a roster from its dealing on the record or, if that is nil, from the stored handover.
func (f Folder) OpenHandover(keeper *Identity, roster *pb.Roster, logged *pb.Dealing) (beacon.Share, error) {
	if logged != nil {
		return keeper.Open(HandoverFor(keeper.ID(), roster, logged))
	}
	h, err := f.Handover(roster)
	if err != nil {
		return beacon.Share{}, err
	}
	if !bytes.Equal(protocol.RosterHash(h.GetRoster()), protocol.RosterHash(roster)) {
		return beacon.Share{}, errors.New("the handover is of another roster")
	}
	return keeper.Open(h)
}

// ShareOrRemake reads a keeper's share of a roster. One that is missing or damaged it
// makes as OpenHandover does, and stores. With no deals at all, the error is that of Share.
func (f Folder) ShareOrRemake(keeper *Identity, roster *pb.Roster, logged *pb.Dealing) (beacon.Share, error) {
	share, unreadable := f.Share(roster)
	if unreadable == nil {
		return share, nil
	}
	share, err := f.OpenHandover(keeper, roster, logged)
	if errors.Is(err, fs.ErrNotExist) {
		return share, unreadable
	}
	if err != nil {
		return share, err
	}
	if err := f.destroyIfPresent(shareName(roster.GetGeneration())); err != nil {
		return share, err
	}
	return share, f.SaveShare(roster.GetGeneration(), share)
}

// Handover reads the handover of a roster. If there is none, the error matches fs.ErrNotExist.
func (f Folder) Handover(roster *pb.Roster) (*pb.Handover, error) {
	return load(f.Path(HandoverName(roster)), parseHandover)
}

func parseHandover(text []byte) (*pb.Handover, error) {
	data, err := decodeBlock(text, blockHandover)
	if err != nil {
		return nil, err
	}
	h := new(pb.Handover)
	return h, proto.Unmarshal(data, h)
}

// HandoverName returns the name of a roster's handover in a key folder.
func HandoverName(roster *pb.Roster) string {
	return fmt.Sprintf("handover-%d-%.8x.pem", roster.GetGeneration(), protocol.RosterHash(roster))
}
