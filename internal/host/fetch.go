package host

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"kestrelgrid.example/assay/committee"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Each lane fetches by itself, so that a flood of newcomers who open late or
// never does not hold up the briefs of known hosts.
const (
	knownLane = iota
	newcomerLane
	secondLane
	laneCount
)

const (
	// maxBriefs is the most claims in one request.
	maxBriefs = 4096
	// maxRefetches is how often one duty is tried again after damage or an error.
	maxRefetches = 8
)

// lane holds the duties of one kind whose briefs are still to come.
type lane struct {
	round    uint32
	pending  []committee.Duty
	fetching int // duties in the request under way
	inHand   int // duties that are queued or being checked
	// unopened is how many duties the last answer had no brief for.
	unopened int
	// refetched counts the tries at duties that went wrong.
	refetched map[uint32]int

	checks int
	spent  time.Duration
}

// left returns the number of duties that are not checked yet.
func (l *lane) left() int { return len(l.pending) + l.fetching + l.inHand }

// backlog returns the number of checks that the lane is sure to have. An unopened claim may never need one.
func (l *lane) backlog() int {
	if l.inHand == 0 {
		return 0
	}
	return max(l.left()-l.unopened, l.inHand)
}

// startFetch asks for the lane's next briefs, unless it is already doing so.
func (v *validator) startFetch(l *lane) {
	if l.fetching > 0 || len(l.pending) == 0 {
		return
	}
	l.fetching = min(len(l.pending), maxBriefs)
	batch := slices.Clone(l.pending[:l.fetching])
	l.pending = l.pending[l.fetching:]
	batches := 1 + (len(l.pending)+maxBriefs-1)/maxBriefs
	v.host.running.Go(func() { v.fetch(l, batch, batches) })
}

func byClaim(a, b committee.Duty) int { return cmp.Compare(a.Claim, b.Claim) }

func (v *validator) fetch(l *lane, batch []committee.Duty, batches int) {
	slices.SortFunc(batch, byClaim)
	request := &pb.GetBriefsRequest{
		Epoch: v.seal.GetEpoch(), Round: l.round, Validator: v.host.signer.Public(), Claims: make([]uint32, len(batch)),
	}
	for i, duty := range batch {
		request.Claims[i] = duty.Claim
	}
	// A validator with several batches has work enough in the first openings.
	if now := v.host.view.Load(); batches == 1 && l.round == protocol.FirstRound {
		now.awaitTurn(v.ctx, briefingDelayMs(now.epoch, v.claimsIn(l), v.seat, len(batch)))
	}
	var got delivery
	err := v.persist(v.ctx, "fetch briefs", func() error {
		request.LingerMs, request.WaitMs = v.patience(l, int64(batches))
		response, err := v.host.config.API.GetBriefs(v.ctx, request)
		if err == nil {
			got, err = unpack(l, batch, response)
		}
		return err
	})
	// Until the midpoint, only a vote makes a first-round duty done.
	if got.done > 0 && v.first && l.round == protocol.FirstRound && v.surelyBeforeMidpoint() {
		v.host.noticeTwin(v.seal.GetEpoch(), "the record holds votes that this process has not sent")
	}
	v.change(func() {
		l.fetching = 0
		if err != nil || v.closed && l.round == protocol.FirstRound {
			return
		}
		if l.round == protocol.FirstRound {
			v.voted += got.done
		}
		l.pending = append(l.pending, got.unopened...)
		l.unopened = len(got.unopened)
		l.inHand += len(got.tasks)
		v.queue.push(got.tasks...)
	})
}

// patience returns how long a keeper may hold a request for briefs. Each
// answer leads to a ballot, which costs more than many cheap checks, so it
// pays to linger for about as long as the openings take to come in. That grows
// with the time since the seed, so stragglers cause few further requests.
// A lane that needs several batches shares the time out between them.
func (v *validator) patience(l *lane, batches int64) (lingerMs, waitMs int64) {
	const baseMs, claimsPerMs, longestLingerMs = 100, 5, 10_000
	now, window := v.host.view.Load(), v.params().GetValidationMs()
	elapsed := now.clock.now() - now.epoch.GetSeedAt()
	lingerMs = max(baseMs+int64(v.claimsIn(l))/claimsPerMs, elapsed/2)
	lingerMs = min(lingerMs, window/16, longestLingerMs)
	if batches > 1 {
		share := max(lingerMs/batches, baseMs)
		return share, share
	}
	return lingerMs, min(max(elapsed, 2*lingerMs, shortestPollMs/2), max(window/8, shortestPollMs/2), longestPollMs)
}

// claimsIn returns how many claims are opened by the time that a lane's all are.
func (v *validator) claimsIn(l *lane) uint32 {
	if l == &v.lanes[newcomerLane] {
		return v.seal.GetClaims()
	}
	return v.seal.GetKnownClaims()
}

// delivery is what an answer says of the duties that were asked for.
type delivery struct {
	tasks    []task
	unopened []committee.Duty
	done     int
}

var errDamagedBriefs = errors.New("the briefs that arrived are damaged")

// unpack reads the answer to a request for batch, which is sorted by claim.
func unpack(l *lane, batch []committee.Duty, response *pb.GetBriefsResponse) (delivery, error) {
	answered := make([]bool, len(batch))
	answer := func(claim uint32) (committee.Duty, bool) {
		i, ok := slices.BinarySearchFunc(batch, committee.Duty{Claim: claim}, byClaim)
		if !ok || answered[i] {
			return committee.Duty{}, false
		}
		answered[i] = true
		return batch[i], true
	}
	got := delivery{done: len(response.GetDone()), tasks: make([]task, 0, len(response.GetBriefs())/protocol.BriefSize)}
	for _, claim := range response.GetDone() {
		if _, ok := answer(claim); !ok {
			return delivery{}, errDamagedBriefs
		}
	}
	for data := range slices.Chunk(response.GetBriefs(), protocol.BriefSize) {
		if len(data) < protocol.BriefSize {
			return delivery{}, errDamagedBriefs
		}
		brief := (*protocol.Brief)(data)
		duty, ok := answer(brief.Claim())
		if !ok {
			return delivery{}, errDamagedBriefs
		}
		got.tasks = append(got.tasks, task{duty: duty, lane: l, brief: brief})
	}
	for i, duty := range batch {
		if !answered[i] {
			got.unopened = append(got.unopened, duty)
		}
	}
	return got, nil
}

// refetch puts a duty back to be done from a fresh brief.
func (v *validator) refetch(l *lane, duty committee.Duty) {
	if l.refetched == nil {
		l.refetched = map[uint32]int{}
	}
	l.refetched[duty.Claim]++
	if l.refetched[duty.Claim] > maxRefetches {
		v.log.Error("gave up a duty", "claim", duty.Claim,
			"advice", "Test this machine's memory and its link to the keepers.")
		return
	}
	l.pending = append(l.pending, duty)
}

// checkFailed deals with a check that gave no vote.
func (v *validator) checkFailed(t task, err error) {
	if errors.Is(err, ErrAbstain) || v.ctx.Err() != nil {
		return
	}
	v.counters.CheckErrors.Add(1)
	if errors.Is(err, errFault) {
		v.noteFault("a check")
	} else {
		v.log.Warn("a check gave no vote", "claim", t.duty.Claim, "why", err, "advice", adviceRefetch)
	}
	v.refetch(t.lane, t.duty)
}

// surelyBeforeMidpoint reads record time afresh before it says yes, since the
// host's clock runs behind by as long as its last reading was delayed.
func (v *validator) surelyBeforeMidpoint() bool {
	before := func() bool {
		now := v.view()
		return now != nil && now.clock.now() < now.epoch.GetMidpoint()-shortestPollMs
	}
	return before() && v.host.watch(v.ctx, 0, 0) == nil && before()
}
