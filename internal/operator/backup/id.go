package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strconv"
	"strings"

	"kestrelgrid.example/assay/internal/storage/disk"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

const (
	// idFile has the number under which the record lists the backup. Only one that a keeper has streamed to has it.
	idFile = "id"
	// An ID has nine digits.
	leastID, mostID = 100_000_000, 999_999_999
	// proposalName has a round and an ID. Such files are there only while keepers agree on the ID.
	proposalPrefix = idFile + "-proposed-"
	proposalName   = proposalPrefix + "%d-%d"
)

func readID(ctx context.Context, s store) (uint64, error) {
	text, err := s.Get(ctx, idFile)
	if err != nil {
		return 0, err
	}
	return parseID(s.Path(idFile), text)
}

// idAt is readID for a place that may hold no backup. It creates no folder.
func idAt(at place) (uint64, error) {
	name := path.Join(entriesFolder, idFile)
	text, err := at.read(name)
	if err != nil {
		return 0, err
	}
	return parseID(at.path(name), text)
}

func parseID(path string, text []byte) (uint64, error) {
	id, err := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 64)
	if err != nil || id < leastID {
		return 0, &disk.CorruptError{Path: path, Reason: "it holds no backup's ID"}
	}
	return id, nil
}

// findListed returns the listed backup that an ID names, or nil. The file has no checksum, which version 5 could not read. But IDs
// are random, so two differ in just one digit once in ten million times, and the list itself shows which digit has rotted.
func findListed(id uint64, listed []*pb.Backup) (near *pb.Backup) {
	for _, b := range listed {
		differing := 0
		for x, y := id, b.GetId(); x != y; x, y = x/10, y/10 {
			if x%10 != y%10 {
				differing++
			}
		}
		if differing == 0 {
			return b
		}
		if differing == 1 && hasWorked(b) {
			near = b
		}
	}
	return near
}

// mendDigit is given the ID that a place holds. If a digit of that has rotted, it writes and returns the listed one.
func mendDigit(at place, id uint64, listed []*pb.Backup) (uint64, error) {
	b := findListed(id, listed)
	if b == nil || b.GetId() == id {
		return id, nil
	}
	return b.GetId(), putIDAt(at, b.GetId())
}

func putIDAt(at place, id uint64) error {
	entries, err := at.sub(entriesFolder)
	if err != nil {
		return err
	}
	return putID(context.Background(), folderStore{entries}, id)
}

// giveID gives a backup a random ID, unless it has one. Keepers that do so at once all write the same.
func giveID(ctx context.Context, s store) error {
	id, err := agreeOnID(ctx, s)
	if err != nil || id == 0 {
		return err
	}
	// Proposals are deleted only once there is an ID. So if there is none now, no listing has missed one.
	if _, err := readID(ctx, s); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return putID(ctx, s, id)
}

func putID(ctx context.Context, s store, id uint64) error {
	return s.Put(ctx, idFile, fmt.Appendln(nil, id))
}

// agreeOnID returns 0 if the backup has an ID. It needs no lock and no conditional write, which a bucket may lack.
//
// A keeper proposes an ID in round after round, and is done when it then finds no other in the round before. Nobody can
// propose another in its round: that keeper would have seen the round empty, and so the other ID was there to be found.
func agreeOnID(ctx context.Context, s store) (uint64, error) {
	id := randomID()
	for round := 0; ; round++ {
		names, err := s.List(ctx)
		if err := errors.Join(err, ctx.Err()); err != nil || slices.Contains(names, idFile) {
			return 0, err
		}
		if slices.Equal(proposedIn(round-1, names), []uint64{id}) {
			return id, nil
		}
		if known := slices.Concat(proposedIn(round+1, names), proposedIn(round, names)); len(known) > 0 {
			id = known[0]
		}
		if err := s.Put(ctx, fmt.Sprintf(proposalName, round+1, id), fmt.Appendln(nil, id)); err != nil {
			return 0, err
		}
	}
}

func proposedIn(round int, names []string) (ids []uint64) {
	for _, name := range names {
		var id uint64
		if _, err := fmt.Sscanf(name, proposalName, new(int), &id); err == nil && name == fmt.Sprintf(proposalName, round, id) {
			ids = append(ids, id)
		}
	}
	return ids
}

// isSpentProposal reports whether one of a store's names is a proposal that nobody needs any more.
func isSpentProposal(name string, names []string) bool {
	return strings.HasPrefix(name, proposalPrefix) && slices.Contains(names, idFile)
}
