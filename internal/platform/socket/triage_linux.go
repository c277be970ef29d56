package socket

import (
	"container/list"
	"net"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// headBytes is how much of a connection's first request a Triage looks at.
const headBytes = 32

// Triage holds a listener's new connections as bare descriptors, sorted into lanes by their first bytes.
// A connection that is abandoned there has cost four system calls, and no goroutine or buffer. A Triage is for one goroutine.
type Triage struct {
	listener net.Listener
	urgent   func(head []byte) bool
	epoll    int
	lanes    [lanes]list.List // of descriptors, oldest first
	places   map[int]place
	events   [256]unix.EpollEvent
	head     [headBytes]byte
}

type place struct {
	lane Lane
	*list.Element
}

// NewTriage returns nil if the system can't give one.
func NewTriage(l net.Listener, urgent func(head []byte) bool) *Triage {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil
	}
	return &Triage{listener: l, urgent: urgent, epoll: epoll, places: map[int]place{}}
}

// Len returns how many connections are held.
func (t *Triage) Len() int { return len(t.places) }

// Gather takes up to so many connections from the kernel's queue, sorts those that have spoken, and closes the abandoned. It never waits.
func (t *Triage) Gather(most int) {
	control(t.listener, func(listener int) {
		for range most {
			fd, _, err := syscall.Accept4(listener, unix.SOCK_CLOEXEC)
			if err != nil {
				return
			}
			t.places[fd] = place{Silent, t.lanes[Silent].PushBack(fd)}
			// If this fails, the connection stays in the silent lane until its turn.
			unix.EpollCtl(t.epoll, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(fd)})
		}
	})
	for n := len(t.events); n == len(t.events); {
		n, _ = unix.EpollWait(t.epoll, t.events[:], 0)
		for _, event := range t.events[:max(n, 0)] {
			if fd := int(event.Fd); event.Events != unix.EPOLLIN {
				t.forget(fd)
				unix.Close(fd)
			} else if t.places[fd].lane == Silent {
				t.sort(fd)
			}
		}
	}
}

func (t *Triage) sort(fd int) {
	n, _, err := syscall.Recvfrom(fd, t.head[:], unix.MSG_PEEK|unix.MSG_DONTWAIT)
	if err != nil {
		return
	}
	lane := Ordinary
	if t.urgent(t.head[:n]) {
		lane = Urgent
	}
	t.lanes[Silent].Remove(t.places[fd].Element)
	t.places[fd] = place{lane, t.lanes[lane].PushBack(fd)}
}

// forget takes a descriptor out of the epoll set itself. Closing it wouldn't while there is a copy, as in a child that is being started.
func (t *Triage) forget(fd int) {
	unix.EpollCtl(t.epoll, unix.EPOLL_CTL_DEL, fd, nil)
	p := t.places[fd]
	t.lanes[p.lane].Remove(p.Element)
	delete(t.places, fd)
}

// Take returns a lane's newest connection or its oldest, with nothing read from it, or nil if there is none.
func (t *Triage) Take(lane Lane, oldest bool) net.Conn {
	for l := &t.lanes[lane]; l.Len() > 0; {
		next := l.Back()
		if oldest {
			next = l.Front()
		}
		fd := next.Value.(int)
		t.forget(fd)
		file := os.NewFile(uintptr(fd), "")
		conn, err := net.FileConn(file)
		file.Close()
		if err == nil {
			return conn
		}
	}
	return nil
}

// Close closes every connection that is held.
func (t *Triage) Close() {
	for fd := range t.places {
		t.forget(fd)
		unix.Close(fd)
	}
	unix.Close(t.epoll)
}
