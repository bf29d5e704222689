package tournament

import (
	"bytes"
	"crypto/sha256"
	"time"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Late is a raise with the work that the cartel does after the seal is due, while the freeze waits for the keepers' notes.
// A sound keeper takes no note by then.
type Late struct {
	// By is how long it works on. 0 makes no such raise.
	By time.Duration
	// Keepers is how many faulty ones log it, as a note that came in time.
	Keepers int
	// Dummy has one sound keeper hold an earlier note for the same score. Its root cannot be that of work still to be done.
	Dummy bool
	// AsPost has a faulty keeper log it as a plain claim too.
	AsPost bool
}

var dummyRoot = bytes.Repeat([]byte{0xdd}, sha256.Size)

// raiseLate plays the time from a seal_at until just before the freeze.
func (m *match) raiseLate(sealAt int64) {
	m.runTo(sealAt - 1)
	late, e, keys := m.strategy.Late, m.Open().Summary(), m.keySets[m.move.Keys]
	m.Now = sealAt + late.By.Milliseconds()
	var raises, dummies []*pb.Claim
	for i, units := range deal(m.cartelsWorkSoFar(), len(keys)) {
		raise, dummy := keys[i].claim(e).GetClaim(), keys[i].claim(e).GetClaim()
		raise.Score, dummy.Score, dummy.Root = units, units, dummyRoot
		raises, dummies = append(raises, raise), append(dummies, dummy)
	}
	// The sound keepers come last in the roster. Each has some note to log, such as a repeat of a claim.
	keepers := uint64(len(m.Open().Roster().GetKeepers()))
	if late.Dummy {
		m.post(m.NotesCommand(keepers, dummies...))
	}
	for sound := range uint64(protocol.Majority(int(keepers))) {
		m.post(m.NotesCommand(keepers-sound, keys[0].claim(e).GetClaim()))
	}
	for faulty := range uint64(late.Keepers) {
		m.post(m.NotesCommand(faulty+1, raises...))
	}
	for _, raise := range raises {
		if late.AsPost {
			m.LogAs(1, &pb.Command{Kind: &pb.Command_Claim{Claim: raise}})
		}
		p := m.byKey[protocol.Key(raise.GetHost())]
		p.score = m.Open().Standing(p.Public()).GetScore()
		p.done = p.score
	}
}
