package signing

import (
	"bytes"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Describe says in words all that a draft's signatures would allow. It trusts nothing in the draft that they do not cover.
func Describe(d *pb.Draft) string {
	w := &words{draft: d}
	for _, p := range d.GetPapers() {
		switch kind := p.GetKind().(type) {
		case *pb.Paper_Order:
			w.order(kind.Order, p.GetReplaced())
		case *pb.Paper_Proposal:
			w.say("Shares of the group key are dealt to these keepers:")
			w.keepers(kind.Proposal)
		case *pb.Paper_Relays:
			w.say("Hosts are sent to these %d relays and no others:", len(kind.Relays.GetRelays()))
			for _, r := range kind.Relays.GetRelays() {
				w.say("  relay %d at %q, with the TLS key %x", r.GetId(), r.GetAddress(), r.GetTlsKeyHash())
			}
			for _, site := range kind.Relays.GetSites().GetSites() {
				w.say("The site %q has keepers %v and relays %v.", site.GetName(), site.GetKeepers(), site.GetRelays())
			}
		case *pb.Paper_Reservation:
			w.say("The numbers up to %d are reserved for the next list of relays. That changes no relay.", kind.Reservation)
		case *pb.Paper_Vouch:
			w.say("Keeper %d may trust its disk until it restarts. If that is an old copy, verdicts can be lost.", kind.Vouch.GetKeeper())
			if snapshot := kind.Vouch.GetSnapshot(); len(snapshot) > 0 {
				w.say("It may replace its whole state with snapshot %x, on its leader's word alone.", snapshot)
			}
		case *pb.Paper_Renewal:
			w.renewal(kind.Renewal)
		case *pb.Paper_Approval:
			w.say("Owner %x may adopt host %x, with all its funds.", kind.Approval.GetOwner(), kind.Approval.GetHost())
		}
	}
	return w.String()
}

type words struct {
	strings.Builder
	draft *pb.Draft
}

func (w *words) say(format string, args ...any) { fmt.Fprintf(w, format+"\n", args...) }

// members spells out a key, if it is known to be a joint one.
func (w *words) members(key []byte) {
	if joint := jointKey(w.draft, key); joint != nil {
		w.say("  That key is any %d of these:", joint.GetThreshold())
		for _, member := range joint.GetMembers() {
			w.say("    %x", member)
		}
	}
}

func (w *words) order(o *pb.Order, replaced *pb.Params) {
	w.say("Order %q, which can be sent until epoch %d:", o.GetId(), o.GetEpoch()+protocol.OrderEpochs)
	for _, g := range o.GetGrants() {
		w.say("Key %x %s.", g.GetKey(), DescribeGrant(g))
		w.members(g.GetKey())
	}
	switch {
	case len(o.GetPaymentsKey()) > 0:
		w.say("Key %x becomes the payments key, which may debit with no limit.", o.GetPaymentsKey())
	case o.PaymentsKey != nil:
		w.say("The payments key is revoked.")
	}
	switch {
	case o.GetHoldEpoch() > 0:
		w.say("Epoch %d and later ones are held.", o.GetHoldEpoch())
	case o.HoldEpoch != nil:
		w.say("Any hold is lifted.")
	}
	for _, ban := range o.GetBans() {
		w.say("Key %x is BANNED, with any machines that it owns, %s.", ban.GetKey(), protocol.BanTerms(ban))
	}
	for _, key := range o.GetUnbans() {
		w.say("Any ban on key %x is lifted.", key)
	}
	w.goLive(o.GetGoLive())
	w.step(o.GetRecovery())
	w.roster(o.GetRoster())
	if d := o.GetDealing(); d != nil {
		w.say("They get their shares of the group key from %d deals and %d escrows.", len(d.GetDeals()), len(d.GetEscrows()))
	}
	if o.GetParams() != nil {
		if !bytes.Equal(protocol.ParamsHash(replaced), o.GetReplacesParams()) {
			replaced = nil
		}
		w.settings(o.GetParams(), replaced)
	}
	// Whatever has no sentence above is listed by its fields, so a kind of order that is added later cannot go unseen.
	rest := proto.CloneOf(o)
	rest.Id, rest.Epoch, rest.SeenIndex, rest.Signer, rest.Signature = "", 0, 0, nil, nil
	rest.Grants, rest.PaymentsKey, rest.HoldEpoch, rest.Recovery, rest.Roster = nil, nil, nil, nil, nil
	rest.Params, rest.ReplacesParams, rest.SetsParams, rest.Dealing = nil, nil, 0, nil
	rest.Bans, rest.Unbans, rest.GoLive = nil, nil, nil
	w.fields(rest)
}

func (w *words) goLive(part *pb.GoLive) {
	if part.GetCancel() {
		w.say("The rows that are loaded are dropped, and the network stays in shadow.")
	} else if part != nil {
		w.say("These rows follow the first %d of the %d in list %x. With all of them, the network GOES LIVE, for good.", part.GetFirstRow(), part.GetLength(), part.GetListHash())
	}
	for _, row := range part.GetRows() {
		w.say("  key %x gets a balance of %d, and an old weight of %d", row.GetHost(), row.GetBalance(), row.GetWeight())
	}
}

func (w *words) step(step *pb.RecoveryStep) {
	switch key := step.GetAppoint(); {
	case step.GetTakeOver() && step.GetKeepGrants():
		w.say("The recovery key begins to take over, and the operator's key is frozen. Grants stay.")
	case step.GetTakeOver():
		w.say("The recovery key begins to take over, the operator's key is frozen, and all grants are revoked.")
	case len(key.GetKey()) > 0:
		w.say("Key %x becomes the recovery key, which can TAKE THE NETWORK OVER after %s.", key.GetKey(), time.Duration(key.GetDelayMs())*time.Millisecond)
		w.members(key.GetKey())
	case step != nil:
		w.say("The network is left with no recovery key.")
	}
	if len(step.GetCountersigner()) > 0 {
		w.say("Recovery key %x agrees, so this counts at once and ends any takeover.", step.GetCountersigner())
	}
}

func (w *words) roster(r *pb.Roster) {
	if next := newSuccession(r); next != nil {
		w.say("Key %x BECOMES THE OPERATOR'S, and the present one can do nothing more.", next.GetKey())
		w.members(next.GetKey())
	}
	switch {
	case r == nil:
		return
	case len(r.GetCommits()) == 0:
		w.say("These are proposed as the keepers of generation %d:", r.GetGeneration())
	default:
		w.say("These are the keepers of generation %d:", r.GetGeneration())
	}
	w.keepers(r)
}

func (w *words) keepers(r *pb.Roster) {
	for _, k := range r.GetKeepers() {
		w.say("  keeper %d at %q and %q, with key %x", k.GetId(), k.GetAddress(), k.GetPeerAddress(), k.GetKey())
	}
}

func (w *words) renewal(text string) {
	if block, _ := pem.Decode([]byte(text)); block != nil {
		if c, err := x509.ParseCertificate(block.Bytes); err == nil {
			w.say("A server takes a certificate for %q and %v, which lasts until %s.", c.DNSNames, c.IPAddresses, c.NotAfter.Format(time.DateOnly))
			return
		}
	}
	w.say("A server takes a certificate that cannot be read.")
}

// DescribeGrant says what a key may do, such as "may deposit and name, moving up to 500 a day".
func DescribeGrant(g *pb.Grant) string {
	if len(g.GetRights()) == 0 {
		return "may do nothing"
	}
	text := "may " + strings.Join(protocol.RightNames(g.GetRights()), " and ")
	switch g.GetLimit() {
	case 0:
	case protocol.NoLimit:
		text += ", with no limit"
	default:
		text += fmt.Sprintf(", moving up to %d a day", g.GetLimit())
	}
	if g.GetUntil() != 0 {
		text += ", until " + time.UnixMilli(g.GetUntil()).UTC().Format(time.RFC3339)
	}
	if g.GetQuota() != 0 {
		text += fmt.Sprintf(", with a quota of %d rows", g.GetQuota())
	}
	if g.GetRole() != "" {
		text += fmt.Sprintf(", in the role %q", g.GetRole())
	}
	return text
}
