package security

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// acceptedPair is a file in memory with the certificate and key that are in force. The embedded
// etcd takes only paths, and reads them at each handshake. Given the node's own files, it would take
// up a renewal that is half copied or can't work. Child processes inherit the file under the same
// path, and the key reaches no disk.
type acceptedPair struct {
	file *os.File
	text []byte
}

func (p *acceptedPair) store(cert *tls.Certificate) error {
	key, err := x509.MarshalPKCS8PrivateKey(cert.PrivateKey)
	if err != nil {
		return err
	}
	text := pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})
	for _, der := range cert.Certificate {
		text = append(text, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})...)
	}
	if bytes.Equal(text, p.text) {
		return nil
	}
	if p.file == nil {
		fd, err := unix.MemfdCreate(certFile, 0)
		if err != nil {
			return fmt.Errorf("keeping the certificate in memory: %w", err)
		}
		p.file = os.NewFile(uintptr(fd), fmt.Sprintf("/proc/self/fd/%d", fd))
	}
	// A handshake that reads the file during this write fails, and etcd dials again.
	_, err = p.file.WriteAt(text, 0)
	if err = errors.Join(err, p.file.Truncate(int64(len(text)))); err == nil {
		p.text = text
	}
	return err
}

// paths returns where to read the certificate and the key.
func (p *acceptedPair) paths(_, _ string) (cert, key string) { return p.file.Name(), p.file.Name() }
