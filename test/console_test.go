package test

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"image/png"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
)

var screenshots = flag.String("screenshots", "", "a directory in which the console's tests leave screenshots")

// page is a tab of headless Chromium.
type page struct {
	t   *testing.T
	ctx context.Context
}

func openBrowser(t *testing.T) *page {
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(tool(t, "chromium")),
		chromedp.NoSandbox, chromedp.IgnoreCertErrors, chromedp.WSURLReadTimeout(patience),
		chromedp.Flag("enable-unsafe-swiftshader", true), chromedp.Flag("use-angle", "swiftshader"), // WebGL with no GPU
		chromedp.Flag("host-resolver-rules", "MAP stranger.test 127.0.0.1, MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"), // no internet
		chromedp.Flag("no-proxy-server", true))
	ctx, stopBrowser := chromedp.NewExecAllocator(context.Background(), options...)
	ctx, closeTab := chromedp.NewContext(ctx)
	t.Cleanup(func() { closeTab(); stopBrowser() })
	must(t, chromedp.Do(ctx, chromedp.EmulateViewport(1600, 1120)))
	return &page{t, ctx}
}

func try[T any](p *page, action chromedp.Action[T]) (T, error) {
	ctx, cancel := context.WithTimeout(p.ctx, patience)
	defer cancel()
	return chromedp.Run(ctx, action)
}

func do[T any](p *page, action chromedp.Action[T]) T {
	p.t.Helper()
	result, err := try(p, action)
	must(p.t, err)
	return result
}

// text returns "" if there is no such element, or the page is loading.
func (p *page) text(selector string) string {
	text, _ := try(p, chromedp.Evaluate[string](fmt.Sprintf("document.querySelector(%q).innerText", selector)))
	return text
}

// shows waits until an element's text matches a pattern.
func (p *page) shows(selector, pattern string) {
	p.t.Helper()
	eventually(p.t, selector+" shows "+pattern, func() error {
		text := p.text(selector)
		return unless(regexp.MustCompile(pattern).MatchString(text), "it shows %q", text)
	})
}

func (p *page) press(button string) {
	p.t.Helper()
	p.shows(button+":enabled", ".")
	p.click(button)
}

func (p *page) click(button string) {
	p.t.Helper()
	do(p, chromedp.Evaluate[chromedp.Void](fmt.Sprintf("document.querySelector(%q).click()", button)))
}

// paints waits until a region's map has, or hasn't, pixels as hot as a multiplier of 3.
func (p *page) paints(region string, hot bool) {
	p.t.Helper()
	eventually(p.t, fmt.Sprintf("%s's map is hot: %v", region, hot), func() error {
		p.click("#concert") // if the last has ended
		shot := do(p, chromedp.Screenshot(chromedp.CSS("#"+region+" .map")))
		picture, err := png.Decode(bytes.NewReader(shot))
		must(p.t, err)
		pixels := 0
		for y := range picture.Bounds().Dy() {
			for x := range picture.Bounds().Dx() {
				if r, _, b, _ := picture.At(x, y).RGBA(); r>>8 > 230 && b>>8 < 140 {
					pixels++
				}
			}
		}
		return unless(pixels > 2000 == hot, "it has %d such pixels", pixels)
	})
}

func (p *page) screenshot(name string) {
	if *screenshots != "" {
		shot := do(p, chromedp.CaptureScreenshot())
		must(p.t, os.WriteFile(filepath.Join(*screenshots, name), shot, 0o644))
	}
}

// It runs by itself: under the race detector, the demo's traffic and a browser take the cores of two clusters.
func TestConsoleOfTheDemo(t *testing.T) {
	long(t)
	p := openBrowser(t)
	demo, lines := background(t, "demo")
	defer func() { demo.Process.Signal(os.Interrupt); demo.Wait() }()
	url := regexp.MustCompile(`http://\S+`).FindString(readUntil(t, lines, "with buttons"))
	go func() {
		for lines.Scan() {
		}
	}()
	do(p, chromedp.Navigate(url))
	p.post(url + "/demo/heal") // ends the tour, wherever it has got to
	p.post(url + "/demo/lift")
	p.press("#concert")
	p.shows("#link", "connected")
	p.shows("#cell .price", `×[3-5]\.\d\s+×[3-5]\.\d`)
	for _, region := range regions {
		p.shows("#"+region+" .cluster", `(?s)Lag.*keeping up.*Oldest checkpoint\s+\d.*`+region+`-3\s+up`)
		p.paints(region, true)
	}
	must(t, unless(!strings.Contains(strings.ToLower(p.text("#east .cluster")), "holding"), "it names a laggard, though nothing lags"))
	p.shows("#surging", `89\w+\s+[\d,]+ / [\d,]+\s+×[3-5]\.\d`)
	p.shows("#cell", `(?i)eta: count / mean\s+1 min\s+[1-9][\d,]* / [1-9]`)

	p.press("#cap")
	p.post(url + "/demo/cap") // as the second click of a double click would
	p.shows("#cell", `(?s)×1\.5\s+×1\.5.*cap\s+[0-9a-f]{8}\s`)
	p.shows("#east .caps", `Capped at ×1\.5.*storm`)
	p.isNow("two presses have set one cap", `document.querySelectorAll("#east .caps p").length === 1`)
	p.screenshot("console-cap.png")
	p.press("#lift")
	p.shows("#east .caps", "^$")
	p.paints(east, true)
	p.shows(`#chart [aria-label*="from 1 to"]`, "multiplier")
	p.screenshot("console.png")
	p.shows("#places", `New York\s*San Francisco`)
	p.press("#by-demand")
	p.shows("#legend", "riders")
	p.paints(east, true)
	p.screenshot("console-demand.png")
	p.press("#by-supply")
	p.shows("#legend", "drivers")
	p.press("#by-price")

	p.press("#cut")
	p.shows("#link.cut", "cut off")
	p.shows("#cell .price", `×\d\.\d\s+refused`)
	p.shows("#west .notice", "belong to east")
	p.shows("#east .cluster", `(?s)not draining.*Events from west`)
	p.paints(east, true)
	p.paints(west, false)
	p.screenshot("console-cut.png")
	p.press("#heal")
	p.shows("#link", "connected")
	p.paints(west, true)

	stadium := p.text("#cell h2")
	do(p, chromedp.MouseEvent(chromedp.MousePressed, 240, 330, chromedp.ButtonLeft, chromedp.ClickCount(1)))
	time.Sleep(500 * time.Millisecond) // as a slow machine takes to find what is under the pointer
	do(p, chromedp.MouseEvent(chromedp.MouseReleased, 240, 330, chromedp.ButtonLeft, chromedp.ClickCount(1)))
	eventually(t, "a click picks another cell", func() error {
		return unless(p.text("#cell h2") != stadium, "the stadium is still picked")
	})
	p.shows("#cell", `(?is)demand / supply\s+\d.*owner\s+east-\d\s+east-\d.*epoch: zone, range\s+\d+, \d+.*15 min\s+\d.*total\s+[1-9]`)

	p.shows("#west .cluster", `(?is)witness\s+ready`)
	p.press("#kill-east")
	p.shows("#west .cluster", "pricing for the twin")
	p.press("#cap")
	p.shows("#west .caps", "storm")
	p.press("#lift")
	p.shows("#cap", "Cap the stadium")
	p.press("#revive")
	p.shows("#east", `(?is)healthy.*witness\s+ready`)

	p.press("#kill")
	p.shows("main", `-\d\s+down`)
	p.press("#revive")
	p.press("#add")
	p.shows("#east .cluster", `east-4\s+up\s+[1-9]`)
	p.shows("#add:enabled", "Add a node")

	stranger := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, "<p>") }))
	defer stranger.Close()
	for _, origin := range []string{stranger.URL, strings.Replace(url, "127.0.0.1", "stranger.test", 1)} {
		do(p, chromedp.Navigate(origin))
		p.post(url + "/demo/cut")
		p.post(origin + "/demo/cut")
	}
	var state struct{ Cut bool }
	must(t, get(url+"/demo/state", &state))
	must(t, unless(!state.Cut, "another site's page cut the link"))
}

// post has the page send a request that needs no preflight, and waits for the answer.
func (p *page) post(url string) {
	p.t.Helper()
	do(p, chromedp.Evaluate[chromedp.Void](fmt.Sprintf("fetch(%q, {method: 'POST', mode: 'no-cors'})", url), chromedp.EvalAwaitPromise))
}

func TestConsoleOfASecuredCluster(t *testing.T) {
	tool(t, "chromium")
	c, p := newSecuredCluster(t), openBrowser(t)
	writer := c.token("--scope", "write", "--any-source")
	for _, cell := range cells {
		body := strings.Replace(oneEventFrom(cell), `"cell":"`+cells[0], `"cell":"`+cell, 1)
		eventually(t, "an event is taken", func() error {
			status, answer, _ := c.ask("east-1", writer, "/v1/events", body)
			return unless(status == http.StatusOK, "%d %s", status, answer)
		})
	}
	do(p, chromedp.Navigate(c.url("west-1")))
	logIn := func(token string) {
		p.shows("#login[open]", "needs a token")
		do(p, chromedp.SetValue(chromedp.CSS("#login input"), token))
		p.press("#login button")
	}
	p.shows("#login[open]", "needs a token")
	p.isNow("the dialog has the keyboard", `document.activeElement.name === "token"`)
	p.isNow("a missing token is not called silence", `!/no answer/i.test(document.querySelector("#link").innerText)`)
	logIn(writer)
	p.shows("#refusal", "read")
	logIn(c.token("--scope", "read"))
	p.shows("#link", "connected")
	p.shows("#cell", `total\s+1\s+1`) // it has found the traffic by itself
	must(t, unless(p.text("#demo") == "", "a node's console has the demo's buttons"))
	status, _, _ := c.ask("west-1", c.token("--scope", "admin"), "/demo/cut", "{}")
	must(t, unless(status == http.StatusNotFound, "a node answered /demo/cut with %d", status))

	c.Cut()
	must(t, c.Kill("west-1")) // the page's own origin
	p.shows("#link.cut", "cut off")
	p.shows("#west .cluster", `west-1\s+down`)
	p.shows("#east .title", "partial")
}

func TestConsoleShowsOneProductAtATime(t *testing.T) {
	long(t)
	t.Parallel()
	p, c := openBrowser(t), startCluster(t, "--products", "pool,xl", "--ping-life", "1m")
	for i := range 49 { // the page finds a place by a sample, and all of these are in one range
		c.hail(east, fmt.Sprintf("%x", 0x892a100d203ffff|i/7<<21|i%7<<18), "xl", 20)
	}
	c.run("cap", "set", "3", "--product", "xl")
	must(t, chromedp.Do(p.ctx, chromedp.Navigate(c.any(east))))
	p.shows("#cell", `(?s)^892a100d...ffff\n.*×1\.0\s+×1\.0.*free drivers\s+0`) // found by the traffic of any product
	do(p, chromedp.Evaluate[chromedp.Void](`Object.assign(document.querySelector("#product"), {value: "xl"}).onchange()`))
	p.shows("#cell", `(?s)^892a100d...ffff xl.*×3\.0\s+×3\.0`)
	p.shows("#west .caps", "Capped at ×3.0")
	p.screenshot("products.png")
}

func TestConsoleClaimsNoCalmForCellsThatItHasNotRead(t *testing.T) {
	long(t)
	t.Parallel()
	p, c := openBrowser(t), startCluster(t)
	c.hail(east, cells[0], "", 40)
	must(t, chromedp.Do(p.ctx, chromedp.Navigate(c.any(west)+"#"+cells[0])))
	p.shows("#surging", cells[0])

	for range 10 { // far out, about a corner of the map
		do(p, chromedp.Evaluate[chromedp.Void](`{
			const map = document.querySelector("#east .map canvas"), {left, top} = map.getBoundingClientRect();
			map.dispatchEvent(new WheelEvent("wheel", {deltaY: 500, clientX: left + 20, clientY: top + 20, bubbles: true}));
		}`))
		time.Sleep(100 * time.Millisecond)
	}
	for range 20 {
		time.Sleep(200 * time.Millisecond)
		text := p.text("#surging")
		must(t, unless(!strings.Contains(text, "×1.0"), "with a surge in view, it says %q", text))
	}
	p.shows("#surging", cells[0])

	for _, node := range []string{"east-1", "east-2", "east-3"} {
		must(t, c.Kill(node))
	}
	p.shows("#surging", "can't be read")
	do(p, chromedp.Evaluate[chromedp.Void](`{ const form = document.querySelector("#search"); form.place.value = "48.85,2.35"; form.requestSubmit(); }`))
	p.shows("#surging", `can't be read`) // the west's windows are partial
}
