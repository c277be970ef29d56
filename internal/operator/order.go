package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/twinsurge/twinsurge/internal/guard"
	"github.com/twinsurge/twinsurge/internal/guard/guardpb"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// order guards the tries of one order. All are given against the state that the first saw.
type order struct {
	Region
	guard   *guardpb.Guard
	expires time.Time // the last try
	refused error     // the last try whose guard was good
}

// newOrder takes the guard of the status that the operator has seen, or "".
func (r Region) newOrder(seen string) *order {
	first, _ := guard.Parse(seen)
	return &order{Region: r, guard: first}
}

// give makes one try. An error that comes of the guard's age is not final.
func give[Request, Response any](ctx context.Context, o *order, call method[Request, Response], request func(guard string) *Request) (*Response, error) {
	status, err := o.Status(ctx)
	if err != nil {
		return nil, err
	}
	o.expires = time.Now().Add(timing.TryLasts(ctx))
	latest, _ := guard.Parse(status.Guard) // without one, the node refuses
	o.guard = guard.Renew(o.guard, latest, time.Until(o.expires))
	response, err := ask(ctx, o.Region, call, request(guard.Encode(o.guard)))
	if answer, ok := errors.AsType[*connect.Error](err); ok && answer.Meta().Get("Twinsurge-Reason") == string(refusal.TooOld) {
		ways := o.ways() // the status may be from a node that is cut off from the leaders
		o.Region = o.at(slices.Concat(ways[1:], ways[:1])...)
		return nil, cmp.Or(o.refused, errors.New("a log had no leader, or the order was too long on its way"))
	}
	if o.refused = err; final(err) {
		o.refused = nil
	}
	return response, err
}

// insist gives an order until it is carried out, or refused for good.
func insist[Request, Response any](ctx context.Context, o *order, progress Progress, call method[Request, Response], request func(guard string) *Request) (response *Response, err error) {
	err = o.poll(ctx, progress, func() (string, error) {
		response, err = give(ctx, o, call, request)
		return setback(err)
	})
	return response, err
}

// poll is Poll, and says what may become of an order that it gives up on.
func (o *order) poll(ctx context.Context, progress Progress, check func() (waitingFor string, err error)) error {
	err := Poll(ctx, progress, check)
	switch left := time.Until(o.expires); {
	case err == nil || ctx.Err() == nil:
		return err
	case o.expires.IsZero():
		return fmt.Errorf("%w. The order was not given", err)
	case left > 0:
		return fmt.Errorf("%w. Logs may have carried the order out, or may for %.0f s more; 'twinsurge status' then shows what holds", err, left.Seconds()+1)
	}
	return fmt.Errorf("%w. The order has expired, so it won't be begun now. Some logs may have carried it out already, and those have the rest finish a takeover: see 'twinsurge status'", err)
}

// clockBeside returns this machine's time, for a region that takes guards.
func clockBeside(guard string) int64 {
	if guard == "" {
		return 0
	}
	return time.Now().UnixMilli()
}
