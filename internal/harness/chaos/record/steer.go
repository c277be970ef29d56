package record

// A Steer is a call about caps or the policy. One of Cap, Lift, Policy and Final is set.
type Steer struct {
	Cap    *Cap    `json:"cap,omitempty"`
	Lift   string  `json:"lift,omitempty"`
	Policy *Policy `json:"policy,omitempty"`
	// Holds lists the run's cells in each area that the call names.
	Holds map[string][]string `json:"holds,omitempty"`
	// Final is a listing after the last fault and the last change.
	Final *Listing `json:"final,omitempty"`

	Answer struct {
		CommitMS int64  `json:"commit_ms,string"`
		Version  uint64 `json:"version,string"`
	} `json:"answer,omitzero"`
}

// A Cap is as it is set. In a Listing it has its commit times too.
type Cap struct {
	ID       string   `json:"id"`
	Max      float64  `json:"max"`
	Areas    []string `json:"areas"`
	Product  string   `json:"product,omitempty"`
	UntilMS  int64    `json:"until_ms,string"`
	CommitMS int64    `json:"commit_ms,string,omitempty"`
	LiftedMS int64    `json:"lifted_ms,string,omitempty"`
}

// A Policy is as it is put. In a Listing it has its Version too.
type Policy struct {
	RequestID uint64  `json:"request_id,string"`
	IfVersion *uint64 `json:"if_version,string,omitempty"`
	Version   uint64  `json:"version,string,omitempty"`
	Rules     []Rule  `json:"rules"`
}

// A Rule leaves out what is zero.
type Rule struct {
	Areas   []string `json:"areas"`
	Product string   `json:"product,omitempty"`
	Max     float64  `json:"max,omitempty"`
	Min     float64  `json:"min,omitempty"`
	Step    float64  `json:"step,omitempty"`
	Tick    float64  `json:"tick,omitempty"`
	Cushion int64    `json:"cushion,omitempty"`

	Target    string  `json:"target,omitempty"` // one of those below
	Deadband  float64 `json:"deadband,omitempty"`
	Smoothing float64 `json:"smoothing,omitempty"` // in whole hundredths

	Label      string      `json:"label,omitempty"`
	FromMS     int64       `json:"from_ms,string,omitempty"`
	UntilMS    int64       `json:"until_ms,string,omitempty"`
	Switchback *Switchback `json:"switchback,omitempty"`
}

// A Switchback's arms differ from their rule only in label and max.
type Switchback struct {
	EveryMS int64  `json:"every_ms,string"`
	Seed    uint64 `json:"seed,string"`
	Arms    []Arm  `json:"arms"`
}

// An Arm with no Max has its rule's.
type Arm struct {
	Label string  `json:"label"`
	Max   float64 `json:"max,omitempty"`
}

// The targets that the checker can work out for itself, in whole numbers.
const (
	// GapTarget follows from a publication's demand and supply, so each step is held to it exactly.
	GapTarget = "1.0 + (3.0*(riders_60 - drivers_60) + 2.0*(riders_300 - drivers_300) + riders_900 - drivers_900) / 40.0"
	// RidesTarget moves with events that change no distinct count.
	RidesTarget = "1.0 + (requests_60 + trips_60) / 40.0"
	// FreeTarget also moves when a driver turns busy, or a ping expires.
	FreeTarget = "1.0 + free_drivers / 10.0"
	// SignalTarget moves with a signal alone.
	SignalTarget = "1.0 + eta_distinct_60 / 10.0"
)

// A Listing has the caps or the policies that a region keeps, with the policy in force first.
type Listing struct {
	Caps     []Cap    `json:"caps,omitempty"`
	Policies []Policy `json:"policies,omitempty"`
}
