package local

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/twinsurge/twinsurge/internal/timing"
)

// portBlock is the first of a node's four ports. The link listens on it for as
// long as the cluster is up, and so keeps other clusters on this machine away
// from the whole block, even while the node is dead.
type portBlock int

const (
	blockSize = 4
	// Below the ephemeral ports of Linux and macOS, also where those are set to begin
	// at 16384, so that no outgoing connection can take a dead node's port.
	lowestPort, highestPort = 10_000, 16_384
	blocks                  = (highestPort - lowestPort) / (blockSize + 1)
	// Each block's read port lies after all the blocks, since those of a stored layout have no room for it.
	firstReadPort = lowestPort + blocks*blockSize
)

func (b portBlock) address(i int) string { return fmt.Sprintf("127.0.0.1:%d", int(b)+i) }
func (b portBlock) wan() string          { return b.address(0) }
func (b portBlock) client() string       { return b.address(1) }
func (b portBlock) peer() string         { return b.address(2) }
func (b portBlock) etcd() string         { return b.address(3) }

func (b portBlock) read() string {
	return fmt.Sprintf("127.0.0.1:%d", firstReadPort+(int(b)-lowestPort)/blockSize)
}

// claim checks that the block is free, and returns the listener that keeps it.
func (b portBlock) claim() (net.Listener, error) {
	wan, err := net.Listen("tcp", b.wan())
	if err != nil {
		return nil, err
	}
	for _, address := range []string{b.client(), b.peer(), b.etcd(), b.read()} {
		// A trial listener could linger in a child that is being forked, so dial.
		if conn, err := net.Dial("tcp", address); err == nil {
			conn.Close()
			wan.Close()
			return nil, fmt.Errorf("%s is in use", address)
		}
	}
	return wan, nil
}

// reclaim is claim for a node's own block. If the node was killed a moment ago, its etcd process has yet to notice and end.
func (b portBlock) reclaim() (net.Listener, error) {
	for deadline := time.Now().Add(timing.Stuck); ; time.Sleep(timing.Beat) {
		if wan, err := b.claim(); err == nil || time.Now().After(deadline) {
			return wan, err
		}
	}
}

// reservation is the path of a link to the data of the cluster that was last given the block.
// The block stays that cluster's while the link leads somewhere, so that a cluster that is down gets its ports back.
func (b portBlock) reservation() string {
	return filepath.Join(os.TempDir(), fmt.Sprint("twinsurge-ports-", os.Getuid()), strconv.Itoa(int(b)))
}

// reserve gives the block to the cluster in dir. The caller holds the block's listener, and so is the only one here.
func (b portBlock) reserve(dir string) error {
	link := b.reservation()
	if _, err := os.Stat(link); err == nil {
		return fmt.Errorf("the cluster that %s leads to is down, and keeps its ports until its data is deleted", link)
	}
	os.Remove(link)
	return errors.Join(os.MkdirAll(filepath.Dir(link), 0o700), os.Symlink(filepath.Join(dir, "data"), link))
}

// claimFreeBlock finds a block for the cluster in dir.
func claimFreeBlock(dir string) (b portBlock, wan net.Listener, err error) {
	for _, i := range rand.Perm(blocks) {
		b = portBlock(lowestPort + blockSize*i)
		if wan, err = b.claim(); err != nil {
			continue
		}
		if err = b.reserve(dir); err == nil {
			return b, wan, nil
		}
		wan.Close()
	}
	return 0, nil, fmt.Errorf("found no free ports: %w", err)
}

// ReserveAddress returns a loopback address for a server that is not a node, such as a Kafka broker.
// Until the reservation is closed, no cluster and no other caller on this machine is given the address,
// even while the server is down.
func ReserveAddress() (address string, reservation io.Closer, err error) {
	b, wan, err := claimFreeBlock(os.DevNull) // no data can be there, so only the listener holds the block
	return b.client(), wan, err
}
