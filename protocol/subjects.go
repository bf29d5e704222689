package protocol

import "strings"

// These and ClassSubject are the subjects of cutoffs that an order can keep. Any other is kept by an order that sets what stands.
const (
	OperatorSubject = "operator key"
	RecoverySubject = "recovery"
)

// ClassSubject returns the subject of the orders on a class.
func ClassSubject(name string) string { return "class " + name }

// CanKeep reports whether an order can keep a subject.
func CanKeep(subject string) bool {
	name, isClass := strings.CutPrefix(subject, ClassSubject(""))
	return subject == OperatorSubject || subject == RecoverySubject || isClass && CheckClassName(name) == nil
}
