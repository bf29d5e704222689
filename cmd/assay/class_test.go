package main

import (
	"encoding/hex"
	"testing"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func TestAClassIsAddedUsedChangedAndRetired(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	class := func(code int, text string, args ...string) {
		t.Helper()
		expectOn(t, c, classCommand(), code, text, args...)
	}
	class(exitBadInput, "a-z, 0-9", "add", "GPU")
	class(exitBadInput, "--force", "add", "gpu", "--fee", "999999999")
	class(exitBadInput, "unknown flag: --work", "add", "gpu", "--work", "1m")
	class(exitBadInput, "no class gpu", "set", "gpu", "--fee", "1")
	class(0, "assay host --class gpu", "add", "gpu", "--cost", "2", "--min-score", "256", "--reward-per-unit", "70", "--trial")
	class(exitBadInput, "exists already", "add", "gpu")
	class(0, "trial, from epoch 2", "list")
	class(0, "140", "set", "gpu", "--trial=false")
	h := c.NewHost("fast")
	expectOn(t, c, creditCommand(), 0, "", "--id", "deposit", "--name", "fast", hex.EncodeToString(h.Public()), "1000000")
	c.Play()

	e := c.RunTo(2, pb.Phase_PHASE_WORK)
	claim := h.Claim(protocol.InClass(e, "gpu"))
	claim.Claim.Class = "gpu"
	h.Signer.Claim(claim.GetClaim())
	if _, err := c.Client.PostClaim(t.Context(), claim); err != nil {
		t.Fatal(err)
	}
	e = c.Seal(c.Hosts...)
	c.Open(e, h)
	c.Open(e, c.Hosts...)
	c.Vote(e, c.Hosts...)
	c.RunTo(3, pb.Phase_PHASE_WORK)
	expectOn(t, c, explainCommand(), 0, "At a rate of 70", "--epoch", "2", "--host", "fast")
	expectOn(t, c, explainCommand(), 0, "too small for committees", "--epoch", "2", "--host", "fast")
	expectOn(t, c, resultsCommand(), 0, ",gpu\n", "--epoch", "2", "--csv")
	expectOn(t, c, resultsCommand(), 0, "back_pay\n", "--epoch", "1", "--csv")
	expectOn(t, c, accountCommand(), 0, "class    gpu", "fast")
	class(exitBadInput, "locks out 100.0% of the weight", "set", "gpu", "--min-score", "400")
	class(exitBadInput, "locks out 100.0% of the weight", "set", "gpu", "--trial")
	class(exitBadInput, "would lose their weight", "retire", "gpu")
	class(0, "ends with the open epoch", "retire", "gpu", "--force")
	class(0, "until epoch 3", "list")
	c.Play()
	expectOn(t, c, resultsCommand(), 0, ",gpu\n", "--host", "fast", "--csv")
}
