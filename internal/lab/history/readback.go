package history

import (
	"crypto/sha256"
	"iter"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// ItemsAPart is how many hosts, items of a log or proofs one part has.
const ItemsAPart = 1000

// Parts turns what keepers show of settled epochs into readbacks, for one file. It is safe for concurrent use.
type Parts struct {
	// Write adds events to the file.
	Write func(...*Event)

	mu     sync.Mutex
	stored map[[sha256.Size]byte]bool
}

// store writes a part unless the file has it already, and returns its digest.
func (p *Parts) store(summary *pb.Epoch, part *Results) []byte {
	encoded, _ := proto.MarshalOptions{Deterministic: true}.Marshal(part) // if it fails, so does Write
	digest := sha256.Sum256(encoded)
	part.Digest = digest[:]
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.stored == nil {
		p.stored = map[[sha256.Size]byte]bool{}
	}
	// A readback finds its parts under its own epoch.
	name := sha256.Sum256(append(digest[:], summary.GetSeal().GetId()...))
	if !p.stored[name] {
		p.stored[name] = true
		p.Write(&Event{Epoch: summary.GetNumber(), Kind: &Event_Results{part}})
	}
	return part.GetDigest()
}

// OfHosts returns the readback of a settled epoch's host records.
func (p *Parts) OfHosts(summary *pb.Epoch, hosts []*pb.HostRecord) *Readback {
	readback := &Readback{Summary: summary}
	p.AddHosts(readback, hosts)
	return readback
}

// AddHosts adds host records to a readback. All calls but the last must give a multiple of [ItemsAPart].
func (p *Parts) AddHosts(readback *Readback, hosts []*pb.HostRecord) {
	for part := range slices.Chunk(hosts, ItemsAPart) {
		readback.Digests = append(readback.Digests, p.store(readback.GetSummary(), &Results{Hosts: part}))
	}
}

// Collect returns all the items of a read, or its first error.
func Collect[M any](read iter.Seq2[M, error]) (items []M, _ error) {
	for item, err := range read {
		if err != nil {
			return nil, err
		}
		items = append(items, item)
	}
	return items, nil
}

// OfExport returns the readback of a whole export. It takes the proofs out of the items' openings.
func (p *Parts) OfExport(items []*pb.ExportResponse, withProofs bool) *Readback {
	readback := new(Readback)
	var all Results
	for _, item := range items {
		switch {
		case item.GetEpoch() != nil:
			readback.Summary = item.GetEpoch()
		case item.GetHost() != nil:
			all.Hosts = append(all.Hosts, item.GetHost())
		default:
			all.Log = append(all.Log, item)
		}
		for _, command := range item.GetEntry().GetBatch().GetCommands() {
			if opening := command.GetOpening(); opening != nil && withProofs {
				all.Proofs = append(all.Proofs, opening.GetProof())
				opening.Proof = nil
			}
		}
	}
	p.AddHosts(readback, all.GetHosts())
	for log := range slices.Chunk(all.GetLog(), ItemsAPart) {
		readback.LogDigests = append(readback.LogDigests, p.store(readback.GetSummary(), &Results{Log: log}))
	}
	for proofs := range slices.Chunk(all.GetProofs(), ItemsAPart) {
		readback.ProofDigests = append(readback.ProofDigests, p.store(readback.GetSummary(), &Results{Proofs: proofs}))
	}
	return readback
}

// Log is what an epoch's export has beside its summary and its hosts.
type Log struct {
	Before, After *pb.Checkpoint
	Entries       []*pb.Entry
	Facts         []*pb.Fact
}

// Commands yields each command with its entry, in the order of the log.
func (l *Log) Commands() iter.Seq2[*pb.Entry, *pb.Command] {
	return func(yield func(*pb.Entry, *pb.Command) bool) {
		for _, entry := range l.Entries {
			for _, command := range entry.GetBatch().GetCommands() {
				if !yield(entry, command) {
					return
				}
			}
		}
	}
}

// Log returns the epoch's log as it was first exported, or nil if it never was.
func (e *Epoch) Log() *Log {
	parts := e.firstParts((*Readback).GetLogDigests)
	if parts == nil {
		return nil
	}
	log := new(Log)
	for _, part := range parts {
		for _, item := range part.GetLog() {
			switch item := item.GetItem().(type) {
			case *pb.ExportResponse_Before:
				log.Before = item.Before
			case *pb.ExportResponse_After:
				log.After = item.After
			case *pb.ExportResponse_Entry:
				log.Entries = append(log.Entries, item.Entry)
			case *pb.ExportResponse_Fact:
				log.Facts = append(log.Facts, item.Fact)
			}
		}
	}
	return log
}

// Proofs returns the proof of each opening in the epoch's log as they were first exported, or nil if they never were.
func (e *Epoch) Proofs() (proofs [][]byte) {
	for _, part := range e.firstParts((*Readback).GetProofDigests) {
		proofs = append(proofs, part.GetProofs()...)
	}
	return proofs
}

// firstParts returns the parts of one kind, of the first readback that has any.
func (e *Epoch) firstParts(digests func(*Readback) [][]byte) (parts []*Results) {
	for _, o := range e.Observers {
		for _, event := range o.Readbacks {
			for _, digest := range digests(event.GetReadback()) {
				parts = append(parts, o.Results[string(digest)])
			}
			if parts != nil {
				return parts
			}
		}
	}
	return nil
}
