package record

// The types here are the public API's JSON, as docs/reference/api.md has it. They are not
// made from the schema, so that a slip in the schema shows as a wrong answer.

// Regions are the two regions. Pairs of values are indexed in this order.
var Regions = [2]string{"east", "west"}

// The kinds of event, in the order of a Tally.
const (
	DriverAvailable = "DRIVER_AVAILABLE"
	DriverBusy      = "DRIVER_BUSY"
	RideRequest     = "RIDE_REQUEST"
	TripCompleted   = "TRIP_COMPLETED"
)

// An Event is the content of one identity.
type Event struct {
	TimeMS    int64  `json:"time_ms"`
	Cell      string `json:"cell"`
	Kind      string `json:"kind,omitempty"`
	Actor     uint64 `json:"actor"`
	FareCents uint32 `json:"fare_cents,omitempty"`
	Product   string `json:"product,omitempty"`
	Signal    string `json:"signal,omitempty"`
	Value     int32  `json:"value,omitempty"`
}

// A Batch gives its i-th event the identity (Source, FirstSeq+i).
type Batch struct {
	Source   string  `json:"source"`
	FirstSeq uint64  `json:"first_seq"`
	Events   []Event `json:"events"`
}

// An Ack answers a send.
type Ack struct {
	CommitMS   int64 `json:"commit_ms,string"`
	Accepted   int   `json:"accepted,string"`
	Duplicates int   `json:"duplicates,string"`
}

// Counts are the additive part of an aggregate.
type Counts struct {
	DriverAvailable int64 `json:"driver_available,string"`
	DriverBusy      int64 `json:"driver_busy,string"`
	RideRequest     int64 `json:"ride_request,string"`
	TripCompleted   int64 `json:"trip_completed,string"`
	FareCents       int64 `json:"fare_cents,string"`
}

// A Window is one of a cell's three.
type Window struct {
	Seconds int64  `json:"seconds"`
	Counts  Counts `json:"counts"`
	Drivers int64  `json:"drivers,string"`
	Riders  int64  `json:"riders,string"`

	Signals BySignal[SignalWindow] `json:"signals,omitzero"`
}

// Shards split the totals by the region that took each event in.
type Shards struct {
	East Counts `json:"east"`
	West Counts `json:"west"`
	Both Counts `json:"both"`
}

// Watermarks say whose acknowledgements a read holds.
type Watermarks struct {
	East int64 `json:"east,string"`
	West int64 `json:"west,string"`
}

// A Cell answers a read of aggregates.
type Cell struct {
	Cell        string     `json:"cell"`
	WindowEndMS int64      `json:"window_end_ms,string"`
	WatermarkMS int64      `json:"watermark_ms,string"`
	Watermarks  Watermarks `json:"watermarks"`
	Partial     bool       `json:"partial"`
	Windows     []Window   `json:"windows"`
	Totals      Counts     `json:"totals"`
	Shards      Shards     `json:"shards"`
	FreeDrivers int64      `json:"free_drivers,string,omitempty"`
	Product     string     `json:"product,omitempty"`

	SignalTotals BySignal[SignalTotals] `json:"signal_totals,omitzero"`
}

// A Multiplier answers a read of a price, or is a line of a stream.
type Multiplier struct {
	Cell        string  `json:"cell"`
	Multiplier  float64 `json:"multiplier"`
	Previous    float64 `json:"previous"`
	Demand      int64   `json:"demand,string"`
	Supply      int64   `json:"supply,string"`
	Epoch       uint64  `json:"epoch,string"`
	Version     uint64  `json:"version,string"`
	OwnerRegion string  `json:"owner_region"`
	OwnerNode   string  `json:"owner_node"`
	PublishedMS int64   `json:"published_ms,string"`
	AsOfMS      int64   `json:"as_of_ms,string"`
	WatermarkMS int64   `json:"watermark_ms,string"`
	Partial     bool    `json:"partial"`

	PolicyVersion  uint64  `json:"policy_version,string"`
	Cap            string  `json:"cap"`
	Product        string  `json:"product,omitempty"`
	Inputs         Inputs  `json:"inputs,omitzero"`
	Label          string  `json:"label,omitempty"`
	PublishedLabel *string `json:"published_label,omitempty"`
	// ReaffirmedMS is set in a row of the history that puts an earlier publication back in force.
	ReaffirmedMS int64 `json:"reaffirmed_ms,string,omitempty"`
}

// Inputs are those that a run's policies can give a Multiplier. What is left out is zero.
type Inputs struct {
	OwnTarget        float64 `json:"own_target,omitempty"`
	NeighboursTarget float64 `json:"neighbours_target,omitempty"`
	Riders60         int64   `json:"riders_60,omitempty"`
	Riders300        int64   `json:"riders_300,omitempty"`
	Riders900        int64   `json:"riders_900,omitempty"`
	Drivers60        int64   `json:"drivers_60,omitempty"`
	Drivers300       int64   `json:"drivers_300,omitempty"`
	Drivers900       int64   `json:"drivers_900,omitempty"`
	Requests60       int64   `json:"requests_60,omitempty"`
	Trips60          int64   `json:"trips_60,omitempty"`
	FreeDrivers      int64   `json:"free_drivers,omitempty"`
	ETADistinct60    int64   `json:"eta_distinct_60,omitempty"`
}

// Refused names a cell that a read of many multipliers left out.
type Refused struct {
	Cell    string `json:"cell"`
	Reason  string `json:"reason"`
	Product string `json:"product,omitempty"`
}
