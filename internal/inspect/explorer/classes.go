package explorer

import (
	"fmt"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// classRow is one class in a sealed epoch.
type classRow struct {
	Name string
	// Epoch is as the class has it.
	Epoch *pb.Epoch
	Part  protocol.Part
}

// classesOf returns nothing for an epoch that has only the main class.
func classesOf(e *pb.Epoch) (rows []classRow) {
	if len(e.GetClasses()) == 0 {
		return nil
	}
	for _, class := range protocol.Classes(e) {
		rows = append(rows, classRow{protocol.ClassName(class), protocol.InClass(e, class), protocol.PartOf(e.GetSeal(), class)})
	}
	return rows
}

// PerUnit is the reward that the class's pool leaves. An open epoch's own work may lower it further.
func (c classRow) PerUnit() string {
	rate := rateOf(c.Epoch)
	switch {
	case rate.Pool > 0 && !isSettled(c.Epoch):
		return fmt.Sprintf("at most %.4g", rate.Effective())
	case rate.Lowered():
		return fmt.Sprintf("about %.4g", rate.Effective())
	}
	return number(rate.PerUnit)
}

func rateOf(e *pb.Epoch) protocol.Rate { return protocol.RateOf(e.GetParams(), e.GetPeakPace()) }
