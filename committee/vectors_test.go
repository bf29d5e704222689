package committee

import (
	"bytes"
	"slices"
	"testing"

	"kestrelgrid.example/assay/vectors"
)

type vectorTable struct {
	Name string
	Rows []struct {
		ID     vectors.Hex
		Weight uint64 `json:",string"`
	}
}

func (v vectorTable) rows() (rows []Row) {
	for _, row := range v.Rows {
		rows = append(rows, Row{ID: row.ID, Weight: row.Weight})
	}
	return rows
}

type vectorDraw struct {
	vectorTable
	TableHash     vectors.Hex `json:"table_hash"`
	OfflineSeed   vectors.Hex `json:"offline_seed"`
	SealID        vectors.Hex `json:"seal_id"`
	Round         uint32
	Claims, Slots int
	Committees    []struct {
		Claim int
		Rows  []uint32
	}
	Seats []struct {
		ID             vectors.Hex
		Offset, Weight uint64 `json:",string"`
		Duties         []duty
	}
}

// duty counts the slots that a seat holds in one claim's committee.
type duty struct{ Claim, Slots uint32 }

func dutiesOf(places []Place) (duties []duty) {
	for i, place := range places {
		if i == 0 || place.Claim != places[i-1].Claim {
			duties = append(duties, duty{Claim: place.Claim})
		}
		duties[len(duties)-1].Slots++
	}
	return duties
}

func (v vectorDraw) check(t *testing.T) {
	table := mustTable(t, v.rows())
	if !bytes.Equal(table.Hash(), v.TableHash) {
		t.Errorf("the table hash is %x", table.Hash())
	}
	draw := NewDraw(v.SealID, v.Round, v.Claims, v.Slots, table.Total())
	if v.OfflineSeed != nil {
		draw = Offline(table, v.OfflineSeed)
	}
	for _, want := range v.Committees {
		if got := draw.Committee(table, want.Claim); !slices.Equal(got, want.Rows) {
			t.Errorf("claim %d has the committee %v", want.Claim, got)
		}
	}
	for _, want := range v.Seats {
		row, _ := table.Find(want.ID)
		seat := table.Seat(row)
		if got := dutiesOf(draw.Places(seat, nil)); seat != (Seat{want.Offset, want.Weight}) || !slices.Equal(got, want.Duties) {
			t.Errorf("row %d has the seat %v and the duties %v", row, seat, got)
		}
	}
}

func TestDrawMatchesVectors(t *testing.T) {
	var file struct {
		Draws   []vectorDraw
		Invalid []vectorTable `json:"invalid_tables"`
	}
	if err := vectors.Load("committee.json", &file); err != nil || len(file.Draws)*len(file.Invalid) == 0 {
		t.Fatalf("no vectors: %v", err)
	}
	for _, v := range file.Draws {
		t.Run(v.Name, v.check)
	}
	for _, v := range file.Invalid {
		if _, err := NewTable(v.rows()); err == nil {
			t.Errorf("%s: the table was accepted", v.Name)
		}
	}
}
