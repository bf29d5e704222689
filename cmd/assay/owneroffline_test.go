package main

import (
	"testing"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
)

func TestAnOwnersOrderIsReadAsPowerShellWritesIt(t *testing.T) {
	for _, written := range []encoding.Encoding{unicode.UTF8, unicode.UTF8BOM, unicode.UTF16(unicode.LittleEndian, unicode.UseBOM)} {
		text, err := written.NewEncoder().String("{\"withdrawal\": \"7\"}\r\n")
		noError(t, err)
		if order, err := readOwnerOrder(fileHolding(t, text)); order.GetWithdrawal() != 7 {
			t.Errorf("in %v it reads {%v}: %v", written, order, err)
		}
	}
}
