package fastpath

import (
	"bufio"
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"reflect"
	"testing"
	"time"
)

var testHeader = NewFixedHeader(http.Header{"Content-Type": {"application/json"}, "Cache-Control": {"no-store"}})

func TestAWholeAnswerIsTheSameOnTheFastPathAndOffIt(t *testing.T) {
	var wire bytes.Buffer
	fast, in := &response{out: bufio.NewWriter(&wire), header: http.Header{}}, bufio.NewReader(&wire)
	for _, size := range []int{0, 1, 4000, 100_000} {
		for _, origin := range []string{"http://localhost", ""} {
			body, slow := bytes.Repeat([]byte("x"), size), httptest.NewRecorder()
			fast.reset(time.Now())
			for _, w := range []http.ResponseWriter{fast, slow} {
				if origin != "" {
					w.Header().Set("Access-Control-Allow-Origin", origin)
				}
				testHeader.WriteWhole(w, body)
			}
			if !fast.finish() {
				t.Fatalf("an answer of %d bytes ends its connection", size)
			}
			got, err := http.ReadResponse(in, nil)
			if err != nil {
				t.Fatal(err)
			}
			gotBody, _ := io.ReadAll(got.Body)
			if _, err := http.ParseTime(got.Header.Get("Date")); err != nil {
				t.Error(err)
			}
			got.Header.Del("Date")
			if got.StatusCode != slow.Code || !reflect.DeepEqual(got.Header, slow.Header()) || !bytes.Equal(gotBody, body) || !bytes.Equal(slow.Body.Bytes(), body) {
				t.Errorf("got %d, %v and %d bytes, want %d, %v and %d", got.StatusCode, got.Header, len(gotBody), slow.Code, slow.Header(), size)
			}
		}
	}
	fast.reset(time.Now())
	if fast.Write([]byte("x")); fast.finish() {
		t.Error("after whole answers, an answer of no announced length keeps its connection")
	}
}

func BenchmarkWholeAnswer(b *testing.B) {
	fast, body, now := &response{out: bufio.NewWriter(io.Discard), header: http.Header{}}, make([]byte, 360), time.Now()
	for name, w := range map[string]http.ResponseWriter{"Formatted": fast, "ByMap": struct{ http.ResponseWriter }{fast}} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				fast.reset(now)
				testHeader.WriteWhole(w, body)
				fast.finish()
			}
		})
	}
}
