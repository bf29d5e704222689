// Command sort is a native runner for sort.wasm. It gives the same outputs with another sorting algorithm.
package main

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"log"
	"os"
)

const (
	length     = 1024
	golden     = 0x9e3779b97f4a7c15
	jobSize    = 32
	bucketBits = 11
)

// mix is the finalizer of SplitMix64.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// sorted deals evenly spread numbers into buckets by their first bits, which leaves few for an insertion sort to move.
func sorted(list *[length]uint64) (out [length]uint64) {
	var starts [1<<bucketBits + 1]uint16
	for _, value := range list {
		starts[value>>(64-bucketBits)+1]++
	}
	for bucket := range 1 << bucketBits {
		starts[bucket+1] += starts[bucket]
	}
	for _, value := range list {
		bucket := value >> (64 - bucketBits)
		out[starts[bucket]] = value
		starts[bucket]++
	}
	for i := range out {
		for j := i; j > 0 && out[j-1] > out[j]; j-- {
			out[j-1], out[j] = out[j], out[j-1]
		}
	}
	return out
}

func unit(job []byte, index uint64, cost uint32) []byte {
	word := func(n int) uint64 { return binary.LittleEndian.Uint64(job[8*n:]) }
	low := mix(mix(mix(index+golden)^word(0)) ^ word(1))
	high := mix(mix(low^word(2)) ^ word(3))
	var list [length]uint64
	for range cost {
		for i := range list {
			list[i] = mix(high+uint64(i)*golden) ^ low
		}
		for _, value := range sorted(&list) {
			low = mix(low ^ value)
			high += low
		}
	}
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, low), mix(high))
}

func main() {
	requests, answers := bufio.NewScanner(os.Stdin), bufio.NewWriter(os.Stdout)
	for requests.Scan() {
		var (
			job          []byte
			cost         uint32
			first, count uint64
		)
		_, err := fmt.Sscanf(requests.Text(), "%x %d %d %d", &job, &cost, &first, &count)
		if err != nil || len(job) != jobSize {
			log.Fatalf("%q is not JOB COST FIRST COUNT", requests.Text())
		}
		for i := range count {
			fmt.Fprintf(answers, "%x\n", unit(job, first+i, cost))
		}
		if err := answers.Flush(); err != nil {
			log.Fatal(err)
		}
	}
}
