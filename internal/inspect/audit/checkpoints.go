package audit

import (
	"bytes"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// checkStart ties an export's first checkpoint to the network, and to the epoch before if that is at hand.
func checkStart(network *pb.Network, x export, before *pb.Checkpoint, previous *Epoch) error {
	hash, commits := protocol.CheckpointHash(before), before.GetRoster().GetCommits()
	switch {
	case !bytes.Equal(protocol.NetworkID(x.network), protocol.NetworkID(network)):
		return discrepancy("the export is of network %x, not %x", protocol.NetworkID(x.network), protocol.NetworkID(network))
	case len(commits) == 0 || !bytes.Equal(commits[0], network.GetGroupKey()):
		return discrepancy("its roster's seed shares are not of the network's group key")
	case hasLaterField(before, before.GetVersion()):
		return discrepancy("its first checkpoint has a field of later rules than %d", before.GetVersion())
	case before.GetEpoch() == 0:
		return discrepancy("epochs count from 1")
	case before.GetEpoch() == 1 && !bytes.Equal(hash, network.GetGenesisHash()):
		return discrepancy("it starts from checkpoint %x, but the network's genesis is %x", hash, network.GetGenesisHash())
	case previous != nil && fmt.Sprintf("%x", hash) != previous.After:
		return discrepancy("it starts from checkpoint %x, but epoch %d ends in %s", hash, previous.Number, previous.After)
	// Keepers of version 1 sent their own network file's list.
	case x.network.GetVersion() > protocol.Version1 && !slices.EqualFunc(x.network.GetKeepers(), before.GetRoster().GetKeepers(), sameKeeper):
		return discrepancy("its list of keepers is not that of its first checkpoint")
	}
	// Of all that a checkpoint says of who may sign, only this proves itself.
	if err := protocol.CheckSuccessions(network, before.GetRoster().GetSuccessions()); err != nil {
		return discrepancy("its first checkpoint names an operator's key that was not duly appointed: %v", err)
	}
	return nil
}

func sameKeeper(a, b *pb.Keeper) bool { return proto.Equal(a, b) }

// checkEnd refuses operator's keys that part from the network file's, as those do that a stolen key has appointed.
// Either list may be the later one.
func checkEnd(network *pb.Network, after *pb.Checkpoint) error {
	known, chain := network.GetSuccessions(), after.GetRoster().GetSuccessions()
	if !protocol.Extends(chain, known) && !protocol.Extends(known, chain) {
		return discrepancy("the operator's key was replaced by another than the network file says")
	}
	return nil
}
