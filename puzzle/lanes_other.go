//go:build !amd64 || purego

package puzzle

const haveLanes = false

func (chain) sideBySide(Job, []uint64, *[lanes]Output) {
	panic("puzzle: this processor cannot run chains side by side")
}
