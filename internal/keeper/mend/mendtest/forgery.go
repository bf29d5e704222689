// Package mendtest forges files of an archive, and refills an archive from such files, for tests.
package mendtest

import (
	"bytes"
	"errors"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/keeper/epochs"
	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/storage/disk"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// Forgery changes what one file of an epoch says, and leaves its checksums right.
type Forgery struct {
	Name string
	Part archive.Part
	// rewrite returns a row's new value.
	rewrite func(r archive.Row, isLast bool) ([]byte, error)
}

// The forgeries.
var (
	Verdicts = inIndex("verdicts", 'h', func(h *pb.HostRecord) {
		if verdict := h.GetClaim().GetVerdict(); verdict != nil {
			verdict.Outcome = pb.Outcome_OUTCOME_FAILED
		}
	})
	Facts = inIndex("facts", 'f', func(f *pb.Fact) { f.Outcome = pb.Outcome_OUTCOME_FAILED })
	Seats = inIndex("seats", 's', func(a *pb.Account) { a.Name += "x" })

	Scores = inRecord("scores", false, func(item *pb.ExportResponse) {
		for _, command := range item.GetEntry().GetBatch().GetCommands() {
			if claim := command.GetClaim(); claim != nil {
				claim.Score++
			}
		}
	})
	Start = inRecord("start", false, func(item *pb.ExportResponse) {
		for _, account := range item.GetBefore().GetAccounts() {
			account.Balance++
		}
	})
	Ending = inRecord("ending", true, func(ending *epochs.Ending) { ending.After.Totals.Burnt++ })
	// Theft moves funds between two accounts, so the books still add up.
	Theft = inRecord("theft", true, func(ending *epochs.Ending) {
		ending.After.Accounts[0].Balance++
		ending.After.Accounts[1].Balance--
	})

	Proofs   = Forgery{"proofs", archive.Proofs, func(r archive.Row, _ bool) ([]byte, error) { return append(r.Value, 0), nil }}
	Openings = Forgery{"openings", archive.Openings, func(r archive.Row, _ bool) ([]byte, error) {
		return edited(r.Value, func(o *pb.Opening) { o.Proof = append(o.Proof, 0) })
	}}

	// padding changes no result, so only other keepers' copies show it up.
	padding = inRecord("padding", false, func(item *pb.ExportResponse) {
		const unusedField = 999
		item.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, unusedField, protowire.VarintType), 1))
	})

	all = []Forgery{Verdicts, Facts, Seats, Scores, Start, Ending, Proofs, Openings, padding}
)

type message[T any] interface {
	*T
	proto.Message
}

// edited returns the value itself if the edit changes nothing.
func edited[T any, M message[T]](value []byte, edit func(M)) ([]byte, error) {
	old := M(new(T))
	if err := proto.Unmarshal(value, old); err != nil {
		return nil, err
	}
	forged := proto.CloneOf(old)
	edit(forged)
	if proto.Equal(forged, old) {
		return value, nil
	}
	return proto.Marshal(forged)
}

func inIndex[T any, M message[T]](name string, section byte, edit func(M)) Forgery {
	return Forgery{name, archive.Index, func(r archive.Row, _ bool) ([]byte, error) {
		if r.Key[0] != section {
			return r.Value, nil
		}
		return edited(r.Value, edit)
	}}
}

func inRecord[T any, M message[T]](name string, inEnding bool, edit func(M)) Forgery {
	return Forgery{name, archive.Record, func(r archive.Row, isLast bool) ([]byte, error) {
		if isLast != inEnding {
			return r.Value, nil
		}
		return edited(r.Value, edit)
	}}
}

// errNothingToForge means that an epoch has nothing that a Forgery changes.
var errNothingToForge = errors.New("nothing to forge")

// Apply forges an epoch's file in an archive's folder.
func (f Forgery) Apply(dir disk.FS, epoch uint64) error {
	a, file := archive.View(dir), archive.File{Epoch: epoch, Part: f.Part}
	if has, err := a.Exists(file); !has {
		return errors.Join(err, errNothingToForge)
	}
	changed := false
	err := a.Check(file, func(table *archive.Table) error {
		return a.WriteTable(file, func(yield func(archive.Row, error) bool) {
			left := table.Len()
			for r, err := range table.Scan(nil) {
				left--
				forged := r
				if err == nil {
					forged.Value, err = f.rewrite(r, left == 0)
				}
				changed = changed || !bytes.Equal(forged.Value, r.Value)
				if !yield(forged, err) {
					return
				}
			}
		})
	})
	if err == nil && !changed {
		return fmt.Errorf("%s: %w", f.Name, errNothingToForge)
	}
	return err
}
