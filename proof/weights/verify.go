// Package weights proves voting power: the table that a settlement leaves, one row of it, or that a key has no weight.
//
// The rows, in order of key, are the leaves of an RFC 6962 tree. Each leaf also covers the key
// that follows, so one row shows that there is none between the two. docs/verify.md states the formats.
package weights

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/mod/sumdb/tlog"
	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/beacon"
	"kestrelgrid.example/assay/internal/support/canon"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// maxRows bounds a tree. Package tlog does not terminate on sizes near 2^63.
const maxRows = 1 << 48

// Verify checks that a majority of the network's keepers, past or present, stand behind a proof.
// It returns the row of the proof's key, or nil if that has none and so no weight.
func Verify(network *pb.Network, p *pb.WeightProof) (*pb.WeightRow, error) {
	head, row := p.GetTable().GetHead(), p.GetRow()
	if len(p.GetKey()) != len(protocol.Key{}) || len(head.GetClasses()) != 1 {
		return nil, errors.New("a proof of weight has a key of 32 bytes, and one class")
	}
	if err := verifyHead(network, p.GetTable()); err != nil {
		return nil, err
	}
	if head.GetRows() == 0 {
		if row != nil || p.GetIndex() != 0 || len(p.GetNextKey())+len(p.GetPath()) > 0 {
			return nil, errors.New("the table is empty, so it has no row to show")
		}
		return nil, nil
	}
	own := OwnRow(p)
	if err := checkPath(head.GetRoot(), head.GetRows(), p.GetIndex(), leaf(cmp.Or(own, row), p.GetNextKey()), p.GetPath()); err != nil {
		return nil, fmt.Errorf("the row is not in the signed table: %w", err)
	}
	switch {
	case row.GetClass() != head.GetClasses()[0].GetName():
		return nil, errors.New("the proof shows another class than its row's")
	case own == nil && !between(row.GetKey(), p.GetKey(), p.GetNextKey()):
		return nil, fmt.Errorf("the row says nothing of key %x", p.GetKey())
	}
	return own, nil
}

// OwnRow returns the row of a verified proof's key, or nil if the proof shows that it has none.
func OwnRow(p *pb.WeightProof) *pb.WeightRow {
	if p.GetRow() == nil || len(p.GetRow().GetKey()) > 0 {
		return nil
	}
	return withKey(p.GetRow(), p.GetKey())
}

func withKey(row *pb.WeightRow, key []byte) *pb.WeightRow {
	row = proto.CloneOf(row)
	row.Key = key
	return row
}

// Rows returns those of some pages.
func Rows(pages []*pb.WeightPage) (rows []*pb.WeightRow) {
	for _, page := range pages {
		rows = append(rows, page.GetRows()...)
	}
	return rows
}

// between reports whether a key lies strictly between two neighbours. The first row follows the last.
func between(before, key, after []byte) bool {
	isAbove, isBelow := bytes.Compare(before, key) < 0, bytes.Compare(key, after) < 0
	if bytes.Compare(before, after) < 0 {
		return isAbove && isBelow
	}
	return isAbove || isBelow
}

// VerifyTable checks that some pages are all those of one signed table, in order.
func VerifyTable(network *pb.Network, pages []*pb.WeightPage) error {
	if len(pages) == 0 || uint64(len(pages)) != Pages(pages[0].GetTable().GetHead()) {
		return errors.New("the table of weights has too few pages, or too many")
	}
	for i, page := range pages {
		if page.GetIndex() != uint64(i)*RowsAPage || !proto.Equal(page.GetTable(), pages[0].GetTable()) {
			return fmt.Errorf("page %d of the weights is out of place, or of another table", i+1)
		}
		if err := VerifyPage(network, page); err != nil {
			return err
		}
	}
	return nil
}

// Pages returns how many pages a table has. An empty table has one.
func Pages(head *pb.WeightsHead) uint64 { return max((head.GetRows()+RowsAPage-1)/RowsAPage, 1) }

// VerifyPage checks that a majority of the network's keepers, past or present, signed a table with just these rows at this place.
func VerifyPage(network *pb.Network, p *pb.WeightPage) error {
	table, first := p.GetTable(), p.GetIndex()
	if len(table.GetClassesBefore())+len(table.GetClassesAfter()) > 0 {
		return errors.New("a page of weights shows every class")
	}
	if err := verifyHead(network, table); err != nil {
		return err
	}
	rows := table.GetHead().GetRows()
	if checkPageStart(table.GetHead(), first) != nil || uint64(len(p.GetRows())) != min(rows-first, RowsAPage) {
		return fmt.Errorf("a table of %d rows has no page of %d from row %d", rows, len(p.GetRows()), first)
	}
	if rows == 0 && len(p.GetNextKey()) > 0 {
		return errors.New("the table is empty, so no key follows")
	}
	hash := rootOf(leaves(p.GetRows(), p.GetNextKey()))
	if err := checkPath(table.GetHead().GetRoot(), Pages(table.GetHead()), first/RowsAPage, hash, p.GetPath()); err != nil {
		return fmt.Errorf("the rows are not those of the signed table: %w", err)
	}
	return nil
}

func verifyHead(network *pb.Network, table *pb.SignedWeights) error {
	if len(table.GetClassesBefore())%tlog.HashSize != 0 || len(table.GetClassesAfter())%tlog.HashSize != 0 || table.GetHead().GetRows() > maxRows {
		return errors.New("the head of the weights is malformed")
	}
	if err := beacon.Verify(network.GetGroupKey(), Message(protocol.NetworkID(network), table), table.GetSignature()); err != nil {
		return fmt.Errorf("this network's keepers did not sign these weights, which are altered or of another network: %w", err)
	}
	return nil
}

func checkPath(root []byte, size, index uint64, from tlog.Hash, path []byte) error {
	if len(root) != tlog.HashSize || len(path)%tlog.HashSize != 0 || index >= size {
		return errors.New("its place or its path is malformed")
	}
	var hashes []tlog.Hash
	for hash := range slices.Chunk(path, tlog.HashSize) {
		hashes = append(hashes, tlog.Hash(hash))
	}
	return tlog.CheckRecord(hashes, int64(size), tlog.Hash(root), int64(index), from)
}

// Message returns what the keepers' group key signs for a head, in the network with the given ID. It is the same whichever classes are shown.
func Message(network []byte, table *pb.SignedWeights) []byte {
	head := table.GetHead()
	classes := slices.Concat(table.GetClassesBefore(), classHashes(head.GetClasses()), table.GetClassesAfter())
	return canon.New("weights").Bytes(network).Uint(head.GetEpoch()).Uint(uint64(head.GetStamp())).Uint(head.GetRows()).
		Bytes(head.GetRoot()).Bytes(head.GetTableHash()).Uint(oneIf(head.GetShadow())).Bytes(classes).Sum()
}

func classHashes(classes []*pb.ClassWeight) (joined []byte) {
	for _, c := range classes {
		hash := canon.New("class-weight").Text(c.GetName()).Uint(c.GetTotalWeight()).
			Text(c.GetPuzzle()).Uint(uint64(c.GetCost())).Uint(uint64(c.GetWorkMs())).Uint(oneIf(c.GetTrial())).Sum()
		joined = append(joined, hash...)
	}
	return joined
}

func leaf(row *pb.WeightRow, nextKey []byte) tlog.Hash {
	return tlog.RecordHash(canon.New("weight").Bytes(row.GetKey()).Text(row.GetName()).Bytes(row.GetOwner()).Bytes(row.GetSigner()).
		Text(row.GetClass()).Uint(row.GetPace()).Uint(row.GetWeight()).Bytes(nextKey).Sum())
}

func oneIf(set bool) uint64 {
	if set {
		return 1
	}
	return 0
}
