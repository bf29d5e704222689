package misses

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"

	"kestrelgrid.example/assay/internal/storage/disk"
)

const (
	// TrialsName is that of the file of trials. Each line has a name, a checksum and a trial.
	TrialsName = "trials"
	// mostTrials is one for each class of the largest network. The oldest go first.
	mostTrials = 17
)

// LoadTrial returns nil for a trial that is missing or damaged, which then runs again.
func (f *File) LoadTrial(name [32]byte) ([]byte, error) {
	lines, err := f.lines(TrialsName)
	for _, line := range lines {
		encoded := line[strings.LastIndexByte(line, ' ')+1:]
		trial, _ := base64.StdEncoding.DecodeString(encoded) // the checksum shows any damage
		if line == trialLine(name, trial) {
			return trial, nil
		}
	}
	return nil, err
}

// SaveTrial replaces any of the same name.
func (f *File) SaveTrial(name [32]byte, trial []byte) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	lines, err := f.lines(TrialsName)
	if err != nil {
		return err
	}
	lines = slices.DeleteFunc(lines, func(line string) bool { return strings.HasPrefix(line, hex.EncodeToString(name[:])) })
	kept := strings.Join(lines[:min(len(lines), mostTrials-1)], "")
	return disk.WriteFile(f.Dir, TrialsName, []byte(trialLine(name, trial)+kept))
}

func trialLine(name [32]byte, trial []byte) string {
	return fmt.Sprintf("%x %x %s\n", name, sha256.Sum256(trial), base64.StdEncoding.EncodeToString(trial))
}
