// Package ports times the instructions that SHA-256 is made of, which gives the
// floors in journal/lanes.md:
//
//	go test ./experiments/ports -bench . -cpu 1
package ports
