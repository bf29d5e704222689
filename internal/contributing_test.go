package internal_test

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"
)

func TestEveryPathInTheGuideForContributorsExists(t *testing.T) {
	guide, err := os.ReadFile("../CONTRIBUTING.md")
	if err != nil {
		t.Fatal(err)
	}
	for _, match := range regexp.MustCompile("`(\\w+/[\\w./]+)`").FindAllSubmatch(guide, -1) {
		if _, err := os.Stat(filepath.Join("..", string(match[1]))); err != nil {
			t.Error(err)
		}
	}
}
