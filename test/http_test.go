package test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"
)

// The API's JSON, spelt out as in docs/reference/api.md, and not made from the schema.

type event struct {
	TimeMs    int64  `json:"time_ms"`
	Cell      string `json:"cell"`
	Kind      string `json:"kind"`
	Actor     uint64 `json:"actor"`
	FareCents uint32 `json:"fare_cents,omitempty"`
	Product   string `json:"product,omitempty"`
}

type batch struct {
	Source   string  `json:"source"`
	FirstSeq uint64  `json:"first_seq,string"`
	Events   []event `json:"events"`
}

type ack struct {
	CommitMs   int64 `json:"commit_ms,string"`
	Accepted   int   `json:"accepted,string"`
	Duplicates int   `json:"duplicates,string"`
}

type counts struct {
	DriverAvailable uint64 `json:"driver_available,string"`
	DriverBusy      uint64 `json:"driver_busy,string"`
	RideRequest     uint64 `json:"ride_request,string"`
	TripCompleted   uint64 `json:"trip_completed,string"`
	FareCents       uint64 `json:"fare_cents,string"`
}

type window struct {
	Seconds int64
	Counts  counts
	Drivers int `json:"drivers,string"`
	Riders  int `json:"riders,string"`
}

type shards struct{ East, West, Both counts }

type reading struct {
	Cell        string
	WindowEndMs int64 `json:"window_end_ms,string"`
	WatermarkMs int64 `json:"watermark_ms,string"`
	Watermarks  struct {
		East int64 `json:"east,string"`
		West int64 `json:"west,string"`
	}
	Partial bool
	Windows [3]window
	Totals  counts
	Shards  shards
}

type multiplier struct {
	Product     string
	Cell        string
	Multiplier  float64
	Epoch       uint64 `json:"epoch,string"`
	Version     uint64 `json:"version,string"`
	OwnerRegion string `json:"owner_region"`
	OwnerNode   string `json:"owner_node"`
	Partial     bool
}

// refusal is any answer but 200.
type refusal struct {
	Status  int
	Reason  string
	Message string
}

func (r *refusal) Error() string { return fmt.Sprintf("%d %s: %s", r.Status, r.Reason, r.Message) }

func refusalIn(err error) refusal {
	if r, ok := errors.AsType[*refusal](err); ok {
		return *r
	}
	return refusal{}
}

// worthRetrying is true of no answer, and of the answers that say to resend.
func worthRetrying(err error) bool {
	status := refusalIn(err).Status
	return err != nil && (status == 0 || status == http.StatusTooManyRequests || status == http.StatusServiceUnavailable)
}

// The time limit outlasts the tests' freezes, so that a node that wakes up gets
// to answer the requests that it was in the middle of.
var web = &http.Client{Timeout: 15 * time.Second, Transport: &http.Transport{MaxIdleConnsPerHost: 32, IdleConnTimeout: 10 * time.Second}}

func get(url string, answer any) error { return call(http.MethodGet, url, nil, answer) }

// post sends body as JSON, or as it is if it is a string.
func post(url string, body, answer any) error {
	if text, ok := body.(string); ok {
		return call(http.MethodPost, url, []byte(text), answer)
	}
	encoded, err := json.Marshal(body)
	if err != nil {
		return err
	}
	return call(http.MethodPost, url, encoded, answer)
}

func call(method, url string, body []byte, answer any) error {
	request, err := http.NewRequest(method, url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := web.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err != nil {
		return err
	}
	if response.StatusCode != http.StatusOK {
		var body struct{ Message string }
		json.Unmarshal(text, &body) // a test of the message will notice
		return &refusal{response.StatusCode, response.Header.Get("Twinsurge-Reason"), body.Message}
	}
	if err := json.Unmarshal(text, answer); err != nil {
		return &refusal{response.StatusCode, "malformed", fmt.Sprintf("%v in %.500s", err, text)}
	}
	return nil
}

func postEvents(url string, batches ...batch) (a ack, err error) {
	err = post(url+"/v1/events", map[string]any{"batches": batches}, &a)
	return a, err
}
