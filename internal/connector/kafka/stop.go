package kafka

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/twinsurge/twinsurge/internal/timing"
)

// stopWithin is less than the 30 s after which Kubernetes kills a process.
const stopWithin = 20 * time.Second

// ErrUnfinished is the error of a source that was told to stop, and could not commit all that it had sent.
var ErrUnfinished = errors.New("stopped with records sent and not committed; start it again with the same mapping, which counts none twice")

// outliving returns a context that ends stopWithin after ctx does.
func outliving(ctx context.Context) (context.Context, context.CancelFunc) {
	longer, cancel := context.WithCancel(context.WithoutCancel(ctx))
	forget := context.AfterFunc(ctx, func() { time.AfterFunc(stopWithin, cancel) })
	return longer, func() {
		forget()
		cancel()
	}
}

// commitStop is for when every record that was sent is behind its partition's position.
func (s *session) commitStop(ctx context.Context, consumer *kgo.Client) error {
	needed := len(s.positions.uncommitted()) > 0
	s.positions.stop()
	if !needed { // only a change of identities would miss this commit, and it would say so
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, askTimeout)
		defer cancel()
	}
	done := func() bool { return len(s.positions.uncommitted()) == 0 || s.isGone(ctx) }
	if err := s.commitUntil(ctx, consumer, done); err != nil && needed {
		return fmt.Errorf("%w: Kafka has not taken the offsets", ErrUnfinished)
	}
	return nil
}

// isGone reports whether the topic has been made anew, so that nothing that was sent can be read again.
func (s *session) isGone(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, askTimeout/4)
	defer cancel()
	return madeAnew(ctx, s.kafka, s.Topic, s.life)
}

func (s *session) commitUntil(ctx context.Context, consumer *kgo.Client, done func() bool) error {
	for wait := time.Duration(0); !done(); wait = timing.Poll {
		if err := pause(ctx, wait); err != nil {
			return err
		}
		if s.commit(ctx, consumer); s.wentBack.Load() {
			return errOffsetsWentBack
		}
	}
	return nil
}
