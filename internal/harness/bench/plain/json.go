package plain

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"sync"

	"google.golang.org/protobuf/encoding/protojson"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/client"
	"github.com/twinsurge/twinsurge/internal/event"
)

type jsonNode struct {
	url, token string
	transport  *http.Transport
	products   event.Products
	signals    event.Signals
}

func dialJSON(life context.Context, url string, cfg Config) node {
	transport := &http.Transport{Protocols: new(http.Protocols), TLSClientConfig: cfg.TLS.Clone(), MaxIdleConnsPerHost: maxUnanswered}
	transport.Protocols.SetHTTP1(true)
	context.AfterFunc(life, transport.CloseIdleConnections)
	return jsonNode{url, cfg.Token, transport, cfg.Products, cfg.Signals}
}

// send writes its JSON by hand, since a library would need more cores than the whole cluster does.
func (n jsonNode) send(ctx context.Context, b client.Batch) (client.Ack, error) {
	const bytesPerEvent = 110
	source, _ := json.Marshal(b.Source)
	body := fmt.Appendf(make([]byte, 0, (len(b.Events)+2)*bytesPerEvent), `{"batches":[{"source":%s,"first_seq":%d,"events":[`, source, b.FirstSeq)
	for i, e := range b.Events {
		if i > 0 {
			body = append(body, ',')
		}
		body = strconv.AppendInt(append(body, `{"time_ms":`...), int64(e.Time), 10)
		body = strconv.AppendUint(append(body, `,"cell":"`...), uint64(e.Cell.For(0)), 16)
		if product := e.Cell.Product(); product != 0 {
			body = append(append(body, `","product":"`...), n.products.Name(product)...)
		}
		signal := e.Kind.Signal()
		if signal != 0 {
			body = append(append(body, `","signal":"`...), n.signals.Name(signal)...)
		} else {
			body = append(append(body, `","kind":"`...), apiv1.Kind_name[int32(kindOf(e))]...)
		}
		body = strconv.AppendUint(append(body, `","actor":`...), e.Actor, 10)
		if signal != 0 {
			body = strconv.AppendInt(append(body, `,"value":`...), int64(e.Value()), 10)
		} else if e.FareCents != 0 {
			body = strconv.AppendUint(append(body, `,"fare_cents":`...), uint64(e.FareCents), 10)
		}
		body = append(body, '}')
	}
	var answer bytes.Buffer
	if err := n.call(ctx, http.MethodPost, "/v1/events", append(body, "]}]}"...), &answer); err != nil {
		return client.Ack{}, err
	}
	var res apiv1.SendResponse
	err := protojson.Unmarshal(answer.Bytes(), &res)
	return ackOf(&res), err
}

func query(product string) string {
	if product == "" {
		return ""
	}
	return "?product=" + product
}

// answers holds the buffers that reads' answers are taken into.
var answers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// read makes a request, and sums up its answer with parse.
func (n jsonNode) read(ctx context.Context, method, path string, body []byte, parse func([]byte) (Answer, error)) (Answer, error) {
	answer := answers.Get().(*bytes.Buffer)
	defer answers.Put(answer)
	answer.Reset()
	if err := n.call(ctx, method, path, body, answer); err != nil {
		return Answer{}, err
	}
	return parse(answer.Bytes())
}

// skim searches an answer without parsing it, for the same reason that send writes its JSON by hand.
func skim(answer []byte) (Answer, error) {
	return Answer{Partial: bytes.Contains(answer, []byte(`"partial":true`))}, nil
}

func (n jsonNode) cell(ctx context.Context, cell, product string) (Answer, error) {
	return n.read(ctx, http.MethodGet, "/v1/cells/"+cell+query(product), nil, skim)
}

func (n jsonNode) multiplier(ctx context.Context, cell, product string) (Answer, error) {
	return n.read(ctx, http.MethodGet, "/v1/cells/"+cell+"/multiplier"+query(product), nil, func(answer []byte) (Answer, error) {
		var m struct {
			Partial     bool  `json:"partial"`
			WatermarkMs int64 `json:"watermark_ms,string"`
		}
		err := json.Unmarshal(answer, &m)
		return Answer(m), err
	})
}

func (n jsonNode) cells(ctx context.Context, cells, products []string) (Answer, error) {
	return n.read(ctx, http.MethodPost, "/v1/cells:read", listOf(cells, products), skim)
}

// multipliers parses only an answer that has refusals.
func (n jsonNode) multipliers(ctx context.Context, cells, products []string) (Answer, error) {
	return n.read(ctx, http.MethodPost, "/v1/multipliers:read", listOf(cells, products), func(answer []byte) (Answer, error) {
		if bytes.HasSuffix(answer, []byte(`"refused":[]}`+"\n")) {
			return skim(answer)
		}
		var res apiv1.ReadMultipliersResponse
		return multipliersAnswer(&res, protojson.Unmarshal(answer, &res))
	})
}

func listOf(cells, products []string) []byte {
	body, _ := json.Marshal(struct {
		Cells    []string `json:"cells"`
		Products []string `json:"products,omitempty"`
	}{cells, products})
	return body
}

func (n jsonNode) call(ctx context.Context, method, path string, body []byte, answer io.Writer) error {
	req, err := http.NewRequestWithContext(ctx, method, n.url+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	if body != nil {
		req.Header.Set("Content-Type", "application/json")
	}
	if n.token != "" {
		req.Header.Set("Authorization", "Bearer "+n.token)
	}
	res, err := n.transport.RoundTrip(req)
	if err != nil {
		return err
	}
	defer res.Body.Close()
	if res.StatusCode == http.StatusOK {
		_, err = io.Copy(answer, res.Body)
		return err
	}
	var why struct{ Reason, Message string }
	if json.NewDecoder(res.Body).Decode(&why) != nil || why.Reason == "" {
		return fmt.Errorf("%s answered %s", n.url, res.Status)
	}
	seconds, _ := strconv.Atoi(res.Header.Get("Retry-After"))
	return refused(why.Reason, why.Message, seconds)
}
