package shard

import (
	"github.com/twinsurge/twinsurge/internal/admission"
	"github.com/twinsurge/twinsurge/internal/refusal"
)

// Intake is what a client has used up if the throttle refuses it.
const Intake = "log intake"

// theTwin stands for all of the other region's senders when intake is shared out.
// Beside a flood from there, or a backlog, our own are then modest.
const theTwin admission.Client = "the other region"

// waiting holds the requests that the throttle has yet to let in. The client that has
// lately stored the least goes first, and the one with the most waiting is refused first.
// One client's requests keep their order.
type waiting struct {
	clients admission.Fair[requests]
	bytes   int
}

type requests struct {
	list  []*Append
	bytes int
}

func (w *waiting) empty() bool { return w.clients.Next() == nil }

// shared reports whether more than one of this region's clients has sent lately.
func (w *waiting) shared() bool { return w.clients.CountBeside(theTwin) > 1 }

func (w *waiting) push(request *Append) {
	own, size := &w.clients.Wait(request.Client).Backlog, request.size()
	own.list, own.bytes, w.bytes = append(own.list, request), own.bytes+size, w.bytes+size
}

// pop removes the request whose turn it is.
func (w *waiting) pop() *Append {
	next := w.clients.Next()
	own := &next.Backlog
	request := own.list[0]
	own.list[0], own.list = nil, own.list[1:]
	w.removed(next, request)
	return request
}

func (w *waiting) removed(from *admission.Share[requests], request *Append) {
	size := request.size()
	from.Backlog.bytes, w.bytes = from.Backlog.bytes-size, w.bytes-size
	if len(from.Backlog.list) == 0 {
		w.clients.Done(from)
	}
}

// trim refuses the newest requests of the longest backlog, until no more than one is beyond room.
func (w *waiting) trim(room int) {
	for w.bytes > room {
		longest := w.clients.Next()
		for s := range w.clients.Waiting() {
			if s.Backlog.bytes > longest.Backlog.bytes {
				longest = s
			}
		}
		own := &longest.Backlog
		last := len(own.list) - 1
		request := own.list[last]
		if w.bytes-request.size() <= room {
			return
		}
		own.list[last], own.list = nil, own.list[:last]
		w.removed(longest, request)
		request.Done(Ack{}, refusal.Exhausted(Intake,
			"events are coming faster than this region can take them, and %v has used up its share of the log's intake; resend later", request.Client))
	}
}
