package test

import (
	"fmt"
	"regexp"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
)

// holds waits until a JavaScript expression is true.
func (p *page) holds(what, expression string) {
	p.t.Helper()
	eventually(p.t, what, func() error {
		got, err := try(p, chromedp.Evaluate[bool]("!!("+expression+")"))
		return unless(got, "it is not so (%v)", err)
	})
}

func (p *page) isNow(what, expression string) {
	p.t.Helper()
	if !do(p, chromedp.Evaluate[bool]("!!("+expression+")")) {
		p.t.Errorf("not so: %s", what)
	}
}

func TestConsoleKeepsStillUnderItsUser(t *testing.T) {
	long(t)
	t.Parallel()
	p, c := openBrowser(t), startCluster(t)
	c.hail(east, cells[0], "", 200)
	do(p, chromedp.Navigate(c.any(west)+"#"+cells[0]))
	p.shows("#surging", `×5\.0`)
	p.shows("#link", "connected")

	// The pointer comes to rest on the surging cell, in the middle of the west's map.
	middle := do(p, chromedp.Evaluate[[2]float64](`{ const r = document.querySelector("#west .map").getBoundingClientRect(); [r.x + r.width / 2, r.y + r.height / 2] }`))
	nudge := 0.0
	eventually(t, "the tooltip has the price", func() error {
		nudge = 1 - nudge
		do(p, chromedp.MouseEvent(chromedp.MouseMoved, middle[0]+nudge, middle[1]))
		time.Sleep(500 * time.Millisecond) // it is drawn with the next frame
		text := p.text("#west .deck-tooltip")
		return unless(regexp.MustCompile(cells[0]+`\s+×5\.0`).MatchString(text), "it says %q", text)
	})
	p.run(`document.querySelector("#surging button").focus(); getSelection().selectAllChildren(document.querySelector("#cell h2"))`)
	c.run("cap", "set", "2")
	p.shows("#cell .price", `×2\.0\s+×2\.0`)
	p.shows("#surging", `×2\.0`)
	p.isNow("the focus has stayed", `document.activeElement.closest("#surging")`)
	p.isNow("the selection has stayed", fmt.Sprintf("getSelection().toString().trim() === %q", cells[0]))
	p.shows("#west .deck-tooltip", `×2\.0`)

	// A tab is hidden when it reloads, which is no silence of the nodes.
	p.isNow("a hidden tab blames no region", `document.dispatchEvent(new Event("visibilitychange")) && !/no answer/i.test(document.querySelector("#link").innerText)`)

	c.Cut()
	p.shows("#west .deck-tooltip", "not_owner")

	do(p, chromedp.EmulateViewport(390, 844))
	p.shows("#east .cluster", "east-3")
	p.holds("a phone's screen clips nothing", `[document.documentElement, ...document.querySelectorAll(".region, .title, .cluster, aside")]
		.every((e) => e.scrollWidth <= e.clientWidth && e.getBoundingClientRect().right <= 390)`)
	p.screenshot("console-phone.png")
}
