//go:build (amd64 || arm64) && !purego

package prefetch

func line(address uintptr)
