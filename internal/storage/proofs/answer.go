package proofs

import (
	"fmt"
	"slices"
)

// delivery is a message with records to write.
type delivery struct {
	from uint64
	message
	// Its check sets rejected, or else this keeper's signature for any openings.
	rejected  bool
	signature []byte
}

// answer tells Step that a request of its own is done.
type answer struct {
	from  uint64
	kind  kind
	nonce uint64
	// signature is the body of a kindDone.
	signature []byte
}

// Deliver takes a message from another keeper's Send, and owns it. It never
// blocks. What is damaged or finds no room is dropped, and its sender turns elsewhere.
func (s *Store) Deliver(from uint64, data []byte) {
	m, ok := parseMessage(data)
	if !ok {
		return
	}
	switch m.kind {
	case kindKeep, kindFound:
		admitted := from == s.config.ID || len(m.body) == 0 || m.kind == kindFound || s.window.admit(from, m.epoch, len(m.body))
		if admitted && allIntact(m.body) {
			m.splitOpenings()
			s.writes.push(delivery{from: from, message: m}, len(data))
		}
	case kindDone, kindBusy:
		s.tellStep(answer{from: from, kind: m.kind, nonce: m.nonce, signature: m.body})
	case kindFetch, kindSeek:
		if m.kind == kindSeek {
			s.fetcher.refillIfKnown(m.epoch)
		}
		const digestBytes = len(Digest{})
		if len(m.body)%digestBytes == 0 && len(m.body) <= proofsPerFetch*digestBytes {
			s.reads.push(func() error {
				s.sendFound(from, m)
				return nil
			}, len(data))
			s.sendDone(from, m, nil)
		}
	}
}

// Arriving is told that more has come of a keeper's message that is taking long. It never blocks.
func (s *Store) Arriving(from uint64) {
	s.writes.push(delivery{from: from, message: message{kind: kindBusy}}, messageHeadBytes)
}

// send is Config.Send, for this keeper too.
func (s *Store) send(to uint64, data []byte, urgent bool) bool {
	if to != s.config.ID {
		return s.config.Send(to, data, urgent)
	}
	s.Deliver(to, data)
	return true
}

func (s *Store) sendDone(to uint64, request message, signature []byte) {
	s.send(to, append(newMessage(kindDone, request.nonce, request.epoch, len(signature)), signature...), true)
}

func (s *Store) tellStep(a answer) {
	s.answers.push(a, 0)
	s.config.Wake()
}

// Write checks all delivered proofs, makes them durable, and only then acknowledges them. After an error the keeper must halt.
func (s *Store) Write() error {
	deliveries := s.writes.take()
	s.checkDeliveries(deliveries)
	if err := s.files.write(deliveries); err != nil {
		return fmt.Errorf("store proofs: %w", err)
	}
	for _, d := range deliveries {
		if d.kind == kindFound {
			s.tellStep(answer{from: d.from, kind: d.kind, nonce: d.nonce})
			continue
		}
		if d.kind == kindBusy {
			s.send(d.from, newMessage(kindBusy, 0, 0, 0), true)
			continue
		}
		if d.rejected && len(d.openings) == 0 {
			continue
		}
		if len(d.body) > 0 {
			s.fetcher.sawSave.Store(true)
		}
		s.sendDone(d.from, d.message, d.signature)
	}
	return nil
}

// Read does the disk work that no new proof waits for, such as answering
// other keepers' fetches. After an error the keeper must halt.
func (s *Store) Read() error {
	for _, work := range s.reads.take() {
		if err := work(); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) sendFound(to uint64, fetch message) {
	var found []unsaved
	for wanted := range slices.Chunk(fetch.body, len(Digest{})) {
		digest := Digest(wanted)
		proof, ok := s.files.read(fetch.epoch, digest)
		if !ok {
			proof, ok = s.archived.read(fetch.epoch, digest)
		}
		if ok {
			found = append(found, unsaved{digest: digest, proof: proof})
		}
	}
	s.send(to, encode(kindFound, fetch.nonce, fetch.epoch, found), false)
}
