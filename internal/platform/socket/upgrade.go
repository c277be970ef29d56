package socket

import (
	"io"
	"net"
	"net/http"
	"time"
)

// UpgradeHeader asks a server to leave HTTP for another protocol.
func UpgradeHeader(protocol string) http.Header {
	return http.Header{"Connection": {"Upgrade"}, "Upgrade": {protocol}}
}

// AcceptUpgrade grants such a request within the limit, and returns its connection, which the caller must close.
// The client must send nothing until it has this answer.
func AcceptUpgrade(w http.ResponseWriter, protocol string, limit time.Duration) (net.Conn, error) {
	conn, _, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return nil, err
	}
	conn.SetWriteDeadline(time.Now().Add(limit))
	if _, err := io.WriteString(conn, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: "+protocol+"\r\n\r\n"); err != nil {
		conn.Close()
		return nil, err
	}
	conn.SetWriteDeadline(time.Time{})
	return conn, nil
}
