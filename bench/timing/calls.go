//go:build linux

package main

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"encoding/json"
	"io"
	"net/http"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/proof"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// nodeCalls times the calls of hosts that playing the epoch did not.
func (m *market) nodeCalls() {
	standing := func(h *host) *pb.Standing {
		return must(m.client.Watch(ctx, &pb.WatchRequest{Rules: protocol.HostRules, Host: h.Public()})).GetStanding()
	}
	m.repeat("Watch", func(i int) {
		s := standing(m.pick(i))
		expect(s.GetOpened() && s.GetSeat().GetWeight() == m.pick(i).weight, s)
	})
	m.repeat("GetProgress", func(i int) {
		progress := must(m.client.GetProgress(ctx, &pb.GetProgressRequest{Epoch: 1}))
		expect(protocol.Bitmap(progress.GetDecided()).Has(uint32(m.pick(i).row)), progress)
	})
	m.repeat("GetStatus", func(int) { expect(m.status().GetReady(), "not ready") })
	m.repeat("GetAccount", func(i int) {
		a := must(m.client.GetAccount(ctx, &pb.GetAccountRequest{Host: m.pick(i).name})).GetAccount()
		expect(a.GetWeight() == m.pick(i).weight && a.GetBalance()+a.GetBond()+a.GetStaked() == funds, a)
	})
	m.repeat("GetAccounts, 25 hosts", func(int) {
		ask := new(pb.GetAccountsRequest)
		for i := range protocol.MaxAccounts {
			ask.Hosts = append(ask.Hosts, m.pick(i).name)
		}
		accounts := must(m.client.GetAccounts(ctx, ask)).GetAccounts()
		for i := range protocol.MaxAccounts {
			expect(accounts[i].GetWeight() == m.pick(i).weight, accounts[i])
		}
	})
	web := m.web()
	for _, page := range [][2]string{{"/livez", "ok"}, {"/readyz", "ok"}, {"/metrics", "assay_keeper_epoch 1\n"}, {"/openapi.json", "GetVerdict"}} {
		m.repeat(page[0], func(int) { expect(bytes.Contains(web(page[0]), []byte(page[1])), page[0]) })
	}
}

// web returns a function that gets a path from the keeper.
func (m *market) web() func(path string) []byte {
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM([]byte(m.client.Network().GetCaPem()))
	browser := http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}}}
	return func(path string) []byte {
		response, err := browser.Get("https://" + m.client.Keepers()[0].GetAddress() + path)
		check(err)
		defer response.Body.Close()
		expect(response.StatusCode == http.StatusOK, response.Status)
		return must(io.ReadAll(response.Body))
	}
}

var allValid = bytes.Repeat([]byte{protocol.SlotValid}, committee.Slots)

func (h *host) isIn(epoch uint64, r *pb.HostRecord) {
	expect(r.GetEpoch() == epoch && r.GetName() == h.name && r.GetSeat().GetWeight() == h.weight && bytes.Equal(r.GetClaim().GetFirstVotes(), allValid), r)
	h.passedIn(epoch, r.GetClaim().GetVerdict())
}

func (h *host) passedIn(epoch uint64, verdict *pb.Fact) {
	expect(verdict.GetEpoch() == epoch && verdict.GetOutcome() == pb.Outcome_OUTCOME_PASSED && bytes.Equal(verdict.GetHost(), h.Public()), verdict)
}

func (m *market) verdict(epoch uint64, h *host) {
	h.passedIn(epoch, must(m.client.GetVerdict(ctx, &pb.GetVerdictRequest{Epoch: epoch, Host: h.name})).GetVerdict())
}

// prove gets a proof, which the client verifies.
func (m *market) prove(epoch uint64, h *host) {
	h.passedIn(epoch, proof.Facts(must(m.client.ProveOutcome(ctx, epoch, h.name)))[0])
}

// lookups times the record's calls on epoch 1.
func (m *market) lookups(state string) {
	repeat := func(name string, do func(*host)) { m.repeat(name+", "+state, func(i int) { do(m.pick(i)) }) }
	repeat("GetEpoch", func(*host) {
		e := must(m.client.GetEpoch(ctx, &pb.GetEpochRequest{Epoch: 1})).GetEpoch()
		expect(int(e.GetCounts().GetPassed()) == len(m.hosts) && (e.GetPhase() == pb.Phase_PHASE_SETTLED) == (state == "settled"), e)
	})
	repeat("GetVerdict", func(h *host) { m.verdict(1, h) })
	repeat("GetHost", func(h *host) {
		h.isIn(1, must(m.client.GetHost(ctx, &pb.GetHostRequest{Epoch: 1, Host: hex.EncodeToString(h.Public())})).GetHost())
	})
	repeat("ListHistory", func(h *host) {
		page := must(m.client.ListHistory(ctx, &pb.ListHistoryRequest{Host: h.name})).GetHosts()
		expect(len(page) == 1, page)
		h.isIn(1, page[0])
	})
	m.committees(state)
	repeat("ListHosts, a page of 100", func(h *host) {
		page := must(m.client.ListHosts(ctx, &pb.ListHostsRequest{Epoch: 1, PageToken: hex.EncodeToString(h.Public())})).GetHosts()
		expect(len(page) == min(100, len(m.hosts)-h.row), len(page))
		for i, record := range page {
			m.hosts[h.row+i].isIn(1, record)
		}
	})
	repeat("ListHosts, all pages", func(*host) {
		row := 0
		for record, err := range m.client.Hosts(ctx, 1) {
			m.hosts[row].isIn(1, must(record, err))
			row++
		}
		expect(row == len(m.hosts), row)
	})
	repeat("StreamFacts, all verdicts", func(*host) {
		seq := uint64(0)
		for fact, err := range m.client.Facts(ctx, 0) {
			expect(must(fact, err).GetSeq() == seq && fact.GetOutcome() == pb.Outcome_OUTCOME_PASSED, fact)
			seq++
			if seq == uint64(len(m.hosts)) {
				break
			}
		}
	})
	m.proofs(state)
}

func (m *market) committees(state string) {
	draw := m.draw()
	ask := func(i int) {
		h := m.pick(i)
		slots := must(m.client.GetCommittee(ctx, &pb.GetCommitteeRequest{Epoch: 1, Host: h.name})).GetSlots()
		// Every host claims and is known, so claims are in the order of rows.
		for slot, row := range draw.Committee(m.seats, h.row) {
			expect(slots[slot].GetName() == m.hosts[row].name && slots[slot].GetVote() == protocol.SlotValid, slots)
		}
	}
	m.once("GetCommittee, the first, "+state, func() { ask(repeats) })
	m.repeat("GetCommittee, "+state, ask)
}

func (m *market) proofs(state string) {
	m.spaced("a verdict with its proof, "+state, 9, func(i int) { m.prove(1, m.pick(i)) })
	var head proof.Head
	m.spaced("GetHead, "+state, 9, func(int) {
		head = must(proof.OpenHead(m.client.Network(), m.client.Keepers(), must(m.client.GetHead(ctx, new(pb.GetHeadRequest))).GetHead()))
		expect(head.N >= int64(len(m.hosts)), head.N)
	})
	m.spaced("GetPrefix, "+state, 9, func(i int) {
		size := int64(m.pick(i).row + 1)
		prefix := must(m.client.GetPrefix(ctx, &pb.GetPrefixRequest{Size: uint64(size), TreeSize: uint64(head.N)})).GetPrefix()
		var path tlog.TreeProof
		for _, hash := range prefix.GetPath() {
			path = append(path, tlog.Hash(hash))
		}
		check(tlog.CheckTree(path, head.N, head.Hash, size, tlog.Hash(prefix.GetHash())))
	})
}

// spaced leaves time between requests for proofs, after each of which a keeper rests.
func (m *market) spaced(row string, n int, do func(i int)) {
	defer m.noteFailure(row)
	for i := range n {
		time.Sleep(200 * time.Millisecond)
		m.add(row, func() { do(i) })
	}
	m.log(row)
}

func (m *market) downloads() {
	web := m.web()
	m.repeat("results.csv", func(int) { m.isTable(web("/v1/epochs/1/results.csv"), 1) })
	m.repeat("results.jsonl", func(int) {
		last := m.isTable(web("/v1/epochs/1/results.jsonl"), 0)
		expect(json.Valid(last), last)
	})
}

// isTable checks that a text has a line for each host after its header, and returns the last.
func (m *market) isTable(text []byte, header int) []byte {
	lines := bytes.Split(bytes.TrimSpace(text), []byte("\n"))[header:]
	expect(len(lines) == len(m.hosts), len(lines))
	for row, line := range lines {
		expect(bytes.Contains(line, []byte(m.hosts[row].name)) && bytes.Contains(line, []byte("passed")), string(line))
	}
	return lines[len(lines)-1]
}
