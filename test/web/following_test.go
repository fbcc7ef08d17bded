//go:build integration

package web_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

// shop has two functions called Main. The lines of main.go that use them, 106 to 109, are far below the first screen.
var shop = []contract.File{
	{Path: "go.mod", Content: "module example.com/shop\n"},
	{Path: "cmd/main.go", Content: "package main\n\nimport \"example.com/shop/cli\"\n\nfunc Main() {}\n" + strings.Repeat("\n", 99) +
		"func run() {\n\tcli.Main() // Main does it all\n\tMain()\n\tunknown().Close()\n}\n" + strings.Repeat("\n", 60) + "var last int\n"},
	{Path: "cli/cli.go", Content: "package cli\n\nfunc Main() {}\n\nvar start = Main\n"},
	{Path: "cli/till.go", Content: "package cli\n\ntype Till struct{}\n\nfunc (Till) Close() {}\n\ntype Door struct{}\n\nfunc (Door) Close() {}\n"},
}

const shopMain = "/file?repo=acme/shop&path=cmd/main.go"

func TestFollowingCode(t *testing.T) {
	t.Parallel()
	chromium(t)
	c := harness.Up(t, "--shards", "2", "--nodes", "1", "--replicas", "1")
	push(t, c, "acme/shop", "c1", public, shop...)
	for name, test := range map[string]func(*tab, *harness.Cluster){
		"a click leads there, and Back returns": clickAndReturn,
		"a best match has the others beside it": jumpToABestMatch,
		"so do the keys":                        followByKeys,
		"text can still be selected":            selectingFollowsNothing,
		"offsets count bytes":                   offsetsCountBytes,
		"the ref and the snapshot are kept":     followingKeepsTheCommit,
		"gaps and failures are shown":           followingShowsFailures,
		"the tree and the outline":              treeAndOutline,
		"wrapped lines keep their place":        wrappedLinesKeepTheirPlace,
		"on a phone":                            followOnAPhone,
	} {
		t.Run(name, func(t *testing.T) { test(newTab(t, c.URL), c) })
	}
}

// startOf is a function that brings a text in a file's line into view, and returns the centre of its first character.
const startOf = `((line, text) => {
	const cell = document.querySelector('.file [data-line="' + line + '"] code');
	const nodes = document.createTreeWalker(cell, NodeFilter.SHOW_TEXT);
	let at = cell.textContent.indexOf(text);
	while (nodes.nextNode() && at >= nodes.currentNode.length) at -= nodes.currentNode.length;
	const range = new Range();
	range.setStart(nodes.currentNode, at);
	range.setEnd(nodes.currentNode, at + 1);
	const { top } = range.getBoundingClientRect();
	if (top < 150 || top > innerHeight - 100) scrollBy(0, top - innerHeight + 110);
	const box = range.getBoundingClientRect();
	return (box.x + box.width / 2) + " " + (box.y + box.height / 2);
})`

// pointAt waits for the file to have its colours, which tell a comment from a name, and for the line to be laid out.
func (b *tab) pointAt(line int, text string) (x, y float64) {
	b.t.Helper()
	b.expect(`!!document.querySelector("#view:not([aria-busy]) .file code span")`, "true")
	_, err := fmt.Sscan(b.eval(fmt.Sprintf("%s(%d, %q)", startOf, line, text)), &x, &y)
	require.NoError(b.t, err)
	b.expect(fmt.Sprintf(`document.elementFromPoint(%f, %f).closest(".line")?.dataset.line`, x, y), fmt.Sprint(line))
	return x, y
}

func (b *tab) clickWord(line int, text string, options ...chromedp.MouseOption) {
	b.t.Helper()
	x, y := b.pointAt(line, text)
	b.do(chromedp.MouseClickXY(x, y, options...))
}

func (b *tab) expectHighlighted(rule string, want ...string) {
	b.t.Helper()
	const distinct = `[...new Set([...CSS.highlights.get(%q) ?? []].map((range) => range.startContainer.parentElement.closest(".line").dataset.line + ":" + range))]`
	b.expect(fmt.Sprintf(distinct, rule), strings.Join(want, ","))
}

const (
	definitions = ".definitions > .place > *"
	uses        = ".uses > .place > *"
)

func clickAndReturn(b *tab, c *harness.Cluster) {
	b.open(shopMain)
	b.clickWord(106, "Main")
	b.expectTexts(definitions, "cli/cli.go", "3func Main() {}")
	b.expectTexts(uses, "This file", "106cli.Main() // Main does it all", "107Main()", "cli/cli.go", "5var start = Main")
	b.expectTexts(".uses small", "3 lines in 2 files")
	b.expectHighlighted("followed", "106:Main", "107:Main")
	b.screenshot("following")
	place := b.eval("scrollY")

	b.click(".definitions .stop")
	b.expectTexts(".crumbs b, .selected code", "cli.go", "func Main() {}")
	b.eval("history.back()")
	b.expectTexts(".definitions :focus", "3func Main() {}")
	b.expect("scrollY", place)
	b.expectHighlighted("followed", "106:Main", "107:Main")

	b.pointAt(107, "Main")
	place = b.eval("scrollY")
	b.clickWord(107, "Main", chromedp.ButtonModifiers(kb.ModifierCtrl))
	b.expectTexts(".selected .number", "5")
	b.expectInSight(".selected .number")
	b.eval("history.back()")
	b.expectCount(".selected", 0)
	b.expectTexts(definitions, "This file", "5func Main() {}")
	b.expect("scrollY", place)

	b.clickWord(108, "Close", chromedp.ButtonModifiers(kb.ModifierCtrl))
	b.expectTexts(".crumbs b, .selected code", "till.go", "func (Till) Close() {}")
	b.expectTexts(uses, "cmd/main.go", "108unknown().Close()")
	b.expectSays(".definitions h3", "2 possible definitions")
	b.expectTexts(".definitions code", "func (Till) Close() {}", "func (Door) Close() {}")
	b.click(".followed .close")
	b.expectTexts(".outline .stop", "Till", "Till.Close", "Door", "Door.Close")

	push(b.t, c, "acme/doors", "c1", public, series(1, 7, "door#.py", "class Door#:\n    def shut(self): pass\nsomething().shut()\n")...)
	b.open("/file?repo=acme/doors&path=door01.py")
	b.clickWord(3, "shut")
	b.expectTexts(".definitions summary", "2 less likely")
	b.expectCount(".definitions > .place", 5)
	b.screenshot("following-unsure")
	b.click(".definitions summary")
	b.click(".definitions details a")
	b.expectTexts(".selected .number", "2")
	b.eval("history.back()")
	b.expectCount(".definitions details a:focus", 1)
}

func jumpToABestMatch(b *tab, c *harness.Cluster) {
	push(b.t, c, "acme/till", "c1", public,
		contract.File{Path: "main.c", Content: "#include \"till.h\"\nstatic int drawer;\nint main(void) {\n  return total(drawer);\n}\n"},
		contract.File{Path: "till.h", Content: "// Sums.\nstatic int total(int a) { return a; }\n"},
		contract.File{Path: "parser.y", Content: "%%\nsum: item { total($1); } ;\n"},
		contract.File{Path: "other.c", Content: "static int total(void) { return 0; }\nstatic long drawer;\n"})
	const best, other = "static int total(int a) { return a; }", "static int total(void) { return 0; }"
	ctrl := chromedp.ButtonModifiers(kb.ModifierCtrl)
	b.open("/file?repo=acme/till&path=main.c")
	b.clickWord(4, "total", ctrl)
	b.expectTexts(".crumbs b, .selected code", "till.h", best)
	b.expectSays(".definitions h3", "Best match")
	b.expectTexts(".definitions :is(h4, code)", "This file", best, "other.c", other)
	b.expectSays(".uses .remark", `"parser.y" in acme/till has that word`)
	b.screenshot("following-best-match")
	b.click(".definitions .place:nth-of-type(2) .stop")
	b.expectTexts(".crumbs b, .selected code", "other.c", other)
	b.eval("history.go(-2)")
	b.expectTexts(".crumbs b, .definitions h4", "main.c", "till.h", "other.c")

	b.clickWord(4, "drawer", ctrl)
	b.expectTexts(".crumbs b, .selected code", "main.c", "static int drawer;")
	b.expectTexts(".definitions code", "static int drawer;", "static long drawer;")
}

func followByKeys(b *tab, _ *harness.Cluster) {
	b.open(shopMain)
	b.expectCount(".file", 1)
	b.shortcut("o")
	b.press("RUN")
	b.shortcut("Enter")
	b.expectTexts(".selected .number", "105")
	b.shortcut("n")
	b.expectHighlighted("cursor", "105:func")
	b.press(kb.ArrowDown + kb.ArrowDown)
	b.expectTexts("#cursor:focus [aria-live]", "Main, line 107")
	place := b.eval("scrollY")
	b.shortcut("Enter")
	b.expectTexts(".definitions :focus", "5func Main() {}")
	b.shortcut("Enter")
	b.expectTexts(".selected .number", "5")
	b.eval("history.back()")
	b.expectTexts(".selected .number", "105")
	b.expect("scrollY", place)

	b.expectCount(".uses", 1)
	b.press("jj")
	b.expectTexts(".uses :focus", "107Main()")
	b.press(kb.Escape)
	b.expectCount(".followed", 0)
	b.press(kb.ArrowLeft)
	b.expectTexts("#cursor:focus code", "all")
	b.shortcut("Enter")
	b.expectSays(".followed .remark", "no name here")
}

func selectingFollowsNothing(b *tab, _ *harness.Cluster) {
	b.open(shopMain)
	fromX, y := b.pointAt(108, "unknown")
	toX, _ := b.pointAt(108, "ose")
	const leftOfCentre = 2
	for _, event := range []input.DispatchMouseEventParams{
		{Type: "mousePressed", X: fromX - leftOfCentre}, {Type: "mouseMoved", X: toX - leftOfCentre}, {Type: "mouseReleased", X: toX - leftOfCentre},
	} {
		event.Y, event.Button, event.ClickCount = y, "left", 1
		_, err := chromedp.Call(b.ctx, input.DispatchMouseEvent, event)
		require.NoError(b.t, err)
	}
	b.expect("getSelection()", "unknown().Cl")
	b.expectCount(".followed", 0)

	b.clickWord(106, "Main does")
	b.expect("getSelection()", "")
	b.expectCount(".followed", 0)

	b.clickWord(107, "Main")
	b.expectCount(".uses", 1)
	b.clickWord(107, "ain", chromedp.ClickCount(2))
	b.expect("getSelection()", "Main")
}

func offsetsCountBytes(b *tab, c *harness.Cluster) {
	// The names have one letter, so an offset that is wrong by a byte finds another, or none.
	wide := "var _ = `" + strings.Repeat("é", 9000) + "`+a+b+faraway\n"
	push(b.t, c, "acme/bytes", "c1", public,
		contract.File{Path: "odd.go", Content: "\uFEFFpackage p; var _ = a+b+c\r\n" +
			"\t\tvar _ = \"世界😀\u202E\xE9\"+a+c+b\r\n" +
			"var _ = größe+é+a // " + markup + "\r\n" + wide +
			"const a = 1\r\nconst b = 2\r\nconst c = 3\r\nconst é = 4 // " + markup + "\r\n"},
		contract.File{Path: "marks.go", Content: "\uFEFF\uFEFF\tvar _ = a+b+c\n"},
		contract.File{Path: "d\xE9r/" + markup + ".rb", Content: "def save; end\ndef save!; end\nsave!\nsave!=1\n"})
	b.open("/file?repo=acme/bytes&path=marks.go")
	b.clickWord(1, "b+")
	b.expectTexts(".definitions code", "const b = 2")

	b.open(search("faraway"))
	b.click(".result .stop")
	for _, click := range []struct {
		line       int
		text, want string
	}{{1, "b+", "const b = 2"}, {2, "c+", "const c = 3"}, {4, "b+", "const b = 2"}, {3, "é+", "const é = 4 // " + markup}} {
		b.clickWord(click.line, click.text)
		b.expectTexts(".definitions code", click.want)
	}
	b.expectTexts(".followed mark", "é", "é")
	b.expectHighlighted("followed", "3:é")

	b.shortcut("t")
	b.press(".rb\r")
	b.expectTexts(".outline .stop", "save", "save!")
	b.clickWord(3, "save")
	b.expectTexts(".followed code", "save!", "def save!; end", "save!")
	b.clickWord(4, "save")
	b.expectTexts(".followed code", "save", "def save; end", "save!=1")
	b.expectTexts(".folders [open] > summary", "d\uFFFDr", strings.TrimSuffix(markup, "/script>"))
	b.expectCount("main img", 0)
}

func followingKeepsTheCommit(b *tab, c *harness.Cluster) {
	const branch = "acme/shop:refs/heads/dev"
	cliAt := func(commit string) contract.File {
		return contract.File{Path: "cli/" + commit + ".go", Content: "package cli\nfunc Main() {}\nvar " + commit + " = Main\n"}
	}
	pushRef(b.t, c, branch, "first", shop[0], shop[1], cliAt("first"))
	b.open("/file?path=cmd/main.go&repo=" + branch)
	b.expectTexts(".commit", "first")
	pushRef(b.t, c, branch, "second", shop[0], shop[1], cliAt("second"))

	b.clickWord(106, "Main")
	b.expectTexts(".followed h4", "cli/first.go", "This file", "cli/first.go")
	b.click(".definitions .stop")
	b.expectTexts(".crumbs b, .picker > button, .commit, .selected .number", "first.go", "dev", "first", "2")
	b.eval("history.back()")
	b.expectTexts(".followed h4", "cli/first.go", "This file", "cli/first.go")
	b.expectTexts(".notice strong", "This is an older commit")

	b.expireSnapshotsLike(b.eval("history.state.snapshot"))
	b.clickWord(106, "Main")
	b.expectTexts(".followed :is(strong, h4)", "These are of a newer commit", "cli/second.go", "This file", "cli/second.go")

	pushRef(b.t, c, branch, "third", contract.File{Path: shop[1].Path, Content: strings.Replace(shop[1].Content, "cli.Main", "cli.Else", 1)})
	b.clickWord(106, "Main")
	b.expectTexts(".followed :is(strong, h4)", "This file has changed")
	b.click(".followed .notice button")
	b.expectTexts(".commit", "third")
	b.expectCount(".followed", 0)
}

func followingShowsFailures(b *tab, _ *harness.Cluster) {
	var refused atomic.Value
	refused.Store("tree outline definitions")
	b.throughProxy(func(response *http.Response) error {
		endpoint, isAPI := strings.CutPrefix(response.Request.URL.Path, "/api/v1/")
		switch {
		case isAPI && strings.Contains(refused.Load().(string), endpoint):
			return refuse(response, api.CodeUnavailable, "Try again shortly.")
		case endpoint == "definitions" || endpoint == "search":
			return loseAShard(response)
		}
		return nil
	})
	const down, gap = "Spur is unavailable", "1 of 2 shards didn't answer"
	b.open(shopMain)
	b.expectTexts(".pane strong", down, down)
	b.screenshot("panes-failed")
	refused.Store("definitions")
	b.click(".folders .notice button")
	b.click(".outline .notice button")
	b.expectTexts(".outline .stop, .folders [aria-current]", "Main", "run", "last", "main.go")

	b.clickWord(108, "unknown")
	b.expectTexts(".followed strong", down)
	refused.Store("search")
	b.click(".followed .notice button")
	b.expectTexts(".followed :is(strong, .remark)", gap, "None in what could be searched.", down)
	refused.Store("")
	b.click(".uses .notice button")
	b.expectTexts(".uses :is(small, strong)", "at least 1 line in 1 file", gap)
	b.screenshot("following-partial")
}

func treeAndOutline(b *tab, c *harness.Cluster) {
	b.open(shopMain + "#L107")
	b.expectTexts(".pane [aria-current]", "run", "main.go")
	b.click(`.folders summary[title="cli"]`)
	b.click(`.folders a[title="till.go"]`)
	b.expectTexts(".outline .stop", "Till", "Till.Close", "Door", "Door.Close")
	b.expectTexts(".folders :is([open] > summary, [aria-current])", "cli", "till.go", "cmd")

	b.click(".folders .close")
	b.click(".tool.symbols")
	b.reload()
	b.expectCount(`.tool[aria-expanded="false"], .pane[hidden]`, 4)
	b.clickWord(5, "Till")
	b.expectTexts("#symbols:not([hidden]) .definitions code", "type Till struct{}")
	b.press(kb.Escape)
	b.expectCount(".pane[hidden]", 2)

	var generated strings.Builder
	for i := range 6000 {
		fmt.Fprintf(&generated, "#define REG%d %d\n", i+1, i)
	}
	push(b.t, c, "acme/chip", "c1", public, contract.File{Path: "regs.h", Content: generated.String()})
	b.open("/file?repo=acme/chip&path=regs.h")
	b.expectCount(".file", 1)
	b.shortcut("o")
	b.expectTexts(".outline .remark", "Filter to see the other 5,500 definitions.")
	b.press("reg5999")
	b.shortcut("Enter")
	b.expectTexts(".selected code", "#define REG5999 5998")
}

// The browser guesses the heights of lines that it hasn't laid out, and here every guess is wrong.
func wrappedLinesKeepTheirPlace(b *tab, c *harness.Cluster) {
	push(b.t, c, "acme/wrapped", "c1", public, contract.File{Path: "a.txt", Content: strings.Repeat(strings.Repeat("word ", 80)+"\n", 1000)})
	settledTop := func(line int) string {
		const frame = "new Promise(requestAnimationFrame)"
		return b.eval(fmt.Sprintf(`%s.then(() => %[1]s).then(() => %[1]s).then(() => Math.round(document.querySelector('[data-line="%d"]').getBoundingClientRect().top))`, frame, line))
	}
	b.open("/file?repo=acme/wrapped&path=a.txt#L702")
	b.expectTexts(".selected .number", "702")
	settledTop(702)
	b.expectInSight(".selected .number")

	b.eval(`document.querySelector('[data-line="303"]').scrollIntoView()`)
	place := settledTop(303)
	b.click(".crumbs a")
	b.expectCount(".tree", 1)
	b.eval("history.back()")
	b.expectTexts(".selected .number", "702")
	require.Equal(b.t, place, settledTop(303))

	b.eval(`getSelection().selectAllChildren(document.querySelector(".file .code"))`)
	b.expect(`String(getSelection()).split("word").length - 1`, "80000")
}

func followOnAPhone(b *tab, _ *harness.Cluster) {
	b.do(chromedp.EmulateViewport(360, 740, chromedp.EmulateMobile, chromedp.EmulateTouch))
	b.open(shopMain)
	b.expectCount(".pane[hidden]", 2)
	b.clickWord(107, "Main") // On a busy machine, a touch may last long enough to select the word.
	b.expectCount(".uses", 1)
	b.expectInSight(`[data-line="107"] .number`)
	b.expect("document.documentElement.scrollWidth", "360")
	b.screenshot("following-phone")
	b.click(".uses .stop")
	b.expectTexts(".selected .number", "106")
	b.expectInSight(".selected .number")

	b.click(".tool.files")
	b.expectTexts(".pane:not([hidden]) :is(h2, [aria-current])", "Files", "main.go")
	b.screenshot("tree-phone")
}
