package explorer

import (
	"encoding/csv"
	"fmt"
	"html"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// formula would run in a spreadsheet if it were not marked as text.
const formula = `=SUM(1,2)`

func (s *site) transfer(id string, transfers ...*pb.Transfer) {
	order := s.Operator.Order(&pb.Order{Id: id, Epoch: s.Epoch().GetNumber(), Transfers: transfers})
	s.must(s.Client.PostOrder(s.t.Context(), &pb.PostOrderRequest{Order: order}))
}

// totalOf checks that the rows of a statement in CSV add up, and returns them with their sum.
func totalOf(t *testing.T, text string) (rows [][]string, total int64) {
	t.Helper()
	rows, err := csv.NewReader(strings.NewReader(text)).ReadAll()
	if err != nil || len(rows) == 0 || strings.Join(rows[0], ",") != "epoch,index,time,kind,amount,total,order,other,host,name" {
		t.Fatalf("the file is %q: %v", text, err)
	}
	for _, row := range rows[1:] {
		amount, err := strconv.ParseInt(row[4], 10, 64)
		if total += amount; err != nil || row[5] != fmt.Sprint(total) {
			t.Errorf("after %q the sum is %d", row, total)
		}
	}
	return rows[1:], total
}

var (
	lineIDs   = regexp.MustCompile(`id="line-(\d+-\d+)"`)
	olderLink = regexp.MustCompile(`rel="next" href="([^"]*)"`)
)

func TestAHostsPagesAndDownloadHoldEachOfItsLinesOnce(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	s := newSite(t, keepertest.Options{})
	key := s.Hosts[0].Public()
	s.Play()
	s.transfer("many", slices.Repeat([]*pb.Transfer{{Host: key, Credit: 3, Debit: 1}}, linesACall)...)
	s.Play()
	s.transfer(formula, &pb.Transfer{Host: key, Debit: 1234})

	download := s.fetch("/hosts/host-0/statement.csv")
	rows, total := totalOf(t, download.Body.String())
	if last := rows[len(rows)-1]; last[6] != "'"+formula || last[4] != "-1234" || !strings.HasPrefix(download.Header().Get("Content-Disposition"), "attachment") {
		t.Errorf("the download has the headers %v, and ends with %q", download.Header(), last)
	}
	s.expect("/hosts/host-0", http.StatusOK, number(total)+" held in all", "debit order "+formula+" −1,234 "+number(total), "reward +2,560", "fee −250")
	s.expect("/hosts/host-0?from=1", http.StatusOK, fmt.Sprintf("opening +%s", number(uint64(ledgertest.Funds))))

	var paged []string
	for query := ""; ; {
		page := s.expect("/hosts/host-0"+query, http.StatusOK)
		for _, id := range lineIDs.FindAllStringSubmatch(page, -1) {
			paged = append(paged, id[1])
		}
		older := olderLink.FindStringSubmatch(page)
		if older == nil {
			break
		}
		query = html.UnescapeString(older[1])
	}
	slices.Reverse(paged)
	if !slices.EqualFunc(paged, rows, func(id string, row []string) bool { return id == row[0]+"-"+row[1] }) {
		t.Errorf("the pages have lines %v", paged)
	}
	s.expect("/hosts/nobody/statement.csv", http.StatusNotFound, "Not found")
	s.expect("/hosts/host-0?line=x", http.StatusBadRequest)
}

func TestAnAccountThatIsGoneIsFoundByItsNameWithItsStatement(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	s := newSite(t, keepertest.Options{})
	key := s.NewHost("visitor").Public()
	s.transfer("in and out", &pb.Transfer{Host: key, Name: "visitor", Credit: 9, Debit: 9})
	s.Play()
	s.Play()
	s.expect("/hosts/visitor", http.StatusOK, "It has no account now", "debit order in and out −9 0")
	s.expect("/search?q=visitor", http.StatusOK, "credit order in and out +9 9")
}
