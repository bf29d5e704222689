package host

import (
	"context"
	"encoding/binary"
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/support/bounded"
	"kestrelgrid.example/assay/internal/support/shallow"
	"kestrelgrid.example/assay/internal/support/wake"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// A host that starts in an outage would idle, and its pace counts that time. So its folder has the answer that began the work.

const (
	// challengeFile is a checksum of the rest, the machine's date in milliseconds, and an answer to Watch. It exists only in a work phase.
	challengeFile = "challenge"
	answerStart   = checksumSize + 8
	// recallAfter is how long a new process waits for a keeper's answer first.
	recallAfter = time.Second / 2
)

var errNoChallengeFile = errors.New("it is not a whole file")

// keepChallenge saves the first answer of each work phase, and removes it at the first answer after that.
func (h *Host) keepChallenge(answer *pb.WatchResponse) {
	dir, e := h.config.Dir, answer.GetEpoch()
	works := e.GetPhase() == pb.Phase_PHASE_WORK
	h.mu.Lock()
	defer h.mu.Unlock()
	switch {
	case dir == nil, e.GetRevision() == 0, e.GetRevision() < h.view.Load().epoch.GetRevision(): // another call's answer has overtaken it
	case works && (h.kept == nil || !protocol.SameWork(h.kept, e)):
		h.kept = e
		date, answer := time.Now(), shallow.Copy(answer)
		answer.Standing = h.view.Load().standing
		h.challenge.submit(h.life, func() error { return saveChallenge(dir, answer, date) })
	case !works && h.kept != nil:
		h.kept = nil
		h.challenge.submit(h.life, func() error { return removeFiles(dir, challengeFile) })
	}
}

func saveChallenge(dir disk.FS, answer *pb.WatchResponse, date time.Time) error {
	body, err := proto.MarshalOptions{}.MarshalAppend(binary.BigEndian.AppendUint64(nil, uint64(date.UnixMilli())), answer)
	if err != nil {
		return err
	}
	return disk.WriteFile(dir, challengeFile, append(binary.BigEndian.AppendUint32(nil, checksumOf(body)), body...))
}

func loadChallenge(dir disk.FS) (answer *pb.WatchResponse, date time.Time, _ error) {
	saved, err := disk.ReadFile(dir, challengeFile)
	if err != nil {
		return nil, date, err
	}
	if len(saved) < answerStart || binary.BigEndian.Uint32(saved) != checksumOf(saved[checksumSize:]) {
		return nil, date, errNoChallengeFile
	}
	answer, date = new(pb.WatchResponse), time.UnixMilli(int64(binary.BigEndian.Uint64(saved[checksumSize:])))
	return answer, date, bounded.Answer.Unmarshal(saved[answerStart:], answer)
}

func checksumOf(body []byte) uint32 {
	checksum := disk.NewChecksum()
	checksum.Write(body)
	return checksum.Sum32()
}

// recallChallenge has the host work on the saved challenge, unless a keeper has answered. It may hang with the disk.
func (h *Host) recallChallenge(ctx context.Context) {
	if !wake.Sleep(ctx, recallAfter, nil) || h.view.Load().epoch != nil {
		return
	}
	answer, date, err := loadChallenge(h.config.Dir)
	if err == nil {
		err = errors.Join(CheckRules(answer.GetEpoch()), h.checkAnswer(answer))
	}
	if err != nil {
		h.log.Debug("there is no saved challenge to work on", "why", err)
		return
	}
	h.update(func(old *view) *view {
		if old.epoch != nil || old.rulesDiffer || old.replaced {
			return nil
		}
		h.log.Info("no keeper has answered, so the host works on its saved challenge", "epoch", answer.GetEpoch().GetNumber())
		next := old.next(answer, time.Time{}, h.config.Class)
		next.recalled, next.clock.readAt = true, time.Now().Add(-max(time.Since(date), 0))
		return next
	})
}
