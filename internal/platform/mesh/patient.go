package mesh

import (
	"errors"
	"net"
	"os"
	"time"

	"github.com/twinsurge/twinsurge/internal/timing"
)

// patientConn fails a write only once no byte has left for timing.Stuck. It goes beneath TLS, which can't go on after a timeout.
type patientConn struct{ net.Conn }

func (c patientConn) Write(data []byte) (written int, _ error) {
	for moved := time.Now(); ; {
		c.SetWriteDeadline(time.Now().Add(timing.Heartbeat))
		n, err := c.Conn.Write(data[written:])
		if written += n; n > 0 {
			moved = time.Now()
		}
		if !errors.Is(err, os.ErrDeadlineExceeded) || time.Since(moved) >= timing.Stuck {
			return written, err
		}
	}
}
