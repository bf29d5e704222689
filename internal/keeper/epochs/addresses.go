package epochs

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/support/shallow"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// An ending has each changed account whole, and an encrypted address does not compress. So one that its epoch
// has not changed is stored as an empty message, which no real one is.

// addressEdit returns what takes the place of an account's encrypted address, given the one from before the epoch.
type addressEdit func(former, given *pb.EncryptedAddress) *pb.EncryptedAddress

func omitIfKept(former, given *pb.EncryptedAddress) *pb.EncryptedAddress {
	if given != nil && proto.Equal(former, given) {
		return new(pb.EncryptedAddress)
	}
	return given
}

func restoreIfOmitted(former, given *pb.EncryptedAddress) *pb.EncryptedAddress {
	if given != nil && given.GetKeyNumber() == 0 {
		return former
	}
	return given
}

// editAddresses returns a copy of some accounts in which each encrypted address is edited.
func editAddresses(before *pb.Checkpoint, accounts []*pb.Account, edit addressEdit) []*pb.Account {
	byKey := func(a *pb.Account, key []byte) int { return bytes.Compare(a.GetKey(), key) }
	edited := slices.Clone(accounts)
	for i, a := range accounts {
		if a.GetPayee().GetEncrypted() == nil && a.GetPayee().GetNextEncrypted() == nil {
			continue
		}
		at, existed := slices.BinarySearchFunc(before.GetAccounts(), a.GetKey(), byKey)
		if !existed {
			continue
		}
		former, payee := before.GetAccounts()[at].GetPayee(), shallow.Copy(a.GetPayee())
		payee.Encrypted = edit(former.GetEncrypted(), payee.GetEncrypted())
		payee.NextEncrypted = edit(former.GetNextEncrypted(), payee.GetNextEncrypted())
		edited[i] = shallow.Copy(a)
		edited[i].Payee = payee
	}
	return edited
}
