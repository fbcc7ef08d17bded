package ingest

import (
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func allocatedBy(work func()) int {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	work()
	runtime.ReadMemStats(&after)
	return int(after.TotalAlloc - before.TotalAlloc)
}

func TestALargeFileIsChargedWhatItTakes(t *testing.T) {
	if testing.Short() {
		t.Skip("the race detector's build allocates differently")
	}
	// The compressor's own buffers are made once, for all pushes.
	const uncounted = 6 << 20
	text := strings.Repeat("abcd", 4<<20)
	for name, member := range map[string]string{"text": `"content":`, "spaced": `"content" :`, "base64": `"content_base64":`} {
		t.Run(name, func(t *testing.T) {
			line, err := newSpooledLine(2)
			require.NoError(t, err)
			defer line.close()
			require.NoError(t, line.write([]byte(`{"path":"f",`+member+`"`+text+`"}`)))
			var f file
			parsing := allocatedBy(func() { f, err = line.parse() })
			require.NoError(t, err)
			require.Less(t, parsing, line.memory()+uncounted)

			c := newCluster(t)
			before, _ := c.GetRepo(t.Context(), nil)
			out := c.newOutput(t.Context(), before)
			require.NoError(t, out.add(f))
			sealed := out.seal()
			encoding := allocatedBy(func() { sealed.bundle.Encode() })
			require.Less(t, len(f.content)+encoding, sealed.memory()+uncounted)
		})
	}
}
