package feed

import (
	"sync"
	"weak"
)

// spares keeps buffers for use again, until the next collection. A sync.Pool
// would keep one for each core, and in an overload they are megabytes each.
type spares[T any] struct {
	mu    sync.Mutex
	stack []weak.Pointer[T]
}

func (s *spares[T]) take() *T {
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(s.stack) > 0 {
		last := len(s.stack) - 1
		spare := s.stack[last].Value()
		if s.stack = s.stack[:last]; spare != nil {
			return spare
		}
	}
	return new(T)
}

func (s *spares[T]) give(spare *T) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.stack = append(s.stack, weak.Make(spare))
}
