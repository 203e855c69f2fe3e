package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/log"
	"github.com/chromedp/cdproto/runtime"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"lodestar/internal/platform/tooltest"
)

// browser is an operator at the console, who has a keyboard and no mouse.
type browser struct {
	t   *testing.T
	ctx context.Context
}

// variable is the value that the station's commands see.
func (s *station) variable(name string) (value string) {
	for _, variable := range s.env {
		if text, ok := strings.CutPrefix(variable, name+"="); ok {
			value = text
		}
	}
	return value
}

// browse opens the first replica's console. A script's error, or anything that
// the content security policy refuses, fails the test. The last view is saved
// in $LODESTAR_SCREENSHOTS, if that is set.
func (s *station) browse(chromium string) browser {
	t := s.t
	options := []chromedp.ExecAllocatorOption{
		chromedp.ExecPath(chromium), chromedp.Headless, chromedp.DisableGPU, chromedp.NoFirstRun, chromedp.IgnoreCertErrors,
		chromedp.WindowSize(1500, 950), chromedp.WSURLReadTimeout(patience),
	}
	for _, flag := range []string{"disable-quic", "disable-background-networking", "disable-component-update", "disable-sync"} {
		options = append(options, chromedp.Flag(flag, true))
	}
	options = append(options, chromedp.Flag("no-sandbox", os.Geteuid() == 0))
	ctx, stop := chromedp.NewExecAllocator(context.Background(), options...)
	t.Cleanup(stop)
	ctx, _ = chromedp.NewContext(ctx, chromedp.WithListener(func(event any) {
		switch event := event.(type) {
		case *runtime.EventExceptionThrown:
			t.Errorf("a script failed: %+v", event.ExceptionDetails.Exception)
		case *log.EventEntryAdded:
			if event.Entry.Source == "security" {
				t.Errorf("the browser refused something: %s", event.Entry.Text)
			}
		}
	}))
	b := browser{t, ctx}
	t.Cleanup(func() {
		// Saves pictures of the console. Off because no test reads them; set it to judge a change by eye. Its gain was
		// not measured, and no journal entry covers it.
		if dir := os.Getenv("LODESTAR_SCREENSHOTS"); dir != "" {
			picture, _ := chromedp.Run(ctx, chromedp.CaptureScreenshot())
			write(t, filepath.Join(dir, t.Name()+".png"), string(picture))
		}
	})
	b.do(chromedp.Navigate(strings.Split(s.variable("LODESTAR_ADDR"), ",")[0]))
	return b
}

func (b browser) do(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	if err := chromedp.Do(b.ctx, steps...); err != nil {
		b.t.Fatal(err)
	}
}

func evaluate[T any](b browser, expression string) T {
	b.t.Helper()
	value, err := chromedp.Run(b.ctx, chromedp.Evaluate[T](expression, chromedp.EvalAwaitPromise))
	if err != nil {
		b.t.Fatal(err)
	}
	return value
}

// until waits for an expression to be true, across reloads too.
func (b browser) until(expression string) {
	b.t.Helper()
	for deadline := time.Now().Add(patience); time.Now().Before(deadline) && !b.t.Failed(); time.Sleep(50 * time.Millisecond) {
		if holds, _ := chromedp.Run(b.ctx, chromedp.Evaluate[bool]("Boolean("+expression+")")); holds {
			return
		}
	}
	b.t.Fatalf("gave up waiting for %s; the page says:\n%s", expression, evaluate[string](b, "document.body.innerText"))
}

func (b browser) sees(texts ...string) {
	b.t.Helper()
	for _, text := range texts {
		b.until(fmt.Sprintf(`document.body.innerText.replace(/\s+/g, ' ').includes(%q)`, text))
	}
}

func (b browser) keys(keys string) {
	b.t.Helper()
	b.do(chromedp.KeyEvent(keys))
}

// tabTo presses Tab until it reaches an enabled control whose name begins with label.
func (b browser) tabTo(label string) {
	b.t.Helper()
	named := fmt.Sprintf(`(e => e.matches('a, button, input, select, textarea, summary') && !e.matches(':disabled') &&
		(e.ariaLabel ?? (e.labels?.[0] ?? e).innerText).trim().startsWith(%q))`, label)
	b.until(`[...(document.querySelector('dialog[open]') ?? document).querySelectorAll('*')].some(` + named + `)`)
	for range 200 {
		if b.keys(kb.Tab); evaluate[bool](b, named+"(document.activeElement)") {
			return
		}
	}
	b.t.Fatalf("Tab does not reach %q", label)
}

func (b browser) press(label string) {
	b.t.Helper()
	b.tabTo(label)
	b.keys(kb.Enter)
}

// confirm presses the button that ends a dialog.
func (b browser) confirm(label string) {
	b.t.Helper()
	b.press(label)
	b.until(`!document.querySelector('dialog[open]')`)
}

func (b browser) fill(label, text string) {
	b.t.Helper()
	b.tabTo(label)
	b.keys(text)
}

// choose stands in for the system's file dialog.
func (b browser) choose(name, path string) {
	b.t.Helper()
	b.until(fmt.Sprintf(`document.querySelector('input[name=%s]')`, name))
	b.do(chromedp.SetUploadFiles(chromedp.CSS("input[name="+name+"]"), []string{path}))
}

func (b browser) signIn(token string) {
	b.t.Helper()
	b.fill("Your token", strings.TrimSpace(token)+kb.Enter)
	b.sees("● Live")
}

// goTo uses a page's shortcut, from outside any field.
func (b browser) goTo(key, title string) {
	b.t.Helper()
	b.tabTo("Keys")
	b.keys("g" + key)
	b.until(fmt.Sprintf(`document.querySelector('main[aria-busy=false] h1')?.innerText === %q`, title))
}

// lacks checks that a text is not on the page now.
func (b browser) lacks(text string) {
	b.t.Helper()
	if page := evaluate[string](b, "document.body.innerText"); strings.Contains(page, text) {
		b.t.Errorf("the page says %q:\n%s", text, page)
	}
}

// visit follows a link to a page of the console.
func (b browser) visit(address string) {
	b.t.Helper()
	evaluate[string](b, fmt.Sprintf("location.hash = %q", "#/"+address))
}

// ticked checks which clusters a dialog has chosen.
func (b browser) ticked(clusters string) {
	b.t.Helper()
	b.until(fmt.Sprintf(`[...document.querySelectorAll('dialog .boxes :checked')].map(box => box.value).join() === %q`, clusters))
}

// console signs the admin in.
func (s *station) console() browser {
	s.t.Helper()
	b := s.browse(tooltest.Path(s.t, "chromium"))
	b.signIn(s.variable("LODESTAR_TOKEN"))
	return b
}
