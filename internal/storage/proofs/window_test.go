package proofs

import (
	"crypto/sha256"
	"testing"

	"kestrelgrid.example/assay/puzzle"
)

func TestOneFaultyKeeperOpensFewFilesAndHoldsUpNoProof(t *testing.T) {
	c, proof := newCluster(t, 3), []byte{1}
	victim := c.machines[1]
	// It is behind, so sound proofs are outside its window too.
	victim.store.Expect(0, 1, 0)
	for far := range uint64(1000) {
		victim.store.Deliver(3, encode(kindKeep, far, 1000+far, []unsaved{{digest: sha256.Sum256(proof), proof: proof}}))
	}
	c.wait(hop)
	if files := must(must(victim.disk.Sub("openings")).List()); len(files) != maxFarEpochs {
		t.Errorf("keeper 2 has %d files", len(files))
	}
	c.machines[2].store = nil
	c.save(10, c.machines[0])
	if held := c.holds(victim); held != 10 {
		t.Errorf("keeper 2 holds %d of 10 sound proofs", held)
	}
}

func TestAKeeperThatKeepsFallingBehindGoesOnTakingProofs(t *testing.T) {
	store := newCluster(t, 2).machines[0].store
	for open := uint64(1); open < 1000; open++ {
		store.Expect(open-1, open, 0)
		if !store.window.admit(2, open+maxFarEpochs, 1) {
			t.Fatalf("it refuses them in epoch %d", open)
		}
	}
}

func TestOneFaultyKeepersFilesOfOldEpochsDoNotPileUp(t *testing.T) {
	c, proof := newCluster(t, 3), []byte{1}
	victim := c.machines[1]
	for open := uint64(1000); open < 1020; open++ {
		victim.store.Expect(open-1, open, 0)
		for old := range uint64(40) {
			victim.store.Deliver(3, encode(kindKeep, old, (open-1000)*40+old, []unsaved{{digest: sha256.Sum256(proof), proof: proof}}))
		}
		c.wait(hop)
		if files := must(must(victim.disk.Sub("openings")).List()); len(files) != maxFarEpochs {
			t.Fatalf("in epoch %d, keeper 2 has %d files", open, len(files))
		}
		victim.store.Forget(0, open-1) // as at each settlement
		c.wait(hop)
	}
}

func TestOneFaultyKeepersProofsFillNoDisk(t *testing.T) {
	const open, leftBytes = 5, 8 * pageBytes
	for k, most := range map[kind]int64{kindKeep: leftBytes, kindFound: 0} {
		for _, epoch := range []uint64{open - 1, open, open + 1, 1000} {
			c := newCluster(t, 3)
			victim := c.machines[1].store
			victim.Expect(1, open, 0)
			victim.Refill(epoch)
			victim.window.admit(3, epoch, spareBytes-leftBytes)
			for i := range byte(100) {
				proof := []byte{i}
				victim.Deliver(3, encode(k, uint64(i), epoch, []unsaved{{digest: sha256.Sum256(proof), proof: proof}}))
				c.wait(hop)
			}
			if e := victim.files.epochs[epoch]; e != nil && e.current.size > most {
				t.Errorf("messages of kind %d have stored %d bytes for epoch %d", k, e.current.size, epoch)
			}
			if !victim.window.admit(1, epoch, batchBytes) {
				t.Errorf("a sound keeper has no room in epoch %d", epoch)
			}
		}
	}
}

func TestOneKeeperMayStoreEveryClaimsProofTwiceInEachEpoch(t *testing.T) {
	const claims = 100_000
	store := newCluster(t, 2).machines[0].store
	for open := uint64(1); open <= 3; open++ {
		store.Expect(1, open, claims)
		for i := range 2 * claims {
			if !store.window.admit(2, open, puzzle.Compact.MaxProofSize()) {
				t.Fatalf("it refuses proof %d of epoch %d", i, open)
			}
		}
	}
}
