package proofs

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"slices"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/proto"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func signerOf(keeper uint64) protocol.Signer {
	return protocol.Signer{Key: ed25519.NewKeyFromSeed(bytes.Repeat([]byte{byte(keeper)}, ed25519.SeedSize))}
}

// verifyOpenings takes an opening for sound if its outputs are its proof.
func verifyOpenings(openings []*pb.Opening) error {
	if slices.ContainsFunc(openings, func(o *pb.Opening) bool { return !bytes.Equal(o.GetOutputs(), o.GetProof()) }) {
		return errors.New("a false proof")
	}
	return nil
}

// saveOpening saves an opening at keeper 1.
func (c *cluster) saveOpening(outputs, proof string) (o *pb.Opening, witness *pb.Witness, err error) {
	digest, ended := sha256.Sum256([]byte(proof)), false
	o = &pb.Opening{Epoch: epoch, Outputs: []byte(outputs), ProofDigest: digest[:]}
	c.machines[0].store.SaveOpening(o, []byte(proof), func(w *pb.Witness, failure error) { witness, err, ended = w, failure, true })
	c.until("the save ended", func() bool { return ended })
	c.saved[digest] = []byte(proof)
	return o, witness, err
}

func TestOneFaultyWitnessHoldsUpNoOpening(t *testing.T) {
	for name, fault := range map[string]func(*Config){
		"refuses":       func(c *Config) { c.VerifyOpenings = func([]*pb.Opening) error { return errors.New("no") } },
		"signs falsely": func(c *Config) { c.Signer = signerOf(9) },
	} {
		for _, size := range []int{3, 5} {
			c := newCluster(t, size)
			fault(&c.machines[1].store.config)
			o, witness, err := c.saveOpening("sound", "sound")
			want := signerOf(witness.GetKeeper()).Witness(witness.GetKeeper(), []*pb.Opening{o})
			if err != nil || witness.GetKeeper() <= 2 || !bytes.Equal(witness.GetSignature(), want.GetSignature()) || c.now > 10*hop {
				t.Errorf("keeper 2 of %d %s: after %v the save gives {%v}, %v", size, name, c.now, witness, err)
			}
			c.expectCopies(protocol.Majority(size), size)
		}
	}
}

func TestOneFaultyKeeperGetsNoWitnessForAFalseOpening(t *testing.T) {
	if _, witness, err := newCluster(t, 5).saveOpening("false", "sound"); witness != nil || !errors.Is(err, errGivenUp) {
		t.Errorf("the save gives {%v}, %v", witness, err)
	}
}

func TestALoneKeeperNeedsNoWitness(t *testing.T) {
	if _, witness, err := newCluster(t, 1).saveOpening("sound", "sound"); witness != nil || err != nil {
		t.Errorf("the save gives {%v}, %v", witness, err)
	}
}

func TestOneFaultyKeeperReplacesNoProof(t *testing.T) {
	c := newCluster(t, 5)
	c.save(1, c.machines[0])
	junk := encode(kindKeep, 1, epoch, []unsaved{{digest: c.logged[0], proof: []byte("junk")}})
	for _, m := range c.machines[:4] {
		m.store.Deliver(5, junk)
	}
	c.wait(10 * hop)
	c.expectCopies(3, 3)
}

func TestOnlyOneHolderChecksAnOpening(t *testing.T) {
	c := newCluster(t, 5)
	var checks atomic.Int32
	for _, m := range c.machines {
		m.store.config.VerifyOpenings = func([]*pb.Opening) error {
			checks.Add(1)
			return nil
		}
	}
	if _, witness, err := c.saveOpening("once", "once"); witness == nil || err != nil || checks.Load() != 1 {
		t.Errorf("after %d checks the save gives {%v}, %v", checks.Load(), witness, err)
	}
	c.expectCopies(3, 3)
}

func TestAWitnessSignsOnlyIfEachProofHasOneOpening(t *testing.T) {
	proof := []byte("sound")
	digest := sha256.Sum256(proof)
	opening := must(proto.Marshal(&pb.Opening{Epoch: epoch, Outputs: proof, ProofDigest: digest[:]}))
	pair := []unsaved{{digest: digest, proof: proof, encodedOpening: opening}}
	for _, test := range []struct{ proofs, openings int }{{1, 1}, {2, 1}, {1, 2}} {
		data := encode(kindKeep, 1, epoch, slices.Repeat(pair, test.proofs))
		m, _ := parseMessage(appendOpenings(data, slices.Repeat(pair, test.openings)))
		m.splitOpenings()
		d := delivery{from: 2, message: m}
		newCluster(t, 1).machines[0].store.check(&d)
		if signed := len(d.signature) > 0; signed != (test.proofs == test.openings) || d.rejected == signed {
			t.Errorf("%+v: it signs: %v, and rejects: %v", test, signed, d.rejected)
		}
	}
}
