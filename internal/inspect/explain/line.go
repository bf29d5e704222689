package explain

import (
	"fmt"
	"strings"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// LineKind returns a line's kind in words, such as "back pay".
func LineKind(l *pb.Line) string { return strings.ReplaceAll(pb.Word(l.GetKind()), "_", " ") }

// Line tells one line of a statement.
func Line(l *pb.Line) string {
	var details string
	if l.GetOrder() != "" {
		details += fmt.Sprintf(", by order %q", l.GetOrder())
	}
	if len(l.GetOther()) > 0 {
		details += fmt.Sprintf(", with account %x", l.GetOther())
	}
	return fmt.Sprintf("Epoch %d, host %x: %s %+d%s. It then held %d.", l.GetEpoch(), l.GetHost(), LineKind(l), l.GetAmount(), details, l.GetTotal())
}
