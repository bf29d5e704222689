package host

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"kestrelgrid.example/assay/internal/support/canon"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
)

// ClassOf returns the class that a host works in during an epoch, given the one that it wants, which may be nil.
// A key cannot leave the class of its weight or its claim before the epoch is over.
func ClassOf(wanted *string, standing *pb.Standing) string {
	account := standing.GetAccount()
	if wanted == nil || standing.GetScore() > 0 || account.GetWeight() > 0 {
		return account.GetClass()
	}
	return *wanted
}

// enterClass makes a new view that of the host's own class. Nothing else in a host need then know of classes.
func (v *view) enterClass(wanted *string) {
	v.class = ClassOf(wanted, v.standing)
	own := protocol.InClass(v.epoch, v.class)
	v.lacksClass, v.moving = own == nil, false
	if wanted != nil && *wanted != v.class {
		to := protocol.ClassParams(v.epoch, *wanted)
		v.moving = to != nil && !to.GetTrial()
	}
	v.epoch = cmp.Or(own, v.epoch)
}

// matchClass refuses a sealed epoch in which the host would check claims under other settings than were sealed for them.
func matchClass(e *pb.Epoch, standing *pb.Standing) error {
	class := standing.GetAccount().GetClass()
	if e.GetSeal() == nil {
		return nil
	}
	part, seat := protocol.PartOf(e.GetSeal(), class), standing.GetSeat()
	seated := seat == nil || len(e.GetClasses())+len(e.GetSeal().GetClasses()) == 0 || seat.GetOffset()-part.Stretch.Offset < part.Stretch.Weight
	if !seated || !bytes.Equal(part.ParamsHash, protocol.ParamsHash(protocol.ClassParams(e, class))) {
		return errors.New("the seal does not match the host's class")
	}
	return protocol.CheckParts(e.GetSeal())
}

// explainClass says once an epoch why the host does not work in the class that it was told to.
func (t *epochRun) explainClass(v *view) {
	wanted := t.host.config.Class
	switch {
	case wanted == nil || *wanted == v.class && !v.lacksClass:
	case v.moving:
		t.log.Info("this epoch is the key's last in its class, and it then starts with no weight",
			"class", protocol.ClassName(v.class), "next_class", protocol.ClassName(*wanted))
	case protocol.ClassParams(v.epoch, *wanted) == nil:
		t.log.Warn("the epoch has no such class", "class", *wanted, "advice", "`assay class list` shows the classes. Check --class.")
	default:
		t.log.Warn("the key stays in its class, as a trial would cost it its weight", "class", protocol.ClassName(v.class),
			"advice", "Try the trial with another key.")
	}
}

// savedAs returns what a claim's saved outputs are filed under. The same job has other outputs in another class.
func (c *claimant) savedAs(class string) puzzle.Job {
	if class == protocol.MainClass {
		return c.work.job
	}
	return canon.New("saved-outputs").Text(class).SumAfter(c.work.job[:])
}

// savedInOtherClasses returns what they would be filed under in each other class of the epoch.
func (c *claimant) savedInOtherClasses() []puzzle.Job {
	jobs := []puzzle.Job{c.savedAs(protocol.MainClass)}
	for _, class := range c.epoch.GetClasses() {
		jobs = append(jobs, c.savedAs(class.GetName()))
	}
	return slices.DeleteFunc(jobs, func(job puzzle.Job) bool { return job == c.savedAs(c.class) })
}
