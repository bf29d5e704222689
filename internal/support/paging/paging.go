// Package paging reads a list that the API returns a page at a time.
package paging

import "iter"

// Page is an answer that names the page after it, or "" if it is the last.
type Page interface{ GetNextPageToken() string }

// Items yields the items of every page in order. It passes get an empty token for the first. An error ends it.
func Items[P Page, T any](itemsOf func(P) []T, get func(token string) (P, error)) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		for token, more := "", true; more; more = token != "" {
			page, err := get(token)
			if err != nil {
				yield(*new(T), err)
				return
			}
			for _, item := range itemsOf(page) {
				if !yield(item, nil) {
					return
				}
			}
			token = page.GetNextPageToken()
		}
	}
}
