package explain

import (
	"cmp"
	"context"
	"errors"
	"fmt"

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

// Prices is what an incident cost, as far as the record shows. Its lists are in order of key.
type Prices struct {
	// Losses has each host that surely lost anything. One that is in Unpriced may have lost more.
	Losses   []IncidentLoss
	Unpriced []Unpriced
	// Stopped counts the hosts that had stopped before, and Uneven those with a dip that is ordinary for them.
	Stopped, Uneven int
}

// Incident returns what settled epochs first to last cost each host. It tells progress of each of those epochs.
// Of later epochs it reads only the settings, so the answer stays the same while those do.
func Incident(ctx context.Context, c *client.Client, first, last uint64, progress func(epochs uint64)) (Prices, error) {
	later, err := readLater(ctx, c, last)
	if err != nil {
		return Prices{}, err
	}
	read := func(number uint64) (*pastEpoch, error) { return readPast(ctx, c, number, first) }
	return price(read, first, later, progress)
}

// price plays the epochs from first up to the later ones, once by each reading.
func price(read func(number uint64) (*pastEpoch, error), first uint64, later []*pb.Epoch, progress func(epochs uint64)) (Prices, error) {
	last := later[0].GetNumber() - 1
	one, other := newIncident(first, false), newIncident(first, true)
	if first == 1 {
		found, err := founders(read, last)
		if err != nil {
			return Prices{}, err
		}
		for key, t := range found {
			one.twins[key], other.twins[key] = t.clone(), t.clone()
		}
	}
	for number := first - min(first-1, UsualEpochs); number <= last; number++ {
		past, err := read(number)
		if err != nil {
			return Prices{}, err
		}
		if err := cmp.Or(one.add(past), other.add(past)); err != nil {
			return Prices{}, err
		}
		if number >= first {
			progress(1)
		}
	}
	return agreed(one, other, later), nil
}

// incident is a network as it would have fared without one.
type incident struct {
	first uint64
	// isOther says that it takes the other reading wherever the record allows two.
	isOther bool
	twins   map[protocol.Key]*twin
	// epoch is the last that was added. peaks has the twins' peak in each of its classes, and totals their pace.
	epoch         *pb.Epoch
	peaks, totals map[string]uint64
}

func newIncident(first uint64, isOther bool) *incident {
	return &incident{first: first, isOther: isOther, twins: map[protocol.Key]*twin{}, totals: map[string]uint64{}}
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
	for key, due := range past.due {
		if x.twins[key] == nil {
			x.twins[key] = &twin{IncidentLoss: IncidentLoss{Key: key[:]}}
		}
		x.twins[key].due = due
	}
	classes := map[string][]*twin{}
	for key, t := range x.twins {
		t.follow(past, key)
		if number == x.first && x.first > 1 && x.isOther {
			t.takeOtherPace()
			t.takeOtherDips()
		}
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
		x.totals[class] = total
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

// finish adds to each twin what the return of its weight costs in some later epochs, and after them at the last one's prices.
func (x *incident) finish(later []*pb.Epoch) {
	rates, changes := map[string][]protocol.Rate{}, map[string]bool{}
	for class := range x.peaks {
		rates[class], changes[class] = x.ratesIn(class, later)
	}
	for _, t := range x.twins {
		if t.weight > 0 && rates[t.class] != nil {
			if changes[t.class] {
				t.doubt = cmp.Or(t.doubt, "the puzzle, cost or work phase changed before its weight was back")
			}
			t.playRecovery(protocol.InClass(x.epoch, t.class), rates[t.class])
		}
	}
}

// ratesIn returns the twins' rate in the last epoch and in later ones, until their class ends or its units change.
// Earlier scores say nothing of new units, so one reading then counts nothing more, and the other goes on at the last rate.
func (x *incident) ratesIn(class string, later []*pb.Epoch) (_ []protocol.Rate, unitsChange bool) {
	origin := &pb.TableOrigin{Params: protocol.ClassParams(x.epoch, class), PeakPace: x.peaks[class]}
	rates := []protocol.Rate{protocol.RateOf(origin.GetParams(), origin.GetPeakPace())}
	for _, e := range later {
		p := protocol.ClassParams(e, class)
		if p == nil || p.GetTrial() {
			return append(rates, protocol.Rate{}), false
		}
		if !protocol.SameUnits(origin.GetParams(), p) {
			if !x.isOther {
				rates = append(rates, protocol.Rate{})
			}
			return rates, true
		}
		origin = &pb.TableOrigin{Params: p, PeakPace: protocol.NextPeak(p, protocol.CarriedPeak(p, origin), x.totals[class])}
		rates = append(rates, protocol.RateOf(p, origin.GetPeakPace()))
	}
	return rates, false
}
