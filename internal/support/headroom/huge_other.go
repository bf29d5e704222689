//go:build !linux

package headroom

func useHugePage(uintptr) {}

func wantHugePages([]byte) {}
