//go:build !amd64 || purego

package puzzle

import "context"

const haveLanes = false

func (chain) sideBySide(context.Context, Job, []uint64, *[Lanes]Output) {
	panic("puzzle: this processor cannot run chains side by side")
}
