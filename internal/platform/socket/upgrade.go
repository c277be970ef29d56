package socket

import (
	"bytes"
	"net"
	"net/http"
	"time"
)

// UpgradeHeader asks a server to leave HTTP for another protocol.
func UpgradeHeader(protocol string) http.Header {
	return http.Header{"Connection": {"Upgrade"}, "Upgrade": {protocol}}
}

// AcceptUpgrade grants such a request within the limit, and returns its connection, which the caller must close.
// The answer has the headers that were set on w. The client must send nothing until it has it.
func AcceptUpgrade(w http.ResponseWriter, protocol string, limit time.Duration) (net.Conn, error) {
	conn, _, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return nil, err
	}
	conn.SetWriteDeadline(time.Now().Add(limit))
	answer := bytes.NewBufferString("HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: " + protocol + "\r\n")
	_ = w.Header().Write(answer) // a buffer takes everything
	if _, err := conn.Write(append(answer.Bytes(), "\r\n"...)); err != nil {
		conn.Close()
		return nil, err
	}
	conn.SetWriteDeadline(time.Time{})
	return conn, nil
}
