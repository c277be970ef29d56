package admission

import (
	"net"
	"testing"
	"time"
)

func TestNoClientQueuesLongOrBehindAbandonedConnectionsInAnOverload(t *testing.T) {
	plain, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer plain.Close()
	c := New(1, 1<<20)
	for range overloadSamples {
		c.Observe(Sample{Delay: time.Second})
	}
	var last net.Conn
	for range 50 {
		if last != nil {
			last.Close()
		}
		if last, err = net.Dial("tcp", plain.Addr().String()); err != nil {
			t.Fatal(err)
		}
		last.Write([]byte("GET"))
	}
	defer last.Close()
	time.Sleep(50 * time.Millisecond) // for the last close to arrive
	first, err := c.Pace(plain, nil).Accept()
	if err != nil || first.RemoteAddr().String() != last.LocalAddr().String() {
		t.Fatalf("an abandoned connection was accepted, or %v", err)
	}
	defer first.Close()
	for range 2 * backlogSpan / acceptRest {
		conn, err := net.DialTimeout("tcp", plain.Addr().String(), 200*time.Millisecond)
		if err != nil {
			return
		}
		defer conn.Close()
	}
	t.Error("the kernel's queue is as long as ever")
}
