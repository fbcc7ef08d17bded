//go:build integration

package api_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
)

func TestWhatPeopleMeant(t *testing.T) {
	inWorlds(t, map[string]func(*world){
		"words find their joined name, then the phrase": wordsAndPhrase,
		"a sentence's plain words are no names":         wordsOfASentence,
		"a declaration's phrase ends with its name":     declarationsEndWithTheirNames,
		"real logs and places lead to their source":     pastesLeadToTheirSource,
		"a type goes before its aliases":                majorKindsFirst,
		"an error that a manual quotes":                 quotedErrorsLeadToTheirSource,
		"qualified names":                               qualifiedNames,
		"pasted frames lead to their functions":         framesLeadToFunctions,
		"the best lines are shown":                      bestLinesAreShown,
		"the best lines are the same in pieces":         bestLinesInPieces,
		"a message whose words are all there":           messageAmongItsWords,
		"a message's suggestion is tried":               messagesAreTried,
		"only a likely cause is blamed":                 onlyLikelyCauses,
	})
}

func wordsAndPhrase(w *world) {
	w.push("r", files{
		"vendor/a.go":  "type SkipList struct{}\n",
		"test/a.py":    "class _SkipList: pass\n",
		"b.go":         "const skip_list = 1\n",
		"skip-list.md": "Nothing.\n",
		"c.go":         "// A Skip List is sorted.\n",
		"d.go":         "func skip() {}\nfunc list() {}\n",
		"e.go":         "// list, skip\n",
	})
	want := []string{"r/test/a.py", "r/vendor/a.go", "r/b.go", "r/skip-list.md", "r/c.go", "r/d.go", "r/e.go"}
	for _, limit := range []int{1, 50} {
		require.Equal(w, want, w.inOrder("skip list repo:@/r", limit))
	}
	line := w.search("skip list repo:@/r").Results[2].Lines[0]
	require.True(w, line.Definition)
	require.Equal(w, [][2]int{{6, 10}, {11, 15}}, line.Ranges)
}

func wordsOfASentence(w *world) {
	const definitions = "func open() {}\nfunc file() {}\nfunc could() {}\n"
	w.push("r", files{
		"test/a.go": definitions + "// Could not open the file\n",
		"test/b.go": "// the file, could not\nfunc open() {}\nfunc read_all() {}\n",
		"c.go":      "// the file, could not: open, read_all\n",
	})
	require.Equal(w, []int{4}, w.lineNumbers(contract.Search{Query: "Could not open the file repo:@/r", MaxLines: 1}))
	require.Equal(w, []string{"r/test/a.go", "r/c.go", "r/test/b.go"}, w.inOrder("could not open the file repo:@/r", 1))
	require.Equal(w, []string{"r/test/b.go", "r/c.go"}, w.inOrder("could not read_all the file repo:@/r", 1))
}

func declarationsEndWithTheirNames(w *world) {
	w.push("r", files{"a.go": "func NewHeadReader() {}\n", "test/b.go": "func NewHead() {}\n"})
	require.Equal(w, []string{"r/test/b.go", "r/a.go"}, w.inOrder("func NewHead repo:@/r", 1))
}

func pastesLeadToTheirSource(w *world) {
	tree := files{
		"shop/cart.go": "package shop\ntype Cart struct{}\nfunc (c *Cart) Add(n int) {}\n",
		"log.go":       "log.Error(\"Checkout has failed\")\nlog.Errorf(\"Could not allocate %d pages\", n)\nfmt.Errorf(\"failed to load the basket: %w\", err)\n",
		"app.py":       "raise RuntimeError('Working outside of a basket.')\n",
		"parse.go":     "fmt.Errorf(\"reading orders from %s: %w\", name, err)\nfmt.Errorf(\"%s:%d: unrecognized article: %s\", file, line, word)\n",
	}
	w.push("r", tree)
	w.push("out-of-scope", tree)
	for _, c := range []struct {
		pasted, want string
		fallsBack    bool
	}{
		{`*shop.Cart`, "r/shop/cart.go:2", false},
		{`new Cart()`, "r/shop/cart.go:2", false},
		{`Cart.Add(count, 2)`, "r/shop/cart.go:3", false},
		{`cart.go:12:3`, "r/shop/cart.go", false},
		{`build/src/shop/cart.go:12`, "r/shop/cart.go", true},
		{`level=error ts=12:00:01 msg="Checkout has failed" user=ann`, "r/log.go:1", false},
		{`{"level":"error","msg":"Could not allocate 12 pages"}`, "r/log.go:2", false},
		{`Error: failed to load the basket: open /var/b.db: no such file or directory`, "r/log.go:3", false},
		{`RuntimeError: Working outside of a basket.`, "r/app.py:1", false},
		{`Error: reading orders from spool: Orders:12: unrecognized article: foo`, "r/parse.go:2", false},
		{`Error: reading orders from spool: Orders:12: some library's complaint: foo`, "r/parse.go:1", false},
		{`BigCart.Add`, "r/shop/cart.go:3", true},
	} {
		var answer struct {
			Suggestion string `json:"suggestion"`
			Sure       bool   `json:"suggestion_sure"`
			Fallback   string `json:"suggestion_fallback"`
		}
		require.NoError(w, json.Unmarshal(w.lastLine("search", c.pasted+" repo:@/r"), &answer))
		require.True(w, answer.Sure, c.pasted)
		if c.fallsBack {
			w.finds(answer.Suggestion)
			w.finds(answer.Fallback, c.want)
		} else {
			w.finds(answer.Suggestion, c.want)
		}
	}
}

func messagesAreTried(w *world) {
	w.push("r", files{
		"doc.go":    "// If there is no symbol it is an error.\nfail(\"no symbol %s in package %s\", name, dir)\n",
		"move.c":    "die_errno(_(\"renaming '%s' failed\"), src);\n",
		"split.py":  "raise ValueError('Names of baskets cannot be a '\n  f'keyword: {name}')\n",
		"async.py":  "raise ValueError(\"a coroutine was expected, got {!r}\".format(main))\n",
		"find.go":   "fail(\"till %s not found\", name)\nlog(\"not found\")\n",
		"open.py":   "raise OSError(f'Could not open {kind} ledger: {error}')\n",
		"date.c":    "fail(\"date \\\"%s\\\" does not match format \\\"%s\\\"\", a, b);\n",
		"long.py":   "warn('Running the till as an administrator can result in '\n 'anything at all')\n",
		"errors.h":  "char e_command[] = N_(\"E92: Not a cashier command\");\n",
		"check.c":   "expect(\"E92: Not a cashier command: refund\");\n",
		"loop.c":    "die(\"Label not found for %s\", name);\n",
		"t/loop.pl": "like($@, 'Label not found for \"last A\" at - line 3.');\n",
		"stock.c":   "error(\"invalid amount: %s\", arg);\n",
		"price.c":   "error(\"invalid amount: %s\", text);\n",
		"de.json":   "{\"The till has closed for today\": \"Zu\"}\n",
	})
	for pasted, want := range map[string]string{
		`doc: no symbol quince in package shop`:                                                                     "r/doc.go:2",
		`fatal: renaming 'a' failed: No such file or directory`:                                                     "r/move.c:1",
		`ValueError: Names of baskets cannot be a keyword: class`:                                                   "r/split.py:1",
		`ValueError: a coroutine was expected, got <built-in function print>`:                                       "r/async.py:1",
		`Error: The till has closed for today`:                                                                      "r/de.json:1",
		`Error: till seven not found`:                                                                               "r/find.go:1",
		`ERROR: Could not open yearly ledger: [Errno 2] No such file or directory: 'a'`:                             "r/open.py:1",
		`till: error (at <stdin>): date "2020" does not match format "%d/%m"`:                                       "r/date.c:1",
		`WARNING: Running the till as an administrator can result in ` + strings.Repeat("further troubles of ", 20): "r/long.py:1",
		`E92: Not a cashier command: dance`:                                                                         "r/errors.h:1",
		`Label not found for "next B" at till.pl line 12.`:                                                          "r/loop.c:1",
		`stock: invalid amount: 'many'`:                                                                             "r/stock.c:1",
		`Error: no basket has 12 such articles or pages`:                                                            "",
	} {
		var answer advice
		require.NoError(w, json.Unmarshal(w.lastLine("search", pasted+" repo:@/r"), &answer))
		require.NotEmpty(w, answer.Hint, pasted)
		if want == "" {
			require.Empty(w, answer.Suggestion, pasted)
		} else {
			w.finds(answer.Suggestion, want)
		}
	}
}

func quotedErrorsLeadToTheirSource(w *world) {
	const pasted = "RuntimeError: Working outside of a basket."
	w.push("r", files{"app.py": "message = '''\nWorking outside of a basket.\n'''\n", "docs/errors.md": pasted + "\n"})
	w.push("whole", files{"a.py": "print('" + pasted + "')\n"})
	var answer advice
	require.NoError(w, json.Unmarshal(w.lastLine("search", pasted+" repo:@/r"), &answer))
	w.finds(answer.Suggestion, "r/app.py:2", "r/docs/errors.md:1")
	require.Empty(w, w.search(pasted+" org:@").Hint, "a source has all of it")
}

func majorKindsFirst(w *world) {
	w.push("r", files{
		"a.js":         "const Ledger = lib.Ledger\nconst api = { post: () => 1 }\n",
		"test/book.js": "class Ledger {}\nexport function post() {}\n",
	})
	for _, query := range []string{"Ledger", "ledger", "symbol:Ledger", "post"} {
		require.Equal(w, []string{"r/test/book.js", "r/a.js"}, w.inOrder(query+" repo:@/r", 1), query)
	}
}

func qualifiedNames(w *world) {
	const module = "def total():\n    pass\n"
	w.push("r", files{
		"shop/cart.go":  "package shop\nfunc (c *Cart) Total() {}\nfunc (t Till) Total(c Cart) {}\nfunc Total() {}\n",
		"a/Cart.java":   "package old.shop;\nclass Cart {\n  int total() { return 0; }\n}\n",
		"z/Cart.java":   "package big.store;\nclass Cart {\n  int total() { return 1; }\n}\n",
		"py/cart.py":    module,
		"py/till.py":    module,
		"py/cart/in.py": "class Till:\n    def total(self): pass\n",
		"log.sh":        "log::info() { :; }\n",
	})
	all := []string{"r/shop/cart.go:2", "r/a/Cart.java:3", "r/z/Cart.java:3", "r/py/cart.py:1"}
	for _, name := range []string{"Cart.total", "Cart::total", "Cart#total", "absent.Cart.total"} {
		w.finds("repo:@/r symbol:"+name, all...)
	}
	w.finds("repo:@/r symbol:Cart.Total case:yes", "r/shop/cart.go:2")
	w.finds("repo:@/r symbol:shop.Total", "r/shop/cart.go:4")
	w.finds("repo:@/r symbol:total -symbol:Cart.total lang:python", "r/py/till.py:1", "r/py/cart/in.py:2")
	w.finds("repo:@/r symbol:log::info", "r/log.sh:1")
	require.Equal(w, "r/z/Cart.java", w.inOrder("repo:@/r symbol:store.Cart.total", 1)[0])
	require.Equal(w, "r/py/cart.py", w.inOrder("repo:@/r symbol:cart.total", 1)[0])
}

func framesLeadToFunctions(w *world) {
	w.push("r", files{
		"Cart.java":    "package com.shop;\nclass Cart {\n  class Item { int price() { return 0; } }\n}\n",
		"Cart.php":     "<?php namespace App\\Shop;\nclass Basket {\n  function clear() {}\n}\n",
		"app/cart.py":  "class Cart:\n    def empty(self): pass\n",
		"shop/till.go": "package shop\nfunc (t *Till) Open() {}\n",
		"src/cart.ts":  "export class Cart {\n  async load() {}\n}\nexport function save() {}\n",
		"Cart.cs":      "namespace Store;\nclass Cart { void Add() {} }\n",
		"cart.rb":      "class Cart\n  def full?\n  end\nend\n",
		"cart.cc":      "namespace shop {\nint Cart::count() { return 0; }\n}\n",
	})
	for pasted, want := range map[string]string{
		`com.shop.Cart`:   "r/Cart.java:2",
		`App\Shop\Basket`: "r/Cart.php:2",
		`Till.Open`:       "r/shop/till.go:2",
		`at com.shop.Cart$Item.price(Cart.java:3)`:                     "r/Cart.java:3",
		`#0 /app/run.php(12): App\Shop\Basket->clear()`:                "r/Cart.php:3",
		`File "/srv/app/cart.py", line 2, in empty`:                    "r/app/cart.py:2",
		`example.com/a/shop.(*Till).Open(0xc000012345)`:                "r/shop/till.go:2",
		`at async Cart.load (/srv/dist/cart.js:2:9)`:                   "r/src/cart.ts:2",
		`at save (/srv/dist/cart.js:4:1)`:                              "r/src/cart.ts:4",
		`at Store.Cart.Add() in /src/Cart.cs:line 2`:                   "r/Cart.cs:2",
		"/srv/cart.rb:2:in `full?'":                                    "r/cart.rb:2",
		`#3  0x000055d0 in shop::Cart::count (this=0x7f) at cart.cc:2`: "r/cart.cc:2",
	} {
		w.finds(w.advice(pasted+" repo:@/r").Suggestion, want)
	}
}

func (w *world) lineNumbers(search contract.Search) (numbers []int) {
	w.Helper()
	for _, line := range w.page(search).Results[0].Lines {
		numbers = append(numbers, line.Number)
	}
	return numbers
}

func bestLinesAreShown(w *world) {
	filler := strings.Repeat("// the amount\n", 400)
	w.push("r", files{"a.go": filler + "// MOUNT\n" + filler + "// mount\n" + filler + "// point, mount\n" + filler + "// mount point\n" + filler + "func mount() {}\n"})
	for _, c := range []struct {
		query string
		want  []int
	}{
		{"mount", []int{2005}},
		{"mount", []int{802, 2005}},
		{"mount", []int{1, 401, 802, 1203, 1604, 2005}},
		{"mount point", []int{1604, 2005}},
		{"mount point", []int{1203, 1604, 2005}},
	} {
		require.Equal(w, c.want, w.lineNumbers(contract.Search{Query: c.query + " repo:@/r", MaxLines: len(c.want)}), c.query)
	}
}

// bestLinesInPieces shows 3 MB of lines, which come from the shard in several pieces.
func bestLinesInPieces(w *world) {
	const each = 3000
	padding := strings.Repeat("x", 1000)
	var text strings.Builder
	var want []int
	for i := range each {
		fmt.Fprintf(&text, "amount %s\nmount %[1]s\n", padding)
		want = append(want, 2*i+2)
	}
	w.push("r", files{"a.txt": text.String()})
	search := contract.Search{Query: "mount repo:@/r", MaxLines: each}
	require.Equal(w, want, w.lineNumbers(search))
	require.True(w, w.page(search).Has(contract.ReasonLines))
}

func messageAmongItsWords(w *world) {
	w.push("r", files{
		"a.go":  "log.Printf(\"unknown user %s in the group\", name)\n",
		"words": "alice in the unknown user group\n",
	})
	page := w.search("unknown user alice in the group repo:@/r")
	require.Len(w, page.Results, 1)
	var answer advice
	require.NoError(w, json.Unmarshal(w.lastLine("search", "unknown user alice in the group repo:@/r"), &answer))
	w.finds(answer.Suggestion, "r/a.go:1")
	require.Empty(w, w.search("in the unknown user group repo:@/r").Hint, "a file has that phrase")
}

func onlyLikelyCauses(w *world) {
	tree := numbered(400, "word")
	tree["wide.cs"] = "n\x00e\x00"
	w.push("large", tree)
	require.Empty(w, w.hintOfEmpty("absent repo:@/large"))
	require.Empty(w, w.hintOfEmpty("absent"))
	require.Empty(w, w.hintOfEmpty("symbol:absent repo:@/large"))
	require.Contains(w, w.hintOfEmpty("absent repo:@/large path:*.cs"), "is:binary-source")

	w.push("lua", files{"a.lua": "function total() end\n"})
	require.Contains(w, w.hintOfEmpty("symbol:total repo:@/lua"), "definitions")
}
