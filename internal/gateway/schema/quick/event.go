package quick

import "github.com/twinsurge/twinsurge/internal/event"

// Event reads an Event that stands alone, in JSON or else in protobuf. It leaves the resolution and the age to the caller.
func Event(data []byte, isJSON bool, grid event.Grid) (e event.Event, ok bool) {
	p := newPacker(grid, 1)
	defer packers.Put(p)
	if s := (scanner{data: data}); isJSON {
		ok = s.event(p) && s.peek() == 0 && s.at == len(data)
	} else {
		ok = p.protoEvent(data)
	}
	if ok {
		e = p.events[0]
	}
	return e, ok
}
