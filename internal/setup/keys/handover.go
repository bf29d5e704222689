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

// TrimHandover returns a copy of a handover with only its escrows and what gives the shares.
// No signature covers the rest, which could make it too large to pass on.
func TrimHandover(h *pb.Handover) (*pb.Handover, error) {
	given := h.GetRoster()
	deals, err := Ceremony(given, h.GetOldCommits()).Counted(h.GetDeals())
	if err != nil {
		return nil, err
	}
	roster := &pb.Roster{Generation: given.GetGeneration(), Commits: given.GetCommits()}
	for _, k := range given.GetKeepers() {
		known := proto.CloneOf(k)
		known.ProtoReflect().SetUnknown(nil)
		roster.Keepers = append(roster.Keepers, known)
	}
	return &pb.Handover{Version: h.GetVersion(), Roster: roster, OldCommits: h.GetOldCommits(), Deals: deals, Escrows: h.GetEscrows()}, nil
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
	if err := writeBlock(f.Path(handoverName(h.GetRoster())), blockHandover, data); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

// ReplaceHandover stores a handover in the place of any damaged one of its roster.
func (f Folder) ReplaceHandover(h *pb.Handover) error {
	if err := f.destroyIfPresent(handoverName(h.GetRoster())); err != nil {
		return err
	}
	return f.SaveHandover(h)
}

// OpenHandover returns the share that the stored handover of a roster gives a keeper.
func (f Folder) OpenHandover(keeper *Identity, roster *pb.Roster) (beacon.Share, error) {
	handover, err := f.Handover(roster)
	if err != nil {
		return beacon.Share{}, err
	}
	return keeper.OpenFor(roster, handover)
}

// OpenFor is Open for a handover that must be of the given roster.
func (i *Identity) OpenFor(roster *pb.Roster, h *pb.Handover) (beacon.Share, error) {
	if !bytes.Equal(protocol.RosterHash(h.GetRoster()), protocol.RosterHash(roster)) {
		return beacon.Share{}, errors.New("the handover is of another roster")
	}
	return i.Open(h)
}

// ShareOrRemake reads a keeper's share of a roster. One that is missing or damaged
// it makes from the handover, and stores. With no handover, the error is that of Share.
func (f Folder) ShareOrRemake(keeper *Identity, roster *pb.Roster) (beacon.Share, error) {
	share, unreadable := f.Share(roster)
	if unreadable == nil {
		return share, nil
	}
	share, err := f.OpenHandover(keeper, roster)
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
