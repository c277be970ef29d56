package record

// An Area is what a read of one says besides its Answers.
type Area struct {
	Above float64 `json:"above"`
	// Absent are the run's cells in the area that it neither lists nor refuses.
	Absent []string `json:"absent,omitempty"`
	// Lacking is set if it refuses any zone.
	Lacking     bool  `json:"lacking,omitempty"`
	WatermarkMS int64 `json:"watermark_ms"`
	Partial     bool  `json:"partial,omitempty"`
}

// A Part says what a line of a stream with a snapshot is, or what a mirror's client has done.
type Part string

// The parts.
const (
	InSnapshot   Part = "snapshot"
	SnapshotDone Part = "snapshot_done" // its Cells are those of the area
	Change       Part = "change"
	Watermark    Part = "watermark" // its one answer has only WatermarkMS and Partial

	// A Look gives some cells from a mirror. It has no Answers if the mirror refused.
	Look Part = "look"
	// LenientLook is the same for a mirror that allows partial prices.
	LenientLook Part = "lenient_look"
	// OwnRead is a read by a mirror's client.
	OwnRead Part = "own_read"
)
