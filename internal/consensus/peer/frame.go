package peer

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"

	"kestrelgrid.example/assay/internal/support/socket"
)

// bufferBytes gathers small frames into few system calls.
const bufferBytes = socket.GatheredBytes

// writeFrame writes a length of 4 big-endian bytes, then the message.
func writeFrame(out *bufio.Writer, message []byte) error {
	if _, err := out.Write(binary.BigEndian.AppendUint32(out.AvailableBuffer(), uint32(len(message)))); err != nil {
		return err
	}
	_, err := out.Write(message)
	return err
}

func readFrame(in io.Reader, limit int) ([]byte, error) {
	var head [4]byte
	if _, err := io.ReadFull(in, head[:]); err != nil {
		return nil, err
	}
	length := binary.BigEndian.Uint32(head[:])
	if int64(length) > int64(limit) {
		return nil, fmt.Errorf("a message of %d bytes is over the limit of %d", length, limit)
	}
	message := make([]byte, length)
	_, err := io.ReadFull(in, message)
	return message, err
}
