package signing

import (
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// A blank is a place in a paper for one key's signature of one hash.
type blank struct {
	key, hash []byte
	place     *[]byte
}

// blanksOf works out every hash from the papers themselves, so a signer signs nothing but what Describe shows.
func blanksOf(d *pb.Draft) (blanks []blank) {
	network := d.GetNetwork()
	for _, p := range d.GetPapers() {
		own := blank{key: p.GetKey(), place: &p.Signature}
		switch kind := p.GetKind().(type) {
		case *pb.Paper_Order:
			own.hash, own.place = protocol.OrderHash(network, kind.Order), &kind.Order.Signature
			blanks = append(blanks, rostersBlanks(network, p.GetKey(), kind.Order.GetRoster())...)
			blanks = append(blanks, stepsBlanks(network, own.hash, kind.Order.GetRecovery())...)
		case *pb.Paper_Proposal:
			own.hash = protocol.ProposalHash(network, kind.Proposal)
		case *pb.Paper_Relays:
			own.hash, own.place = protocol.RelaysHash(network, kind.Relays), &kind.Relays.Signature
			if sites := kind.Relays.GetSites(); sites != nil {
				blanks = append(blanks, blank{p.GetKey(), protocol.SitesHash(network, kind.Relays), &sites.Signature})
			}
		case *pb.Paper_Reservation:
			own.hash = protocol.ReservationHash(network, kind.Reservation)
		case *pb.Paper_Vouch:
			own.hash = protocol.SnapshotVouchHash(network, kind.Vouch.GetKeeper(), kind.Vouch.GetStartId(), kind.Vouch.GetSnapshot())
		case *pb.Paper_Renewal:
			own.hash = protocol.RenewalHash(network, kind.Renewal)
		case *pb.Paper_Approval:
			own.hash, own.place = protocol.ApprovalHash(network, kind.Approval), &kind.Approval.Approval
		default:
			continue
		}
		blanks = append(blanks, own)
	}
	return blanks
}

// newSuccession returns a roster's last succession, if its key has yet to accept it.
func newSuccession(r *pb.Roster) *pb.Succession {
	chain := r.GetSuccessions()
	if len(chain) == 0 || len(chain[len(chain)-1].GetAcceptance()) > 0 {
		return nil
	}
	return chain[len(chain)-1]
}

func rostersBlanks(network, key []byte, r *pb.Roster) []blank {
	// Clients would follow a signed proposal, which may never be ordered.
	if len(r.GetCommits()) == 0 {
		return nil
	}
	ordered, next := protocol.OrderedRosterHash(network, r), newSuccession(r)
	if next == nil {
		return []blank{{key, ordered, &r.Signature}}
	}
	succession := protocol.SuccessionHash(network, len(r.GetSuccessions()), next.GetKey())
	blanks := []blank{{next.GetKey(), succession, &next.Acceptance}, {next.GetKey(), ordered, &r.Signature}}
	if !protocol.IsRecovery(next) {
		blanks = append(blanks, blank{key, succession, &next.Signature})
	}
	return blanks
}

func stepsBlanks(network, orderHash []byte, step *pb.RecoveryStep) (blanks []blank) {
	if key := step.GetAppoint(); len(key.GetKey()) > 0 {
		blanks = append(blanks, blank{key.GetAppointer(), protocol.AppointmentHash(network, key.GetKey()), &key.Appointment})
	}
	if len(step.GetCountersigner()) > 0 {
		blanks = append(blanks, blank{step.GetCountersigner(), protocol.CountersignatureHash(orderHash), &step.Countersignature})
	}
	return blanks
}
