package socket

import "testing"

func TestPacketsAreCountedOnceAndOutliveTheirConnection(t *testing.T) {
	near, far := pair(t)
	var meter Meter
	near = Wrap(near.(*conn).TCPConn, &meter)
	const rounds = 50
	for round := range rounds {
		near.Write([]byte{1})
		far.Read(make([]byte, 1))
		if round < rounds/2 {
			meter.Packets()
		}
	}
	near.Close()
	near.Close()
	if got := meter.Packets(); got.Sent < rounds || got.Sent >= 2*rounds || got.Received == 0 || len(meter.open) > 0 {
		t.Errorf("after %d writes: %+v, with %d connections still held", rounds, got, len(meter.open))
	}
}
