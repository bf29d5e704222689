package protocol

import (
	"cmp"
	"regexp"
	"slices"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/support/shallow"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// Each class of machine has its own settings, weights and committees. journal/classes.md has the reasons.

const (
	// MainClass is the class that every network has.
	MainClass = ""
	// MainClassName is what people call it.
	MainClassName = "main"
	// MaxClasses bounds the others.
	MaxClasses = 16
	// DefaultSmallBelow is the small_below of a class or a network that starts with no hosts. Keys are free, so no count
	// of them shows that owners are spread. Such a class stays small until the operator lowers this.
	DefaultSmallBelow = MaxClaims
	// AdvisedSmallBelow is what to lower it to.
	AdvisedSmallBelow = 256
)

var className = regexp.MustCompile(`^[a-z0-9-]{1,32}$`)

// CheckClassName reports why text cannot be the name of a class that is added.
func CheckClassName(text string) error {
	if !className.MatchString(text) || text == MainClassName {
		return malformed("a class's name has 1 to 32 of a-z, 0-9 and -, and is not %q; %.40q will not do", MainClassName, text)
	}
	return nil
}

// ClassName returns what people call a class.
func ClassName(class string) string { return cmp.Or(class, MainClassName) }

// ParseClass undoes ClassName.
func ParseClass(name string) (string, error) {
	if name == MainClassName {
		return MainClass, nil
	}
	return name, CheckClassName(name)
}

// FindClass returns the item of a list that is about a class, or nil.
func FindClass[T any, P interface {
	*T
	GetName() string
}](list []P, class string) P {
	if i := slices.IndexFunc(list, func(item P) bool { return item.GetName() == class }); i >= 0 {
		return list[i]
	}
	return nil
}

// WithTimetable returns a class's settings with those that all classes share taken from the main class's.
func WithTimetable(own, main *pb.Params) *pb.Params {
	p := proto.CloneOf(own)
	p.WorkMs, p.ValidationMs, p.EscalationMs = main.GetWorkMs(), main.GetValidationMs(), main.GetEscalationMs()
	p.PeriodMs, p.Surprise, p.EscalationSlots = main.GetPeriodMs(), main.GetSurprise(), main.GetEscalationSlots()
	return p
}

// Classes returns all of an epoch's classes in order, the main one first.
func Classes(e *pb.Epoch) []string {
	classes := []string{MainClass}
	for _, c := range e.GetClasses() {
		classes = append(classes, c.GetName())
	}
	return classes
}

// ClassParams returns a class's settings in an epoch, or nil if that has no such class.
func ClassParams(e *pb.Epoch, class string) *pb.Params {
	if class == MainClass {
		return e.GetParams()
	}
	return FindClass(e.GetClasses(), class).GetParams()
}

// Validators returns how many keys have weight in one of an epoch's classes.
func Validators(e *pb.Epoch, class string) uint32 {
	if class != MainClass {
		return FindClass(e.GetClasses(), class).GetValidators()
	}
	main := e.GetCounts().GetValidators()
	for _, c := range e.GetClasses() {
		main -= c.GetValidators()
	}
	return main
}

// InClass returns an epoch as one class has it: with that class's settings and results in place of the main one's.
// So whatever reads an epoch for one claim or host need not know of classes. It returns nil if there is no such class.
func InClass(e *pb.Epoch, class string) *pb.Epoch {
	if class == MainClass {
		return e
	}
	c := FindClass(e.GetClasses(), class)
	if c == nil {
		return nil
	}
	in := shallow.Copy(e)
	in.Params, in.TableRule, in.PacesCapped, in.CarriedEpochs = c.GetParams(), c.GetTableRule(), c.GetPacesCapped(), 0
	in.StayingWeight, in.BackedWeight, in.TotalPace, in.PeakPace = c.GetStayingWeight(), c.GetBackedWeight(), c.GetTotalPace(), c.GetPeakPace()
	in.ReadyWeight, in.IdleSlots = c.GetReadyWeight(), c.GetIdleSlots()
	return in
}

// SetClassResults takes back what a settlement has written in the result of InClass.
func SetClassResults(c *pb.ClassEpoch, in *pb.Epoch) {
	c.TableRule, c.PacesCapped = in.GetTableRule(), in.GetPacesCapped()
	c.StayingWeight, c.BackedWeight, c.TotalPace, c.PeakPace = in.GetStayingWeight(), in.GetBackedWeight(), in.GetTotalPace(), in.GetPeakPace()
}

// CheckModules refuses a checkpoint in which a class lacks the module that it names, or has another.
func CheckModules(c *pb.Checkpoint) error {
	err := CheckModule(c.GetParams().GetPuzzle(), c.GetModule())
	for _, class := range c.GetClasses() {
		err = cmp.Or(err, CheckModule(class.GetParams().GetPuzzle(), class.GetModule()))
	}
	return err
}
