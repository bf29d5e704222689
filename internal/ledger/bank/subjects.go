package bank

import (
	"fmt"
	"math/bits"
	"slices"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// The subjects of cutoffs, beside those of one ID, granted key or owner.
const (
	allOrders       = "all"
	holdSubject     = "hold"
	KeepersSubject  = "keepers"
	paramsSubject   = "params"
	paymentsSubject = "payments key"
	backupsSubject  = "backups"
	rulesSubject    = "rules"
	// someParamsSubject is cut off by an order that says which settings it sets, and paramsSubject by one that sets all.
	someParamsSubject = "some params"
)

// The prefixes of the subjects that are recognised again.
const (
	openedPrefix = "opened "
	fleetPrefix  = "fleet "
	paramPrefix  = "param "
	quotaPrefix  = "quota "
)

func keySubject(key []byte) string { return fmt.Sprintf("key %x", key) }

func ownerSubject(key []byte) string { return fmt.Sprintf("owner %x", key) }

// openedSubject is shared by all keys with one first byte, so that new accounts add at most 256 cutoffs to a checkpoint.
func openedSubject(key []byte) string { return fmt.Sprintf("%s%02x", openedPrefix, key[0]) }

// fleetSubject is cut off when an owner comes to have so many machines, if that is a multiple of fleetStep.
func fleetSubject(owner []byte, machines int) string {
	return fmt.Sprintf("%s%x %d", fleetPrefix, owner, machines)
}

// ownersSubjects returns those of an owner's order. A later one than the first is never told that its owner has no account.
func ownersSubjects(o *pb.OwnerOrder) []string {
	subjects := []string{ownerSubject(o.GetOwner()), fleetSubject(o.GetOwner(), leastFleet(o))}
	if o.GetNonce() == 1 {
		subjects = append(subjects, openedSubject(o.GetOwner()))
	}
	return subjects
}

// subjectsSetBy returns the subjects that can void an order, and that it cuts off when it is carried out.
func (v *View) subjectsSetBy(o *pb.Order) (subjects []string) {
	if o.PaymentsKey != nil {
		subjects = append(subjects, paymentsSubject)
	}
	if MainParams(o) != nil && o.GetSetsParams() == 0 {
		subjects = append(subjects, paramsSubject)
	}
	for left := o.GetSetsParams(); left != 0; left &= left - 1 {
		subjects = append(subjects, fmt.Sprint(paramPrefix, bits.TrailingZeros64(left)))
	}
	if o.GetClass() != protocol.MainClass {
		subjects = append(subjects, protocol.ClassSubject(o.GetClass()))
	}
	if o.HoldEpoch != nil {
		subjects = append(subjects, holdSubject)
	}
	subjects = append(subjects, leaseSubjects(o)...)
	if o.GetPayoutDelayMs() > 0 {
		subjects = append(subjects, payoutDelaySubject)
	}
	if o.GetUpgrade().GetVersion() > v.rules() {
		subjects = append(subjects, rulesSubject)
	}
	if len(o.GetRoster().GetSuccessions()) > len(v.Roster.GetSuccessions()) {
		subjects = append(subjects, protocol.OperatorSubject)
	}
	for _, g := range o.GetGrants() {
		subjects = append(subjects, keySubject(g.GetKey())) // guard: grant-cutoff
	}
	if o.GetRecovery() != nil {
		subjects = append(subjects, protocol.RecoverySubject)
	}
	if o.CloseBackups != nil || len(o.GetListBackups()) > 0 || o.ForgetBackup != nil && v.hasRules6() {
		subjects = append(subjects, backupsSubject)
	}
	if !v.hasRules6() {
		return subjects
	}
	if len(o.GetPaymentsKey()) > 0 {
		subjects = append(subjects, keySubject(o.GetPaymentsKey()))
	}
	for _, key := range slices.Concat(o.GetFreeze(), o.GetThaw()) {
		subjects = append(subjects, fmt.Sprintf("frozen %x", key))
	}
	subjects = append(subjects, banSubjects(o)...)
	if o.ResetPeak != nil {
		subjects = append(subjects, peakSubject(o.GetResetPeak()))
	}
	if o.GetGoLive().GetCancel() {
		subjects = append(subjects, goLiveSubject)
	}
	if o.GetKeeps() != "" {
		subjects = append(subjects, o.GetKeeps())
	}
	return subjects
}

// subjectsReliedOnBy returns the subjects that can void an order, and that it does not set.
// A roster is a change of the one in force, which a join replaces without using up a generation.
func subjectsReliedOnBy(o *pb.Order) (subjects []string) {
	if len(o.GetThaw()) > 0 {
		subjects = append(subjects, frozenSubject)
	}
	if o.GetRoster() != nil {
		subjects = append(subjects, KeepersSubject)
	}
	if len(o.GetPaymentsKey()) > 0 {
		subjects = append(subjects, keySubject(o.GetPaymentsKey()))
	}
	if o.GetSetsParams() > 0 {
		subjects = append(subjects, paramsSubject)
	}
	if o.GetGoLive().GetCancel() {
		subjects = append(subjects, importSubject)
	} else if o.GetGoLive() != nil {
		subjects = append(subjects, goLiveSubject)
	}
	// With at_once, an order sets all of the open epoch's settings.
	if MainParams(o) != nil && (o.GetSetsParams() == 0 || o.GetAtOnce()) {
		subjects = append(subjects, someParamsSubject)
	}
	return subjects
}

// subjectsDisturbedBy returns the subjects that an order cuts off when it is carried out, though they cannot void it.
func (v *View) subjectsDisturbedBy(o *pb.Order) (subjects []string) {
	// A keeper that gave a cancellation too early a date could otherwise force the upgrade.
	if o.GetUpgrade().GetVersion() == v.rules() {
		subjects = append(subjects, rulesSubject)
	}
	// This may end a takeover, and what was refused of the frozen key must stay so.
	if len(o.GetRecovery().GetCountersigner()) > 0 {
		subjects = append(subjects, protocol.OperatorSubject)
	}
	if o.PaymentsKey != nil && len(v.paymentsKey) > 0 && v.hasRules6() {
		subjects = append(subjects, keySubject(v.paymentsKey))
	}
	if len(o.GetFreeze()) > 0 && !v.hasRules6() {
		subjects = append(subjects, frozenSubject)
	}
	if o.GetSetsParams() > 0 {
		subjects = append(subjects, someParamsSubject)
	}
	if len(o.GetGoLive().GetRows()) > 0 {
		subjects = append(subjects, importSubject)
	}
	return subjects
}

// MainParams returns the settings that an order has for the main class, if any.
func MainParams(o *pb.Order) *pb.Params {
	if o.GetClass() != protocol.MainClass {
		return nil
	}
	return o.GetParams()
}

func peakSubject(class string) string { return "peak " + protocol.ClassName(class) }

// The subjects of going live. A cancellation sets the first and rows set the second, so that the parts of a list do not void each other.
const (
	goLiveSubject = "go live"
	importSubject = "import"
)
