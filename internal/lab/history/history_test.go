package history_test

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/lab/history"
	"kestrelgrid.example/assay/internal/lab/history/historytest"
	"kestrelgrid.example/assay/internal/lab/testnet/report"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/vote"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// encode returns the file that a process killed after these events leaves.
func encode(tb testing.TB, events []*history.Event) []byte {
	dir := tb.TempDir()
	w := must(history.Create(dir, events[0].GetStart()))
	tb.Cleanup(func() { _ = w.Close() })
	w.Write(events[1:]...)
	return must(os.ReadFile(filepath.Join(dir, must(os.ReadDir(dir))[0].Name())))
}

func equal(a, b []*history.Event) bool {
	return slices.EqualFunc(a, b, func(a, b *history.Event) bool { return proto.Equal(a, b) })
}

func TestEventsAreInTheFileBeforeItIsClosed(t *testing.T) {
	events := historytest.Files(t)[0].Events
	if got := must(history.Decode(encode(t, events))); !equal(got[1:], events[1:]) {
		t.Errorf("read %d events that differ from the %d written", len(got), len(events))
	}
}

func TestATornTailLosesOnlyItsOwnEvent(t *testing.T) {
	file := encode(t, historytest.Files(t)[0].Events[:10])
	all, before := must(history.Decode(file)), 0
	for size := range len(file) + 1 {
		got, err := history.Decode(file[:size])
		if err != nil || !equal(got, all[:len(got)]) || len(got) < before || len(got) > before+1 {
			t.Fatalf("cut at %d: %d events after %d, error %v", size, len(got), before, err)
		}
		before = len(got)
	}
	if got, err := history.Decode(append(file, make([]byte, 4096)...)); err != nil || len(got) != 10 {
		t.Errorf("zeros at the end: %d events, error %v", len(got), err)
	}
}

func TestDamageIsAnErrorThatNamesTheFile(t *testing.T) {
	sound := encode(t, historytest.Files(t)[0].Events[:10])
	for want, at := range map[string]int{"format version 2": len("assay history "), "is damaged": 40} {
		dir, file := t.TempDir(), slices.Clone(sound)
		file[at]++
		if err := os.WriteFile(filepath.Join(dir, "a.hist"), file, 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := history.Load(dir); err == nil || !strings.Contains(err.Error(), want) || !strings.Contains(err.Error(), "a.hist") {
			t.Errorf("byte %d changed: got %v, want %q", at, err, want)
		}
	}
}

func TestFilesOfOneRunMerge(t *testing.T) {
	dir, files := t.TempDir(), historytest.Files(t)
	// The swarm is started again, and does nothing more.
	historytest.Save(t, dir, append(files, history.File{Events: files[0].Events[:2]}))
	r := must(report.FromFolder(dir))
	if len(r.Violations) > 0 || len(r.Epochs) != historytest.Epochs || r.HostProcesses != 1 || r.HostPeakRSSMB == 0 && runtime.GOOS == "linux" {
		t.Errorf("got %+v", r)
	}
}

func TestMergeRefusesWhatIsNotOneRun(t *testing.T) {
	for want, doctor := range map[string]func([]history.File) []history.File{
		"no history files": func([]history.File) []history.File { return nil },
		"naming its run":   func(f []history.File) []history.File { f[1].Events = f[1].Events[1:]; return f },
		"another network": func(f []history.File) []history.File {
			f[1].Events[0].GetStart().Network = &pb.Network{Name: "other"}
			return f
		},
		"was not sent": func(f []history.File) []history.File {
			f[0].Events = slices.DeleteFunc(f[0].Events, func(e *history.Event) bool { return e.GetSent() != nil })
			return f
		},
	} {
		if _, err := history.Merge(doctor(historytest.Files(t))); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestAnErrorThatIsNoRefusalIsNotTakenForSuccess(t *testing.T) {
	w, e := must(history.Create(t.TempDir(), new(history.Start))), new(history.Event)
	defer w.Close()
	if w.Finish(e, errors.New("connection reset")); e.OK() || e.Absent() {
		t.Errorf("recorded as %v", e.GetRefusal())
	}
}

func FuzzDecode(f *testing.F) {
	for _, file := range historytest.Files(f) {
		f.Add(encode(f, file.Events[:5]))
	}
	f.Fuzz(func(t *testing.T, file []byte) {
		events, err := history.Decode(file)
		if err != nil {
			return
		}
		if half, err := history.Decode(file[:len(file)/2]); err != nil || len(half) > len(events) || !equal(half, events[:len(half)]) {
			t.Errorf("the first half gives %d events that do not begin the whole's %d, error %v", len(half), len(events), err)
		}
	})
}

// FuzzReport reaches behind the checksum: it changes one event of a sound
// history, and requires an error or a report with every promise in it.
func FuzzReport(f *testing.F) {
	sound, seen := historytest.Files(f), map[string]bool{}
	for i, file := range sound {
		for j, e := range file.Events {
			if kind := e.ProtoReflect().WhichOneof(e.ProtoReflect().Descriptor().Oneofs().Get(0)).TextName(); !seen[kind] {
				seen[kind] = true
				f.Add(uint(i), uint(j), must(proto.Marshal(e)))
			}
		}
	}
	f.Fuzz(func(t *testing.T, i, j uint, body []byte) {
		e, files := new(history.Event), slices.Clone(sound)
		if proto.Unmarshal(body, e) != nil {
			return
		}
		file := &files[i%uint(len(files))]
		file.Events = slices.Clone(file.Events)
		file.Events[j%uint(len(file.Events))] = e
		if h, err := history.Merge(files); err == nil && len(report.New(h).Promises) != 10 {
			t.Error("the report leaves out a promise")
		}
	})
}

// BenchmarkBallot records what a swarm does for one ballot of 128 votes.
func BenchmarkBallot(b *testing.B) {
	w := must(history.Create(b.TempDir(), new(history.Start)))
	defer w.Close()
	sent, answer := &history.Sent{Votes: make([]byte, 128*vote.Size)}, &history.Answer{Fates: make([]byte, 128)}
	for b.Loop() {
		w.Write(&history.Event{Kind: &history.Event_Sent{Sent: sent}}, &history.Event{Kind: &history.Event_Effort{Effort: new(history.Effort)}})
		w.Finish(&history.Event{AtUs: w.Now(), Kind: &history.Event_Answer{Answer: answer}}, nil)
	}
}
