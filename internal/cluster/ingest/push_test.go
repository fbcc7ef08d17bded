package ingest

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/test/tier"
)

func TestEveryKindOfLine(t *testing.T) {
	c := newCluster(t)
	require.Equal(t, "ok", c.send(strings.NewReader(`{"repo": "o/r", "commit": "c1", "base": "", "files": 9}
{"path": "text", "content": "a\u00e9\ud83d\ude00\n"}`+"\r\n\n"+`{"content_base64": "Y2Fm6Qo=", "path": "bytes"}
{"path": "empty", "content": ""}
{"path": "empty64", "content_base64": ""}
{"path": "link", "symlink": true, "delete": false}
{"path": "big", "oversized": true}
{"path_base64": "culz", "blob": "`+idOf("caf\xe9\n").String()+`"}
{"path": "echo", "blob": "`+blob.Oversized([]byte("echo")).String()+`"}
{"path": "absent", "delete": true}`)))
	require.Equal(t, map[string]blob.ID{
		"text": idOf("aé😀\n"), "bytes": idOf("caf\xe9\n"), "r\xe9s": idOf("caf\xe9\n"), "empty": blob.Empty, "empty64": blob.Empty,
		"link": blob.Empty, "big": blob.Oversized([]byte("big")), "echo": blob.Oversized([]byte("echo")),
	}, c.repos["o/r"].files)
	require.Zero(t, c.accepts[0].ReuseEpoch)
}

func TestBadBodiesChangeNothing(t *testing.T) {
	const header = `{"repo": "o/r", "commit": "c", "full": true, "files": 1}` + "\n"
	for name, text := range map[string]string{
		"empty":               "",
		"no header":           `{"path": "a", "content": ""}`,
		"no count":            `{"repo": "o/r", "commit": "c", "full": true}`,
		"negative count":      `{"repo": "o/r", "commit": "c", "files": -1}`,
		"no commit":           `{"repo": "o/r", "files": 0}`,
		"bad name":            `{"repo": "o/../r", "commit": "c", "files": 0}`,
		"endless header":      strings.Repeat(" ", 100_000) + header,
		"too few lines":       header,
		"too many lines":      header + `{"path": "a", "content": ""}` + "\n" + `{"path": "b", "content": ""}`,
		"cut in a line":       header + `{"path": "a", "content": "xy`,
		"two values":          header + `{"path": "a", "content": ""} {}`,
		"endless blank lines": header + strings.Repeat("\n", 5000) + `{"path": "a", "content": ""}`,
		"not an object":       header + `null`,
		"no content":          header + `{"path": "a"}`,
		"null content":        header + `{"path": "a", "content": null}`,
		"two contents":        header + `{"path": "a", "content": "", "delete": true}`,
		"a field twice":       header + `{"path": "a", "content": "x", "content": "y"}`,
		"misspelt field":      header + `{"path": "a", "content": "", "symlnk": true}`,
		"wrong type":          header + `{"path": "a", "content": 5}`,
		"invalid UTF-8":       header + "{\"path\": \"a\", \"content\": \"caf\xe9\"}",
		"lone surrogate":      header + `{"path": "a", "content": "\udce9"}`,
		"raw control":         header + "{\"path\": \"a\", \"content\": \"\t\"}",
		"bad base64":          header + `{"path": "a", "content_base64": "!"}`,
		"bad blob":            header + `{"path": "a", "blob": "e69d"}`,
		"no path":             header + `{"content": ""}`,
		"absolute path":       header + `{"path": "/a", "content": ""}`,
		"path that climbs":    header + `{"path": "a/../b", "content": ""}`,
		"NUL in a path":       header + `{"path": "a\u0000", "content": ""}`,
		"long path":           header + `{"path": "` + strings.Repeat("a", 4097) + `", "content": ""}`,
		"path twice":          body(full("c"), inline("a", "x"), inline("b", ""), api.PushLine{Path: "a", Delete: true}).String(),
	} {
		c := newCluster(t)
		require.Equal(t, api.CodeInvalidRequest, c.send(strings.NewReader(text)), name)
		require.Empty(t, c.accepts, name)
	}
	require.Equal(t, api.CodeTooLarge, newCluster(t).send(strings.NewReader(`{"repo": "o/r", "commit": "c", "files": 5000001}`)))
}

func TestCompressedBodies(t *testing.T) {
	for encoding, open := range map[string]func(io.Writer) io.WriteCloser{
		"gzip": func(w io.Writer) io.WriteCloser { return gzip.NewWriter(w) },
		"zstd": func(w io.Writer) io.WriteCloser { z, _ := zstd.NewWriter(w); return z },
	} {
		var packed bytes.Buffer
		w := open(&packed)
		_, _ = body(full("c"), bulk("v", 50, 100)...).WriteTo(w)
		require.NoError(t, w.Close())
		c := newCluster(t)
		send := func(data []byte, encoding string) string {
			_, err := c.Push(t.Context(), Sender{}, bytes.NewReader(data), encoding, false)
			return outcome(err)
		}
		for cut := range packed.Len() {
			require.Equal(t, api.CodeInvalidRequest, send(packed.Bytes()[:cut], encoding), "%s cut at %d", encoding, cut)
		}
		require.Equal(t, api.CodeInvalidRequest, send(packed.Bytes(), "br"))
		require.Equal(t, "ok", send(packed.Bytes(), encoding))
		require.Len(t, c.repos["o/r"].files, 50)
		c.requireAllGivenBack()
	}
	hugeWindow := []byte{0x28, 0xb5, 0x2f, 0xfd, 0, 20 << 3, 1, 0, 0}
	_, err := newCluster(t).Push(t.Context(), Sender{}, bytes.NewReader(hugeWindow), "zstd", false)
	require.Equal(t, api.CodeTooLarge, outcome(err))
}

func TestBase(t *testing.T) {
	c := newCluster(t)
	require.Equal(t, api.CodeBaseMismatch, c.push(change("c0", "c1")))
	c.must(change("", "c1"), inline("a", "1"))
	for _, header := range []api.PushHeader{change("", "c2"), change("c0", "c2"), {Repo: "o/r", Commit: "c2"}, {Repo: "o/r", Commit: "c2", Full: true, Base: new("")}} {
		require.Equal(t, api.CodeBaseMismatch, c.push(header))
	}
	c.must(change("c1", "c2"))
	require.Empty(t, c.accepts[1].Bundles, "a commit that changes no file")
	c.must(full("c3"))
	require.Empty(t, c.repos["o/r"].files)
}

func TestStalledPushCannotUndoALaterOne(t *testing.T) {
	c := newCluster(t)
	c.must(full("c1"), inline("a", "1"))
	finish := c.stalled(body(full("c2"), inline("a", "2")), 1)
	c.must(full("c2"), inline("a", "2"))
	c.must(change("c2", "c3"), inline("a", "3"))
	require.Equal(t, api.CodeBaseMismatch, finish())
	require.Equal(t, idOf("3"), c.repos["o/r"].files["a"])
}

func TestRepeats(t *testing.T) {
	c := newCluster(t)
	gone := api.PushLine{Path: "c", Delete: true}
	c.must(full("c1"), inline("a", "1"), inline("b", "1"), inline("c", "1"))
	c.must(change("c1", "c2"), inline("a", "2"), gone)
	objects := c.Names()
	c.shardsDown = true

	c.must(change("c1", "c2"), inline("a", "2"), gone)
	c.must(change("c1", "c2"), gone, reference("a", "2"))
	c.must(full("c2"), inline("b", "1"), inline("a", "2"))
	c.must(change("c2", "c2"))

	require.Equal(t, api.CodeInvalidRequest, c.push(change("c1", "c2"), inline("a", "3"), gone))
	require.Equal(t, api.CodeBaseMismatch, c.push(change("c1", "c2"), inline("a", "2")), "that commit would still have c, but no line shows it")
	require.Equal(t, api.CodeInvalidRequest, c.push(full("c2"), inline("a", "2"), gone), "that commit would lack b")
	require.Equal(t, api.CodeInvalidRequest, c.push(change("c2", "c2"), reference("d", "unknown")))
	require.Len(t, c.accepts, 2)
	require.Equal(t, objects, c.Names())
}

func TestReferences(t *testing.T) {
	c := newCluster(t)
	c.must(api.PushHeader{Repo: "o/other", Commit: "c", Full: true}, inline("x", "shared"))

	_, err := c.Push(t.Context(), Sender{}, body(full("c1"), reference("a", "later"), inline("b", "later"),
		reference("c", "shared"), reference("d", "never"), reference("e", "never")), "", false)
	var refusal *api.Error
	require.ErrorAs(t, err, &refusal)
	require.Equal(t, api.CodeMissingBlobs, refusal.Code)
	require.Equal(t, []string{idOf("later").String(), idOf("never").String()}, refusal.Blobs)

	c.must(full("c1"), inline("a", "own"), reference("c", "shared"))
	require.EqualValues(t, 2, c.accepts[1].ReuseEpoch, "the epoch at which the shard was asked")
	missing, err := c.Missing(t.Context(), nil, []blob.ID{idOf("never"), idOf("own"), idOf("never")})
	require.NoError(t, err)
	require.Equal(t, []string{idOf("never").String()}, missing)

	// With every shard silent, only what the push itself vouches for can be named.
	c.shardsDown = true
	require.Equal(t, api.CodeMissingBlobs, c.push(change("c1", "c2"), reference("copy", "shared")))
	c.must(full("c2"), inline("a", "own"), reference("copy", "own"), reference("c", "shared"))
	require.Equal(t, 1, c.ops)
	missing, err = c.Missing(t.Context(), nil, []blob.ID{idOf("own")})
	require.NoError(t, err)
	require.Len(t, missing, 1)
}

func TestRandomPushesAgreeWithAMap(t *testing.T) {
	// The larger tree is probed by small pushes, and swept by the others.
	for seed, paths := range []int{5, 40, 6000} {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			random, c := rand.New(rand.NewPCG(uint64(seed), 0)), newCluster(t)
			model := map[string]blob.ID{}
			c.must(full("0"))
			for step := 1; step <= 60; step++ {
				header, size := change(fmt.Sprint(step-1), fmt.Sprint(step)), min(paths, 1+random.IntN(8))
				known := slices.SortedFunc(maps.Values(model), func(a, b blob.ID) int { return bytes.Compare(a[:], b[:]) })
				if step%15 == 1 {
					header.Full, size, model = true, paths*3/4, map[string]blob.ID{}
				}
				var lines []api.PushLine
				for _, i := range random.Perm(paths)[:size] {
					path, content := fmt.Sprintf("d%d/f%d", i%7, i), fmt.Sprint(i%100, random.IntN(3))
					line, id := inline(path, content), idOf(content)
					switch kind := random.IntN(10); {
					case kind < 2:
						lines = append(lines, api.PushLine{Path: path, Delete: true})
						delete(model, path)
						continue
					case kind == 2 && step%2 == 0:
						line, id = api.PushLine{Path: path, Oversized: true}, blob.Oversized([]byte(path))
					case kind == 3 && len(known) > 0:
						id = known[random.IntN(len(known))]
						line = api.PushLine{Path: path, Blob: id.String()}
					}
					lines, model[path] = append(lines, line), id
				}
				c.must(header, lines...)
				require.True(t, maps.Equal(model, c.repos["o/r"].files), "step %d", step)
			}
		})
	}
}

func TestLargePushStreamsIntoSeveralBundles(t *testing.T) {
	c := newCluster(t)
	lines := append(bulk("v1", 7000, 8000), reference("copy", "v1 0\n"+strings.Repeat("x", 8000)))
	c.must(full("c1"), lines...)
	require.Len(t, c.accepts[0].Bundles, 3)
	require.Greater(t, c.accepts[0].Bytes, uint64(7000*8000))

	lines[5] = inline(lines[5].Path, "new")
	c.must(full("c2"), lines[1:]...)
	require.Equal(t, 3, c.ops, "unchanged files cost shards nothing")
	require.Less(t, c.accepts[1].Bytes, uint64(1000))
}

// endless repeats one byte.
type endless byte

func (e endless) Read(p []byte) (int, error) {
	return copy(p, bytes.Repeat([]byte{byte(e)}, len(p))), nil
}

func TestTheLargestFiles(t *testing.T) {
	tier.Integration(t)
	c := newCluster(t)
	send := func(commit string, size int64) string {
		return c.send(io.MultiReader(strings.NewReader(`{"repo": "o/r", "commit": "`+commit+`", "full": true, "files": 1}
{"path": "a", "content": "`), io.LimitReader(endless('x'), size), strings.NewReader(`"}`)))
	}
	require.Equal(t, "ok", send("at the limit", blob.MaxSize))
	require.Greater(t, c.accepts[0].Bytes, uint64(blob.MaxSize))
	require.Equal(t, "ok", send("over it", blob.MaxSize+1))
	require.Equal(t, blob.Oversized([]byte("a")), c.repos["o/r"].files["a"])
	require.Equal(t, api.CodeTooLarge, send("too long a line", limits.LineBytes))
	c.requireAllGivenBack()
}

// FuzzPush leaves the judging to the cluster: whatever lands must be exact.
func FuzzPush(f *testing.F) {
	f.Add(body(change("c1", "c2"), inline("a", "2"), reference("c", "1"), api.PushLine{Path: "b", Delete: true}).Bytes())
	f.Add(body(full("c2"), api.PushLine{PathBase64: []byte("\xff"), ContentBase64: []byte{0}}, api.PushLine{Path: "l", Symlink: true}).Bytes())
	f.Add(body(full("c1"), api.PushLine{Path: "a", Oversized: true}).Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		c := newCluster(t)
		c.must(full("c1"), inline("a", "1"), inline("b", "1"))
		if result := c.send(bytes.NewReader(data)); result != "ok" {
			require.Contains(t, []string{api.CodeInvalidRequest, api.CodeBaseMismatch, api.CodeMissingBlobs, api.CodeTooLarge}, result)
			require.Len(t, c.accepts, 1)
		}
	})
}

func TestAWaitThatTheGatewayEndsDoesNotPassForLostData(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		c.shardsDown = true
		ctx, stop := context.WithCancel(t.Context())
		time.AfterFunc(5*time.Second, stop)
		_, err := c.Push(ctx, Sender{}, body(full("c1"), inline("a", "1")), "", true)
		require.Equal(t, api.CodeUnavailable, outcome(err))
		require.Len(t, c.accepts, 1)
	})
}

func TestAPushOutwaitsTheLeadersChecksOfASlowStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		c.acceptTime = 3 * catalogTimeout
		_, err := c.Push(t.Context(), Sender{}, body(full("c1"), inline("a", "1")), "", false)
		require.NoError(t, err)
		require.Len(t, c.accepts, 1)
	})
}

func TestAStoredPushWaitsAMinuteAtMostForTheLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, began := newCluster(t), time.Now()
		c.acceptTime = time.Hour
		require.Equal(t, api.CodeUnavailable, c.push(full("c1"), inline("a", "1")))
		require.Equal(t, time.Minute, time.Since(began))
	})
}

func TestAPushWhoseTokenIsWithdrawnDuringTheLeadersChecksDoesNotLand(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		c.acceptTime = 3 * catalogTimeout
		withdrawn := time.Now().Add(catalogTimeout)
		sender := Sender{Confirm: func() error {
			if time.Now().After(withdrawn) {
				return api.Errorf(api.CodeUnauthenticated, "Get another.", "withdrawn")
			}
			return nil
		}}
		_, err := c.Push(t.Context(), sender, body(full("c1"), inline("a", "1")), "", false)
		require.ErrorIs(t, err, errWithdrawn)
		require.Empty(t, c.accepts)
	})
}
