package load

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/twinsurge/twinsurge/internal/harness/chaos/check"
	"github.com/twinsurge/twinsurge/internal/harness/chaos/record"
)

const (
	// A call outlasts the longest pause allowed, so that a longer one shows.
	callTimeout    = check.MaxPause + 2*time.Second
	maxAnswerBytes = 64 << 20
)

// A caller makes single attempts over HTTP, and records each.
type caller struct {
	http     *http.Client
	recorder *record.Recorder
	streams  *atomic.Int64
	cluster  string // named in every call, unless empty
}

func newCaller(recorder *record.Recorder, cluster string) caller {
	// A dial outlives its call. Without a limit, those to a frozen node would use up the process's files.
	dialer := &net.Dialer{Timeout: callTimeout}
	transport := &http.Transport{DialContext: dialer.DialContext, MaxIdleConnsPerHost: 64, IdleConnTimeout: 20 * time.Second}
	return caller{&http.Client{Transport: transport}, recorder, new(atomic.Int64), cluster}
}

func (c caller) send(ctx context.Context, node Node, since record.Time, send *record.Send) *record.Call {
	call := &record.Call{Since: since, Send: send}
	c.call(ctx, node, call, "/v1/events", map[string]any{"batches": splitEvents(send.Batches)}, &send.Ack)
	return call
}

func (c caller) read(ctx context.Context, node Node, since record.Time, read *record.Read) *record.Call {
	call := &record.Call{Since: since, Read: read}
	query, body := url.Values{}, ManyCells(read.Cells)
	for name, value := range map[string]int64{"window_end_ms": read.WindowEndMS, "min_watermark_ms": read.MinWatermarkMS} {
		if value != 0 {
			query.Set(name, strconv.FormatInt(value, 10))
			body[name] = query.Get(name)
		}
	}
	if len(read.Cells) == 1 {
		c.call(ctx, node, call, pathOf(read.Cells[0], "", query), nil, &single[record.Cell]{&read.Answers})
	} else {
		c.call(ctx, node, call, "/v1/cells:read", body, &struct{ Cells *[]record.Cell }{&read.Answers})
	}
	return call
}

func (c caller) price(ctx context.Context, node Node, since record.Time, cells []string) *record.Call {
	price := &record.Price{Cells: cells}
	call := &record.Call{Since: since, Price: price}
	if len(cells) == 1 {
		c.call(ctx, node, call, pathOf(cells[0], "/multiplier", url.Values{}), nil, &single[record.Multiplier]{&price.Answers})
	} else {
		c.call(ctx, node, call, "/v1/multipliers:read", ManyCells(cells), &struct {
			Multipliers *[]record.Multiplier
			Refused     *[]record.Refused
		}{&price.Answers, &price.Refused})
	}
	return call
}

// single decodes one object as a list of one.
type single[T any] struct{ list *[]T }

func (s *single[T]) UnmarshalJSON(data []byte) error {
	*s.list = make([]T, 1)
	return json.Unmarshal(data, &(*s.list)[0])
}

func (c caller) call(ctx context.Context, node Node, call *record.Call, path string, body, answer any) {
	call.Node, call.Region = node.Name, node.Region
	c.recorder.Begin(call)
	defer c.recorder.End(call)
	defer joinProducts(call)
	call.Since = cmp.Or(call.Since, call.Start)
	response, data, err := c.roundTrip(ctx, node.URL+path, body)
	if err != nil {
		call.Message = err.Error()
		return
	}
	call.Status, call.Reason = response.StatusCode, response.Header.Get("Twinsurge-Reason")
	if call.Status != http.StatusOK {
		answer = &struct{ Message *string }{&call.Message}
	}
	if err := json.Unmarshal(data, answer); err != nil {
		call.Malformed = fmt.Sprintf("%v in %.300q", err, data)
	} else if call.Status == http.StatusTooManyRequests && response.Header.Get("Retry-After") == "" {
		call.Malformed = "no Retry-After"
	}
}

// A verb is a body that is sent by another method than POST.
type verb struct {
	method string
	body   any
}

// roundTrip posts body, or gets if that is nil.
func (c caller) roundTrip(ctx context.Context, address string, body any) (*http.Response, []byte, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	response, err := c.open(ctx, address, body)
	if err != nil {
		return nil, nil, err
	}
	defer response.Body.Close()
	data, err := io.ReadAll(io.LimitReader(response.Body, maxAnswerBytes))
	return response, data, err
}

func (c caller) open(ctx context.Context, address string, body any) (*http.Response, error) {
	method, content := http.MethodGet, io.Reader(nil)
	if body != nil {
		request, ok := body.(verb)
		if !ok {
			request = verb{http.MethodPost, body}
		}
		data, err := json.Marshal(request.body)
		if err != nil {
			return nil, err
		}
		method, content = request.method, bytes.NewReader(data)
	}
	request, err := http.NewRequestWithContext(ctx, method, address, content)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", "application/json")
	if c.cluster != "" {
		request.Header.Set("Twinsurge-Cluster-Name", c.cluster)
	}
	return c.http.Do(request)
}

// Ask makes a request that is not part of the record, as an operator would. It
// decodes the answer, unless answer is nil.
func (c caller) Ask(ctx context.Context, address string, body, answer any) error {
	response, data, err := c.roundTrip(ctx, address, body)
	switch {
	case err != nil:
		return err
	case response.StatusCode != http.StatusOK:
		return fmt.Errorf("%s: %s: %.300s", address, response.Status, data)
	case answer == nil:
		return nil
	}
	return json.Unmarshal(data, answer)
}

// stream records the lines of one watch, of every zone if watched is empty. It
// passes over cells that are not ours, which another run may be feeding.
func (c caller) stream(ctx context.Context, node Node, watched Zone, product string, ours []string) {
	query := url.Values{}
	for name, value := range map[string]string{"zone": watched.Name, "product": product} {
		if value != "" {
			query.Set(name, value)
		}
	}
	response, err := c.open(ctx, node.URL+"/v1/multipliers:watch?"+query.Encode(), nil)
	if err != nil {
		return
	}
	defer response.Body.Close()
	id := c.streams.Add(1)
	for lines := bufio.NewReader(response.Body); response.StatusCode == http.StatusOK; {
		line, err := lines.ReadSlice('\n')
		if err != nil {
			return
		}
		price := &record.Price{Cells: watched.Cells, Stream: id, Answers: make([]record.Multiplier, 1)}
		call := &record.Call{Node: node.Name, Region: node.Region, Status: http.StatusOK, Price: price}
		if err := json.Unmarshal(line, &price.Answers[0]); err != nil {
			call.Malformed = fmt.Sprintf("%v in %.300q", err, line)
		} else if price.Answers[0].Cell == "" && bytes.Contains(line, []byte(`"unconfirmed_region"`)) {
			continue
		} else if price.Answers[0].Product != product {
			call.Malformed = fmt.Sprintf("a watch of product %q has %.300q", product, line)
		} else if joinProducts(call); !slices.Contains(ours, price.Answers[0].Cell) {
			continue
		}
		c.recorder.Begin(call)
		c.recorder.End(call)
	}
}
