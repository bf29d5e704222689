package history

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

// Bounds on what a file can make a reader allocate.
const (
	maxEpochs = 1 << 20
	maxHosts  = 1 << 24
	// MaxVotes is the most that one ballot in a history has.
	MaxVotes = 1 << 16
)

// History is all that a run's clients saw.
type History struct {
	Network *pb.Network
	Terms   *Terms
	// Hosts is the size of the scenario's population.
	Hosts int
	// Roles holds every host that left a history, by its index.
	Roles     map[uint32]*Role
	Processes []Process
	// Epochs holds each of the scenario's epochs, from 1. Events of later ones are dropped.
	Epochs []*Epoch
	Events int
	// Calls are those that were recorded whole. Their short forms are among the epochs' events.
	Calls            []Exchange
	Faults, Breaches []*Event
	// Payments are what the operator's bank has sent, and Debits what the record has for them.
	Payments, Debits []*Paid
	// Feeds holds what each follower of the feed was given.
	Feeds      map[string][]*pb.FeedItem
	BooksReads []*BooksRead
	// WeightProofs has those that any keeper gave.
	WeightProofs []*pb.WeightProof
	// Connections counts those that hosts with weight made to keepers.
	Connections int
	// Logs holds what keepers logged, by the name of the file, if that is at hand.
	Logs map[string][]byte
}

// Process is one run of one process.
type Process struct {
	Name string
	// PlaysHosts is false for an observer.
	PlaysHosts bool
	// End is nil if it was killed.
	End *End
}

// Epoch holds one epoch's events by kind, each in the order of its file.
type Epoch struct {
	Number                         uint64
	Claims, Notes, Openings, Seats []*Event
	Goodbyes, Outputs              []*Event
	Received, KeeperUsages         []*Event
	Ballots                        []*Ballot
	Checks, Samples                uint64
	RightOutputs                   []*RightOutputs
	// Observers are kept apart because their clocks cannot be compared.
	Observers []*Observed
	// unread has what [Skim] has left in the files.
	unread []stretch
}

// Ballot is a ballot and what came of it.
type Ballot struct {
	*Sent
	Host uint32
	// Receipt is nil if the ballot was refused or never answered.
	Receipt *Answer
	Refusal pb.Reason
	// AtUs is when the call began, on its process's clock. It is 0 if the call never returned.
	AtUs, TookUs int64
}

// Observed is what one observer saw of one epoch.
type Observed struct {
	// Process is the observer's place in [History.Processes].
	Process                                                                       int
	Streamed, VerdictReads, CommitteeReads, EpochReads, StatementReads, Readbacks []*Event
	// Results holds the parts of its readbacks, by digest.
	Results map[string]*Results
	// Accounts were read after the epoch, if it is the last.
	Accounts []*pb.Account
}

// Merge joins the files of one run. It refuses files of different runs.
func Merge(files []File) (*History, error) {
	h := &History{Roles: map[uint32]*Role{}, Feeds: map[string][]*pb.FeedItem{}}
	files = slices.DeleteFunc(slices.Clone(files), func(f File) bool { return len(f.Events) == 0 })
	for _, f := range files {
		if err := h.begin(f); err != nil {
			return nil, fmt.Errorf("%s: %w", f.Name, err)
		}
	}
	if h.Network == nil {
		return nil, errors.New("there are no history files")
	}
	if err := h.addShortForms(files); err != nil {
		return nil, err
	}
	if h.Terms.GetOpenEnded() {
		h.extendTo(min(lastServedEpoch(files), maxEpochs))
	}
	for _, f := range files {
		if err := h.add(f); err != nil {
			return nil, fmt.Errorf("%s: %w", f.Name, err)
		}
	}
	return h, nil
}

// begin takes a file's word on the run, and its roles. A script's file need not name the run.
func (h *History) begin(f File) error {
	for _, e := range f.Events {
		if e.GetRole() != nil {
			h.Roles[e.GetHost()] = e.GetRole()
		}
	}
	start := f.Events[0].GetStart()
	if start == nil && strings.HasSuffix(f.Name, jsonSuffix) {
		return nil
	}
	if start.GetNetwork() == nil || start.GetEpochs() == 0 || start.GetEpochs() > maxEpochs || start.GetHosts() > maxHosts {
		return errors.New("it does not begin by naming its run")
	}
	if h.Network == nil {
		h.Network, h.Hosts, h.Terms = start.GetNetwork(), int(start.GetHosts()), start.GetTerms()
		h.extendTo(start.GetEpochs())
	}
	if !bytes.Equal(protocol.NetworkID(h.Network), protocol.NetworkID(start.GetNetwork())) ||
		uint64(len(h.Epochs)) != start.GetEpochs() || h.Hosts != int(start.GetHosts()) {
		return errors.New("it is from another network or scenario than the files before it")
	}
	return nil
}

func (h *History) extendTo(last uint64) {
	for number := uint64(len(h.Epochs)) + 1; number <= last; number++ {
		h.Epochs = append(h.Epochs, &Epoch{Number: number})
	}
}

func lastServedEpoch(files []File) (last uint64) {
	for _, f := range files {
		last = max(last, f.bulk.lastServed)
		for _, e := range f.Events {
			last = max(last, servedEpoch(e))
		}
	}
	return last
}

// servedEpoch returns the event's epoch if it confirms a post, or shows a fact, a committee or the record. Otherwise it returns 0.
func servedEpoch(e *Event) uint64 {
	switch e.GetKind().(type) {
	case *Event_Claimed, *Event_Opened, *Event_Answer, *Event_Streamed, *Event_VerdictRead, *Event_CommitteeRead, *Event_Readback:
		if e.OK() {
			return e.GetEpoch()
		}
	}
	return 0
}

func (h *History) add(f File) error {
	h.Events += len(f.Events) + f.bulk.events
	process := Process{Name: f.Events[0].GetStart().GetProcess()}
	file := newSorter(len(h.Processes))
	for _, epoch := range h.Epochs {
		if s, has := f.bulk.byEpoch[epoch.Number]; has {
			s.process = file.process
			epoch.unread = append(epoch.unread, s)
		}
	}
	for _, e := range f.Events {
		switch {
		case e.GetRole() != nil:
			process.PlaysHosts = true
		case e.GetFault() != nil:
			h.Faults = append(h.Faults, e)
		case e.GetBreach() != nil:
			h.Breaches = append(h.Breaches, e)
		case e.GetPaid() != nil:
			h.Payments = append(h.Payments, e.GetPaid())
		case e.GetDebited() != nil:
			h.Debits = append(h.Debits, e.GetDebited())
		case e.GetFeedRead() != nil:
			follower := fmt.Sprintf("%s (%d)", e.GetFeedRead().GetFollower(), file.process)
			h.Feeds[follower] = append(h.Feeds[follower], e.GetFeedRead().GetItems()...)
		case e.GetBooksRead() != nil:
			h.BooksReads = append(h.BooksReads, e.GetBooksRead())
		case e.GetWeightProof() != nil:
			h.WeightProofs = append(h.WeightProofs, e.GetWeightProof())
		case e.GetEnd() != nil:
			process.End = e.GetEnd()
		case e.GetConnected() != nil:
			h.Connections++
		case e.GetEpoch()-1 < uint64(len(h.Epochs)):
			if err := file.add(h.Epochs[e.GetEpoch()-1], e); err != nil {
				return err
			}
		}
	}
	h.Processes = append(h.Processes, process)
	return nil
}

// sorter files one process's events under their epochs.
type sorter struct {
	process  int
	waiting  map[uint64]*Ballot
	observed map[*Epoch]*Observed
}

func newSorter(process int) sorter {
	return sorter{process: process, waiting: map[uint64]*Ballot{}, observed: map[*Epoch]*Observed{}}
}

func (s sorter) add(epoch *Epoch, e *Event) error {
	switch kind := e.GetKind().(type) {
	case *Event_Sent:
		if size := len(kind.Sent.GetVotes()); size%vote.Size != 0 || size > MaxVotes*vote.Size {
			return fmt.Errorf("ballot %d has %d bytes of votes", kind.Sent.GetId(), size)
		}
		b := &Ballot{Sent: kind.Sent, Host: e.GetHost()}
		s.waiting[b.GetId()], epoch.Ballots = b, append(epoch.Ballots, b)
	case *Event_Answer:
		return s.answer(e)
	case *Event_Claimed:
		epoch.Claims = append(epoch.Claims, e)
	case *Event_Noted:
		epoch.Notes = append(epoch.Notes, e)
	case *Event_Opened:
		epoch.Openings = append(epoch.Openings, e)
	case *Event_Goodbye:
		epoch.Goodbyes = append(epoch.Goodbyes, e)
	case *Event_Outputs:
		epoch.Outputs = append(epoch.Outputs, e)
	case *Event_RightOutputs:
		epoch.RightOutputs = append(epoch.RightOutputs, kind.RightOutputs)
	case *Event_Received:
		epoch.Received = append(epoch.Received, e)
	case *Event_KeeperUsage:
		epoch.KeeperUsages = append(epoch.KeeperUsages, e)
	case *Event_Seated:
		epoch.Seats = append(epoch.Seats, e)
	case *Event_Effort:
		epoch.Checks += kind.Effort.GetChecks()
		epoch.Samples += kind.Effort.GetSamples()
	default:
		if s.observed[epoch] == nil {
			s.observed[epoch] = &Observed{Process: s.process, Results: map[string]*Results{}}
			epoch.Observers = append(epoch.Observers, s.observed[epoch])
		}
		s.observed[epoch].add(e)
	}
	return nil
}

func (s sorter) answer(e *Event) error {
	id := e.GetAnswer().GetId()
	b := s.waiting[id]
	if b == nil {
		return fmt.Errorf("ballot %d is answered but was not sent", id)
	}
	delete(s.waiting, id)
	b.Refusal, b.AtUs, b.TookUs = e.GetRefusal(), e.GetAtUs(), e.GetTookUs()
	if e.OK() {
		b.Receipt = e.GetAnswer()
	}
	return nil
}

func (o *Observed) add(e *Event) {
	switch kind := e.GetKind().(type) {
	case *Event_Streamed:
		o.Streamed = append(o.Streamed, e)
	case *Event_VerdictRead:
		o.VerdictReads = append(o.VerdictReads, e)
	case *Event_CommitteeRead:
		o.CommitteeReads = append(o.CommitteeReads, e)
	case *Event_EpochRead:
		o.EpochReads = append(o.EpochReads, e)
	case *Event_StatementRead:
		o.StatementReads = append(o.StatementReads, e)
	case *Event_Readback:
		o.Readbacks = append(o.Readbacks, e)
	case *Event_Accounts:
		o.Accounts = append(o.Accounts, kind.Accounts.GetAccounts()...)
	case *Event_Results:
		o.Results[string(kind.Results.GetDigest())] = kind.Results
	}
}
