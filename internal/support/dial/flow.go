package dial

import "time"

// Flow is what TCP knows of the bytes that a connection sends.
type Flow struct {
	// Acknowledged counts bytes since the connection began. Unsent are those that wait in the socket.
	Acknowledged, Unsent int64
	// Trip is the mean of the latest round trips.
	Trip time.Duration
}
