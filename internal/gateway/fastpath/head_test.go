package fastpath

import (
	"reflect"
	"testing"
)

func FuzzAHeadIsParsedTheSameAfterAnyOther(f *testing.F) {
	const after = " HTTP/1.1\r\nHost: a\r\nAuthorization: x\r\n\r\n"
	for _, next := range []string{"GET /b?c=d" + after, "POST /b" + after, "GET /%zz" + after, "GET /b\r\nX:" + after, "GET /b c" + after, "GET //b/c" + after,
		"GET http://b/c" + after, "GET *" + after, "GET " + after, "GET /b HTTP/1.1\r\nHost: a\r\n\r\n", "GET /b HTTP/1.1\r\nHost: a\r\nAuthorization: y\r\n\r\n", ""} {
		f.Add("GET /a?b"+after, next)
	}
	post := func(length string) string {
		return "POST /a HTTP/1.1\r\nHost: a\r\nContent-Length: " + length + "\r\n\r\n"
	}
	for _, more := range []string{"", "\r\ncontent-length: 5", "\r\nTransfer-Encoding: chunked", "\r\n 5", "\nAuthorization: x"} {
		for _, length := range []string{"0", "60", "-1", "+5", " 5", "", "9223372036854775808"} {
			f.Add(post("5"+more), post(length+more))
			f.Add(post(length+more), post("5"))
		}
	}
	f.Fuzz(func(t *testing.T, first, next string) {
		var h heads
		for _, head := range []string{first, next, first} {
			got, want := h.parse([]byte(head)), parseWhole([]byte(head))
			if got != nil && want != nil {
				got.Body, want.Body = nil, nil
			}
			if !reflect.DeepEqual(got, want) {
				t.Fatalf("%q: got %+v, want %+v", head, got, want)
			}
		}
	})
}
