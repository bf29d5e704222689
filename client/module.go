package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"kestrelgrid.example/assay/internal/wire/schedule"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/puzzle"
)

const (
	// modulePart is how much of a module one call asks for. At about 2 KB/s, that arrives within schedule.Limit.
	modulePart = 64 << 10
	// mostDownloads is how many unfinished modules are kept. A host needs the open epoch's and the next one's.
	mostDownloads = 4
)

var (
	// callForModule leaves room for the encoding around the largest module, which a server of an earlier release sends whole.
	callForModule  = plainCaller(2 * puzzle.MaxModuleSize)
	errDown        = errors.New("it cannot be reached")
	errOtherPart   = errors.New("it sent another part of the module than was asked for")
	errOtherModule = pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "the module that arrived does not have the hash that was asked for")
)

// downloads holds the modules that have begun to arrive, by name.
type downloads struct {
	mu     sync.Mutex
	byKind map[string]*download
}

// download is what has arrived of a module. It outlasts the calls that wait for it, which take turns at adding to it.
type download struct {
	turn chan struct{}
	// calls counts those that wait for it. The lock of downloads guards that.
	calls   int
	arrived []byte
	// size is that of the whole, and sources are the endpoints that have sent a part, the latest last.
	size    int
	sources []*endpoint
	// spent is the time that parts have taken, and slowest the most that one took. A rival is tried once spent reaches rivalAfter.
	spent, slowest, rivalAfter time.Duration
	nextRival                  int
}

func (d *download) complete() bool { return d.size > 0 && len(d.arrived) >= d.size }

func (d *download) nextPart(kind string) *pb.GetModuleRequest {
	return &pb.GetModuleRequest{Puzzle: kind, Offset: uint32(len(d.arrived)), Length: modulePart}
}

// join returns a module's download. The caller must leave it.
func (d *downloads) join(kind string) *download {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.byKind == nil {
		d.byKind = map[string]*download{}
	}
	if d.byKind[kind] == nil {
		d.byKind[kind] = &download{turn: make(chan struct{}, 1)}
	}
	d.byKind[kind].calls++
	return d.byKind[kind]
}

// leave keeps a download only if it is half done. So a name of which nothing arrives, as any stranger can give a relay, displaces none.
func (d *downloads) leave(kind string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	left := d.byKind[kind]
	if left.calls--; left.calls > 0 {
		return
	}
	if len(left.arrived) == 0 || left.complete() {
		delete(d.byKind, kind)
		return
	}
	kept := 1
	for name, other := range d.byKind {
		if other != left && other.calls == 0 {
			if kept++; kept > mostDownloads {
				delete(d.byKind, name)
			}
		}
	}
}

// Module returns the module of the open or the next epoch's puzzle, given its name in the settings.
// It is checked against the hash in that name, so a relay can serve its own copy. It comes
// in parts, and a call goes on from where any earlier one failed or was cancelled.
func (c *Client) Module(ctx context.Context, kind string) ([]byte, error) {
	d := c.cluster.downloads.join(kind)
	defer c.cluster.downloads.leave(kind)
	select {
	case d.turn <- struct{}{}:
		defer func() { <-d.turn }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	for range 2 * len(c.cluster.members.Load().endpoints) {
		for !d.complete() {
			if err := c.fetchMore(ctx, kind, d); err != nil {
				return nil, err
			}
		}
		if puzzle.ModuleKind(d.arrived) == kind {
			return slices.Clone(d.arrived), nil
		}
		// The last of several may have only finished another's lie. It gets a try of its own.
		for _, e := range d.sources[:max(len(d.sources)-1, 1)] {
			c.reject(e)
		}
		d.arrived, d.size, d.sources = nil, 0, nil
	}
	return nil, errOtherModule
}

// part is one of a module, as it has arrived.
type part struct {
	*pb.GetModuleResponse
	source *endpoint
}

// fetchMore adds a module's next part, or takes the whole from a rival that is much quicker. One is tried beside a download that has
// taken some seconds, and then at growing gaps. A server could otherwise withhold a part, or claim the largest size and be slow over each.
func (c *Client) fetchMore(ctx context.Context, kind string, d *download) error {
	fetching, stop := context.WithCancel(ctx)
	defer stop()
	var got part
	var err error
	var took time.Duration
	r, start, fetched := d.nextPart(kind), time.Now(), make(chan struct{})
	go func() {
		defer close(fetched)
		got, err = c.fetchPart(fetching, r)
		took = time.Since(start)
	}()
	d.rivalAfter = cmp.Or(d.rivalAfter, c.cluster.slowdown()*schedule.LongestQuiet+c.crowdSlack())
	for {
		select {
		case <-fetched:
			if err == nil {
				d.add(got.GetModuleResponse, got.source)
				d.spent, d.slowest = d.spent+took, max(d.slowest, took)
			}
			return err
		case <-time.After(d.rivalAfter - d.spent - time.Since(start)):
		}
		d.rivalAfter *= schedule.SlowFactor
		if c.takeFromRival(ctx, kind, d, max(d.slowest, time.Since(start))/schedule.SlowFactor) {
			return nil
		}
	}
}

// takeFromRival reports whether another server than the home has given the whole module, each part within a limit. The client then moves there.
func (c *Client) takeFromRival(ctx context.Context, kind string, d *download, limit time.Duration) bool {
	servers := c.choices(true)
	home, rivals := servers[0], servers[1:]
	for range rivals {
		rival := rivals[d.nextRival%len(rivals)]
		d.nextRival++
		whole, err := c.fetchQuickly(ctx, rival, kind, limit)
		if err == nil {
			d.arrived, d.size = whole, len(whole)
			c.route.move(home, rival)
			c.route.demote(home)
		}
		// A rival that is down holds up no other.
		if !errors.Is(err, errDown) {
			return err == nil
		}
	}
	return false
}

// fetchQuickly returns a whole module from one server, if each part takes less than a limit. It starts from
// nothing and adds to no other download, so a rival that lies cannot spoil what a slow link has brought.
func (c *Client) fetchQuickly(ctx context.Context, e *endpoint, kind string, limit time.Duration) ([]byte, error) {
	e.use()
	defer e.release()
	var d download
	for !d.complete() {
		r := d.nextPart(kind)
		limited, cancel := context.WithTimeout(ctx, limit)
		answer, err := callOne(limited, c.pinnedTo(e), r, 0, func(ctx context.Context, e *endpoint) (*pb.GetModuleResponse, error) { return getPart(ctx, e, r) })
		cancel()
		if Retryable(err) && !e.connected() {
			return nil, errDown
		} else if err != nil {
			return nil, err
		}
		d.add(answer, e)
	}
	if puzzle.ModuleKind(d.arrived) != kind {
		return nil, errOtherModule
	}
	return d.arrived, nil
}

func (c *Client) fetchPart(ctx context.Context, r *pb.GetModuleRequest) (part, error) {
	return confirmUnless(ctx, c, func(ctx context.Context, c *Client) (got part, err error) {
		got.GetModuleResponse, err = callOne(ctx, c, r, 0, func(ctx context.Context, e *endpoint) (*pb.GetModuleResponse, error) {
			got.source = e
			return getPart(ctx, e, r)
		})
		return got, err
	}, need{}, anyAnswer[part]())
}

func getPart(ctx context.Context, e *endpoint, r *pb.GetModuleRequest) (answer *pb.GetModuleResponse, err error) {
	if e.relay {
		answer, err = callRelay(ctx, callForModule.GetModule, r)
	} else {
		answer, err = callForModule.GetModule(ctx, r)
	}
	if err == nil && !answersInFull(answer, r) {
		return nil, attemptOf(ctx).rejectServer(errOtherPart)
	}
	return answer, err
}

func (d *download) add(answer *pb.GetModuleResponse, source *endpoint) {
	switch part, size := answer.GetModule(), int(answer.GetSize()); {
	case size == 0:
		d.arrived, d.size, d.sources = part, len(part), []*endpoint{source}
		return
	case d.size == 0:
		d.size = size
	case d.size != size:
		d.size = len(d.arrived) // someone has lied, so end with a hash that is wrong
	}
	d.arrived = append(d.arrived, answer.GetModule()...)
	d.sources = append(slices.DeleteFunc(d.sources, func(e *endpoint) bool { return e == source }), source)
}

// answersInFull reports whether an answer has the whole module, or all of the part that was asked for.
func answersInFull(answer *pb.GetModuleResponse, r *pb.GetModuleRequest) bool {
	size, got := answer.GetSize(), uint32(len(answer.GetModule()))
	if size == 0 {
		return got > 0
	}
	return size <= puzzle.MaxModuleSize && got == min(r.GetLength(), size-min(r.GetOffset(), size))
}
