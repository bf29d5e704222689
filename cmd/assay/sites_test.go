package main

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func TestSitesAreStatedAndOutlastChangesOfRelays(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 3})
	expectOn(t, c, sitesCommand(), 0, "(not stated)", "list")
	expectOn(t, c, sitesCommand(), exitBadInput, "--keepers or --relays", "set", "north")
	expectOn(t, c, sitesCommand(), exitBadInput, "no keeper 4", "set", "north", "--keepers", "1,4")
	expectOn(t, c, sitesCommand(), exitBadInput, "no relay 1", "set", "north", "--relays", "1")
	expectOn(t, c, sitesCommand(), exitBadInput, "control characters", "set", "north\n", "--keepers", "1")
	expectOn(t, c, relaysCommand(), 0, "Relay 1 is listed", "add", notARelay(t))
	expectOn(t, c, sitesCommand(), 0, "north", "set", "north", "--keepers", "1,2", "--relays", "1")
	expectOn(t, c, sitesCommand(), 0, "north", "set", "north", "--keepers", "1") // a repeat takes no generation
	expectOn(t, c, relaysCommand(), exitBadInput, "add --site", "add", notARelay(t))
	expectOn(t, c, relaysCommand(), 0, "Relay 3 is listed", "add", "--site", "Süd 2", notARelay(t))
	expectOn(t, c, sitesCommand(), 0, "Süd 2", "set", "Süd 2", "--keepers", "2")
	expectOn(t, c, relaysCommand(), 0, "Relays left: 1", "remove", "1")

	file, err := client.ReadNetwork(c.Layout.Network())
	noError(t, err)
	list, err := c.AsOperator().LatestRelays(t.Context())
	noError(t, err)
	want := &pb.Sites{
		Sites:     []*pb.Site{{Name: "Süd 2", Keepers: []uint64{2}, Relays: []uint64{3}}, {Name: "north", Keepers: []uint64{1}}},
		Signature: list.GetSites().GetSignature(),
	}
	if !proto.Equal(list.GetSites(), want) || !proto.Equal(file.GetRelays(), list) {
		t.Errorf("the keepers have {%v}, and the file {%v}", list, file.GetRelays())
	}
	list.Sites.Sites[0].Relays = nil
	if protocol.CheckRelays(file, list) == nil {
		t.Error("altered sites pass")
	}
	list.Sites = nil
	if err := protocol.CheckRelays(file, list); err != nil {
		t.Errorf("a program that knows no sites would refuse the list: %v", err)
	}
}

func TestSitesNeedRules7(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{From: keepertest.BooksOfRules(t, protocol.Version6)})
	expectOn(t, c, sitesCommand(), exitBadInput, "need rules 7", "set", "north", "--keepers", "1")
}

func TestANewcomersSiteCanBeStatedBeforeItStarts(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 3})
	c.Change(3, 4)
	expectOn(t, c, sitesCommand(), 0, "", "set", "north", "--keepers", "4")
	expectOn(t, c, sitesCommand(), 0, "south", "set", "south", "--keepers", "1")
	list, err := c.AsOperator().LatestRelays(t.Context())
	noError(t, err)
	if site := protocol.SiteOfKeeper(list.GetSites(), 4); site != "north" {
		t.Errorf("the newcomer is in %q", site)
	}
}
