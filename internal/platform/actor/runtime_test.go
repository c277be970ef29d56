package actor

import (
	"log/slog"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/timing"
)

type since time.Time

func (since) Now() event.Millis       { return 0 }
func (s since) Uptime() time.Duration { return time.Since(time.Time(s)) }

var elsewhere = Addr{Node: "other", Service: Log}

func startLogs(t *testing.T, n int, remote func(from, to Addr, msg proto.Message)) (r *Runtime, envs []Env) {
	r = NewRuntime(since(time.Now()), slog.New(slog.DiscardHandler), remote)
	for s := range event.Shard(n) {
		r.Spawn(Addr{Service: Log, Shard: s}, func(env Env) Actor {
			envs = append(envs, env)
			return nil // it gets only Calls
		})
	}
	r.Start()
	t.Cleanup(r.Stop)
	return r, envs
}

func TestLogsSendTogetherAndThenWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		steps := make(chan string, 9)
		r, envs := startLogs(t, 3, func(_, _ Addr, _ proto.Message) { steps <- "send" })
		for _, env := range envs {
			r.Post(env.Self(), Call(func() {
				env.After(timing.Beat, func() {
					steps <- "tick"
					env.Go(func() { steps <- "write" }, func() {})
					env.Send(elsewhere, wrapperspb.Int64(0))
				})
			}))
		}
		for i, want := range []string{"tick", "tick", "tick", "send", "send", "send", "write", "write", "write"} {
			if got := <-steps; got != want {
				t.Fatalf("step %d is a %s, not a %s", i, got, want)
			}
		}
	})
}

func TestALongTurnHoldsOtherLogsUpForOneBeatAtMost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mu sync.Mutex
		var times []time.Duration
		start := time.Now()
		note := func() {
			mu.Lock()
			defer mu.Unlock()
			times = append(times, time.Since(start))
		}
		r, envs := startLogs(t, 3, func(_, _ Addr, _ proto.Message) { note() })
		for i, turn := range []func(){
			func() {
				envs[0].Send(elsewhere, wrapperspb.Int64(0))
				envs[0].Go(note, note)
				envs[0].After(time.Millisecond, note)
			},
			func() { time.Sleep(time.Minute) },
			note,
		} {
			r.Post(envs[i].Self(), Call(func() { envs[i].After(time.Second, turn) }))
		}
		time.Sleep(2 * time.Minute)
		synctest.Wait()
		if len(times) != 5 || slices.Max(times) > time.Second+timing.Beat {
			t.Errorf("what was due after a second came at %v", times)
		}
	})
}

func TestTurnsAndMessagesKeepTheirOrderAmongManyWorkers(t *testing.T) {
	const logs, rounds = 6, 500
	var pending sync.WaitGroup
	var sent, seen [logs]int64 // unguarded, for the race detector
	r, envs := startLogs(t, logs, func(from, _ Addr, msg proto.Message) {
		if seen[from.Shard]++; msg.(*wrapperspb.Int64Value).Value != seen[from.Shard] {
			t.Errorf("log %d: message %v left in place %d", from.Shard, msg, seen[from.Shard])
		}
		pending.Done()
	})
	pending.Add(3 * logs * rounds)
	for i, env := range envs {
		send := func() {
			if sent[i]++; sent[i]%100 == 0 {
				time.Sleep(2 * patience)
			}
			env.Send(elsewhere, wrapperspb.Int64(sent[i]))
		}
		go func() {
			for range rounds {
				r.Post(env.Self(), Call(func() {
					send()
					env.Go(func() {}, send)
					env.After(time.Millisecond, send)
				}))
				time.Sleep(10 * time.Microsecond)
			}
		}()
	}
	pending.Wait()
}
