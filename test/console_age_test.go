package test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
)

func (p *page) run(script string) {
	p.t.Helper()
	do(p, chromedp.Evaluate[chromedp.Void](script))
}

func (p *page) search(text string) {
	p.t.Helper()
	p.run(fmt.Sprintf(`{ const form = document.querySelector("#search"); form.place.value = %q; form.requestSubmit(); }`, text))
}

func TestConsoleShowsNothingAsWhatItIsNot(t *testing.T) {
	long(t)
	t.Parallel()
	p, c := openBrowser(t), startCluster(t)
	c.hail(east, cells[0], "", 40)

	// WEB-106.
	do(p, chromedp.Navigate(c.any(west)+"?product=bogus#"+cells[0]))
	p.shows("#west .notice", "bogus")

	// WEB-103.
	do(p, chromedp.Navigate(c.any(west)+"#48.85,2.35"))
	p.shows("#cell h2", "^891f")
	p.search("40.7505° N, 73.9934° W")
	p.shows("#cell h2", "^892a100d2")
	for _, wrong := range [][2]string{{"5th Ave, 34th St", "Give an H3 cell"}, {"91,0", "-90 to 90"}, {"40,75,-73,99", "Give an H3 cell"}, {"872a100d2ffffff", "resolution 7"}} {
		p.search(wrong[0])
		p.shows("#mistake", wrong[1])
		p.shows("#cell h2", "^892a100d2")
	}

	// WEB-101 and WEB-104.
	p.run(fmt.Sprintf("location.hash = %q", cells[0]))
	p.shows("#cell", `(?s)^`+cells[0]+`.*its inputs\s+whole\s+whole`)
	c.Cut()
	p.shows("#cell", `its inputs\s+partial`)
	p.shows("#east .notice", "partial")
	c.kill(c.names(east)...)
	p.shows("#chart", "later prices may be missing")
	x := 240.0
	eventually(t, "the east's map says that it has no answer", func() error {
		x = 481 - x
		do(p, chromedp.MouseEvent(chromedp.MouseMoved, x, 330))
		text := p.text("#east .deck-tooltip")
		return unless(strings.HasSuffix(text, "no answer"), "it says %q", text)
	})

	// WEB-501. Every answer is signed by another cluster, and then by the other region.
	p.run("window.direct = window.fetch.bind(window)")
	for _, signature := range [][2]string{{apiv1.ClusterHeader, "0123456789abcdef"}, {apiv1.RegionHeader, "east"}} {
		p.shows("#west .title", "events/s")
		p.run(fmt.Sprintf(`window.fetch = async (...call) => { const r = await direct(...call); return new Response(r.body, {status: r.status, headers: {%q: %q}}) }`, signature[0], signature[1]))
		p.shows("#link", "No answer from east or west")
		p.run("window.fetch = direct")
	}

	// WEB-1052. No answer is signed, as by version 4, and the routes name another cluster, and then this one.
	p.shows("#west .title", "events/s")
	p.run(`window.foreign = true; window.fetch = async (...call) => { const r = await direct(...call), answer = await r.json();
		if (foreign && answer.cluster) answer.cluster = "0123456789abcdef";
		return Response.json(answer, {status: r.status}) }`)
	p.shows("#link", "No answer from east or west")
	p.run("window.foreign = false")
	p.shows("#west .title", "events/s")

	// WEB-102. No call ends, not even by its deadline.
	p.shows("#west .title", "events/s")
	p.run("window.fetch = () => new Promise(() => {})")
	p.shows("#link", "No answer from east or west")
	p.shows("#cell .price", `^\s*–\s+–\s*$`)
}
