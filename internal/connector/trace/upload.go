package trace

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twinsurge/twinsurge/client"
	"github.com/twinsurge/twinsurge/internal/connector/stored"
	"github.com/twinsurge/twinsurge/internal/event"
)

// upload is the batches of one Send that are on their way.
type upload struct {
	client  *client.Client
	fail    context.CancelCauseFunc
	pending sync.WaitGroup
	room    chan struct{} // holds one for each pending batch

	neverReused  bool
	keepsClashes bool // for excuseClashes

	mu       sync.Mutex
	result   Result
	refused  []refusal
	reused   map[rival]bool // not among those yet
	clashing [][]Record     // the batches that clash is about, if keepsClashes
	clash    error          // a batch differs from what is stored, and the cluster can't say in which event
}

func (u *upload) queue(ctx context.Context, records []Record) error {
	if len(records) == 0 {
		return nil
	}
	select {
	case u.room <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	u.pending.Add(1)
	u.send(ctx, records, func(ack client.Ack, err error) {
		defer u.pending.Done()
		if client.ReasonOf(err) == client.IdentityReused && len(records) > 1 && records[0].Source != "" {
			u.pending.Go(func() {
				u.sendSingly(ctx, records)
				<-u.room
			})
			return
		}
		u.settle(records, ack, err)
		<-u.room
	})
	return ctx.Err()
}

// send calls done once, which must not block.
func (u *upload) send(ctx context.Context, records []Record, done func(client.Ack, error)) {
	// The send of versions 3 to 5 may have reserved the file's pages.
	batch := client.Batch{Source: cmp.Or(records[0].Source, u.result.Source), FirstSeq: records[0].Place, Events: make([]event.Event, len(records)), Reserved: true,
		NeverReused: u.neverReused}
	for i, r := range records {
		batch.Events[i] = r.Event
	}
	if err := u.client.SendEachAsync(ctx, batch, done); err != nil {
		done(client.Ack{}, err)
	}
}

// sendSingly finds which records of a batch have another event's identity.
func (u *upload) sendSingly(ctx context.Context, records []Record) {
	var singles sync.WaitGroup
	var found atomic.Bool
	singles.Add(len(records))
	for i := range records {
		u.send(ctx, records[i:i+1], func(ack client.Ack, err error) {
			defer singles.Done()
			found.CompareAndSwap(false, err != nil)
			u.settle(records[i:i+1], ack, err)
		})
	}
	if singles.Wait(); !found.Load() {
		u.settle(records, client.Ack{}, &client.Error{Reason: client.IdentityReused})
	}
}

func (u *upload) settle(records []Record, ack client.Ack, err error) {
	u.mu.Lock()
	defer u.mu.Unlock()
	first, last := records[0].Line, records[len(records)-1].Line
	taken := len(records)
	switch some, partly := errors.AsType[*client.Refused](err); {
	case partly:
		taken -= len(some.Events)
		for _, e := range some.Events {
			u.refused = append(u.refused, refusal{records[e.BadEvent.Index].Line, e.Reason})
		}
	case client.ReasonOf(err) == client.IdentityReused && len(records) == 1:
		u.reused[rival{records[0].Key(), first}] = true
		return
	case client.ReasonOf(err) == client.IdentityReused:
		if u.keepsClashes {
			u.clashing = append(u.clashing, records)
		}
		u.clash = &client.Error{Reason: client.IdentityReused,
			Message: fmt.Sprintf("the source already sent other events, which stay, for some of lines %d to %d, as from another mapping or an earlier version of the file", first, last)}
		return
	case stored.NameRefused(records[0].Source, err):
		for _, r := range records {
			u.refused = append(u.refused, refusal{r.Line, client.Invalid})
		}
		return
	case err != nil:
		u.fail(fmt.Errorf("lines %d to %d: %w", first, last, err))
		return
	}
	u.result.Events += taken
	u.result.Commit = max(u.result.Commit, ack.Commit)
}

func (u *upload) report(ctx context.Context, progress func(int)) {
	for ticks := time.Tick(time.Second); progress != nil; {
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
		u.mu.Lock()
		stored := u.result.Events
		u.mu.Unlock()
		progress(stored)
	}
}
