package kafka

import "testing"

func TestASinkResumesOnlyIfItsTopicReachesTheBookmark(t *testing.T) {
	for end, whole := range map[int64]bool{6: false, 7: true, 8: true} {
		e := newExtent(2)
		e.found = bookmark{ThroughMs: 1000, ends: map[int32]int64{0: 3, 1: 7}}
		e.ends = map[int32]int64{0: 9, 1: end}
		if e.resume(); e.whole != whole || (e.bookmark().ThroughMs > 0) != whole {
			t.Errorf("with an end of %d, whole is %v and the next bookmark %+v", end, e.whole, e.bookmark())
		}
	}
}
