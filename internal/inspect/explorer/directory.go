package explorer

import (
	"context"
	"sync"
	"time"

	"kestrelgrid.example/assay/client"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// directoryTurn is how long one search goes on reading epochs before it shows what it has found.
const directoryTurn = time.Second

// entry is a host as the newest epoch that lists it has it.
type entry struct {
	Key       []byte
	Name      string
	LastEpoch uint64
}

// directory holds every host of the epochs that have been read for searches.
// Only the operator can open an account, so strangers cannot make it grow.
type directory struct {
	// reading lets one search at a time read, and guards the two fields below it.
	reading sync.Mutex
	// newest is the last epoch that is read or listed in unread.
	newest uint64
	// unread has the newest epochs last, and they are read first.
	unread []unreadEpochs

	mu      sync.RWMutex
	entries []entry
	places  map[protocol.Key]int
	// whole counts the epochs that have been read to their end.
	whole uint64
}

// unreadEpochs is a run of epochs. token is the next page of the last of them.
type unreadEpochs struct {
	first, last uint64
	token       string
}

// readDirectory reads for one turn from the sealed epochs up to newest.
// It leaves that to another search if one is already reading.
func (r *record) readDirectory(ctx context.Context, newest uint64) error {
	d := &r.directory
	if !d.reading.TryLock() {
		return nil
	}
	defer d.reading.Unlock()
	if newest > d.newest {
		d.unread = append(d.unread, unreadEpochs{first: d.newest + 1, last: newest})
		d.newest = newest
	}
	for began := time.Now(); time.Since(began) < directoryTurn; {
		// Without a quorum, a run may end in an epoch that is not settled and cannot be read.
		i := len(d.unread) - 1
		for i >= 0 && (d.unread[i].last > newest || d.unread[i].last < d.unread[i].first) {
			i--
		}
		if i < 0 {
			return nil
		}
		if err := r.readPage(ctx, &d.unread[i]); err != nil {
			return err
		}
	}
	return nil
}

func (r *record) readPage(ctx context.Context, run *unreadEpochs) error {
	ask := &pb.ListHostsRequest{Epoch: run.last, PageSize: censusPage, PageToken: run.token}
	listed, err := call(ctx, r, (*client.Client).ListHosts, ask)
	if err != nil {
		return err
	}
	run.token = listed.GetNextPageToken()
	r.directory.add(listed.GetHosts(), run.token == "")
	if run.token == "" {
		run.last--
	}
	return nil
}

func (d *directory) add(hosts []*pb.HostRecord, endsEpoch bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, h := range hosts {
		d.put(entry{h.GetKey(), h.GetName(), h.GetEpoch()})
	}
	if endsEpoch {
		d.whole++
	}
}

// addMembers adds the hosts of a census, for an epoch that cannot be read.
func (d *directory) addMembers(epoch uint64, members []member) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, m := range members {
		d.put(entry{m.Key, m.Name, epoch})
	}
}

func (d *directory) put(found entry) {
	var key protocol.Key
	copy(key[:], found.Key)
	place, known := d.places[key]
	if !known {
		d.places[key] = len(d.entries)
		d.entries = append(d.entries, found)
	} else if found.LastEpoch > d.entries[place].LastEpoch {
		d.entries[place] = found
	}
}

// nameOf returns the last name of a key in the epochs that have been read, or "".
func (d *directory) nameOf(key protocol.Key) string {
	d.mu.RLock()
	defer d.mu.RUnlock()
	if place, known := d.places[key]; known {
		return d.entries[place].Name
	}
	return ""
}

// find returns the hosts that match the text, and how many epochs that covers.
func (d *directory) find(text string) (found []entry, epochs uint64) {
	matches := matcher(text)
	d.mu.RLock()
	defer d.mu.RUnlock()
	for _, e := range d.entries {
		if matches(e.Name, e.Key) {
			found = append(found, e)
		}
	}
	return found, d.whole
}
