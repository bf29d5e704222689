package deploy

import (
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/keeper"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
)

func TestNoKeeperAddsABackupToAClosedListAndOneThatTriesSaysSo(t *testing.T) {
	t.Parallel()
	d := newBackupDisk(t)
	c := keepertest.New(t, keepertest.Options{Configure: func(_ uint64, config *keeper.Config) { d.feedFrom(config) }})
	c.Play()
	unwanted := awaitBackups(c, 1)[0]
	get(c.AsOperator().SetBackupsClosed(t.Context(), true))
	get(0, c.AsOperator().ForgetBackup(t.Context(), unwanted.GetId()))
	c.Play()
	c.Until("the keeper says that its backup does not count", func() bool { return strings.Contains(c.Status(1).GetBackupTrouble(), "is closed") })
	d.fail()
	get(0, debit(t, c.AsOperator(), "payout"))
}
