package test

import (
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/twinsurge/twinsurge/client"
	"github.com/twinsurge/twinsurge/internal/harness/seeded"
)

// feed makes one sender's events, some of them from phones whose clocks are a day off.
type feed struct {
	ledger *ledger // takes the sound ones
	made   atomic.Int64
	bad    []int // the places of the others
}

func (f *feed) next(n, oneBadIn int) []event {
	b := randomBatch(n, cells...)
	first := int(f.made.Add(int64(n))) - n
	for i := range b.Events {
		if seeded.Rand.IntN(oneBadIn) > 0 {
			f.ledger.record(ack{}, b.slice(i, i+1))
			continue
		}
		b.Events[i].TimeMs += []int64{-1, 1}[seeded.Rand.IntN(2)] * 24 * time.Hour.Milliseconds()
		f.bad = append(f.bad, first+i)
	}
	return b.Events
}

// pour gives a sender a few hundred events every tenth of a second. By turns 0.5% and 20% are mistimed.
func (f *feed) pour(stop *atomic.Bool, take func([]event) error) error {
	for round := 0; !stop.Load(); round++ {
		if err := take(f.next(200, []int{200, 5}[round/10%2])); err != nil {
			return err
		}
		time.Sleep(100 * time.Millisecond)
	}
	return nil
}

func TestMistimedEventsCostOnlyThemselvesThroughKillsAndACut(t *testing.T) {
	long(t)
	t.Parallel()
	tool(t, "python3")
	p := &pipeline{broker: startBroker(t), ledger: new(ledger)}
	p.cluster, p.producer = startCluster(t), p.broker.client()
	p.broker.create(1, "rides", "rides.dead")
	p.connector("source", "rides", "--region", east)
	var stop atomic.Bool
	var sending sync.WaitGroup
	finish := func() { stop.Store(true); sending.Wait() }
	defer finish()
	senders := map[string]func(*feed, *atomic.Bool) (refused []int, _ error){"Go": p.sendByGo, "Python": p.sendByPython, "Kafka": p.sendByKafka}
	feeds := map[string]*feed{}
	for name, send := range senders {
		f := &feed{ledger: p.ledger}
		feeds[name] = f
		sending.Go(func() {
			refused, err := send(f, &stop)
			if err != nil || name != "Kafka" && !slices.Equal(refused, f.bad) {
				t.Errorf("%s: %d events are given as refused, and %d are mistimed: %v", name, len(refused), len(f.bad), err)
			}
		})
	}
	flows := func() {
		for name, f := range feeds {
			goal := f.made.Load() + 2000
			eventually(t, name+" sends", func() error { return unless(f.made.Load() >= goal || t.Failed(), "it is stuck") })
		}
	}
	for _, step := range []func(){
		func() { p.kill("east-1") }, func() { p.Cut() }, func() { p.start("east-1"); p.kill("east-2") },
		func() { p.kill("east-1", "east-3") }, func() { p.start(p.names(east)...) }, func() { p.Heal() },
	} {
		flows()
		step()
	}
	flows()
	finish()
	p.settle("rides", p.group(east))
	p.deadLettersAre(feeds["Kafka"].bad)
}

func (p *pipeline) sendByGo(f *feed, stop *atomic.Bool) (refused []int, _ error) {
	sender, err := client.Dial(p.t.Context(), client.Config{URLs: p.URLs(east)})
	if err != nil {
		return nil, err
	}
	defer sender.Close()
	producer := sender.NewProducer(client.ProducerConfig{FirstSeq: 1<<16 - 3000})
	err = f.pour(stop, func(events []event) error {
		var typed []client.Event
		for _, e := range events {
			cell, _ := client.ParseCell(e.Cell)
			typed = append(typed, client.Event{Time: client.Millis(e.TimeMs), Cell: cell, Kind: client.Kind(slices.Index(kinds, e.Kind)), Actor: e.Actor, FareCents: e.FareCents})
		}
		_, err := producer.Produce(p.t.Context(), typed...)
		return err
	})
	flushed := producer.Flush(p.patiently())
	listed, ok := errors.AsType[*client.Refused](flushed)
	if !ok {
		return nil, errors.Join(err, flushed)
	}
	for _, e := range listed.Events {
		refused = append(refused, e.BadEvent.Index)
	}
	return refused, err
}

func (p *pipeline) sendByPython(f *feed, stop *atomic.Bool) ([]int, error) {
	return p.sendByPythonWith(p.URLs(east), "", f, stop)
}

// sendByPythonWith takes more arguments for the Client, in Python.
func (p *pipeline) sendByPythonWith(urls []string, settings string, f *feed, stop *atomic.Bool) (refused []int, _ error) {
	program := `
import json, ssl, sys
from twinsurge import Client, Error, Producer
producer, refused = Producer(Client(sys.argv[1:], timeout=600, ` + settings + `)), []
def noting(call, **event):
    try:
        call(**event)
    except Error as error:
        if not error.refused:
            raise
        refused.extend(e.index for e in error.refused)
for line in sys.stdin:
    for event in json.loads(line):
        noting(producer.produce, **event)
noting(producer.flush)
print(refused)
`
	var out strings.Builder
	cmd := exec.CommandContext(p.t.Context(), "python3", append([]string{"-B", "-c", program}, urls...)...)
	cmd.Dir, cmd.Stdout, cmd.Stderr = "../clients/python", &out, p.t.Output()
	in, _ := cmd.StdinPipe()
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	err := errors.Join(f.pour(stop, func(events []event) error { return json.NewEncoder(in).Encode(events) }), in.Close(), cmd.Wait())
	err = errors.Join(err, json.Unmarshal([]byte(out.String()), &refused))
	return refused, err
}

func (p *pipeline) sendByKafka(f *feed, stop *atomic.Bool) ([]int, error) {
	return nil, f.pour(stop, p.write)
}

func (p *pipeline) write(events []event) error {
	var records []*kgo.Record
	for _, e := range events {
		records = append(records, jsonRecord(e))
	}
	return p.producer.ProduceSync(p.t.Context(), records...).FirstErr()
}

// deadLettersAre is for a topic of one partition, which its source has read.
func (p *pipeline) deadLettersAre(offsets []int) {
	_, written := p.broker.committed("nobody", "rides.dead")
	letters := p.broker.follow("rides.dead")
	var got []int
	eventually(p.t, "the dead letters are read", func() error {
		got = nil
		for _, r := range letters() {
			offset, _ := strconv.Atoi(header(r, "offset"))
			got = append(got, offset)
		}
		return unless(len(got) >= int(written), "%d of %d are", len(got), written)
	})
	slices.Sort(got)
	if got = slices.Compact(got); !slices.Equal(got, offsets) {
		p.t.Errorf("%d records are dead letters, and they are not the %d mistimed ones", len(got), len(offsets))
	}
}

// A request for each mistimed record, one after another, would take over ten minutes.
func TestTheKafkaSourceKeepsUpWithMistimedRecordsAndShowsItsLag(t *testing.T) {
	long(t)
	t.Parallel()
	p := &pipeline{broker: startBroker(t), ledger: new(ledger)}
	p.cluster, p.producer = startCluster(t), p.broker.client()
	p.broker.create(1, "rides", "rides.dead")
	f, metrics := &feed{ledger: p.ledger}, freeAddress(t)
	lagIs := func(lag int) {
		eventually(t, fmt.Sprint("the lag is ", lag), func() error {
			_, text, err := knock(nil, "http://"+metrics+"/metrics", "", "")
			return errors.Join(err, unless(strings.Contains(text, fmt.Sprintf("lag_records{partition=\"0\",topic=\"rides\"} %d\n", lag)), "got %s", text))
		})
	}
	p.connector("source", "rides", "--region", east, "--metrics-listen", metrics)
	must(t, p.write(f.next(20_000, 200)))
	lagIs(0)

	p.each(p.Stop, p.names(east))
	for i := range 2 {
		must(t, p.write(f.next(20_000, 5)))
		lagIs(20_000 * (i + 1))
	}
	p.each(p.Continue, p.names(east))
	lagIs(0)
	p.settle("rides", p.group(east))
	p.deadLettersAre(f.bad)
}
