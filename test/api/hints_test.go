//go:build integration

package api_test

import (
	"encoding/json"
	"io"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
)

func TestQueriesAsPeopleTypeThem(t *testing.T) {
	inWorlds(t, map[string]func(*world){
		"lists of languages":       listsOfLanguages,
		"braces":                   braces,
		"unicode forms":            unicodeForms,
		"strings in pasted code":   inFile("die(\"bad input\");\ndie(\"bad\"); // input\");\n", lines{`die("bad input");`: "1", `(die("bad input"); OR absent)`: "1"}),
		"slashes in a regex":       slashesInARegex,
		"pasted code and messages": pastedCode,
		"habits and pasting":       habitsAndPasting,
		"wrong names":              wrongNames,
		"unreadable names":         adviceHidesUnreadable,
		"misleading results":       misleadingResults,
		"refusals":                 refusalsSuggest,
	})
}

// advice is what an answer, an export's closing line and a refusal have in common.
type advice struct{ Hint, Suggestion string }

// lastLine returns the last line of the answer to a GET, which for a search or a refusal is all of it.
func (w *world) lastLine(call, query string) []byte {
	w.Helper()
	address := w.cluster.URL + "/api/v1/" + call + "?q=" + url.QueryEscape(w.expand(query))
	if call == "search" {
		address += "&timeout_ms=10000"
	}
	request, err := http.NewRequestWithContext(w.Context(), http.MethodGet, address, nil)
	require.NoError(w, err)
	if w.user.Token != "" {
		request.Header.Set("Authorization", "Bearer "+w.user.Token)
	}
	response, err := http.DefaultClient.Do(request)
	require.NoError(w, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(w, err)
	all := strings.Split(strings.TrimSpace(string(body)), "\n")
	return []byte(all[len(all)-1])
}

// advice requires that a search and an export give the same advice, and returns it.
func (w *world) advice(query string) advice {
	w.Helper()
	var both []advice
	for _, call := range []string{"search", "export"} {
		var answer struct {
			advice
			Error *advice
		}
		require.NoError(w, json.Unmarshal(w.lastLine(call, query), &answer))
		if answer.Error != nil {
			answer.advice = *answer.Error
		}
		both = append(both, answer.advice)
	}
	require.Equal(w, both[0], both[1], query)
	return both[0]
}

// suggests requires a hint that holds cause, this suggestion, and that the suggestion finds these files.
func (w *world) suggests(query, cause, suggestion string, want ...string) {
	w.Helper()
	got := w.advice(query)
	require.Contains(w, got.Hint, w.expand(cause), query)
	require.Equal(w, w.expand(suggestion), got.Suggestion, query)
	w.finds(got.Suggestion, want...)
	require.Empty(w, w.advice(got.Suggestion).Hint, got.Suggestion)
}

func listsOfLanguages(w *world) {
	w.push("r", files{"a.go": "tok\n", "a.py": "tok\n", "a.rb": "tok\n", "a.el": "tok\n"})
	w.finds(`tok lang:go,python`, "r/a.go:1", "r/a.py:1")
	w.finds(`tok -lang:go,python`, "r/a.rb:1", "r/a.el:1")
	w.finds(`tok lang:emacs-lisp`, "r/a.el:1")
	w.finds(`tok lang:rb,"Emacs Lisp"`, "r/a.rb:1", "r/a.el:1")
	w.refused(errorOf(w.user.Search(w.Context(), contract.Search{Query: `tok lang:go,nonsense`})), "invalid_query")
}

func braces(w *world) {
	w.push("r", files{"a.ts": "1", "web/b.tsx": "2", "c.tsv": "3", "d.ts.map": "4", "{{name}}/e.py": "5"})
	w.finds(`path:*.{ts,tsx}`, "r/a.ts", "r/web/b.tsx")
	w.finds(`path:*.ts{,x}`, "r/a.ts", "r/web/b.tsx")
	w.finds(`path:/{web/*,*.{tsv,map}}`, "r/web/b.tsx", "r/c.tsv", "r/d.ts.map")
	w.finds(`path:{{name}}`, "r/{{name}}/e.py")
}

func unicodeForms(w *world) {
	const composed, decomposed = "Pr\u00fcfung", "Pru\u0308fung"
	w.push("r", files{"c": composed + "\n", "d": decomposed + "\n", "plain": "Prufung\n", composed + ".md": "1", decomposed + ".txt": "2"})
	for _, typed := range []string{composed, decomposed, strings.ToUpper(composed), composed + " case:yes"} {
		w.finds("content:"+typed, "r/c:1", "r/d:1")
		w.finds("path:"+typed, "r/"+composed+".md", "r/"+decomposed+".txt")
	}
	w.finds("path:"+composed+".*", "r/"+composed+".md", "r/"+decomposed+".txt")
	require.EqualValues(w, len(decomposed), w.only(composed + " path:/^d$/").Lines[0].Ranges[0][1])
}

func habitsAndPasting(w *world) {
	w.push("r", files{"Dockerfile": "FROM alpine\n", "web/a.go": "retry limit\nf(x)\n", "b.go": "retry again\n", "c.md": "ganz über uns\n", "serve.go": "func serve() {}\n"})
	for _, c := range []struct {
		query, cause, suggestion string
		want                     []string
	}{
		{`alpine filename:Dockerfile`, "filename:", `alpine path:Dockerfile`, []string{"r/Dockerfile:1"}},
		{`alpine  in:file   org:@`, "in:", `alpine   org:@`, []string{"r/Dockerfile:1"}},
		{`alpine r:@/r`, "r:", `alpine repo:@/r`, []string{"r/Dockerfile:1"}},
		{`defs:serve`, "defs:", `symbol:serve`, []string{"r/serve.go:1"}},
		{`alpine commit:9f2c`, "commit:", `alpine`, []string{"r/Dockerfile:1"}},
		{`alpine|again`, "slashes", `/alpine|again/`, []string{"r/Dockerfile:1", "r/b.go:1"}},
		{`f\(`, "slashes", `/f\(/`, []string{"r/web/a.go:2"}},
		{`/again/i`, "flags", `/again/`, []string{"r/b.go:1"}},
		{`retry -again`, "NOT", `retry NOT again`, []string{"r/web/a.go:1"}},
		{`“retry limit”`, "quotes", `"retry limit"`, []string{"r/web/a.go:1"}},
		{"retry\u00a0limit", "U+00A0", `retry limit`, []string{"r/web/a.go:1"}},
		{"alp\u200bine", "U+200B", `alpine`, []string{"r/Dockerfile:1"}},
		{`path:./web`, "./", `path:/web`, []string{"r/web/a.go"}},
		{`/\büber\b/`, "ASCII", `/(?:^|[^\pL\d_])über\b/`, []string{"r/c.md:1"}},
		{`grep -rn 'retry limit' --include=*.go .`, "grep", `"retry limit" path:*.go`, []string{"r/web/a.go:1"}},
	} {
		w.finds(c.query)
		w.suggests(c.query, c.cause, c.suggestion, c.want...)
	}
	require.Zero(w, w.advice(`absent("word") lang:go repo:@/r`), "an honest zero has no hint")
}

func slashesInARegex(w *world) {
	w.push("r", files{"a": "url = \"https://ann:pw@host/v1\"\n", "b": "https://host/v2 x\nfree(p)\n"})
	w.finds(`/https://[^ ]+:[^ ]+\x40/`, "r/a:1")
	w.suggests(`https://[^ ]+:[^ ]+\x40`, "slashes", `/https:\/\/[^ ]+:[^ ]+\x40/`, "r/a:1")
	w.suggests(`/host/v[^ ]+ x/`, `\/`, `/host\/v[^ ]+ x/`, "r/b:1")
	w.suggests(`/free\(`, "each end", `/free\(/`, "r/b:2")
}

func pastedCode(w *world) {
	w.push("r", files{
		"a.go":  "func f() {\n\tif (err != nil) {\n\t\tlog.Printf(\"Could not allocate %d pages\", n)\n\t\tlog.Print(\"unknown user \" + name + \" in the group\")\n",
		"b.sql": "WHERE price > 1 AND\n",
		"c.lua": "function total() end\n",
	})
	w.finds(`if (err != nil`, "r/a.go:2")
	w.finds(`price > 1 AND`, "r/b.sql:1")
	w.suggests(`Could not allocate 15721 pages repo:@/r`, "values", `/Could not allocate .+ pages/ repo:@/r`, "r/a.go:3")
	w.finds(w.advice(`unknown user alice in the group`).Suggestion, "r/a.go:4")
	w.suggests(`type:symbol f`, "symbol:", `symbol:f`, "r/a.go:1")
	w.suggests(`symbol:Child.f`, "inherits", `symbol:f`, "r/a.go:1")
	w.suggests(`symbol:total lang:lua`, "no definitions in Lua", `total lang:lua`, "r/c.lua:1")

	var answer struct {
		Sure bool `json:"suggestion_sure"`
	}
	require.NoError(w, json.Unmarshal(w.lastLine("search", "f()"), &answer))
	require.True(w, answer.Sure)
	w.suggests(`f()`, "definition", `symbol:f`, "r/a.go:1")
}

func wrongNames(w *world) {
	w.push("flink", files{"a": "tok\n"})
	w.push("bank/web", files{"b": "tok\n"})
	all := []string{"flink/a:1", "bank/web/b:1"}
	w.finds(`tok repo:@/bank/web`, "bank/web/b:1")
	w.suggests(`tok repo:@/flnk`, "@/flnk", `tok org:@`, all...)
	w.suggests(`tok repo:@/.*`, "glob", `tok repo:@/*`, all...)
	w.suggests(`tok repo:@/bank`, "whole", `tok org:@/bank`, "bank/web/b:1")
	w.suggests(`tok org:@/flink`, "use repo:", `tok repo:@/flink`, "flink/a:1")
	w.suggests(`tok org:@x`, "@x", `tok`, all...)
	w.suggests(`tok repo:flink`, "full name", `tok repo:@/flink`, "flink/a:1")
	w.suggests(`tok repo:@/flink.git`, ".git", `tok repo:@/flink`, "flink/a:1")
	w.suggests(`tok repo:@/flink/src`, "@/flink/src", `tok repo:@/flink`, "flink/a:1")
	w.suggests(`tok repo:https://host/@/bank/web/-/tree/main`, "URL", `tok repo:@/bank/web`, "bank/web/b:1")
}

// The same queries get the same advice before and after a repository that the caller can't read comes to be.
func adviceHidesUnreadable(w *world) {
	callers := []*world{w.as(w.signIn(unique("stranger"))), w.as(w.admin.As(""))}
	ask := func() (all []advice) {
		for _, caller := range callers {
			for _, query := range []string{`tok repo:@/secret`, `tok org:@`, `tok repo:@/secret.git`, `tok repo:https://host/@/secret/src`, `tok r:@/secret`, `tok repo:secret`, `tok -repo:@/secret`} {
				got := caller.advice(query)
				require.NotEmpty(w, got.Hint, query)
				all = append(all, got)
			}
		}
		return all
	}
	absent := ask()
	w.push("secret", files{"a": "tok\n"})
	require.Equal(w, absent, ask())
	require.Zero(w, w.advice(`tok repo:@/secret`))
}

func misleadingResults(w *world) {
	w.push("a", files{"x": "one for\ntwo\n", "vendor/y": "one\n"})
	w.push("b", files{"z": "one\n"})
	for _, query := range []string{`one or two`, `one OR two repo:@/b`, `one -path:./vendor`, `one (repo:@/b OR repo:@x/typo)`} {
		require.NotEmpty(w, w.search(query).Results, query)
		require.NotEmpty(w, w.advice(query).Suggestion, query)
	}
	w.suggests(`one OR two repo:@/b`, "parentheses", `(one OR two) repo:@/b`, "b/z:1")

	w.push("c", files{"Makefile": "cc -Wall a|b “x” file:y\n"})
	require.Zero(w, w.advice(`cc -Wall a|b “x” file:y`), "text that was found as typed needs no hint")
}

func refusalsSuggest(w *world) {
	w.push("r", files{"a.py": "parseError(x)\n"})
	w.suggests(`/\w+Error(/ org:@`, `\(`, `/\w+Error\(/ org:@`, "r/a.py:1")
	w.suggests(`parseError lang:pyton`, "Linguist", `parseError lang:python`, "r/a.py:1")
	w.suggests(`parseError lang: python`, "colon", `parseError lang:python`, "r/a.py:1")
	w.suggests(`"parseError lang:python`, "Close", `"parseError" lang:python`, "r/a.py:1")
}
