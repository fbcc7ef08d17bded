// Command shares writes the tables that say how common each slot is, in text and in paths. They only order
// a search's lists, and are no part of the format. From the segment package's folder:
//
//	go run ./train/shares PROJECT_DIR...
//
// The tables in use are from what `go mod vendor` gives for Spur, and from the sources in these packages of Debian 12:
// eslint, glibc-source, libboost1.74-dev, libpython3.11-testsuite, mediawiki, node-babel7, node-typescript,
// openjdk-17-source, python3-pandas, python3-sympy and rust-src.
package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io/fs"
	"log"
	"os"
	"slices"

	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/index/paths"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/index/segment/grams"
	"github.com/spur-search/spur/internal/search/linguist"
	"github.com/spur-search/spur/internal/search/symbols"
	"github.com/spur-search/spur/internal/search/text"
)

// perFile bytes of each are read, so that a few huge generated files don't decide the tables.
const perFile = 128 << 10

// tally counts some blocks, and those of them that have each slot.
type tally struct {
	blocks int
	bySlot [grams.Slots]int
}

func (t *tally) add(s *segment.Segment) { t.blocks += s.CountSlots(t.bySlot[:]) }

func (t *tally) write(path string) error {
	table := make([]byte, grams.Slots)
	for slot, count := range t.bySlot {
		table[slot] = segment.EncodeShare((float64(count) + 0.5) / float64(t.blocks+1))
	}
	return os.WriteFile(path, table, 0o644)
}

func main() {
	if len(os.Args) < 2 {
		log.Fatal("usage: shares PROJECT_DIR...")
	}
	inText, inPaths := new(tally), new(tally)
	for _, dir := range os.Args[1:] {
		if err := addProject(context.Background(), os.DirFS(dir), inText, inPaths); err != nil {
			log.Fatal(err)
		}
	}
	if err := errors.Join(inText.write("shares-text.bin"), inPaths.write("shares-paths.bin")); err != nil {
		log.Fatal(err)
	}
}

// addProject indexes a project in memory, as a shard would.
func addProject(ctx context.Context, dir fs.FS, inText, inPaths *tally) error {
	w, err := segment.Create(ctx, disk.InMemory)
	if err != nil {
		return err
	}
	defer w.Abort()
	var names [][]byte
	err = fs.WalkDir(dir, ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		raw, err := fs.ReadFile(dir, path)
		if err != nil {
			return err
		}
		names = append(names, []byte(path))
		doc := segment.Doc{Text: text.Decode(raw[:min(len(raw), perFile)]).Bytes}
		binary.BigEndian.PutUint32(doc.ID[:], uint32(len(names)))
		doc.Define(segment.GrammarsOf(symbols.GrammarOf(linguist.NewFile(doc.Text).Classify(path).Language)))
		return w.Add(doc)
	})
	if err != nil {
		return err
	}
	content, err := w.Finish()
	if err != nil {
		return err
	}
	lines, err := paths.Build(ctx, disk.InMemory, len(names), int64(len(bytes.Join(names, nil))), slices.Values(names))
	if err != nil {
		return err
	}
	inText.add(content)
	inPaths.add(lines)
	return nil
}
