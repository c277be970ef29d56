package security

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/twinsurge/twinsurge/internal/platform/textfile"
)

// ReadFile returns the text of a file of credentials. One that was made by joining several may have a byte order mark before each part.
func ReadFile(path string) ([]byte, error) {
	text, err := textfile.ReadFile(path)
	return bytes.ReplaceAll(text, []byte("\ufeff"), nil), err
}

// readPlain is ReadFile for the files that the embedded etcd opens too, which would pass over a marked part in silence.
func readPlain(path string) ([]byte, error) {
	text, err := os.ReadFile(path)
	if bytes.ContainsAny(text, "\ufeff\x00") {
		return nil, fmt.Errorf("%s has a byte order mark, or is UTF-16: save it as UTF-8 without a mark", path)
	}
	return text, err
}

// ReadKeyPair is tls.LoadX509KeyPair by ReadFile.
func ReadKeyPair(certPath, keyPath string) (tls.Certificate, error) {
	return readKeyPair(ReadFile, certPath, keyPath)
}

func readKeyPair(read func(string) ([]byte, error), certPath, keyPath string) (tls.Certificate, error) {
	cert, certErr := read(certPath)
	key, keyErr := read(keyPath)
	if err := cmp.Or(certErr, keyErr); err != nil {
		return tls.Certificate{}, err
	}
	return tls.X509KeyPair(cert, key)
}

func parseCertificate(der []byte) (any, error) { return x509.ParseCertificate(der) }

// readPEM returns the first value in a file.
func readPEM[T any](path string, parse func(der []byte) (any, error)) (value T, err error) {
	values, err := readAllPEM[T](path, parse)
	if err != nil {
		return value, err
	}
	return values[0], nil
}

// readAllPEM returns the values in a file, of which there must be at least one.
func readAllPEM[T any](path string, parse func(der []byte) (any, error)) (values []T, _ error) {
	data, err := ReadFile(path)
	if err != nil {
		return nil, err
	}
	for block, rest := pem.Decode(data); block != nil; block, rest = pem.Decode(rest) {
		parsed, err := parse(block.Bytes)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		value, ok := parsed.(T)
		if !ok {
			return nil, fmt.Errorf("%s holds a %T, not a %T", path, parsed, value)
		}
		values = append(values, value)
	}
	if len(values) == 0 {
		return nil, fmt.Errorf("%s is not in PEM", path)
	}
	return values, nil
}

func writeKey(path string, key any) error {
	der, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	return writePEM(path, "PRIVATE KEY", der, 0o600)
}

// writePEM replaces a file in one step, since a running node may be reading it.
func writePEM(path, kind string, der []byte, mode os.FileMode) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	f, err := os.CreateTemp(filepath.Dir(path), ".new-*")
	if err != nil {
		return err
	}
	defer os.Remove(f.Name())
	if err := errors.Join(pem.Encode(f, &pem.Block{Type: kind, Bytes: der}), f.Chmod(mode), f.Sync(), f.Close()); err != nil {
		return err
	}
	return os.Rename(f.Name(), path)
}
