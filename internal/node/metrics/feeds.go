package metrics

// Feed describes the events of one kind or signal.
type Feed struct {
	Events  uint64
	Stopped bool
}

func (s scrape) feeds(byKind map[string]Feed) {
	for kind, f := range byKind {
		s := s.by("kind", kind)
		s.counter("events_total", "Events from this region's clients, by kind or signal, without duplicates. Each is counted by the node that led its log, so add up the nodes.", f.Events)
		s.flag("feed_stopped", "1 if status says that this kind has stopped or fallen sharply while others go on. Only the leader of log shard 0 sets it.", f.Stopped)
	}
}
