package web

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/halcyon-daq/butterfly/lab/localtest"
)

func TestMain(m *testing.M) { localtest.Main(m) }

// hangLimit only turns a hang into a failure with a reason.
const hangLimit = 3 * time.Minute

// A browser is one tab of a real Chromium. A script's exception fails the test.
type browser struct {
	t   *testing.T
	ctx context.Context
}

func newBrowser(t *testing.T) browser {
	path, err := exec.LookPath("chromium")
	if err != nil && os.Getenv("CI") == "true" {
		t.Fatal(err)
	} else if err != nil {
		if os.Getenv("CI") == "true" {
			t.Fatal("there is no browser: add its package to .ci/run")
		}
		t.Skip("this test needs a browser: apt-get install chromium")
	}
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.IgnoreCertErrors,
		chromedp.Flag("no-sandbox", os.Geteuid() == 0), chromedp.WSURLReadTimeout(hangLimit))
	ctx, stop := chromedp.NewExecAllocator(context.Background(), options...)
	t.Cleanup(stop)
	ctx, closeTab := chromedp.NewContext(ctx)
	console, read := chromedp.Console(ctx), make(chan struct{})
	go func() {
		defer close(read)
		for message, err := range console {
			if err != nil {
				return
			}
			if message.IsException() || message.Source == "security" {
				t.Errorf("the page says: %s", message)
			}
		}
	}()
	t.Cleanup(func() {
		closeTab()
		<-read
	})
	b := browser{t, ctx}
	b.do(chromedp.EmulateViewport(1500, 1200))
	return b
}

func (b browser) do(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	ctx, cancel := context.WithTimeout(b.ctx, hangLimit)
	defer cancel()
	if err := chromedp.Do(ctx, steps...); err != nil {
		b.t.Fatal(err)
	}
}

func evaluate[T any](b browser, script string, args ...any) T {
	b.t.Helper()
	value, err := chromedp.Run(b.ctx, chromedp.Evaluate[T](fmt.Sprintf(script, args...)))
	if err != nil {
		b.t.Fatal(err)
	}
	return value
}

// shows reports whether an element is visible, or is the tab's title, and has each text.
func (b browser) shows(selector string, texts ...string) bool {
	b.t.Helper()
	const script = `(e => e?.checkVisibility() || e?.tagName === 'TITLE' ? e.innerText : '')(
		document.querySelector(%q))`
	shown := evaluate[string](b, script, selector)
	return !slices.ContainsFunc(texts, func(text string) bool { return !strings.Contains(shown, text) })
}

func (b browser) await(what string, done func() bool) {
	b.t.Helper()
	for start := time.Now(); !done(); time.Sleep(100 * time.Millisecond) {
		if time.Since(start) > hangLimit {
			b.t.Fatalf("%s, but the page says:\n%s", what, evaluate[string](b, `document.body.innerText`))
		}
	}
}

// sees waits until an element shows each text.
func (b browser) sees(selector string, texts ...string) {
	b.t.Helper()
	b.await(fmt.Sprintf("%s should say %q", selector, texts), func() bool { return b.shows(selector, texts...) })
}

// opens acts until the dialog has each text. Unlike the page, it asks only once, and a busy keeper may not answer.
func (b browser) opens(act func(), texts ...string) {
	b.t.Helper()
	b.await(fmt.Sprintf("the dialog should come to say %q", texts), func() bool {
		b.click("#story form button")
		act()
		b.awaitDialog()
		return b.shows("#story", texts...)
	})
	b.click("#story form button")
}

func (b browser) awaitDialog() {
	b.t.Helper()
	b.await("the dialog should get its answer", func() bool { return !b.shows("#story", "Asking") })
}

// clicks is a way through the dialog.
func (b browser) clicks(selectors ...string) func() {
	return func() {
		for _, selector := range selectors {
			b.click(selector)
			b.awaitDialog()
		}
	}
}

// click cannot miss, however the page moves meanwhile. It does nothing if there is no such element.
func (b browser) click(selector string) {
	b.t.Helper()
	evaluate[bool](b, `!document.querySelector(%q)?.click()`, selector)
}

// enter pastes text into a field, or picks it from a list.
func (b browser) enter(selector, value string) {
	b.t.Helper()
	evaluate[bool](b, `Object.assign(document.querySelector(%q), {value: %q}).dispatchEvent(new Event('change'))`,
		selector, value)
}

// find is the place on the screen of the last pixel of a colour in one of the map's three panes.
// Going by pixels, a test clicks on what a person would see.
func (b browser) find(colour string, pane int) (x, y float64) {
	b.t.Helper()
	const script = `(() => {
		const map = document.getElementById('map'), box = map.getBoundingClientRect(), third = Math.floor(map.width / 3);
		const want = parseInt(getComputedStyle(map).getPropertyValue('--%s').slice(1), 16), left = %d * third + 50, width = third - 50;
		const {data} = map.getContext('2d').getImageData(left, 0, width, map.height);
		for (let i = data.length - 4; i >= 0; i -= 4) {
			if (data[i + 3] === 255 && (data[i] << 16 | data[i + 1] << 8 | data[i + 2]) === want) return [box.left + left + i / 4 %% width, box.top + Math.floor(i / 4 / width)];
		}
		return [];
	})()`
	for start := time.Now(); time.Since(start) < hangLimit; time.Sleep(200 * time.Millisecond) {
		if at := evaluate[[]float64](b, script, colour, pane); len(at) == 2 {
			return at[0], at[1]
		}
	}
	b.t.Fatalf("pane %d of the map has nothing in the colour %q", pane, colour)
	return 0, 0
}
