package ports

import (
	"testing"

	"github.com/klauspost/cpuid/v2"
)

func BenchmarkInstruction(b *testing.B) {
	if !cpuid.CPU.Has(cpuid.AVX512F) || !cpuid.CPU.Has(cpuid.SHA) {
		b.Skip("this processor lacks AVX-512 or the SHA extensions")
	}
	const turns, perTurn = 10_000, 48
	for name, loop := range loops {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				loop(turns)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*turns*perTurn), "ns/instruction")
		})
	}
}
