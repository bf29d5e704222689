package keeper

// KeptUpWith is [core.Core.KeptUpWith]. Nothing is expected of a keeper that is not up to date.
func (k *Keeper) KeptUpWith(stamp int64) bool {
	return !k.health.UpToDate() || k.core.KeptUpWith(stamp)
}

// AwaitedTime is [core.Core.AwaitedTime].
func (k *Keeper) AwaitedTime() int64 { return k.core.AwaitedTime() }
