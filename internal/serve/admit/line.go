// Package admit shares a server's memory, cores and log among its clients.
package admit

import (
	"container/list"

	"kestrelgrid.example/assay/internal/support/listen"
)

// Source is where a request comes from.
type Source = listen.Source

// line is a fair queue: addresses take turns, and so do the connections of one
// address. It is a tree in which each node serves its children in turn.
type line struct {
	// next holds children, or waiters in a leaf, and never an empty child.
	next     list.List
	children map[any]*list.Element
	parent   *line
	key      any
}

// place is where one waiter stands in a line.
type place struct {
	leaf    *line
	element *list.Element
}

func (l *line) empty() bool { return l.next.Len() == 0 }

func (l *line) push(from Source, waiter any) place {
	leaf := l.child(from.Address).child(from.Connection)
	return place{leaf, leaf.next.PushBack(waiter)}
}

func (l *line) child(key any) *line {
	if l.children == nil {
		l.children = map[any]*list.Element{}
	}
	if l.children[key] == nil {
		l.children[key] = l.next.PushBack(&line{parent: l, key: key})
	}
	return l.children[key].Value.(*line)
}

// pop removes and returns the waiter whose turn it is. The line must not be empty.
func (l *line) pop() any {
	first := l.next.Front()
	child, inner := first.Value.(*line)
	if !inner {
		place{l, first}.leave()
		return first.Value
	}
	l.next.MoveToBack(first)
	return child.pop()
}

// leave removes a waiter, and the nodes that it leaves empty.
func (p place) leave() {
	p.leaf.next.Remove(p.element)
	for l := p.leaf; l.empty() && l.parent != nil; l = l.parent {
		l.parent.next.Remove(l.parent.children[l.key])
		delete(l.parent.children, l.key)
	}
}
