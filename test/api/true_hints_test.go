//go:build integration

package api_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
)

func TestHintsAreTrueAndNoMissIsSilent(t *testing.T) {
	inWorlds(t, map[string]func(*world){
		"an empty symbol: names its own cause":     emptySymbolNamesItsCause,
		"a message that is found isn't denied":     foundMessageIsNotDenied,
		"uses: tells of the languages it skips":    usesTellsWhatItSkipped,
		"a macro as it is called":                  macroAsItIsCalled,
		"escapes, lines, case and exclusions":      silentMisses,
		"a pointer to LFS among tests":             pointerAmongTests,
		"the end of a name, if it can be read":     endOfALongName,
		"definitions with no body or in a wrapper": onceMissedDefinitions,
		"a known file's name with a suffix":        variantsOfKnownFiles,
	})
}

func emptySymbolNamesItsCause(w *world) {
	w.push("r", files{"a.c": "struct server { int eviction_policy; };\n", "notes.txt": "old\rmac\r", "a.ipynb": `{"source": []}`})
	w.suggests("symbol:eviction_policy repo:@/r", "Fields", "eviction_policy repo:@/r", "r/a.c:1")
	for _, query := range []string{"symbol:eviction_policy", "symbol:/^evict/", "uses:absent", "/(?s)old.*absent/"} {
		require.NotContains(w, w.advice(query+" repo:@/r").Hint, "lone CR", query)
	}
	w.push("r", files{"parser.y": "%%\n"})
	require.Regexp(w, "Fields.* language whose definitions", w.advice("symbol:eviction_policy repo:@/r").Hint)
	require.Contains(w, w.advice(`/old\nmac/ repo:@/r`).Hint, "lone CR")
}

func foundMessageIsNotDenied(w *world) {
	const message = "OOM command not allowed when used memory > 'limit'."
	for repo, path := range map[string]string{"source": "b.c", "test": "tests/b.c", "manual": "README.md"} {
		w.push(repo, files{path: `char *m = "-` + message + `";` + "\n"})
		page := w.search(message + " repo:@/" + repo)
		require.Len(w, page.Results, 1)
		require.NotRegexp(w, "doesn't have|No (file|result) has", page.Hint)
	}
}

func usesTellsWhatItSkipped(w *world) {
	code := files{"a.c": "void release(void *p) {}\nvoid f(void *p) { release(p); }\n", "README.md": "Call release.\n", "lexer.l": "%%\nx { released(); Release(); }\n"}
	grammar := files{"parser.y": "%%\nstmt: expr { release($1); } ;\n%%\n"}
	w.push("r", code)
	w.put("secret", contract.Settings{})
	w.push("secret", grammar)
	require.Empty(w, w.advice("uses:release org:@").Hint, "the caller can't read the only such file")
	require.Contains(w, w.as(w.admin).advice("uses:release org:@").Hint, "parser.y")

	w.push("r", grammar)
	w.finds("uses:release org:@", "r/a.c:2")
	got := w.advice("uses:release org:@")
	require.Contains(w, got.Hint, w.expand(`Yacc, and "parser.y" in @/r`))
	w.finds(got.Suggestion, "r/a.c:1,2", "r/README.md:1", "r/parser.y:2")
	require.Contains(w, w.advice("uses:release stmt org:@").Hint, "parser.y", "an empty answer")
	for _, query := range []string{"uses:release org:@ lang:c", "uses:release org:@ -path:*.y", "(uses:f OR stmt) org:@", "org:@ stmt NOT uses:release"} {
		require.Empty(w, w.advice(query).Hint, query)
	}
}

func macroAsItIsCalled(w *world) {
	w.push("r", files{"a.rs": "macro_rules! bail { () => {} }\nfn f() { bail!(); }\n", "a.rb": "def save!; end\n"})
	w.suggests("symbol:bail! repo:@/r", "Rust macro", "symbol:bail repo:@/r", "r/a.rs:1")
	w.suggests("uses:bail! repo:@/r", "Rust macro", "uses:bail repo:@/r", "r/a.rs:2")
	w.suggests("symbol:f() repo:@/r", "arguments", "symbol:f repo:@/r", "r/a.rs:2")
	require.Empty(w, w.advice("symbol:save! repo:@/r").Hint)
}

func silentMisses(w *world) {
	w.push("r", files{
		"a.c": `p = "C:\\Temp"; q = "say \"hi\"";` + "\n", "a.js": "try {\n} catch (e) {\n}\n", "Makefile": "tidy:\n",
		"x/fixtures/a.c": "probe\n", "build-1/b.c": "probe\n", "m.c": "probe\n",
	})
	w.suggests(`repo:@/r C:\\Temp`, "escapes", `repo:@/r "C:\\\\Temp"`, "r/a.c:1")
	w.suggests(`repo:@/r \"hi\"`, "escapes", `repo:@/r "\\\"hi\\\""`, "r/a.c:1")
	w.suggests(`repo:@/r /try[\s\S]*catch/`, "each line alone", `repo:@/r /(?s)try[\s\S]*catch/`, "r/a.js:1,2")
	w.suggests(`repo:@/r /\(e\) \{\s*\}/`, "each line alone", `repo:@/r /(?s)\(e\) \{\s*\}/`, "r/a.js:2,3")
	w.suggests("repo:@/r case:yes tidy path:makefile", "paths exact", "repo:@/r case:yes tidy path:/(?i)makefile/", "r/Makefile:1")
	w.suggests("repo:@/r case:yes catch path:*.JS", "paths exact", `repo:@/r case:yes catch path:/(?i)[^\/]*\.JS\z/`, "r/a.js:2")
	w.suggests("repo:@/r probe -path:*fixtures*", "one folder", "repo:@/r probe -path:*fixtures**", "r/build-1/b.c:1", "r/m.c:1")
	w.suggests("repo:@/r probe -path:build-*", "one folder", "repo:@/r probe -path:build-**", "r/x/fixtures/a.c:1", "r/m.c:1")
}

func pointerAmongTests(w *world) {
	w.push("r", files{"tests/rates.csv": lfsPointer, "a.go": "package a\n"})
	require.Contains(w, w.hintOfEmpty("zloty repo:@/r path:tests/rates.csv"), "Git LFS")
	require.Empty(w, w.hintOfEmpty("zloty repo:@/r"))
}

func endOfALongName(w *world) {
	end, hidden := unique("bank")+"/web", unique("bank")+"/web"
	w.push(end, files{"a": "tok\n"})
	w.put(hidden, contract.Settings{})
	w.suggests("tok repo:"+end, "no repository", "tok repo:@/"+end, end+"/a:1")
	require.Equal(w, "tok", w.advice("tok repo:"+hidden).Suggestion)
}

func onceMissedDefinitions(w *world) {
	w.push("r", files{
		"a.go": "type Store interface {\nBatch() error\n}\nvar _ = s.Batch()\n",
		"a.ts": "abstract class Job {\nabstract run(): void;\n}\nexport class\u00a0Till {}\n",
		"a.js": "exports.signUp = guard(async () => {});\nexports.MAX = 5;\nfunction Form() {\nconst save = useCallback(() => {}, []);\n" +
			"const ids = rows.map(row => row.id);\n}\ncreate(() => ({clear: () => 0}));\n",
		"a.py": "type row = list[str]\n",
	})
	for name, want := range map[string]string{
		"Store.Batch": "a.go:2", "Job.run": "a.ts:2", "Till": "a.ts:4", "signUp": "a.js:1", "MAX": "a.js:2", "save": "a.js:4", "clear": "a.js:7", "row": "a.py:1",
	} {
		w.finds("repo:@/r symbol:"+name, "r/"+want)
	}
	w.finds("repo:@/r symbol:ids")
	w.finds("repo:@/r uses:Batch", "r/a.go:4")
}

func variantsOfKnownFiles(w *world) {
	tree := numbered(200, "alpine")
	tree["Dockerfile.prod"], tree["Dockerfile.md"], tree["ci/Makefile-win"], tree["profile.prod"] = "FROM alpine\n", "# alpine\n", "alpine:\n", "alpine\n"
	w.push("r", tree)
	w.finds("repo:@/r alpine lang:dockerfile", "r/Dockerfile.prod:1")
	w.finds("org:@ lang:dockerfile,makefile", "r/Dockerfile.prod", "r/ci/Makefile-win")
	w.finds("repo:@/r alpine path:Dockerfile -lang:dockerfile", "r/Dockerfile.md:1")
	require.Equal(w, "Dockerfile", w.only("repo:@/r FROM").Language)
}
