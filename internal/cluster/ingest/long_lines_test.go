package ingest

import (
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestALongLineTakesNoMoreMemoryThanItWasAdmittedWith(t *testing.T) {
	if testing.Short() {
		t.Skip("the race detector's build allocates differently")
	}
	const size = 8 << 20
	// In each line, @ stands for many letters, and # for many digits.
	for pattern, isValid := range map[string]bool{
		`{"path": "a", "content": "@"}`:                           true,
		`{"content" : "\"@\\", "path": "a"}`:                      true,
		`{"path": "a", "\u0063ontent": "@"}`:                      true,
		`{"path": "a", "content": null, "content_base64": "@"}`:   true,
		`{"path": "a", "@": 1}`:                                   false,
		`{"path": "a", "content": "x", "@": 1}`:                   false,
		`{"path": "a", "content": "@", "other": 1}`:               false,
		`{"path": "a", "content": "@\q"}`:                         false,
		`{"path": "a", "content": "@`:                             false,
		`{"path": "a", "content": #}`:                             false,
		`{"path": "a", "content_base64": "@!"}`:                   false,
		`{"path": "a", "content_base64": "\u0041@"}`:              false,
		`{"path": "a", "blob": "@"}`:                              false,
		`{"path": "@", "content": ""}`:                            false,
		`{"path": "a", "content": "", "attributes": {"@": true}}`: false,
	} {
		text := []byte(strings.NewReplacer("@", strings.Repeat("A", size), "#", strings.Repeat("1", size)).Replace(pattern))
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		err := new(file).parse(text)
		if err != nil {
			err = badLine(2, fileHint, err)
		}
		runtime.ReadMemStats(&after)
		assert.Equal(t, isValid, err == nil, "%s: %v", pattern, err)
		line := spooledLine{size: len(text)}
		assert.Less(t, len(text)+int(after.TotalAlloc-before.TotalAlloc), line.memory()+chunkMemory, pattern)
	}
}
