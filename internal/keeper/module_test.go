package keeper_test

import (
	"bytes"
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/wasm/wasmtest"
)

func TestAKeeperWithAnEmptyDiskGetsTheModuleFromTheOthers(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c, module := keepertest.New(t, keepertest.Options{Keepers: 3}), wasmtest.Largest()
	awaitModule := func(id uint64) {
		c.Until("the keeper has the module", func() bool {
			got, _ := c.Client.At(id).Module(t.Context(), puzzle.ModuleKind(module))
			return bytes.Equal(got, module)
		})
	}
	wipe := func(id uint64) {
		c.Stop(id)
		c.Disk(id).Wipe()
		c.Start(id)
		c.Leader()
	}
	c.UseModule(module)
	// The order is still in the log.
	wipe(3)
	awaitModule(3)

	// Now it is only in checkpoints.
	c.Play()
	c.Play()
	for id := uint64(1); id <= 3; id++ {
		c.Until("the keeper has archived both epochs", func() bool { _, err := exportOf(t, c, id, 2); return err == nil })
	}
	wipe(2)
	awaitModule(2)
	c.Change(0, 4)
	c.Start(4)
	c.Leader() // the client learns the roster
	awaitModule(4)
	if before := awaitExport(t, c, 2, 2)[1].GetBefore(); !bytes.Equal(before.GetModule(), module) {
		t.Errorf("the export starts with %d bytes of module", len(before.GetModule()))
	}
}

func TestKeepersLogNoModuleThatIsNotValidOrIsSlowToCompile(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	for id, module := range map[string][]byte{"files": wasmtest.ImportsFiles(), "nested": wasmtest.DeeplyNested()} {
		params := c.Epoch().GetParams()
		params.Puzzle = puzzle.ModuleKind(module)
		order := c.Operator.Order(&pb.Order{Id: id, Epoch: 1, Params: params, Module: module})
		wantReason(t, pb.Reason_REASON_MALFORMED, failure(c.Client.PostOrder(t.Context(), &pb.PostOrderRequest{Order: order})))
		wantReason(t, pb.Reason_REASON_NOT_FOUND, failure(c.Client.Module(t.Context(), params.GetPuzzle())))
	}
}

func TestOnlyRules7TakeALongModule(t *testing.T) {
	t.Parallel()
	for _, onRules6 := range []bool{true, false} {
		c, module := keepertest.New(t, keepertest.Options{OnRaft: onRules6}), wasmtest.Named("long")
		params := c.Epoch().GetParams()
		params.Puzzle = puzzle.ModuleKind(module)
		order := c.Operator.Order(&pb.Order{Id: "long", Epoch: 1, Params: params, Module: module})
		_, err := c.Client.PostOrder(t.Context(), &pb.PostOrderRequest{Order: order})
		if onRules6 != (err != nil) || onRules6 && !strings.Contains(err.Error(), "needs rules 7") {
			t.Errorf("under rules 6 (%v), the order gives %v", onRules6, err)
		}
	}
}

func TestAKeeperReportsAModuleThatFailsUntilItIsReplaced(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	client, url := web(t, c, true)
	awaitGauge := func(value string) {
		c.Until("the gauge is "+value, func() bool {
			_, text := fetch(client, url+"/metrics", "")
			return strings.Contains(text, "\nassay_keeper_module_fails "+value+"\n")
		})
	}
	c.UseModule(wasmtest.Traps())
	awaitGauge("1")
	c.RunTo(2, pb.Phase_PHASE_WORK)
	c.UseModule(wasmtest.Mix())
	awaitGauge("0")
	c.Play()
	if verdict := awaitVerdict(t, c, 1, 2); verdict.GetOutcome() != pb.Outcome_OUTCOME_PASSED {
		t.Errorf("under the new module the verdict is %v", verdict)
	}
}

func TestAHostOfAnEarlierReleaseIsToldToUpgradeOnlyUnderAModule(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	old := &pb.WatchRequest{Host: c.Hosts[0].Public(), Rules: protocol.Version3}
	get(c.Client.Watch(t.Context(), old))
	c.UseModule(wasmtest.Mix())
	wantReason(t, pb.Reason_REASON_OUTDATED, failure(c.Client.Watch(t.Context(), old)))
}
