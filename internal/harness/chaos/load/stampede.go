package load

import (
	"context"
	"io"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

// A stampede is so many readers of so many cells, who give up after stampedePatience.
const stampedeReaders, stampedeCells, stampedePatience = 1024, 300, time.Second

// Stampede floods a region with reads until ctx ends, and returns how many were answered and how many not.
// Each reader asks again at once, whatever it was told. The reads are not recorded: the ordinary ones beside them are.
func (l *Load) Stampede(ctx context.Context, region int) (answered, failed int64) {
	transport := &http.Transport{MaxIdleConnsPerHost: stampedeReaders}
	defer transport.CloseIdleConnections()
	crowd := caller{http: &http.Client{Transport: transport, Timeout: stampedePatience}}
	var answers, failures atomic.Int64
	var readers sync.WaitGroup
	for i := range uint64(stampedeReaders) {
		readers.Go(func() {
			random := rand.New(rand.NewPCG(l.Seed, 1000+i))
			node, cells := l.pickNode(random, region), make([]string, stampedeCells)
			for at := range cells {
				cells[at] = pick(random, l.city.all)
			}
			path, body := pick(random, []string{"/v1/cells:read", "/v1/multipliers:read"}), ManyCells(cells)
			for ctx.Err() == nil {
				response, err := crowd.open(ctx, node.URL+path, body)
				if err == nil {
					_, err = io.Copy(io.Discard, response.Body)
					response.Body.Close()
				}
				if err == nil && response.StatusCode == http.StatusOK {
					answers.Add(1)
				} else {
					failures.Add(1)
				}
			}
		})
	}
	readers.Wait()
	return answers.Load(), failures.Load()
}
