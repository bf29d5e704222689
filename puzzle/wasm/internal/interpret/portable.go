//go:build !amd64 || purego

package interpret

var (
	hasHandlers bool
	handlers    [opcodes]uintptr
)

func enter(*machine, *function, *value, uintptr) { panic("this processor has no handlers") }
