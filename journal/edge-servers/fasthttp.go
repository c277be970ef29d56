package main

import (
	"net"

	"github.com/valyala/fasthttp"
)

func serveFasthttp(l net.Listener) error {
	return fasthttp.Serve(l, func(c *fasthttp.RequestCtx) {
		method, body := route(string(c.Path()), c.PostBody())
		c.SetContentType("application/json")
		c.Response.Header.Set("Cache-Control", "no-store")
		withJSON(await(method, body, true), c.SetBody)
	})
}
