package history

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"slices"
	"sync"

	"kestrelgrid.example/assay/internal/lab/testnet/scenario"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// shortener gives one file's calls their short forms, so that a checker reads each kind of call in one form.
type shortener struct {
	*History
	network []byte
	// hosts returns each host's index, by its name and by its key in hex.
	hosts  func() map[string]uint32
	events []*Event
	// nextFact is the first that none of the file's streams has given.
	nextFact uint64
}

// addShortForms decodes the files' calls, and adds their short forms to the files.
func (h *History) addShortForms(files []File) error {
	hosts, network := sync.OnceValue(h.hostIndexes), protocol.NetworkID(h.Network)
	for i, f := range files {
		s := shortener{History: h, network: network, hosts: hosts, events: slices.Clip(f.Events)}
		for _, e := range f.Events {
			if e.GetCall() == nil {
				continue
			}
			c, err := decodeCall(e)
			if err != nil {
				return fmt.Errorf("%s: a call cannot be read: %w", f.Name, err)
			}
			h.Calls = append(h.Calls, c)
			s.shorten(c)
		}
		files[i].Events = s.events
	}
	return nil
}

func (h *History) hostIndexes() map[string]uint32 {
	hosts := map[string]uint32{}
	for index, role := range h.Roles {
		hosts[role.GetName()], hosts[hex.EncodeToString(role.GetKey())] = index, index
	}
	return hosts
}

func (s *shortener) shorten(c Exchange) {
	switch r := c.Request.(type) {
	case *pb.PostClaimRequest:
		s.addPost(c, r.GetClaim().GetEpoch(), r.GetClaim().GetHost(), &Event_Claimed{NewClaimed(r.GetClaim())})
	case *pb.PostNoteRequest:
		s.addPost(c, r.GetClaim().GetEpoch(), r.GetClaim().GetHost(), &Event_Noted{NewClaimed(r.GetClaim())})
	case *pb.PostOpeningRequest:
		o := r.GetOpening()
		s.addPost(c, o.GetEpoch(), o.GetHost(), &Event_Outputs{&Outputs{Root: o.GetRoot(), Outputs: o.GetOutputs()}})
		s.addPost(c, o.GetEpoch(), o.GetHost(), &Event_Opened{&Opened{ProofDigest: o.GetProofDigest()}})
	case *pb.PostGoodbyeRequest:
		s.addPost(c, r.GetGoodbye().GetEpoch(), r.GetGoodbye().GetHost(), &Event_Goodbye{new(Goodbye)})
	case *pb.PostBallotRequest:
		s.addBallot(c, r.GetBallot())
	case *pb.GetVerdictRequest:
		answer, _ := c.Response.(*pb.GetVerdictResponse)
		s.add(c, r.GetEpoch(), &Event_VerdictRead{NewVerdictRead(s.keyOf(r.GetHost()), answer)})
	case *pb.GetCommitteeRequest:
		answer, _ := c.Response.(*pb.GetCommitteeResponse)
		s.add(c, r.GetEpoch(), &Event_CommitteeRead{NewCommitteeRead(s.keyOf(r.GetHost()), cmp.Or(r.GetRound(), protocol.FirstRound), answer)})
	}
	switch answer := c.Response.(type) {
	case *pb.GetEpochResponse:
		s.add(c, answer.GetEpoch().GetNumber(), &Event_EpochRead{&EpochRead{Summary: answer.GetEpoch()}})
	case *pb.ListStatementResponse:
		// A statement is of no one epoch.
		if read := NewStatementRead(answer.GetHost(), answer); read != nil {
			s.add(c, 1, &Event_StatementRead{read})
		}
	case *pb.Fact:
		if answer.GetSeq() == s.nextFact {
			s.nextFact++
			s.add(c, answer.GetEpoch(), &Event_Streamed{&Streamed{Facts: []*pb.Fact{answer}}})
		}
	}
}

// keyOf returns the key of a host that a request names.
func (s *shortener) keyOf(host string) []byte {
	if index, known := s.hosts()[host]; known {
		return s.Roles[index].GetKey()
	}
	key, _ := hex.DecodeString(host) // an unknown name has no key, and so no claim
	return key
}

func (s *shortener) add(c Exchange, epoch uint64, kind isEvent_Kind) *Event {
	e := &Event{AtUs: c.GetAtUs(), TookUs: c.GetTookUs(), Epoch: epoch, Keeper: c.GetKeeper(), Refusal: c.GetRefusal(), Kind: kind}
	s.events = append(s.events, e)
	return e
}

func (s *shortener) addPost(c Exchange, epoch uint64, key []byte, kind isEvent_Kind) {
	s.add(c, epoch, kind).Host = s.indexOf(key)
}

// indexOf gives a key with no role an index that no host has, so that the checkers miss its posts on the record.
func (s *shortener) indexOf(key []byte) uint32 {
	if index, known := s.hosts()[hex.EncodeToString(key)]; known {
		return index
	}
	return maxHosts
}

func (s *shortener) addBallot(c Exchange, b *pb.Ballot) {
	sent := NewSent(uint64(len(s.events)), s.network, b)
	if s.Roles[s.indexOf(b.GetValidator())].BehaviourIn(b.GetEpoch()) == scenario.Rogue {
		sent.Flaw = Flaw_FLAW_STRAY
	}
	response, _ := c.Response.(*pb.PostBallotResponse)
	s.addPost(c, b.GetEpoch(), b.GetValidator(), &Event_Sent{sent})
	s.addPost(c, b.GetEpoch(), b.GetValidator(), &Event_Answer{NewAnswer(sent.GetId(), response.GetReceipt())})
}

// NewClaimed returns the short form of a claim.
func NewClaimed(c *pb.Claim) *Claimed {
	return &Claimed{Score: c.GetScore(), Challenge: ShortChallenge(c.GetChallenge()), Signer: c.GetSigner()}
}

// BallotHash returns the value of [Sent.Hash] for a ballot.
func BallotHash(network []byte, b *pb.Ballot) uint64 {
	return binary.BigEndian.Uint64(protocol.BallotHash(network, b))
}

// NewSent returns the short form of a ballot.
func NewSent(id uint64, network []byte, b *pb.Ballot) *Sent {
	return &Sent{Id: id, Hash: BallotHash(network, b), Round: b.GetRound(), Votes: b.GetVotes()}
}

// NewAnswer returns the short form of a receipt.
func NewAnswer(id uint64, receipt *pb.Receipt) *Answer {
	fates := make([]byte, len(receipt.GetFates()))
	for i, fate := range receipt.GetFates() {
		fates[i] = byte(fate)
	}
	return &Answer{Id: id, Index: receipt.GetIndex(), Stamp: receipt.GetStamp(), Fates: fates, Keeper: receipt.GetKeeper()}
}

// NewVerdictRead returns the short form of an answer about a claim's verdict.
func NewVerdictRead(claimant []byte, answer *pb.GetVerdictResponse) *VerdictRead {
	return &VerdictRead{Claimant: claimant, Acceptance: answer.GetAcceptance(), Verdict: answer.GetVerdict(), Resolution: answer.GetResolution()}
}

// NewCommitteeRead returns the short form of an answer about a claim's committee.
func NewCommitteeRead(claimant []byte, round uint32, answer *pb.GetCommitteeResponse) *CommitteeRead {
	read := &CommitteeRead{Claimant: claimant, Round: round, SealId: answer.GetSealId()}
	if answer != nil {
		var keys [][]byte
		for _, slot := range answer.GetSlots() {
			keys = append(keys, slot.GetKey())
		}
		read.Members = MembersHash(keys)
	}
	return read
}

// NewStatementRead returns the short form of a page of newest lines, or nil if the keeper had not come to any yet.
func NewStatementRead(host []byte, page *pb.ListStatementResponse) *StatementRead {
	if page.GetLines() == nil && page.GetNextPageToken() != "" {
		return nil
	}
	return &StatementRead{Host: host, Lines: page.GetLines()}
}
