package cores

import (
	"testing"
	"time"
)

func TestCourteousWorkGivesWayButIsNotStarved(t *testing.T) {
	const work, step = time.Second, 50 * time.Microsecond
	run := func(lostEachTime time.Duration) (took time.Duration, yields int) {
		var start time.Time
		c := courtesy{now: func() time.Time { return start.Add(took) }, yield: func() { took, yields = took+lostEachTime, yields+1 }}
		for range work / step {
			took += step
			c.giveWay()
		}
		return took, yields
	}
	if _, yields := run(time.Microsecond); yields != int(work/turn) {
		t.Errorf("on an idle machine it gave way %d times", yields)
	}
	if took, _ := run(20 * time.Millisecond); took < generosity*work || took > (generosity+1)*work+longestBurst {
		t.Errorf("on a busy machine %v of work took %v", work, took)
	}
}
