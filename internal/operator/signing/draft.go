// Package signing gets the signatures for all that is done in the operator's name. Keys on this machine
// sign at once. For the others, a draft is carried to them in a file, and says in words what it asks.
package signing

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"google.golang.org/protobuf/encoding/protojson"

	"kestrelgrid.example/assay/internal/setup/keys"
	"kestrelgrid.example/assay/internal/storage/disk"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

var fileFormat = protojson.MarshalOptions{Multiline: true, UseProtoNames: true}

// A Courier takes a draft to keys that are kept elsewhere, and adds their signatures to it.
type Courier func(context.Context, *pb.Draft) error

// ErrDrafted is a Courier's error if it leaves the order in a draft, for another command to send.
var ErrDrafted = errors.New("the order is drafted")

// SignPapers fills in all signatures of the papers. With no courier, the given keys must be enough.
func SignPapers(ctx context.Context, network []byte, with []Key, courier Courier, papers ...*pb.Paper) error {
	d := &pb.Draft{Network: network, Papers: papers}
	for _, key := range with {
		if key.Joint != nil && jointKey(d, key.Public) == nil {
			d.JointKeys = append(d.JointKeys, key.Joint)
		}
	}
	for _, key := range with {
		if key.Private != nil {
			Sign(d, key.Private)
		}
	}
	if courier != nil && Lacking(d) != "" {
		if err := courier(ctx, d); err != nil {
			return err
		}
	}
	return Complete(d)
}

// Sign adds all that a key can sign, by itself or as a member. It reports whether there is any such thing.
func Sign(d *pb.Draft, key ed25519.PrivateKey) (asked bool) {
	public := keys.Public(key)
	for _, b := range blanksOf(d) {
		hash := b.hash
		if slices.ContainsFunc(jointKey(d, b.key).GetMembers(), func(member []byte) bool { return bytes.Equal(member, public) }) {
			hash = protocol.MemberHash(b.key, b.hash)
		} else if !bytes.Equal(b.key, public) {
			continue
		}
		asked = true
		if signatureBy(d, public, hash) == nil {
			d.Signatures = append(d.Signatures, &pb.DraftSignature{Key: public, Hash: hash, Signature: ed25519.Sign(key, hash)})
		}
	}
	return asked
}

// Lacking says in lines whose signatures a draft still needs. It is empty if there is none.
func Lacking(d *pb.Draft) string {
	var lines []string
	for _, b := range blanksOf(d) {
		if signatureFor(d, b) != nil {
			continue
		}
		line := fmt.Sprintf("It needs the signature of key %x.\n", b.key)
		if joint := jointKey(d, b.key); joint != nil {
			missing, others := joint.GetThreshold(), ""
			for _, member := range joint.GetMembers() {
				if signatureBy(d, member, protocol.MemberHash(b.key, b.hash)) != nil {
					missing--
				} else {
					others += fmt.Sprintf("  %x\n", member)
				}
			}
			line = fmt.Sprintf("It needs %d more of these keys to sign:\n%s", missing, others)
		}
		if !slices.Contains(lines, line) {
			lines = append(lines, line)
		}
	}
	return strings.Join(lines, "")
}

// Complete puts a draft's signatures into its papers, if none is lacking.
func Complete(d *pb.Draft) error {
	if lacking := Lacking(d); lacking != "" {
		return fmt.Errorf("the draft is not signed yet. %s", strings.TrimSpace(lacking))
	}
	for _, b := range blanksOf(d) {
		*b.place = signatureFor(d, b)
	}
	return nil
}

// LoneOrder returns a draft's order, if sending that is all that is left to do. Otherwise the command that made the draft must go on.
func LoneOrder(d *pb.Draft) *pb.Order {
	if papers := d.GetPapers(); len(papers) == 1 && papers[0].GetOrder().GetRoster() == nil {
		return papers[0].GetOrder()
	}
	return nil
}

func jointKey(d *pb.Draft, key []byte) *pb.JointKey {
	for _, joint := range d.GetJointKeys() {
		if bytes.Equal(protocol.JointKeyOf(joint), key) {
			return joint
		}
	}
	return nil
}

func signatureFor(d *pb.Draft, b blank) []byte {
	joint := jointKey(d, b.key)
	if joint == nil {
		return signatureBy(d, b.key, b.hash)
	}
	return protocol.JoinSignatures(joint, func(member []byte) []byte { return signatureBy(d, member, protocol.MemberHash(b.key, b.hash)) })
}

// signatureBy passes over signatures that do not verify.
func signatureBy(d *pb.Draft, key, hash []byte) []byte {
	for _, s := range d.GetSignatures() {
		if bytes.Equal(s.GetKey(), key) && bytes.Equal(s.GetHash(), hash) && protocol.CheckSignature(key, hash, s.GetSignature()) == nil {
			return s.GetSignature()
		}
	}
	return nil
}

// ReadDraft reads a draft's file.
func ReadDraft(path string) (*pb.Draft, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	d := new(pb.Draft)
	if err := protojson.Unmarshal(text, d); err != nil {
		return nil, fmt.Errorf("%s is not a draft that this release can read: %w", path, err)
	}
	if len(d.GetPapers()) == 0 {
		return nil, fmt.Errorf("%s is not a draft: it has nothing to sign", path)
	}
	return d, nil
}

// WriteDraft writes a draft's file. It replaces an earlier draft, and no other file.
func WriteDraft(path string, d *pb.Draft) error {
	if info, err := os.Stat(path); err == nil && info.Size() > 0 {
		if _, err := ReadDraft(path); err != nil {
			return fmt.Errorf("%s exists and is no draft, so it is not replaced", path)
		}
	}
	text, err := fileFormat.Marshal(d)
	if err != nil {
		return err
	}
	return disk.Replace(path, text, 0o644)
}
