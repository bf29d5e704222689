//go:build !amd64 || purego

package interpret

var hasHandlers bool

func list(*[mostListed]listing) (count int, first uintptr) { return 0, 0 }

func enter(*machine, *link, uintptr, *value, *value, *value) { panic("this processor has no handlers") }
