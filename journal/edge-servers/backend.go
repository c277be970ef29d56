package main

import (
	"log"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/express"
	"github.com/twinsurge/twinsurge/internal/gateway/schema/quick"
)

// Every server shares this file's decoding, waiting and encoding, so only the transport differs.

const (
	service       = "/twinsurge.v1.Surge/"
	batchEvents   = 500
	wideReadCells = 300
	beat          = 5 * time.Millisecond
	nowMs         = 1_800_000_000_000
)

var (
	grid    = event.Grid{Resolution: 8}
	unaries = []string{"Send", "GetCell", "GetMultiplier", "ReadCells"}
	streams = []string{"SendStream", "ReadStream"}

	counts  = &apiv1.Counts{DriverAvailable: 5400, DriverBusy: 3600, RideRequest: 800, TripCompleted: 200, FareCents: 310000}
	windows = []*apiv1.Window{{Seconds: 10, Counts: counts, Drivers: 9, Riders: 4},
		{Seconds: 60, Counts: counts, Drivers: 30, Riders: 20}, {Seconds: 300, Counts: counts, Drivers: 90, Riders: 70}}
	marks  = &apiv1.Watermarks{East: nowMs, West: nowMs}
	shards = &apiv1.Shards{East: counts, West: counts, Both: counts}
	lives  = &apiv1.Lives{East: 1, West: 1}
)

func cellOf(name string) *apiv1.Cell {
	return &apiv1.Cell{Cell: name, WindowEndMs: nowMs, WatermarkMs: nowMs, Watermarks: marks, Windows: windows, Totals: counts, Shards: shards, Lives: lives}
}

type waiter struct {
	answer proto.Message
	done   func(proto.Message)
}

var (
	waitingMu sync.Mutex
	waiting   []waiter
)

// completeBatches releases all waiting answers on each beat, as the answer to a shared call would.
func completeBatches() {
	var batch []waiter
	for range time.Tick(beat) {
		waitingMu.Lock()
		batch, waiting = waiting, batch[:0]
		waitingMu.Unlock()
		for _, w := range batch {
			w.done(w.answer)
		}
	}
}

// ask decodes a request and queues its answer. In JSON, a single read's body is the cell's name.
func ask(method string, body []byte, isJSON bool, done func(proto.Message)) {
	var answer proto.Message
	switch method {
	case "Send":
		req := new(apiv1.SendRequest)
		if isJSON && !quick.JSON(body, grid, batchEvents, req) || !isJSON && !quick.Proto(body, grid, batchEvents, req) {
			log.Fatal("an undecodable send")
		}
		answer = &apiv1.SendResponse{CommitMs: nowMs, Accepted: batchEvents}
	case "ReadCells":
		req, res := new(apiv1.ReadCellsRequest), new(apiv1.ReadCellsResponse)
		if isJSON && !quick.JSON(body, grid, batchEvents, req) || !isJSON && quick.Unmarshal(body, req) != nil {
			log.Fatal("an undecodable read")
		}
		for _, name := range req.Cells {
			res.Cells = append(res.Cells, cellOf(name))
		}
		answer = res
	default:
		if !isJSON {
			body, _ = protowire.ConsumeBytes(body[1:])
		}
		if method == "GetCell" {
			answer = cellOf(string(body))
		} else {
			answer = &apiv1.Multiplier{Cell: string(body), Multiplier: 1.4, Previous: 1.3, Demand: 20, Supply: 9, Epoch: 3, Version: 812,
				OwnerRegion: "east", OwnerNode: "east-1", PublishedMs: nowMs, WatermarkMs: nowMs, PolicyVersion: 2, AsOfMs: nowMs}
		}
	}
	waitingMu.Lock()
	waiting = append(waiting, waiter{answer, done})
	waitingMu.Unlock()
}

// await is ask for a server that gives each call a goroutine.
func await(method string, body []byte, isJSON bool) proto.Message {
	answered := make(chan proto.Message, 1)
	ask(method, body, isJSON, func(m proto.Message) { answered <- m })
	return <-answered
}

// reply is an answer. On a stream it goes in a numbered field, after its request's id.
type reply struct {
	message proto.Message
	id      uint64
	field   protowire.Number
}

func (r *reply) appendTo(b []byte, size int) []byte {
	if r.field != 0 {
		b = protowire.AppendVarint(append(b, 1<<3), r.id)
		b = protowire.AppendVarint(protowire.AppendTag(b, r.field, protowire.BytesType), uint64(size))
	}
	b, err := express.AppendAnswer(b, r.message, size)
	check(err)
	return b
}

// openEnvelope splits a stream's message, in either direction.
func openEnvelope(b []byte) (id uint64, field protowire.Number, body []byte) {
	id, n := protowire.ConsumeVarint(b[1:])
	body, _ = protowire.ConsumeBytes(b[n+2:])
	return id, protowire.Number(b[n+1] >> 3), body
}

var readsByField = [...]string{2: "GetCell", 3: "ReadCells", 4: "GetMultiplier"}

func askOnStream(stream string, message []byte, done func(*reply)) {
	id, field, body := openEnvelope(message)
	method := "Send"
	if stream == "ReadStream" {
		method = readsByField[field]
	}
	ask(method, body, false, func(m proto.Message) { done(&reply{m, id, field + 1}) })
}
