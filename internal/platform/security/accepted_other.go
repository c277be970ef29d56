//go:build !linux

package security

import "crypto/tls"

// acceptedPair keeps nothing without Linux's files in memory, so the embedded etcd reads the node's own files.
type acceptedPair struct{}

func (*acceptedPair) store(*tls.Certificate) error { return nil }

func (*acceptedPair) paths(cert, key string) (string, string) { return cert, key }
