package trace

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/twinsurge/twinsurge/client"
	"github.com/twinsurge/twinsurge/internal/event"
)

// refusal is of one record's event.
type refusal struct {
	line   int
	reason client.Reason
}

// problem doesn't pass on the cluster's advice, which is for senders that choose their own identities.
func (r refusal) problem() string {
	switch r.reason {
	case client.TooOld:
		return "is too old for the cluster's --max-age, though an earlier run may have stored it"
	case client.TooNew:
		return "is too far in the future for the cluster's --max-ahead"
	case client.IdentityReused:
		return "has an identity under which its source already sent other events"
	}
	return "is refused by the cluster as " + string(r.reason)
}

// Refused is the error for records that the cluster won't take, if there is no place for dead letters.
type Refused struct {
	first  refusal
	others int
}

func (r *Refused) Error() string {
	text := fmt.Sprintf("line %d %s (%s)", r.first.line, r.first.problem(), r.first.reason)
	if r.others > 0 {
		text += fmt.Sprintf(", and %d later records are refused too", r.others)
	}
	return text
}

// checkTimes holds a file's times against the cluster's limits.
func checkTimes(ctx context.Context, c *client.Client, source string, survey Survey) error {
	if survey.Events == 0 {
		return nil
	}
	maxAge, maxAhead, err := c.AgeLimits(ctx)
	if err != nil {
		return err
	}
	listed, err := c.ListBatchesAt(ctx, source, 0, 1)
	if err != nil {
		return err
	}
	// The cluster's time is no earlier than a watermark, but a fault may hold that back.
	atLeast := max(listed.Watermarks.GetEast(), listed.Watermarks.GetWest())
	atMost := max(atLeast, time.Now().UnixMilli())
	switch {
	case survey.Earliest.Time < event.Millis(atLeast-maxAge.Milliseconds()):
		return &Refused{first: refusal{survey.Earliest.Line, client.TooOld}}
	case survey.Latest.Time > event.Millis(atMost+maxAhead.Milliseconds()):
		return &Refused{first: refusal{survey.Latest.Line, client.TooNew}}
	}
	return nil
}

// nameRefused writes a dead letter for each record that has a refused event, and returns their number. Without DeadLetters it fails.
func (l Load) nameRefused(survey Survey, refused []refusal) (letters int, _ error) {
	slices.SortFunc(refused, func(a, b refusal) int { return cmp.Compare(a.line, b.line) })
	refused = slices.CompactFunc(refused, func(a, b refusal) bool { return a.line == b.line })
	if len(refused) == 0 {
		return 0, nil
	} else if l.DeadLetters == nil {
		return 0, &Refused{refused[0], len(refused) - 1}
	}
	text, err := l.text(survey.file, io.Discard)
	if err != nil {
		return 0, err
	}
	for next := splitter(text, l.Mapping); letters < len(refused); {
		raw, err := next()
		if err != nil {
			return letters, err
		}
		if r := refused[letters]; r.line == raw.line {
			letter := Misfit{r.line, fmt.Sprintf("%s: the record %s", r.reason, r.problem()), raw.text()}
			if err := json.NewEncoder(l.DeadLetters).Encode(letter); err != nil {
				return letters, err
			}
			letters++
		}
	}
	return letters, nil
}
