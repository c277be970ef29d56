package cores

import (
	"testing"
	"time"
)

func TestCourteousWorkGivesWayButIsNotStarved(t *testing.T) {
	const work, step = time.Second, 50 * time.Microsecond
	run := func(lostEachTime time.Duration) (took time.Duration, yields int) {
		c := background{now: func() time.Duration { return took }, sleep: func(d time.Duration) { took += d },
			yield: func() { took, yields = took+lostEachTime, yields+1 }}
		for range work / step {
			took += step
			c.giveWay()
		}
		return took, yields
	}
	if took, yields := run(time.Microsecond); yields != int(work/slice) || took > work+work/100 {
		t.Errorf("on an idle machine it gave way %d times, and took %v", yields, took)
	}
	if took, _ := run(time.Millisecond); took < generosity*work || took > (generosity+1)*work+mostCredit {
		t.Errorf("on a busy machine %v of work took %v", work, took)
	}
}
