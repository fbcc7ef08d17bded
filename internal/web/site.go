package web

import (
	"bytes"
	"embed"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strconv"
	"sync"

	"github.com/cespare/xxhash/v2"
)

//go:embed index.html assets
var embedded embed.FS

// site is the page's files, by name.
//
// The page has dozens of modules, and asking whether each has changed would take most of the time of a visit. So index.html
// names them under their version, where a browser may keep them for good. It asks only for index.html each time.
type site struct {
	files map[string][]byte
	// version is a hash of them all.
	version string
}

var built = sync.OnceValue(func() site {
	files := map[string][]byte{"assets/dialects.js": dialectsModule()}
	_ = fs.WalkDir(embedded, ".", func(name string, _ fs.DirEntry, _ error) error {
		if content, err := embedded.ReadFile(name); err == nil { // It fails only for a folder.
			files[name] = content
		}
		return nil
	})
	hash := xxhash.New()
	for _, name := range slices.Sorted(maps.Keys(files)) {
		fmt.Fprintf(hash, "%s\x00%s\x00", name, files[name])
	}
	version := strconv.FormatUint(hash.Sum64(), 36)
	files["index.html"] = bytes.ReplaceAll(files["index.html"], []byte(`"/assets/`), []byte(`"/page/`+version+"/assets/"))
	return site{files, version}
})
