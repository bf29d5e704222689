package proof

import (
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/mod/sumdb/note"
	"golang.org/x/mod/sumdb/tlog"

	"kestrelgrid.example/assay/beacon"
	"kestrelgrid.example/assay/internal/support/canon"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// MaxSize bounds a tree. Package tlog does not terminate on sizes near 2^63.
const MaxSize = 1 << 48

const majorityName = "majority"

// Head is a tree of facts, and who has signed it.
type Head struct {
	tlog.Tree
	// Note is the signed note that says so.
	Note string
	// Majority is set if the keepers' group key signed it, which takes a majority of them.
	Majority bool
	// Keepers lists those of the known keepers that signed it with their own keys.
	Keepers []uint64
}

// Text returns what is signed for a tree of the network with the given ID.
func Text(network []byte, tree tlog.Tree) string {
	return fmt.Sprintf("assay/1/facts/%x\n%d\n%s\n", network, tree.N, tree.Hash)
}

// GroupMessage returns what the keepers' group key signs for a head's text.
// Its tag keeps it apart from every challenge and seed.
func GroupMessage(text string) []byte { return canon.New("head").Text(text).Sum() }

// OpenHead reads a signed note. It refuses one that neither the network's
// group key nor any of the keepers signed, and one with a false signature.
func OpenHead(network *pb.Network, keepers []*pb.Keeper, signed string) (Head, error) {
	verifiers, ids := []note.Verifier{group{key: network.GetGroupKey()}}, map[string]uint64{}
	for _, k := range keepers {
		v, err := keeperVerifier(k.GetId(), k.GetKey())
		if err != nil {
			return Head{}, err
		}
		verifiers, ids[v.Name()] = append(verifiers, v), k.GetId()
	}
	opened, err := note.Open([]byte(signed), note.VerifierList(verifiers...))
	if err != nil {
		return Head{}, fmt.Errorf("the head is not signed by this network's keepers: %w", err)
	}
	head := Head{Note: signed}
	for _, signature := range opened.Sigs {
		if signature.Name == majorityName {
			head.Majority = true
		} else {
			head.Keepers = append(head.Keepers, ids[signature.Name])
		}
	}
	slices.Sort(head.Keepers)
	head.Tree, err = parseText(protocol.NetworkID(network), opened.Text)
	return head, err
}

// RecallHead reads a head that the caller has verified before and kept. Its
// signer may since have left the roster, or be newer than the network file.
func RecallHead(network *pb.Network, signed string) (Head, error) {
	head, err := OpenHead(network, network.GetKeepers(), signed)
	if unknown, ok := errors.AsType[*note.UnverifiedNoteError](err); ok {
		head.Note = signed
		head.Tree, err = parseText(protocol.NetworkID(network), unknown.Note.Text)
	}
	return head, err
}

// parseText accepts only what Text returns, so that a tree has one text.
func parseText(network []byte, text string) (tlog.Tree, error) {
	if lines := strings.Split(text, "\n"); len(lines) == 4 {
		size, sizeErr := strconv.ParseInt(lines[1], 10, 64)
		hash, hashErr := tlog.ParseHash(lines[2])
		if tree := (tlog.Tree{N: size, Hash: hash}); sizeErr == nil && hashErr == nil && size >= 0 && size <= MaxSize && text == Text(network, tree) {
			return tree, nil
		}
	}
	return tlog.Tree{}, errors.New("the note is not a head of this network")
}

// SignHead returns a head's text as a note under one keeper's own key.
func SignHead(text string, keeper uint64, key ed25519.PrivateKey) (string, error) {
	v, err := keeperVerifier(keeper, key.Public().(ed25519.PublicKey))
	if err != nil {
		return "", err
	}
	signed, err := note.Sign(&note.Note{Text: text}, keeperSigner{v, key})
	return string(signed), err
}

// JoinHead returns one note with the group's signature of a head's text, and
// the signatures of the notes that SignHead made of the same text.
func JoinHead(text string, groupKey, signature []byte, notes []string) (string, error) {
	signed, err := note.Sign(&note.Note{Text: text}, group{groupKey, signature})
	for _, own := range notes {
		signed = append(signed, strings.TrimPrefix(own, text+"\n")...)
	}
	return string(signed), err
}

func keeperVerifier(id uint64, key []byte) (note.Verifier, error) {
	encoded, err := note.NewEd25519VerifierKey(fmt.Sprint("keeper-", id), key)
	if err != nil {
		return nil, fmt.Errorf("keeper %d's key: %w", id, err)
	}
	return note.NewVerifier(encoded)
}

type keeperSigner struct {
	note.Verifier
	key ed25519.PrivateKey
}

func (s keeperSigner) Sign(text []byte) ([]byte, error) { return ed25519.Sign(s.key, text), nil }

// group is the keepers' group key as a verifier of notes. With a signature
// that keepers have already combined, it is also a signer.
type group struct{ key, signature []byte }

func (group) Name() string { return majorityName }

func (g group) KeyHash() uint32 {
	return binary.BigEndian.Uint32(canon.New("head-key").Bytes(g.key).Sum())
}

func (g group) Verify(text, signature []byte) bool {
	return beacon.Verify(g.key, GroupMessage(string(text)), signature) == nil
}

func (g group) Sign([]byte) ([]byte, error) { return g.signature, nil }
