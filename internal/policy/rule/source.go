package rule

import (
	"sync/atomic"

	"github.com/twinsurge/twinsurge/internal/event"
)

// Source is the latest Book that a node knows. It may be read from any goroutine.
type Source struct{ current atomic.Pointer[known] }

type known struct {
	book    *Book
	through event.Millis
	heard   Heard
}

// Heard is how far a node has heard of its own region's caps and policies. That goes on in a cut.
type Heard struct {
	Closed event.Millis // a commit time
	Digest uint64       // of the register at that time
	// Overridden is when the log was last overridden, or zero. Abandoned replicas may pass the same commit times.
	Overridden event.Millis
}

// Current returns a Book that has every cap and policy which either region
// committed up to through, so a price made from it may claim no later watermark.
// It is another Book whenever any cell's Terms may have changed, and nil until one is known.
func (s *Source) Current() (book *Book, through event.Millis) {
	if k := s.current.Load(); k != nil {
		return k.book, k.through
	}
	return nil, 0
}

// Heard holds for any Book that Current returns afterwards.
func (s *Source) Heard() Heard {
	if k := s.current.Load(); k != nil {
		return k.heard
	}
	return Heard{}
}

// LostProducts returns the current Book's.
func (s *Source) LostProducts() []string {
	if book, _ := s.Current(); book != nil {
		return book.LostProducts
	}
	return nil
}

// Set replaces what Current and Heard return.
func (s *Source) Set(book *Book, through event.Millis, heard Heard) {
	s.current.Store(&known{book, through, heard})
}
