package rules2

import (
	"bytes"
	"slices"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// seal freezes the snapshot. Only after this does any keeper sign for the seed.
func (l *Ledger) seal() {
	e := l.epoch
	known, newcomers := l.admitClaims()
	e.sealed = slices.Concat(known, newcomers)
	list := make([]*pb.Claim, len(e.sealed))
	for i, c := range e.sealed {
		c.index = uint32(i)
		list[i] = &pb.Claim{Host: c.host[:], Score: c.score, Root: c.root[:]}
	}
	e.snapshot = &pb.Seal{
		Epoch: e.Number(), Attempt: e.summary.GetAttempt(), CheckpointHash: e.beforeHash, Challenge: e.summary.GetChallenge(),
		ParamsHash: protocol.ParamsHash(e.params()), TableHash: e.table.Hash(), TotalWeight: e.table.Total(),
		ClaimsHash: protocol.ClaimsHash(list), Claims: uint32(len(list)), KnownClaims: uint32(len(known)),
	}
	e.open, e.counts().Claims, e.summary.SealedAt = len(list), uint32(len(list)), l.now
	l.listMembers()
	// Hosts have nothing to do until the seed exists, so they are not woken.
	revision := e.summary.GetRevision()
	l.enter(pb.Phase_PHASE_SEALED)
	e.summary.Revision = revision
}

func (l *Ledger) listMembers() {
	e := l.epoch
	e.byKey, e.byName = make(map[protocol.Key]*member, len(e.sealed)), make(map[string]*member, len(e.sealed))
	add := func(key protocol.Key, row int) {
		m := &member{key: key, name: l.bank.byKey[key].name, row: row, claim: e.claims[key]}
		e.members, e.byKey[key] = append(e.members, m), m
		if m.name != "" {
			e.byName[m.name] = m
		}
	}
	for row := range e.table.Len() {
		add(protocol.Key(e.table.Row(row).ID), row)
	}
	e.seats = slices.Clone(e.members)
	for _, c := range e.sealed {
		if e.byKey[c.host] == nil {
			add(c.host, -1)
		}
	}
	slices.SortFunc(e.members, func(a, b *member) int { return compareKeys(a.key, b.key) })
	for i, m := range e.members {
		m.position = i
	}
}

func compareKeys(a, b protocol.Key) int { return bytes.Compare(a[:], b[:]) }

// beginValidation completes the seal with its seed, and starts the window.
func (l *Ledger) beginValidation(seed []byte) {
	e := l.epoch
	e.snapshot.Seed = seed
	e.snapshot.Id = protocol.SealID(l.network, e.snapshot)
	window := e.windows.validationMs
	e.summary.Seal, e.summary.SeedAt, e.summary.Midpoint, e.summary.Deadline = e.snapshot, l.now, l.now+window/2, l.now+window
	for _, round := range []uint32{protocol.FirstRound, protocol.SecondRound} {
		e.draws[round-1] = protocol.NewDraw(e.summary, round)
	}
	e.clock = clock{}
	l.enter(pb.Phase_PHASE_VALIDATION)
}

// needSeal refuses a command that does not rest on the open epoch's seal.
func (l *Ledger) needSeal(epoch uint64, sealID []byte) error {
	if err := l.needEpoch(epoch); err != nil {
		return err
	}
	if err := l.epoch.needSeed(); err != nil {
		return err
	}
	if want := l.epoch.snapshot.GetId(); !bytes.Equal(sealID, want) {
		return pb.Refuse(pb.Reason_REASON_DRIFTED, "the seal of epoch %d has ID %x, not %.32x; fetch it again", epoch, want, sealID)
	}
	return nil
}

func (e *Epoch) needSeed() error {
	if e.Phase() < pb.Phase_PHASE_VALIDATION {
		return pb.Refuse(pb.Reason_REASON_NOT_SEALED, "epoch %d is not sealed yet", e.Number())
	}
	return nil
}
