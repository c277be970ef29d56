package event

// Repeat stands for further events like one that comes with it: of the same cell, actor,
// kind, origin and second, no later, and with no fare. They add to counts, and to nothing else.
type Repeat struct {
	Of    Event
	Times uint32
}
