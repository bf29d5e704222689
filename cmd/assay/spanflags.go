package main

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"time"
	_ "time/tzdata" // --zone must work on a machine with no zone files

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/inspect/period"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// epochSpan is the value of a command's --from, --to, --month and --zone flags.
type epochSpan struct {
	from, to, month, zone string

	// Each end is an epoch, a time, or neither. find puts epochs to the times.
	first, last  uint64
	since, until time.Time
	// added ends the text of dates, if addEpochUnderWay has added one.
	added string
}

func spanFlags(cmd *cobra.Command) *epochSpan {
	s, flags := new(epochSpan), cmd.Flags()
	flags.StringVar(&s.from, "from", "", "leave out epochs before this `epoch`, or those settled before a day or time, such as 2027-01-06 or 2027-01-06T10:30")
	flags.StringVar(&s.to, "to", "", "leave out epochs after this `epoch`, or those settled after a day or from a time on")
	flags.StringVar(&s.month, "month", "", "cover the epochs settled in this `month`, such as 2027-01")
	flags.StringVar(&s.zone, "zone", "UTC", "the time `zone` of those dates, such as Europe/Oslo")
	cmd.MarkFlagsMutuallyExclusive("month", "from")
	cmd.MarkFlagsMutuallyExclusive("month", "to")
	cmd.PreRunE = func(*cobra.Command, []string) error { return s.parse() }
	return s
}

func (s *epochSpan) parse() error {
	zone, err := time.LoadLocation(s.zone)
	if err != nil || zone == time.Local {
		return fmt.Errorf("--zone %.40q is not the name of a time zone, such as UTC or Europe/Oslo", s.zone)
	}
	if s.month != "" {
		month, err := time.Parse("2006-01", s.month)
		if err != nil {
			return fmt.Errorf("--month %.40q is not a month, such as 2027-01", s.month)
		}
		s.since, s.until = startOfDay(month, zone), startOfDay(month.AddDate(0, 1, 0), zone)
		return nil
	}
	if s.first, s.since, err = parseSpanEnd(s.from, zone, 0); err != nil {
		return fmt.Errorf("--from %w", err)
	}
	if s.last, s.until, err = parseSpanEnd(s.to, zone, 1); err != nil {
		return fmt.Errorf("--to %w", err)
	}
	if !s.until.IsZero() && !s.since.Before(s.until) {
		return fmt.Errorf("--from %s is after --to %s", s.from, s.to)
	}
	return s.check()
}

func (s *epochSpan) check() error {
	if s.last > 0 && s.first > s.last {
		return fmt.Errorf("--from %d is after --to %d", s.first, s.last)
	}
	return nil
}

// parseSpanEnd reads an epoch or a time. A day stands for the start of the one that is so many days later.
func parseSpanEnd(text string, zone *time.Location, laterDays int) (epoch uint64, at time.Time, _ error) {
	if epoch, err := strconv.ParseUint(text, 10, 64); err == nil || text == "" {
		return epoch, at, nil
	}
	if day, err := time.Parse(time.DateOnly, text); err == nil {
		return 0, startOfDay(day.AddDate(0, 0, laterDays), zone), nil
	}
	for _, layout := range []string{"2006-01-02T15:04", "2006-01-02T15:04:05", time.RFC3339} {
		if at, err := time.ParseInLocation(layout, text, zone); err == nil {
			return 0, at.In(zone), nil
		}
	}
	return 0, at, fmt.Errorf("%.40q is not an epoch, a day such as 2027-01-06, or a time such as 2027-01-06T10:30", text)
}

// startOfDay returns the first moment of a date in a zone, even if its clocks skip midnight.
func startOfDay(date time.Time, zone *time.Location) time.Time {
	start := time.Date(date.Year(), date.Month(), date.Day(), 0, 0, 0, 0, zone)
	if start.Day() != date.Day() {
		_, start = start.ZoneBounds()
	}
	return start
}

// dates says which times the flags give, or nothing if they give none.
func (s *epochSpan) dates() (text string) {
	if !s.since.IsZero() {
		text += " from " + s.since.Format(time.RFC3339)
	}
	if !s.until.IsZero() {
		text += " before " + s.until.Format(time.RFC3339)
	}
	if text == "" {
		return ""
	}
	return fmt.Sprintf("settled%s (%s)", text, s.zone)
}

// find puts epochs to the times, and returns the last settled one. If the record has not reached the end, last stays 0.
// If no epoch settled between the times, first is one more than last.
func (s *epochSpan) find(ctx context.Context, source period.Source) (settled uint64, _ error) {
	settled, now, err := source.Reach(ctx)
	if err != nil {
		return 0, err
	}
	if !s.since.IsZero() {
		if s.since.UnixMilli() > now {
			return 0, fmt.Errorf("the record reaches only to %s, which is before %s", utcText(now), s.since.Format(time.RFC3339))
		}
		before, err := period.SettledBefore(ctx, source, s.since.UnixMilli(), settled)
		if err != nil {
			return 0, err
		}
		s.first = before + 1
	}
	if !s.until.IsZero() && s.until.UnixMilli() <= now {
		if s.last, err = period.SettledBefore(ctx, source, s.until.UnixMilli(), settled); err != nil {
			return 0, err
		}
		if s.last == 0 {
			return 0, fmt.Errorf("this network settled no epoch before %s", s.until.Format(time.RFC3339))
		}
	}
	return settled, nil
}

// resolve is find for a command that also covers the open epoch. It says what any dates came to.
func (s *epochSpan) resolve(cmd *cobra.Command, c *client.Client) error {
	if s.dates() == "" {
		return nil
	}
	if _, err := s.find(cmd.Context(), period.Keepers{Client: c}); err != nil {
		return err
	}
	switch {
	case s.last == 0:
		cmd.PrintErrf("Epochs %d to the open one: %s.\n", max(s.first, 1), s.dates())
	case s.first > s.last:
		return errors.New("no epoch was " + s.dates())
	default:
		cmd.PrintErrf("Epochs %d to %d: %s.\n", max(s.first, 1), s.last, s.dates())
	}
	return nil
}

// resolveSettled is find for a command that covers only settled epochs, and sets both ends. It reports whether more may come.
func (s *epochSpan) resolveSettled(ctx context.Context, source period.Source) (isOpen bool, _ error) {
	settled, err := s.find(ctx, source)
	if err != nil {
		return false, err
	}
	isOpen = s.last == 0
	if isOpen {
		s.last = settled
	}
	s.first = max(s.first, 1)
	switch {
	case settled == 0:
		return false, errors.New("no epoch has settled yet")
	case s.last > settled:
		return false, fmt.Errorf("epoch %d is not settled; the last settled one is %d", s.last, settled)
	case s.first > s.last+1:
		return false, fmt.Errorf("--from is epoch %d, which is after the last epoch, %d", s.first, s.last)
	}
	return isOpen, nil
}

// addEpochUnderWay follows resolveSettled for an incident: one that ends at a time of day has also struck the epoch whose work had begun by then.
// Days and months stay as they are, so that those which touch share no epoch.
func (s *epochSpan) addEpochUnderWay(ctx context.Context, c *client.Client) error {
	if !strings.Contains(s.to, ":") {
		return nil
	}
	found, err := c.GetEpoch(ctx, &pb.GetEpochRequest{Epoch: s.last + 1})
	switch e := found.GetEpoch(); {
	case err != nil || e.GetWorkAt() == 0 || e.GetWorkAt() >= s.until.UnixMilli():
		return err
	case e.GetPhase() != pb.Phase_PHASE_SETTLED:
		return fmt.Errorf("epoch %d was under way at %s, and is not settled yet", e.GetNumber(), s.until.Format(time.RFC3339))
	}
	s.last++
	s.added = ", and the one that was under way then"
	return nil
}

// progressPause is the least time before each report of progress.
const progressPause = 2 * time.Second

// showProgress returns a function that counts the span's epochs as they are read, from any goroutine, and says now and then how many are.
func (s *epochSpan) showProgress(cmd *cobra.Command) func(epochs uint64) {
	var lock sync.Mutex
	var done uint64
	shown := time.Now()
	return func(epochs uint64) {
		lock.Lock()
		defer lock.Unlock()
		done += epochs
		if time.Since(shown) >= progressPause {
			shown = time.Now()
			cmd.PrintErrf("Read %d of %d epochs.\n", done, s.last+1-s.first)
		}
	}
}
