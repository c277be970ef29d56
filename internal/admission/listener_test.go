package admission

import (
	"net"
	"testing"
	"testing/synctest"
	"time"
)

type endlessListener struct{ net.Listener }

func (endlessListener) Accept() (net.Conn, error) { return nil, nil }

func TestConnectionsAreAcceptedSlowlyOnlyInAnOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := New(1, 1<<20)
		l := c.Pace(endlessListener{}, nil)
		for _, delay := range []time.Duration{0, time.Second, 0} {
			for range overloadSamples {
				c.Observe(Sample{Delay: delay})
			}
			start := time.Now()
			for range 1000 {
				l.Accept()
			}
			if took := time.Since(start); (took > time.Second/2) != (delay > 0) {
				t.Errorf("at a delay of %v, accepting took %v", delay, took)
			}
		}
	})
}
