package disk

import (
	"fmt"
	"math/bits"
	"regexp"
	"strconv"
)

// VersionError reports a file in a format that this program does not read.
// It is not damage, so the file must be kept.
type VersionError struct {
	Path string
	// Found is the file's version, and Newest the last that this program reads.
	Found, Newest uint64
}

func (e *VersionError) Error() string {
	return fmt.Sprintf("%s has format version %d, and this program reads up to version %d: "+
		"run the release that wrote it", e.Path, e.Found, e.Newest)
}

// magicShape is how the files of the log and of the archive start, in every version.
var magicShape = regexp.MustCompile(`^assay/([1-9][0-9]{0,8})/`)

const largestDigit = 9

func magicVersion(start string) (version uint64, ok bool) {
	match := magicShape.FindStringSubmatch(start)
	if match == nil {
		return 0, false
	}
	version, err := strconv.ParseUint(match[1], 10, 64)
	return version, err == nil
}

// CheckMagic returns nil if the data starts with magic, a *VersionError if it
// starts as another version's file does, and otherwise a *CorruptError.
//
// No checksum covers a magic, so a version that is one flipped bit from ours
// counts as damage. So 3, 5 and 9 cannot follow version 1, nor 6 version 2.
func CheckMagic(path string, data []byte, magic string) error {
	start := string(data[:min(len(data), len(magic))])
	if start == magic {
		return nil
	}
	ours, _ := magicVersion(magic)
	found, named := magicVersion(start)
	reason := fmt.Sprintf("it starts with %q, not %q", start, magic)
	switch {
	case !named || found == ours:
	case found <= largestDigit && bits.OnesCount64(found^ours) == 1:
		reason += fmt.Sprintf(", and no release writes version %d", found)
	default:
		return &VersionError{Path: path, Found: found, Newest: ours}
	}
	return &CorruptError{Path: path, Reason: reason}
}
