package explain

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"kestrelgrid.example/assay/client"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// UsualEpochs is how many epochs before an incident show what is usual for a host.
const UsualEpochs = 5

// ErrNoPrice means that the record does not show what hosts would have been paid without an incident.
var ErrNoPrice = errors.New("these epochs cannot be priced")

// IncidentLoss is what an incident cost one host, net of fees, by cause. journal/month.md has the method.
type IncidentLoss struct {
	Key []byte
	// Unclaimed is for epochs with no claim, and Unchecked for claims that were not opened or could not be checked.
	Unclaimed, Unchecked, LowScore, Votes uint64
	// Weight is what its faded weight cost it during the incident, and LaterWeight what that costs until it is back.
	Weight, LaterWeight uint64
}

// Total adds up the causes.
func (l IncidentLoss) Total() uint64 {
	return l.Unclaimed + l.Unchecked + l.LowScore + l.Votes + l.Weight + l.LaterWeight
}

// Incident returns what settled epochs first to last cost each host that lost anything, in order of key, and how many hosts had stopped before.
// Of later epochs it reads only which classes go on, so the answer never changes. It tells progress of each of those epochs.
func Incident(ctx context.Context, c *client.Client, first, last uint64, progress func(epochs uint64)) (_ []IncidentLoss, stopped int, _ error) {
	after, err := c.GetEpoch(ctx, &pb.GetEpochRequest{Epoch: last + 1})
	if err != nil {
		return nil, 0, err
	}
	read := func(number uint64) (*pastEpoch, error) { return readPast(ctx, c, number, number >= first) }
	return price(read, first, after.GetEpoch(), progress)
}

// price plays the epochs from first up to the one before after.
func price(read func(number uint64) (*pastEpoch, error), first uint64, after *pb.Epoch, progress func(epochs uint64)) (_ []IncidentLoss, stopped int, err error) {
	x := incident{first: first, twins: map[protocol.Key]*twin{}}
	if first == 1 {
		if x.twins, err = founders(read, after.GetNumber()-1); err != nil {
			return nil, 0, err
		}
	}
	for number := first - min(first-1, UsualEpochs); number < after.GetNumber(); number++ {
		past, err := read(number)
		if err != nil {
			return nil, 0, err
		}
		if err := x.add(past); err != nil {
			return nil, 0, err
		}
		if number >= first {
			progress(1)
		}
	}
	for _, t := range x.twins {
		if t.stopped {
			stopped++
		}
	}
	return x.losses(after), stopped, nil
}

// incident is a network as it would have fared without one.
type incident struct {
	first uint64
	twins map[protocol.Key]*twin
	// epoch is the last that was added, and peaks has the twins' peak in each of its classes.
	epoch *pb.Epoch
	peaks map[string]uint64
}

func (x *incident) add(past *pastEpoch) error {
	number := past.epoch.GetNumber()
	if number >= x.first && past.epoch.GetParams().GetShadow() {
		return fmt.Errorf("%w: epoch %d ran in shadow, which pays nothing; give only paid epochs", ErrNoPrice, number)
	}
	for key, host := range past.hosts {
		if x.twins[key] == nil {
			x.twins[key] = &twin{IncidentLoss: IncidentLoss{Key: host.GetKey()}}
		}
	}
	classes := map[string][]*twin{}
	for key, t := range x.twins {
		t.follow(past, key)
		classes[t.class] = append(classes[t.class], t)
	}
	peaks := map[string]uint64{}
	for class, twins := range classes {
		if protocol.ClassParams(past.epoch, class) == nil {
			for _, t := range twins {
				t.end()
			}
			continue
		}
		e := protocol.InClass(past.epoch, class)
		if err := x.convert(e, class, twins); err != nil {
			return err
		}
		peaks[class] = x.addClass(e, class, twins)
	}
	x.epoch, x.peaks = past.epoch, peaks
	return nil
}

// addClass takes an epoch as a class has it, and returns the twins' peak.
// That may be above the real one, which an incident keeps low if it has just started afresh.
func (x *incident) addClass(e *pb.Epoch, class string, twins []*twin) (peak uint64) {
	peak = e.GetPeakPace()
	if e.GetNumber() >= x.first {
		var total uint64
		for _, t := range twins {
			t.resume()
			total += t.paceNow()
		}
		origin := &pb.TableOrigin{Params: protocol.ClassParams(x.epoch, class), PeakPace: x.peaks[class]}
		peak = max(peak, protocol.NextPeak(e.GetParams(), protocol.CarriedPeak(e.GetParams(), origin), total))
	}
	for _, t := range twins {
		if e.GetNumber() < x.first {
			t.observe(e)
		} else {
			t.play(e, protocol.RateOf(e.GetParams(), peak))
		}
		if p := t.host.GetPayout(); p.GetLeft() || p.GetBanned() || p.GetOffence() != pb.Offence_OFFENCE_UNSPECIFIED {
			t.end()
		}
	}
	return peak
}

func (x *incident) losses(after *pb.Epoch) (all []IncidentLoss) {
	for _, t := range x.twins {
		if next := protocol.ClassParams(after, t.class); t.weight > 0 && next != nil && !next.GetTrial() {
			e := protocol.InClass(x.epoch, t.class)
			t.playRecovery(e, protocol.RateOf(e.GetParams(), x.peaks[t.class]))
		}
		if loss := t.net(); loss.Total() > 0 {
			all = append(all, loss)
		}
	}
	slices.SortFunc(all, func(a, b IncidentLoss) int { return bytes.Compare(a.Key, b.Key) })
	return all
}
