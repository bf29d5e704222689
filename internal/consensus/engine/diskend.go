package engine

import (
	"errors"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/storage/disk"
)

// A disk that may be old catches up without a quorum. The operator who is to vouch for it must still see where it ended,
// however often it restarts. So that is in a file from before its first write until the keeper is sure.

const (
	diskEndFile   = "disk-end"
	formatDiskEnd = 11
)

// endNote is how that file stands, once the writes that were handed out are done.
type endNote byte

const (
	endUnnoted endNote = iota
	endNoted
	endObsolete // the keeper is sure, or its disk was empty
)

func (n *Node) endFile() consensus.File { return consensus.File{Dir: n.cfg.Data, Name: diskEndFile} }

// recallDiskEnd follows the loading of the log.
func (n *Node) recallDiskEnd() error {
	data, err := n.endFile().Read()
	if _, damaged := errors.AsType[*disk.CorruptError](err); data == nil && !damaged {
		return err
	}
	var end consensus.DiskEnd
	if decodeAs(formatDiskEnd, data, &end) != nil {
		n.cfg.Logger.Warn("cannot tell where this disk ended, so it counts as the oldest until it has caught up", "reason", err)
		end = consensus.DiskEnd{Index: 1}
	}
	n.endNote = endNoted
	if n.whole { // guard: disk-end-outlasts-restarts
		n.disk = end
	}
	return nil
}

// noteDiskEnd adds the work on the file to a write.
func (n *Node) noteDiskEnd(w *Write) {
	file := n.endFile()
	switch {
	case n.self.standing != Restarted || w.rejoins:
		if n.endNote == endNoted {
			w.after = append(w.after, file.Remove)
		}
		n.endNote = endObsolete
	case n.endNote == endUnnoted && !w.isApplied:
		data := encodeAs(formatDiskEnd, &n.disk)
		w.before = func() error { return file.Write(data) }
		n.endNote = endNoted
	}
}
