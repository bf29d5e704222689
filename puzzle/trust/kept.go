package trust

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/cpu"

	"kestrelgrid.example/assay/internal/support/canon"
)

// saveGap is how often a trial is stored while it goes on.
const saveGap = 10 * time.Second

// engines names all that the engines' code depends on: this very program, and the processor's features.
var engines = sync.OnceValues(func() ([]byte, error) {
	// Unlike its path, this stays the running program when an upgrade replaces the file.
	program, err := os.Open("/proc/self/exe")
	if err != nil {
		path, _ := os.Executable() // no file has an empty path
		program, err = os.Open(path)
	}
	if err != nil {
		return nil, err
	}
	defer program.Close()
	hash := sha256.New()
	fmt.Fprint(hash, cpu.X86, cpu.ARM64)
	_, err = io.Copy(hash, program)
	return hash.Sum(nil), err
})

// keptTrial is a module's trial in a store.
type keptTrial struct {
	module Module
	store  Store
	name   [32]byte
	// passed is how many units the stored one has passed. Nothing is stored until that is known.
	passed int
	known  bool
}

// restore takes up the stored trial, if that has got further than this process's.
func (k *keptTrial) restore() error {
	own, err := engines()
	if err != nil {
		return fmt.Errorf("read this program: %w", err)
	}
	hash := k.module.Hash()
	k.name = [32]byte(canon.New("trial").Bytes(own).Bytes(hash[:]).Uint(uint64(k.module.Cost())).Bytes(fmt.Append(nil, k.module.Compiled())).Sum())
	stored, err := k.store.LoadTrial(k.name)
	k.known = err == nil
	cases := make([]trialCase, TrialUnits)
	if _, short := binary.Decode(stored, binary.BigEndian, cases); short != nil {
		return err
	}
	for _, c := range cases {
		if c.Passed {
			k.passed++
		}
	}
	t := k.module.Trial()
	t.mu.Lock()
	defer t.mu.Unlock()
	if k.passed > t.passed {
		t.cases, t.passed = cases, k.passed
		t.complete.Store(t.passed == TrialUnits)
	}
	return nil
}

// due returns when to save next, or nil if there is no more to store. An outvoted engine's trial is not stored, as it has not passed.
func (k *keptTrial) due() <-chan time.Time {
	if !k.known || k.passed == TrialUnits || k.module.Miss().Happened() {
		return nil
	}
	return time.After(saveGap)
}

func (k *keptTrial) save() error {
	t := k.module.Trial()
	t.mu.Lock()
	passed := t.passed
	encoded, err := binary.Append(nil, binary.BigEndian, t.cases)
	t.mu.Unlock()
	if err != nil || passed <= k.passed || k.module.Miss().Happened() {
		return err
	}
	if err := k.store.SaveTrial(k.name, encoded); err != nil {
		return err
	}
	k.passed = passed
	return nil
}
