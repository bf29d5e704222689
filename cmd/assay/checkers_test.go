package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestACheckersKeyIsAddedOnceAndNeverComesBackOrServesTwoKeepers(t *testing.T) {
	t.Parallel()
	c, file := keepertest.New(t, keepertest.Options{Keepers: 2}), filepath.Join(t.TempDir(), "rack.checker")
	expect := func(keeper uint64, code int, text string, args ...string) string {
		t.Helper()
		return expectOn(t, c, checkersCommand(), code, text, append(args, "--keys", string(c.Layout.Keys(keeper)))...)
	}
	expectOn(t, c, checkersCommand(), exitBadInput, "name the keeper", "list")
	expect(7, exitBadInput, "not a keeper's key folder", "list")
	expect(1, exitBadInput, "a checker's name", "add", "../rack", "--out", file)
	expect(1, 0, "Keeper 1 lists rack", "add", "rack", "--out", file)
	expect(1, 0, "Keeper 1 lists rack", "add", "rack", "--out", file)
	expect(1, exitBadInput, "lists another key", "add", "rack", "--out", file+"2")
	expect(2, exitBadInput, "is not the key that keeper 2 lists", "add", "rack", "--out", file)
	expect(1, 0, "rack\n", "list")
	expect(2, exitBadInput, "does not list rack", "remove", "rack")
	expect(1, 0, "no longer lists rack", "remove", "rack")
	expect(1, exitBadInput, "is not the key that keeper 1 lists", "add", "rack", "--out", file)
	if names := expect(1, 0, "", "list"); names != "" {
		t.Errorf("it lists %q", names)
	}

	noError(t, os.Chmod(file, 0o644))
	for key, want := range map[string]string{file: "chmod 600", c.Layout.OperatorKey(): "BEGIN ASSAY CHECKER KEY"} {
		if _, err := outputOf(checkerCommand(), "--key", key); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("a checker with %s gives %v", key, err)
		}
	}
}

func TestCheckersAreAddedByTheKeepersOwnConfigFile(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	config := filepath.Join(c.Layout.Keeper(1), "test.toml")
	noError(t, os.WriteFile(config, []byte("keys = 'keys'\ndata = 'data'\nlog-level = 'warn'\nnetwork = '../network.json'\n"), 0o600))
	_, err := outputOf(checkersCommand(), "add", "rack", "--config", config, "--out", filepath.Join(t.TempDir(), "key"))
	noError(t, err)
	if names, _ := c.Layout.Keys(1).Checkers(); !slices.Equal(names, []string{"rack"}) {
		t.Errorf("it lists %v", names)
	}
}

func TestStatusTellsOfTooFewCoresWrongCheckersAndAMachineThatServesTwoKeepers(t *testing.T) {
	status := new(pb.NetworkStatus)
	for i, checking := range []*pb.CheckingStatus{
		{Cores: 7, CoresNeeded: 7},
		{Checkers: 2, Cores: 23, CoresNeeded: 30, Machines: [][]byte{{1}, {2}}},
		{Checkers: 4, WrongCheckers: 1, Cores: 39, CoresNeeded: 30, Machines: [][]byte{{2}, {3}}},
	} {
		status.Keepers = append(status.Keepers, &pb.NetworkStatus_Report{Keeper: uint64(i + 1), Status: &pb.GetStatusResponse{Checking: checking}})
	}
	wants := []string{"Keeper 2 has 23 cores for samples, with 2 checkers. It needs 30", "Keeper 3 has 39 cores", "Keeper 3 has found 1 checker wrong", "for keepers [2 3]"}
	if notes := checkerNotes(status); !slices.EqualFunc(notes, wants, strings.Contains) {
		t.Errorf("the notes are %q", notes)
	}
}
