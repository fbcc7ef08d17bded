//go:build integration

package api_test

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

func TestPush(t *testing.T) {
	inWorlds(t, map[string]func(*world){
		"changes and whole trees":    changesAndWholeTrees,
		"base":                       base,
		"settings for a new one":     firstSettings,
		"repeats":                    repeats,
		"bad bodies change nothing":  badBodies,
		"compressed bodies":          compressedBodies,
		"by blob id":                 byBlobID,
		"one of racing pushes wins":  racingPushes,
		"an overtaken push":          overtakenPush,
		"a broken connection":        brokenConnection,
		"a burst lands in order":     burst,
		"odd paths and commits":      oddNames,
		"a blob dies and returns":    blobReturns,
		"the limit on a file's size": sizeLimit,
	})
}

func (w *world) tryPush(push contract.Push) error { return errorOf(w.admin.Push(w.Context(), push)) }

func changesAndWholeTrees(w *world) {
	w.push("r", files{"keep": "one\n", "edit": "two\n", "drop": "three\n", "swap": "four\n"})
	w.change("r", contract.File{Path: "edit", Content: "four\n"}, contract.File{Path: "swap", Content: "two\n"},
		contract.File{Path: "drop", Delete: true}, contract.File{Path: "absent", Delete: true}, contract.File{Path: "keep", Content: "one\n"})
	w.finds(`repo:@/r`, "r/keep", "r/edit", "r/swap")
	w.finds(`two`, "r/swap:1")
	empty := w.change("r")
	require.Equal(w, empty, w.only(`one`).Locations[0].Commit)
	w.send(contract.Push{Repo: w.name("r"), Commit: "forced", Full: true, Wait: true, Files: files{"keep": "one\n", "new": "two\n"}.list()})
	w.finds(`repo:@/r`, "r/keep", "r/new")
	w.send(contract.Push{Repo: w.name("r"), Commit: "emptied", Full: true, Wait: true})
	w.finds(`repo:@/r`)
}

func firstSettings(w *world) {
	reader, stranger := w.as(w.signIn(w.owner+"-reader")), w.as(w.signIn(w.owner+"-stranger"))
	first := func(repo string, settings contract.Settings) contract.Push {
		return contract.Push{Repo: w.name(repo), Commit: "c", Full: true, Wait: true, Settings: &settings, Files: files{"f": w.expand("@word\n")}.list()}
	}
	private := first("private", contract.Settings{Readers: []string{w.expand("user:@-reader")}, Archived: true})
	require.NoError(w, w.tryPush(private))
	require.NoError(w, w.tryPush(first("public", contract.Settings{Public: true, Fork: true})))
	reader.finds(`@word is:archived`, "private/f:1")
	stranger.finds(`@word is:fork`, "public/f:1")

	private.Settings.Public = true
	require.NoError(w, w.tryPush(private), "a repeat, which changes nothing")
	private.Commit = "d"
	w.refused(w.tryPush(private), "changed")
	w.refused(w.tryPush(first("bad", contract.Settings{Readers: []string{"nobody"}})), "invalid_request")
	w.refused(errorOf(w.pusher().Push(w.Context(), first("hook", contract.Settings{Public: true}))), "forbidden")
	guess := `{"repo": "@/guess", "commit": "c", "full": true, "files": 0, "guess": true, "settings": {"public": true}}`
	w.refused(w.raw("POST", "/api/v1/push", w.expand(guess)), "has_readers")

	overtaken := first("overtaken", contract.Settings{})
	finish := w.startPush(overtaken)
	w.put("overtaken", contract.Settings{Public: true})
	w.refused(finish(nil), "changed")
	stranger.finds(`@word`, "public/f:1")
}

func base(w *world) {
	first := w.push("r", files{"f": "one\n"})
	head := w.push("r", files{"f": "two\n"})
	for _, wrong := range []string{"", first, "unknown"} {
		for _, full := range []bool{false, true} {
			push := contract.Push{Repo: w.name("r"), Commit: "c", Base: &wrong, Full: full, Files: files{"f": "three\n"}.list()}
			w.refused(w.tryPush(push), "base_mismatch", wrong)
		}
	}
	require.Equal(w, head, w.repo("r", "").Acknowledged)
	// A force-push may go back to a commit that the repository had before.
	w.send(contract.Push{Repo: w.name("r"), Commit: first, Base: &head, Full: true, Wait: true, Files: files{"f": "one\n"}.list()})
	w.finds(`one OR two OR three`, "r/f:1")
	require.Equal(w, first, w.only(`one`).Locations[0].Commit)
}

func repeats(w *world) {
	full := w.next("r", files{"a": "one\n", "b": "two\n"}.list()...)
	full.Full = true
	delta := contract.Push{Repo: full.Repo, Commit: "next", Base: &full.Commit, Wait: true,
		Files: []contract.File{{Path: "a", Delete: true}, {Path: "c", Content: "three\n"}}}
	for _, push := range []contract.Push{full, delta} {
		w.send(push)
		w.send(push)
		push.Files = files{"z": "other\n"}.list()
		w.refused(w.tryPush(push), "invalid_request")
	}
	w.refused(w.tryPush(full), "base_mismatch")
	w.finds(`repo:@/r`, "r/b", "r/c")
}

func badBodies(w *world) {
	head := w.push("r", files{"f": "kept\n"})
	const good = `{"path": "f", "content": "lost"}` + "\n"
	header := func(repo, base string, count int) string {
		return fmt.Sprintf(`{"repo": "@/%s", "commit": "c", "base": %q, "files": %d}`+"\n", repo, base, count)
	}
	for _, start := range []string{header("r", head, 2), header("unborn", "", 2)} {
		for _, rest := range []string{
			"", good, `{"path": "g", "content": "cut`, "not json\n", `{"path": "g", "content": ""}` + "\n" + `{"path": "h", "content": ""}`,
			`{"path": "f", "delete": true}`, `{"path_base64": "Zg==", "content": "same path"}`, `{"path": "g"}`, `{"content": "x"}`,
			`{"path": "", "content": "x"}`, `{"path": "g", "content": "x", "delete": true}`, `{"path": "g", "content_base64": "!"}`,
			`{"path": "g", "blob": "abc"}`,
		} {
			w.refused(w.raw(http.MethodPost, "/api/v1/push", start+good+rest), "invalid_request", rest)
		}
	}
	for _, body := range []string{"", "{}", `{"repo": "bare", "commit": "c", "full": true, "files": 0}`,
		`{"repo": "@/r", "commit": "", "full": true, "files": 0}`, `{"repo": "@/r", "commit": "c", "full": true, "files": -1}`,
		`{"repo": "@/r", "commit": "c", "full": true}`,
	} {
		w.refused(w.raw(http.MethodPost, "/api/v1/push", body), "invalid_request", body)
	}
	w.refused(errorOf(w.admin.Repo(w.Context(), w.name("unborn"), "")), "not_found")
	require.Equal(w, head, w.repo("r", "").Acknowledged)
	w.change("r")
	w.finds(`kept OR lost`, "r/f:1")
}

func compressedBodies(w *world) {
	for encoding, compress := range map[string]func(io.Writer) (io.WriteCloser, error){
		"gzip": func(to io.Writer) (io.WriteCloser, error) { return gzip.NewWriter(to), nil },
		"zstd": func(to io.Writer) (io.WriteCloser, error) { return zstd.NewWriter(to) },
	} {
		var body bytes.Buffer
		writer, err := compress(&body)
		require.NoError(w, err)
		require.NoError(w, errorOf(writer.Write(w.next(encoding, contract.File{Path: "f", Content: encoding}).Body())))
		require.NoError(w, writer.Close())
		send := func(body []byte) error {
			header := http.Header{"Content-Encoding": {encoding}}
			return errorOf(w.admin.Do(w.Context(), http.MethodPost, "/api/v1/push?wait=true", bytes.NewReader(body), header))
		}
		w.refused(send(body.Bytes()[:body.Len()/2]), "invalid_request", encoding)
		w.refused(send([]byte("not compressed")), "invalid_request", encoding)
		require.NoError(w, send(body.Bytes()))
		w.finds(encoding, encoding+"/f:1")
	}
}

func byBlobID(w *world) {
	known, fresh, absent := w.expand("@ known\n"), w.expand("@ fresh\n"), w.expand("@ absent\n")
	w.push("origin", files{"f": known})
	missing, err := w.admin.MissingBlobs(w.Context(), contract.BlobID(known), contract.BlobID(absent))
	require.NoError(w, err)
	require.Equal(w, []string{contract.BlobID(absent)}, missing)

	changes := []contract.File{
		{Path: "z", Content: fresh}, {Path: "a", Blob: contract.BlobID(fresh)}, {Path: "b", Blob: contract.BlobID(known)},
		{Path: "c", Blob: contract.BlobID(absent)},
	}
	refusal := w.refused(w.tryPush(w.next("fork", changes...)), "missing_blobs")
	require.Equal(w, []string{contract.BlobID(absent)}, refusal.Blobs)
	require.Empty(w, w.repo("fork", "").Acknowledged)
	w.change("fork", changes[:3]...)
	w.remove("origin")
	w.finds(`known OR fresh`, "fork/z:1", "fork/a:1", "fork/b:1")

	// A language that is told from the content must not depend on how the content came.
	script := w.expand("#!/usr/bin/env python\nprint('@')\n")
	w.push("scripts", files{"first": script})
	w.change("scripts", contract.File{Path: "second", Blob: contract.BlobID(script)})
	w.finds(`lang:python`, "scripts/first", "scripts/second")

	// A small push that names a large file is staged as a large one.
	table := w.expand("def table_@():\n") + strings.Repeat("    pass\n", 1<<19)
	w.push("tables", files{"table.txt": table})
	w.change("tables", contract.File{Path: "table.py", Blob: contract.BlobID(table)})
	w.finds(`symbol:/^table_/`, "tables/table.py:1")
}

func racingPushes(w *world) {
	for range 5 {
		pushes, errs := make([]contract.Push, 6), make([]error, 6)
		var racers sync.WaitGroup
		for i := range pushes {
			pushes[i] = w.next("r", contract.File{Path: fmt.Sprint("by", i), Content: "racer\n"})
			pushes[i].Full = true
			racers.Go(func() { errs[i] = w.tryPush(pushes[i]) })
		}
		racers.Wait()
		var winners []string
		for i, err := range errs {
			if err != nil {
				w.refused(err, "base_mismatch")
				continue
			}
			winners, w.heads["r"] = append(winners, fmt.Sprintf("r/by%d:1", i)), pushes[i].Commit
		}
		require.Len(w, winners, 1)
		w.finds(`racer`, winners...)
	}
}

// startPush sends all of a push but its last bytes. finish sends those, or else breaks the
// connection with cause, and returns the push's outcome.
func (w *world) startPush(push contract.Push) (finish func(cause error) error) {
	body, outcome := push.Body(), make(chan error, 1)
	reader, writer := io.Pipe()
	go func() { outcome <- errorOf(w.admin.Do(w.Context(), http.MethodPost, "/api/v1/push", reader, nil)) }()
	require.NoError(w, errorOf(writer.Write(body[:len(body)-10])))
	return func(cause error) error {
		if cause == nil {
			_, _ = writer.Write(body[len(body)-10:]) // the server may have refused already
		}
		writer.CloseWithError(cause)
		return <-outcome
	}
}

// The slow push has no base, and is larger than the socket's buffers, so the server has begun it.
func overtakenPush(w *world) {
	w.push("r", files{"f": "first\n"})
	slow := files{"a": "small\n", "big": strings.Repeat("slow\n", 8<<20)}
	finish := w.startPush(contract.Push{Repo: w.name("r"), Commit: "slow", Full: true, Files: slow.list()})
	head := w.push("r", files{"f": "fast\n"})
	w.refused(finish(nil), "base_mismatch")
	require.Equal(w, head, w.repo("r", "").Acknowledged)
}

func brokenConnection(w *world) {
	w.push("r", files{"f": "kept\n"})
	require.Error(w, w.startPush(w.next("r", numbered(500, "lost").list()...))(io.ErrClosedPipe))
	w.change("r")
	w.finds(`repo:@/r`, "r/f")
}

// Small pushes follow a large one without waiting, and remove what it adds.
func burst(w *world) {
	next := numbered(3000, "burst").list()
	for i := range 20 {
		push := w.next("r", next...)
		push.Wait = false
		require.NoError(w, w.tryPush(push))
		w.heads["r"] = push.Commit
		require.Equal(w, push.Commit, w.repo("r", "").Acknowledged)
		next = []contract.File{{Path: fmt.Sprintf("f%03d.go", i), Delete: true}, {Path: "counter", Content: fmt.Sprintln("count", i)}}
	}
	w.change("r", next...)
	require.Len(w, w.export(`burst`).Files, 2980)
	require.Equal(w, "count 19", w.only(`content:count`).Lines[0].Text)
}

func oddNames(w *world) {
	contents := files{}
	var want []string
	for _, path := range []string{"a b", "a\tb", "line\nbreak", `quote"s`, `back\slash`, "<b>&amp;", "%2e", "-rf", "Ü", "ü", ".hidden", "x", "x.y/z",
		strings.Repeat("deep/", 200) + "f", "\xFF", "\xFE"} {
		contents[path] = "odd " + fmt.Sprint(len(contents))
		want = append(want, "r/"+path+":1")
	}
	push := w.next("r", contents.list()...)
	push.Commit = `refs/heads/é "v1" <b>`
	w.send(push)
	w.finds(`odd`, want...)
	require.Equal(w, push.Commit, w.repo("r", "").Indexed)
	for path, content := range contents {
		text, err := w.user.File(w.Context(), w.name("r"), path, "")
		require.NoError(w, err, path)
		require.Equal(w, content, text)
	}
}

func blobReturns(w *world) {
	content := w.expand("@ comes and goes\n")
	for range 3 {
		w.push("r", files{"f": content})
		w.finds(`goes`, "r/f:1")
		w.change("r", contract.File{Path: "f", Delete: true})
		w.finds(`goes`)
	}
	// The server may still have the content, or not; either way it must not acknowledge an empty file.
	byID := w.next("r", contract.File{Path: "f", Blob: contract.BlobID(content)})
	if err := w.tryPush(byID); err != nil {
		w.refused(err, "missing_blobs")
	} else {
		w.finds(`goes`, "r/f:1")
	}
}

func sizeLimit(w *world) {
	const limit, last = 100 << 20, "\nthe very end"
	full := strings.Repeat(strings.Repeat("filler ", 146)+".\n", limit/1024)[:limit-len(last)] + last
	send := func(path, content string) error {
		push := w.next("r", contract.File{Path: path, Content: content})
		err := w.tryPush(push)
		if err == nil {
			w.heads["r"] = push.Commit
			harness.AwaitSettled(w, w.admin)
		}
		return err
	}
	require.NoError(w, send("full", full))
	w.finds(`"very end"`, fmt.Sprint("r/full:", strings.Count(full, "\n")+1))

	// One byte more is either refused or kept by its path alone.
	if err := send("over", full+"!"); err != nil {
		w.refused(err, "too_large")
		return
	}
	w.finds(`path:over`, "r/over")
	require.Equal(w, []string{contract.ReasonOversized}, w.search(`"very end"`).Reasons)
}
