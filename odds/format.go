package odds

import "fmt"

// Format gives a chance as a percentage, or a power of ten where that would be mostly zeros.
func Format(chance float64) string {
	if chance > 0 && chance < 1e-3 {
		return fmt.Sprintf("%.1e", chance)
	}
	return fmt.Sprintf("%.4g%%", 100*chance)
}
