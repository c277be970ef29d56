package publisher

import (
	"testing"
	"time"
)

func TestReadersGetAWholeTurnOnlyIfTheirUsualOnesAreTooShort(t *testing.T) {
	const step, try = 500 * time.Millisecond, 10 * time.Millisecond
	for turn, owed := range map[time.Duration]bool{0: true, readersTurn / 4: true, readersTurn + try: false} {
		var w waits
		var given time.Duration // in place of a wait
		for now := time.Hour; now < time.Hour+longestWaits+wholeTurn+step; now += try {
			if now%step < turn {
				w.noteTurn(now)
			} else if !w.allow(now) {
				given += try
			}
		}
		if owed && (given < wholeTurn-2*turn-try || given > wholeTurn) || !owed && given > 0 {
			t.Errorf("with turns of %v, older prices were given for %v", turn, given)
		}
	}
}
