package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/operator/signing"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// board is a joint key of which two of three members must sign.
type board struct {
	t           *testing.T
	c           *keepertest.Cluster
	file, draft string
	members     []string
}

func newBoard(t *testing.T, c *keepertest.Cluster) *board {
	dir := t.TempDir()
	b := &board{t: t, c: c, file: filepath.Join(dir, "board.json"), draft: filepath.Join(dir, "draft.json")}
	args := []string{"joint", b.file, "--require", "2"}
	for range 3 {
		file, public := newKeyFile(t, c)
		b.members, args = append(b.members, file), append(args, public)
	}
	expectOn(t, c, keysCommand(), 0, "", args...)
	return b
}

func (b *board) sign(member int, want string) {
	b.t.Helper()
	expectOn(b.t, b.c, draftCommand(), 0, want, "sign", b.draft, "--yes", "--key", b.members[member])
}

// attend runs a command that waits for its drafts, has two members sign each, and returns how many there were.
func (b *board) attend(cmd *cobra.Command, want string, args ...string) (drafts int) {
	b.t.Helper()
	noError(b.t, os.RemoveAll(b.draft))
	ended := make(chan string, 1)
	go func() { ended <- expectOn(b.t, b.c, cmd, 0, want, append(args, "--draft", b.draft)...) }()
	b.c.Until("the command ends", func() bool {
		if d, err := signing.ReadDraft(b.draft); err == nil && signing.Lacking(d) != "" {
			b.sign(2, "needs 1 more")
			b.sign(0, "It is signed")
			drafts++
		}
		return len(ended) > 0
	})
	return drafts
}

func TestAJointKeyRunsTheNetworkAndNoMemberCanAlone(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 3})
	b, firstFile := newBoard(t, c), textOf(t, c.Layout.Network())
	expectOn(t, c, keysCommand(), exitBadInput, "add --draft", "replace", "--with", b.file)
	b.attend(keysCommand(), "is now", "replace", "--with", b.file)
	for _, key := range []string{c.Layout.OperatorKey(), b.members[0]} {
		expectOn(t, c, holdCommand(), exitBadInput, "has no grant", "--operator-key", key)
		expectOn(t, c, keepersCommand(), exitBadInput, "only the operator's key", "remove", "3", "--operator-key", key)
	}

	expectOn(t, c, paramsCommand(), 0, "Nothing is ordered yet", "--fee", "9", "--force", "--operator-key", b.file, "--draft", b.draft)
	expectOn(t, c, draftCommand(), 0, "to 9\nIt needs 2 more", "show", b.draft)
	expectOn(t, c, draftCommand(), exitBadInput, "asks nothing of", "sign", b.draft, "--key", c.Layout.OperatorKey())
	unwilling := draftCommand()
	unwilling.SetIn(strings.NewReader("no\n"))
	expectOn(t, c, unwilling, exitBadAnswer, "nothing was signed", "sign", b.draft, "--key", b.members[0])
	b.sign(1, "needs 1 more")
	b.sign(1, "needs 1 more")
	expectOn(t, c, draftCommand(), exitBadInput, "not signed yet", "send", b.draft)
	b.sign(2, "It is signed")
	expectOn(t, c, draftCommand(), 0, "It is carried out", "send", b.draft)

	if drafts := b.attend(keepersCommand(), "to be [1 2]", "remove", "3", "--operator-key", b.file); drafts != 2 {
		t.Errorf("a change of keepers took %d drafts", drafts)
	}
	b.attend(keepersCommand(), "certificates of keepers [1 2", "renew", "--operator-key", b.file)
	b.attend(relaysCommand(), "Relay", "add", notARelay(t), "--operator-key", b.file)

	old, settings := settingsByFile(t, firstFile)
	if len(old.Keepers()) != 2 || settings.GetNextParams().GetFee() != 9 {
		t.Errorf("a client with the first file follows keepers %v, and reads %v", old.Keepers(), settings)
	}
}

// settingsByFile returns a new client that has only a network file's text, and its first answer.
func settingsByFile(t *testing.T, text string) (*client.Client, *pb.GetSettingsResponse) {
	t.Helper()
	c, err := (&networkFile{path: fileHolding(t, text)}).connectDirectly()
	noError(t, err)
	t.Cleanup(c.Close)
	settings, err := c.GetSettings(t.Context(), new(pb.GetSettingsRequest))
	noError(t, err)
	return c, settings
}
