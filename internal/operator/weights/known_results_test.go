package weights

import (
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/support/knownbug"
)

func TestKnownIssueEditedResultsAreRefused(t *testing.T) {
	const row = "\n1," + usableKey + ",b,true,500,500,valid,3,0,,,3,3,250,900,0,256,7000,5120,900,0,false"
	if _, err := Read(strings.NewReader(resultsHeader + ",earned,unpaid,left" + row)); err != nil {
		t.Fatal(err)
	}
	_, err := Read(strings.NewReader(resultsHeader + ",earned,unpaid,gone" + row))
	knownbug.Want(t, err == nil, "with one title changed, the results give: %v", err)
}
