// Package record is the history of a chaos run: every request with its answer,
// and the conditions at the time. It is all that the checker gets to see.
package record

import (
	"bufio"
	"encoding/json"
	"errors"
	"io"
	"os"
	"time"

	"github.com/klauspost/compress/zstd"
)

// A Time is Unix microseconds on the observer's clock, which never steps.
type Time int64

var started = time.Now()

// Now reads the observer's clock.
func Now() Time { return Time(started.UnixMicro()).Add(time.Since(started)) }

// FromMS converts from the API's Unix milliseconds.
func FromMS(ms int64) Time { return Time(ms * 1000) }

// MS converts to the API's Unix milliseconds.
func (t Time) MS() int64 { return int64(t) / 1000 }

// Add returns the time d later.
func (t Time) Add(d time.Duration) Time { return t + Time(d.Microseconds()) }

// Sub returns the time since u.
func (t Time) Sub(u Time) time.Duration { return time.Duration(t-u) * time.Microsecond }

func (t Time) String() string { return time.UnixMicro(int64(t)).UTC().Format("15:04:05.000") }

// An Entry has one field set. A record starts with Setup.
type Entry struct {
	Setup      *Setup      `json:"setup,omitempty"`
	Conditions *Conditions `json:"conditions,omitempty"`
	Call       *Call       `json:"call,omitempty"`
	// Horizon says that every call that started before it has been recorded.
	Horizon Time `json:"horizon,omitempty"`
	// Clashes is a count of identity clashes that a node's status gave.
	Clashes int64  `json:"clashes,omitempty"`
	Alarm   *Alarm `json:"alarm,omitempty"`
}

// An Alarm is a status that said that the regions differ.
type Alarm struct {
	At     Time   `json:"at"`
	Node   string `json:"node"`
	Ranges []int  `json:"ranges"`
}

// Setup is what the checker must know of the cluster.
type Setup struct {
	Seed   uint64        `json:"seed"`
	MaxAge time.Duration `json:"max_age_ns"`
	// PingLife is zero if free drivers aren't counted, or it is unknown.
	PingLife time.Duration `json:"ping_life_ns,omitempty"`
	// ClockSlack is how far a healthy node's clock may be from the observer's.
	ClockSlack time.Duration `json:"clock_slack_ns"`
}

// A Mode says how much of the service is owed.
type Mode string

// In every mode but Faulty, no request may be held up for more than 5 s.
const (
	Faulty    Mode = "faulty"    // Only right answers are owed, if any.
	Calm      Mode = "calm"      // Nothing is wrong, and the cluster has said so.
	Rescaling Mode = "rescaling" // Nodes are being added or removed, and that is all.
	OnlyCut   Mode = "only_cut"  // The regions are cut apart, and that is all.
)

// Either stands for a region where the observer can't know which.
const Either = "either"

// Conditions hold from At until the next ones.
type Conditions struct {
	At   Time `json:"at"`
	Mode Mode `json:"mode"`
	// Cut is true while no round trip between the regions can succeed.
	Cut bool `json:"cut,omitempty"`
	// ClockOff is true from before a clock jumps until the cluster has recovered.
	ClockOff bool `json:"clock_off,omitempty"`
	// MostClocksRight goes with ClockOff if only one is wrong, and every other node is up.
	MostClocksRight bool `json:"most_clocks_right,omitempty"`
	// Muted names a region that was wholly down and can't have heard from its twin.
	Muted string `json:"muted,omitempty"`
	// Dormant names a region that has lost power, and has neither heard from its twin nor been resumed.
	Dormant string `json:"dormant,omitempty"`
	// NewLife is true in a round that may stop most replicas of a log.
	NewLife bool `json:"new_life,omitempty"`
	// Overridden names a region that went on without acknowledged events, until it has been rebuilt.
	Overridden string `json:"overridden,omitempty"`
	// Lost names a region that is being taken over or rebuilt, so that its last publications may be missed.
	Lost string `json:"lost,omitempty"`
	// Wiped names a region whose disks are all destroyed, and its last publications with them.
	Wiped string `json:"wiped,omitempty"`
	// Impaired names a lost failure domain's nodes, or one dead, frozen or slow node, while nothing else is wrong.
	Impaired []string `json:"impaired,omitempty"`
	// SparedFrom is the end of the 5 s that the latest change to those may cost the others.
	SparedFrom Time `json:"spared_from,omitempty"`
	// Usurped names a dead node whose addresses a node of another cluster has.
	Usurped string `json:"usurped,omitempty"`
	// Staying names the nodes that neither join nor leave in the latest rescale.
	Staying []string `json:"staying,omitempty"`
	// Stampede is true while a region has too many reads and nothing else is wrong, and for 5 s after.
	Stampede bool `json:"stampede,omitempty"`
	// Moves counts the moves of a zone that the round has ordered.
	Moves int `json:"moves,omitempty"`
	// Note names the faults, for people.
	Note string `json:"note,omitempty"`
}

// A Call is one request and its answer, or one line of a stream. One of Send,
// Read, Price, Steer, History and Past is set.
type Call struct {
	Node   string `json:"node"`
	Region int    `json:"region"`
	Start  Time   `json:"start"`
	End    Time   `json:"end"`
	// Since is when the client first tried this in this region.
	Since Time `json:"since"`
	// Status is zero if no whole answer came.
	Status  int    `json:"status"`
	Reason  string `json:"reason,omitempty"`
	Message string `json:"message,omitempty"`
	// Malformed says how the answer broke the API's form.
	Malformed string `json:"malformed,omitempty"`

	Send  *Send  `json:"send,omitempty"`
	Read  *Read  `json:"read,omitempty"`
	Price *Price `json:"price,omitempty"`
	Steer *Steer `json:"steer,omitempty"`

	History *History `json:"history,omitempty"`
	Past    *Past    `json:"past,omitempty"`
}

// OK reports whether the call got a well-formed, positive answer.
func (c *Call) OK() bool { return c.Status == 200 && c.Malformed == "" }

// A Send posts events.
type Send struct {
	Batches []Batch `json:"batches"`
	// Reuse marks identities that are, on purpose, also sent with other content.
	Reuse bool `json:"reuse,omitempty"`
	// Invalid marks a request with an event that is, on purpose, ill-formed.
	Invalid bool `json:"invalid,omitempty"`
	Ack     Ack  `json:"ack,omitzero"`
}

// A Read asks for aggregates.
type Read struct {
	Cells          []string `json:"cells"`
	WindowEndMS    int64    `json:"window_end_ms,omitempty"`
	MinWatermarkMS int64    `json:"min_watermark_ms,omitempty"`
	// Final marks the reads after the last fault and the last send.
	Final   bool   `json:"final,omitempty"`
	Answers []Cell `json:"answers,omitempty"`
}

// A Price asks for multipliers, or is a line of the numbered Stream.
type Price struct {
	// Cells were asked for; for a stream, they are those of the watched zone.
	Cells   []string     `json:"cells,omitempty"`
	Stream  int64        `json:"stream,omitempty"`
	Answers []Multiplier `json:"answers,omitempty"`
	Refused []Refused    `json:"refused,omitempty"`
	// Area is set for a read of one, and Part for a stream with a snapshot or a mirror's client.
	Area *Area `json:"area,omitempty"`
	Part Part  `json:"part,omitempty"`
}

// A History asks for a cell's publications, after the last fault.
type History struct {
	Cell         string       `json:"cell"`
	FromMS       int64        `json:"from_ms"`
	ToMS         int64        `json:"to_ms"`
	Publications []Multiplier `json:"publications,omitempty"`
	Partial      bool         `json:"partial,omitempty"`
}

// A Past asks for the multiplier that was in force at some time, after the cell's History.
type Past struct {
	Cell   string     `json:"cell"`
	AtMS   int64      `json:"at_ms"`
	Answer Multiplier `json:"answer,omitzero"`
	// Read is set if AtMS is its as_of_ms.
	Read *Fare `json:"read,omitempty"`
}

// A Fare is a multiplier that a read returned at some time.
type Fare struct {
	Multiplier `json:"answer"`
	At         Time `json:"at"`
}

// A File holds a record as JSON lines, compressed with zstd.
type File struct {
	file       *os.File
	compressor *zstd.Encoder
	err        error
}

// Create starts a record file.
func Create(path string) (*File, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	compressor, err := zstd.NewWriter(file, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))
	return &File{file: file, compressor: compressor}, err
}

// Add appends an entry. Close reports the first error.
func (f *File) Add(entry Entry) {
	if f.err == nil {
		f.err = json.NewEncoder(f.compressor).Encode(entry)
	}
	if f.err == nil && entry.Horizon != 0 {
		f.err = f.compressor.Flush()
	}
}

// Close finishes the file.
func (f *File) Close() error { return errors.Join(f.err, f.compressor.Close(), f.file.Close()) }

// Replay hands each entry of a record file to add. The file may have been cut short.
func Replay(path string, add func(Entry)) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	decompressor, err := zstd.NewReader(bufio.NewReader(file))
	if err != nil {
		return err
	}
	defer decompressor.Close()
	for decoder := json.NewDecoder(decompressor); ; {
		var entry Entry
		if err := decoder.Decode(&entry); err == io.EOF || errors.Is(err, io.ErrUnexpectedEOF) {
			return nil
		} else if err != nil {
			return err
		}
		add(entry)
	}
}
