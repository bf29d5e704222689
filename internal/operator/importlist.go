package operator

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"

	"kestrelgrid.example/assay/internal/ledger/bank"
	"kestrelgrid.example/assay/internal/operator/csvfile"
	"kestrelgrid.example/assay/internal/support/canon"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
)

// wholeWeights returns a file's weights as they are, if the rules can take them so, and otherwise in proportion.
func wholeWeights(rows []csvfile.MarketRow) []uint64 {
	scale, whole := 1.0, make([]uint64, len(rows))
	largest := slices.MaxFunc(rows, func(a, b csvfile.MarketRow) int { return cmp.Compare(a.Weight, b.Weight) }).Weight
	if largest > puzzle.MaxScore || slices.ContainsFunc(rows, func(row csvfile.MarketRow) bool { return row.Weight != math.Trunc(row.Weight) }) {
		scale = puzzle.MaxScore / largest
	}
	for i, row := range rows {
		whole[i] = uint64(math.Ceil(row.Weight * scale))
	}
	return whole
}

// listHash stands for a file's rows in any order. It reads no account, so it stays the same after some have closed.
func listHash(rows []csvfile.MarketRow, whole []uint64) []byte {
	hashes := make([][]byte, len(rows))
	for i, row := range rows {
		hashes[i] = canon.New("import-row").Text(row.Name).Bytes(row.Key).Uint(row.Balance).Uint(whole[i]).Sum()
	}
	slices.SortFunc(hashes, bytes.Compare)
	return canon.New("import-list").Bytes(slices.Concat(hashes...)).Sum()
}

// importList returns a file's rows as the record takes them, and the transfers that admit the hosts which have no account yet.
// accounts has each row's, or nil.
func importList(rows []csvfile.MarketRow, accounts []*pb.Account, weights []uint64) (list []*pb.ImportRow, admissions []*pb.Transfer, _ error) {
	for i, row := range rows {
		switch {
		case accounts[i] != nil:
			row.Key = accounts[i].GetKey()
		case row.Key == nil:
			return nil, nil, fmt.Errorf("line %d: no account is named %q: give its key, or delete the row", row.Line, row.Name)
		default:
			admissions = append(admissions, &pb.Transfer{Host: row.Key, Name: row.Name})
		}
		list = append(list, &pb.ImportRow{Host: row.Key, Balance: row.Balance, Weight: weights[i]})
	}
	slices.SortFunc(list, func(a, b *pb.ImportRow) int { return bytes.Compare(a.GetHost(), b.GetHost()) })
	return list, admissions, nil
}

// A showing is what the joined hosts of a class score for their old weights.
type showing struct {
	scores, weights float64
	ratios          []float64
}

// shortfall is how many times the middle host's score for a unit of old weight exceeds that of all together, and at least 1.
func (s showing) shortfall() float64 {
	if len(s.ratios) == 0 {
		return 1
	}
	slices.Sort(s.ratios)
	return max(1, s.ratios[len(s.ratios)/2]*s.weights/s.scores)
}

// fairToLatecomers returns the weights to load. The rules scale an absent host's by the sums of those that have joined,
// so one of them that the old system overstated would lower it. It is raised to what the middle one of them shows.
func (m *survey) fairToLatecomers(accounts []*pb.Account, whole []uint64) []uint64 {
	shown, absent := map[string]showing{}, make([]bool, len(whole))
	for i, a := range accounts {
		score, _ := m.scoreOf(a)
		absent[i] = score == 0
		if s := shown[a.GetClass()]; score > 0 && whole[i] > 0 {
			shown[a.GetClass()] = showing{s.scores + float64(score), s.weights + float64(whole[i]), append(s.ratios, float64(score)/float64(whole[i]))}
		}
	}
	shortfalls := map[string]float64{}
	for class, s := range shown {
		shortfalls[class] = s.shortfall()
	}
	raised := make([]float64, len(whole))
	for i, a := range accounts {
		raised[i] = float64(whole[i])
		if absent[i] {
			raised[i] *= max(1, shortfalls[a.GetClass()])
		}
	}
	const errorOfDividing = 1e-13
	weights := make([]uint64, len(whole))
	for i, weight := range raised {
		weights[i] = uint64(min(math.Ceil(weight*(1-errorOfDividing)), mostImported))
	}
	return weights
}

// mostImported is the largest weight that every row of a list can have.
const mostImported = bank.MaxSupply / protocol.MaxImportRows

// ownersOf returns the place of each row's owner among the rows, or -1.
func ownersOf(accounts []*pb.Account) []int {
	placeAfter, owners := map[string]int{}, make([]int, len(accounts))
	for i, a := range accounts {
		if a != nil {
			placeAfter[string(a.GetKey())] = i + 1
		}
	}
	for i, a := range accounts {
		owners[i] = placeAfter[string(a.GetOwner())] - 1
	}
	return owners
}
