package serve

import (
	"bytes"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/wire/bulletins"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// audience is a server's streams of bulletins. None has a timer, and one in frames has no goroutine either. It is safe for concurrent use.
type audience struct {
	weightOf func(host []byte) uint64

	mu      sync.Mutex
	members []*member
	// beatsAt has when each member's next beat is due, in Unix nanoseconds. A revision does not move
	// that: all beats would then fall together, and in a work phase of a minute on the seal.
	beatsAt []int64
}

// member is one stream.
type member struct {
	// push sends an issue. It may wait for the client.
	push func(*issue)
	beat time.Duration
	// host is whose it is, if that is known. spare is set if its client has another stream, which is not.
	host  []byte
	spare bool
	// turn is when it is told of a revision.
	turn int
	// place is where it stands in the audience's lists.
	place int
}

// join adds a stream, until leave is called. A push may still follow that.
func (a *audience) join(r *pb.StreamBulletinsRequest, push func(*issue)) (leave func()) {
	a.mu.Lock()
	defer a.mu.Unlock()
	m := &member{push: push, beat: beatOf(r), host: r.GetPresence().GetHost(), spare: r.GetSpare(), place: len(a.members)}
	m.turn = a.turnOf(m)
	a.members, a.beatsAt = append(a.members, m), append(a.beatsAt, time.Now().Add(m.beat).UnixNano())
	return func() { a.remove(m) }
}

func (a *audience) remove(m *member) {
	a.mu.Lock()
	defer a.mu.Unlock()
	last := len(a.members) - 1
	a.members[last].place = m.place
	a.members[m.place], a.beatsAt[m.place] = a.members[last], a.beatsAt[last]
	a.members, a.beatsAt = slices.Delete(a.members, last, last+1), a.beatsAt[:last]
}

// A host that hears of a challenge late loses pay in proportion to its weight, so the least is lost if the heaviest
// are told first. Weights of the same number of bits share a turn, and spare streams have a second round of turns.
const turnsARound = 64 + 1

func (a *audience) turnOf(m *member) int {
	turn := turnsARound - 1
	if m.host != nil {
		turn -= bits.Len64(a.weightOf(m.host))
	}
	if m.spare {
		turn += turnsARound
	}
	return turn
}

// everyone returns all members, in the order of their turns.
func (a *audience) everyone() []*member {
	a.mu.Lock()
	defer a.mu.Unlock()
	var turns [2 * turnsARound][]*member
	for _, m := range a.members {
		turns[m.turn] = append(turns[m.turn], m)
	}
	return slices.Concat(turns[:]...)
}

// dueForBeat returns the members whose beat is due, and sets their next. Their turns follow the weights from then.
func (a *audience) dueForBeat(now time.Time) (due []*member) {
	a.mu.Lock()
	defer a.mu.Unlock()
	nowNs := now.UnixNano()
	for place, at := range a.beatsAt {
		if at <= nowNs {
			m := a.members[place]
			due, m.turn = append(due, m), a.turnOf(m)
			a.beatsAt[place] = nowNs + int64(m.beat) - (nowNs-at)%int64(m.beat)
		}
	}
	return due
}

// round is one issue on its way to some members.
type round struct {
	members []*member
	taken   atomic.Int64
}

// tell pushes an issue to some members in the background, with one loop for each core that is free.
//
// Each loop first starts another, which can run only once a core is free or a loop waits for its client.
// So a client that does not read holds up no other, and none needs a goroutine of its own.
func tell(members []*member, news *issue) *round {
	r := &round{members: members}
	var loop func()
	loop = func() {
		if r.taken.Load() >= int64(len(members)) {
			return
		}
		go loop()
		for next := r.taken.Add(1); next <= int64(len(members)); next = r.taken.Add(1) {
			members[next-1].push(news)
		}
	}
	if len(members) > 0 {
		go loop()
	}
	return r
}

// stop ends the round, and returns the members that it has not come to.
func (r *round) stop() (untold []*member) {
	all := int64(len(r.members))
	return r.members[min(r.taken.Swap(all), all):]
}

// aheadOf returns some members, and then the rest of all.
func aheadOf(all, some []*member) []*member {
	isAhead := make(map[*member]bool, len(some))
	for _, m := range some {
		isAhead[m] = true
	}
	return slices.Concat(some, slices.DeleteFunc(all, func(m *member) bool { return isAhead[m] }))
}

// issue is what streams are sent at one moment. Those that have heard the same before share one encoding of it.
type issue struct {
	latest  *bulletins.Confirmed
	early   []byte
	roster  *pb.Roster
	relays  *pb.RelayList
	stalled bool
	// editions has one for each set of the parts that a stream may lack.
	editions [lacksAll + 1]edition
}

// standsAs reports whether two issues have the same lists, and both or neither are stalled.
func (i *issue) standsAs(other *issue) bool {
	return i.stalled == other.stalled && i.roster.GetGeneration() == other.roster.GetGeneration() && i.relays.GetGeneration() == other.relays.GetGeneration()
}

// beginsWork reports whether it has another challenge than an earlier issue. Early news have only the one that is confirmed next.
func (i *issue) beginsWork(earlier *issue) bool {
	return earlier.early == nil && (i.early != nil || !bytes.Equal(i.challenge(), earlier.challenge()))
}

func (i *issue) challenge() []byte {
	if i.latest == nil {
		return nil
	}
	return i.latest.News.GetEpoch().GetChallenge()
}

// The parts that go only to a stream that lacks them.
const (
	lacksNews = 1 << iota
	lacksRoster
	lacksRelays
	lacksAll = lacksNews | lacksRoster | lacksRelays
)

// edition is a message, and its binary form. Neither may be changed.
type edition struct {
	made    sync.Once
	message *pb.StreamBulletinsResponse
	encoded []byte
}

// heard is what one stream's client has.
type heard struct {
	index              uint64
	newsHash           []byte
	generation, relays uint64
}

func heardBy(r *pb.StreamBulletinsRequest) heard {
	return heard{generation: r.GetKnownGeneration(), relays: r.GetKnownRelays()}
}

// after returns the edition for a stream, and notes that it has been sent.
func (i *issue) after(h *heard) *edition {
	lacks := 0
	h.index = i.latest.Bulletin.GetIndex()
	if hash := i.latest.Bulletin.GetNewsHash(); !bytes.Equal(hash, h.newsHash) {
		lacks, h.newsHash = lacks|lacksNews, hash
	}
	if i.roster != nil && i.roster.GetGeneration() != h.generation {
		lacks, h.generation = lacks|lacksRoster, i.roster.GetGeneration()
	}
	if i.relays.GetGeneration() > h.relays {
		lacks, h.relays = lacks|lacksRelays, i.relays.GetGeneration()
	}
	e := &i.editions[lacks]
	e.made.Do(func() {
		e.message = i.message(lacks)
		e.encoded, _ = proto.Marshal(e.message) // its parts were decoded, so they can be encoded
	})
	return e
}

func (i *issue) message(lacks int) *pb.StreamBulletinsResponse {
	message := &pb.StreamBulletinsResponse{Bulletin: i.latest.Bulletin, EarlyNews: i.early, Stalled: i.stalled}
	if lacks&lacksNews != 0 {
		message.News = i.latest.Encoded
	}
	if lacks&lacksRoster != 0 {
		message.Roster = i.roster
	}
	if lacks&lacksRelays != 0 {
		message.Relays = i.relays
	}
	return message
}
