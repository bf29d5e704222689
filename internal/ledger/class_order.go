package ledger

import (
	"cmp"
	"slices"
	"strings"

	"kestrelgrid.example/assay/internal/support/shallow"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// NextClasses returns the next epoch's classes beside the main one, without their modules.
// The origins are those of their tables in the open epoch.
func (v *View) NextClasses() []*pb.Class {
	return editClasses(withOrigins(v.nextClasses, v.tableOrigin), func(c *pb.Class) { c.Module = nil })
}

// tableOrigin returns where a class's weights in the open epoch come from.
func (s *state) tableOrigin(class string) *pb.TableOrigin {
	if class == protocol.MainClass {
		return s.origin
	}
	return protocol.FindClass(s.before.GetClasses(), class).GetTableOrigin()
}

// NextParamsOf returns a class's settings in the next epoch, or nil if that has no such class.
func (v *View) NextParamsOf(class string) *pb.Params { return v.nextParamsOf(class) }

func (s *state) nextParamsOf(class string) *pb.Params {
	if class == protocol.MainClass {
		return s.nextParams
	}
	return protocol.FindClass(s.nextClasses, class).GetParams()
}

func checkOrderedClass(o *pb.Order) error {
	switch {
	case o.GetClass() == protocol.MainClass && (o.GetRetireClass() || o.GetParams().GetTrial()):
		return malformed("the main class can be neither retired nor a trial")
	case o.GetClass() == protocol.MainClass:
		return nil
	case o.GetAtOnce() || o.GetSetsParams() != 0:
		return malformed("an order on a class has neither at_once nor sets_params")
	case o.GetRetireClass() == (o.GetParams() != nil), o.GetRetireClass() && len(o.GetReplacesParams()) > 0:
		return malformed("an order on a class either has its params or retires it")
	}
	return protocol.CheckClassName(o.GetClass())
}

// checkClassExists refuses to add a class that exists or has no room, and to change or retire one that does not exist.
func (s *state) checkClassExists(o *pb.Order) error {
	adds, exists := !o.GetRetireClass() && len(o.GetReplacesParams()) == 0, s.nextParamsOf(o.GetClass()) != nil
	switch {
	case o.GetClass() == protocol.MainClass:
	case !adds && !exists:
		return pb.Refuse(pb.Reason_REASON_NOT_FOUND, "there is no class %s", o.GetClass())
	case adds && exists:
		return pb.Refuse(pb.Reason_REASON_CONFLICT, "class %s exists already", o.GetClass())
	case adds && len(s.nextClasses) == protocol.MaxClasses:
		return pb.Refuse(pb.Reason_REASON_LIMIT, "a network has at most %d classes beside the main one", protocol.MaxClasses)
	}
	return nil
}

// checkPlaces refuses settings under which a sealed list could be too long.
func (s *state) checkPlaces(o *pb.Order) error {
	places := o.GetParams().GetMaxClaims()
	if o.GetClass() != protocol.MainClass {
		places += s.nextParams.GetMaxClaims()
	}
	err := checkAllPlaces(places, withoutClass(s.nextClasses, o.GetClass()))
	if o.GetAtOnce() {
		err = cmp.Or(err, checkAllPlaces(places, s.before.GetClasses()))
	}
	return err
}

func checkAllPlaces(places uint32, others []*pb.Class) error {
	for _, c := range others {
		places += c.GetParams().GetMaxClaims()
	}
	if places > protocol.MaxClaims {
		return pb.Refuse(pb.Reason_REASON_LIMIT, "the max_claims of all classes may add up to %d, not %d", protocol.MaxClaims, places)
	}
	return nil
}

// setClass adds or changes the class of an order.
func (l *Ledger) setClass(o *pb.Order) {
	class := &pb.Class{Name: o.GetClass(), Params: protocol.WithTimetable(o.GetParams(), l.nextParams), Module: o.GetModule()}
	if was := protocol.FindClass(l.nextClasses, o.GetClass()); was.GetParams().GetPuzzle() == o.GetParams().GetPuzzle() {
		class.Module = was.GetModule()
	}
	l.nextClasses = append(withoutClass(l.nextClasses, o.GetClass()), class)
	slices.SortFunc(l.nextClasses, func(a, b *pb.Class) int { return strings.Compare(a.GetName(), b.GetName()) })
}

func withoutClass(classes []*pb.Class, name string) []*pb.Class {
	return slices.DeleteFunc(slices.Clone(classes), func(c *pb.Class) bool { return c.GetName() == name })
}

func withTimetable(classes []*pb.Class, main *pb.Params) []*pb.Class {
	return editClasses(classes, func(c *pb.Class) { c.Params = protocol.WithTimetable(c.GetParams(), main) })
}

func withOrigins(classes []*pb.Class, origin func(class string) *pb.TableOrigin) []*pb.Class {
	return editClasses(classes, func(c *pb.Class) { c.TableOrigin = origin(c.GetName()) })
}

// editClasses returns edited copies.
func editClasses(classes []*pb.Class, edit func(*pb.Class)) (edited []*pb.Class) {
	for _, c := range classes {
		c = shallow.Copy(c)
		edit(c)
		edited = append(edited, c)
	}
	return edited
}
