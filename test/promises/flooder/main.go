// Command flooder reads one cell from 127.0.0.2 as fast as it can, and heeds no Retry-After.
// It prints how many answers had each status, with 0 for none.
package main

import (
	"context"
	"flag"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"time"
)

func main() {
	readers := flag.Int("readers", 100, "for each URL")
	reconnect := flag.Bool("reconnect", false, "open a connection for each read")
	length := flag.Duration("for", 10*time.Second, "how long")
	flag.Parse()
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}
	client := http.Client{Transport: &http.Transport{DialContext: dialer.DialContext, MaxIdleConnsPerHost: *readers, DisableKeepAlives: *reconnect}}
	ctx, cancel := context.WithTimeout(context.Background(), *length)
	defer cancel()
	var mu sync.Mutex
	var all sync.WaitGroup
	statuses := map[int]int{}
	for _, url := range flag.Args() {
		for range *readers {
			all.Go(func() {
				for ctx.Err() == nil {
					status := read(ctx, &client, url)
					mu.Lock()
					statuses[status]++
					mu.Unlock()
				}
			})
		}
	}
	all.Wait()
	fmt.Println(statuses)
}

func read(ctx context.Context, client *http.Client, url string) (status int) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return 0
	}
	answer, err := client.Do(request)
	if err != nil {
		return 0
	}
	defer answer.Body.Close()
	io.Copy(io.Discard, answer.Body)
	return answer.StatusCode
}
