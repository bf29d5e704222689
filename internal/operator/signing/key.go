package signing

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/setup/keys"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Key is a key as far as this machine knows it.
type Key struct {
	Public []byte
	// Private is nil if the key is kept elsewhere. Joint is set if it is a joint key.
	Private ed25519.PrivateKey
	Joint   *pb.JointKey
}

// AtHand returns the Key of a private key.
func AtHand(private ed25519.PrivateKey) Key {
	return Key{Public: keys.Public(private), Private: private}
}

// ReadKey takes a public key in hex or base64, or the path of a private or a joint key's file.
func ReadKey(text string) (Key, error) {
	content, err := os.ReadFile(text)
	if public, isKey := protocol.ParseKey(protocol.CanonicalHost(text)); isKey && errors.Is(err, fs.ErrNotExist) {
		return Key{Public: public[:]}, protocol.CheckKey(public[:])
	}
	if bytes.HasPrefix(content, []byte("{")) {
		joint := new(pb.JointKey)
		if err := errors.Join(protojson.Unmarshal(content, joint), protocol.CheckJointKey(joint)); err != nil {
			return Key{}, fmt.Errorf("%s is not a joint key: %w", text, err)
		}
		return Key{Public: protocol.JointKeyOf(joint), Joint: joint}, nil
	}
	private, err := keys.Load(text)
	if err != nil {
		return Key{}, err
	}
	return AtHand(private), nil
}

// WriteJointKey writes a joint key to a new file, unless the file has that key already.
func WriteJointKey(path string, threshold uint32, members [][]byte) (Key, error) {
	joint := &pb.JointKey{Threshold: threshold, Members: slices.SortedFunc(slices.Values(members), bytes.Compare)}
	if err := protocol.CheckJointKey(joint); err != nil {
		return Key{}, err
	}
	if old, err := ReadKey(path); err == nil && proto.Equal(old.Joint, joint) {
		return old, nil
	}
	text, err := fileFormat.Marshal(joint)
	if err != nil {
		return Key{}, err
	}
	return Key{Public: protocol.JointKeyOf(joint), Joint: joint}, keys.WriteNew(path, text)
}
