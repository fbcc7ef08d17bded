package ingest

import (
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
)

func requireSameAsLibrary(t *testing.T, text []byte) (valid bool) {
	var want api.PushLine
	wantErr := json.Unmarshal(text, &want, strict)
	got, content, err := decodeLine(text)
	require.Equal(t, wantErr == nil, err == nil, "%q: %v, %v", text, wantErr, err)
	if err == nil {
		if got.Content != nil {
			got.Content = new(string(content))
		}
		require.Equal(t, want, got, "%q", text)
	}
	return err == nil
}

func TestDecodeLineAgreesWithTheLibrary(t *testing.T) {
	good := []string{"a", "plain text", " ", "!", "#", "]", "\x7f", "é", "¢", "ܜ", "😀", `\n`, `\"`, `\\`, `\/`, `\b\f\r\t`,
		`\u0000`, `\u00E9`, `\ufffd`, `\ud83d\ude00`, `\"content\":`}
	bad := []string{`"`, `\`, `\x`, `\u12`, `\u12g4`, `\ud83d`, `\ude00`, `\ud83d\u0041`, "\x1f", "\xc3", "\xa9", "\xed\xa0\x80", `","content":"`}
	shapes := []string{`{"content":"@"}`, `{"path": "@", "content": "@"}`, `{"content" : "@", "path":"content"}`,
		`{"\"content":"@"}`, `{"path":{"content":"@"}}`, `{"content":"@","c\u006fntent":"@"}`, `{"content":"@`}
	random, valid := rand.New(rand.NewPCG(1, 1)), 0
	for range 30_000 {
		var value strings.Builder
		for range random.IntN(12) {
			pieces := good
			if random.IntN(20) == 0 {
				pieces = bad
			}
			value.WriteString(pieces[random.IntN(len(pieces))])
		}
		valid += count(requireSameAsLibrary(t, []byte(strings.ReplaceAll(shapes[random.IntN(len(shapes))], "@", value.String()))))
	}
	require.Greater(t, valid, 5000)
}

func FuzzDecodeLine(f *testing.F) {
	f.Add([]byte(`{"path": "a", "content": "line\n\t\"caf\u00e9\" \ud83d\ude00 é"}`))
	f.Fuzz(func(t *testing.T, text []byte) { requireSameAsLibrary(t, text) })
}

func TestALongLineTakesOneCopyHoweverItSpellsContent(t *testing.T) {
	if testing.Short() {
		t.Skip("the race detector's build allocates differently")
	}
	want := strings.Repeat("some words\n", longLine)
	for _, name := range []string{`"content":`, `"content" : `, `"\u0063ontent":`} {
		text := []byte(`{"path": "content", ` + name + strconv.Quote(want) + "}")
		var content []byte
		var err error
		allocated := allocatedBy(func() { _, content, err = decodeLine(text) })
		require.NoError(t, err)
		require.True(t, want == string(content), name)
		require.Less(t, allocated, len(text)*3/2, name)
	}
}
